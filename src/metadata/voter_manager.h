#pragma once

#include <map>
#include <set>
#include <string>

#include "metadata/replicated_log.h"

namespace kintsugi::metadata {

// The Raft leader's duty of keeping enough voters that work, for one term. It proposes no command
// and judges voters by Raft's own progress, so it also runs on a worker that leads.
class VoterManager {
 public:
  explicit VoterManager(ReplicatedLog& log) : log_(log), term_(log.raft().term()) {}

  // Requires a leader that has applied an entry of its term.
  void Tick(int64_t now_us);

  // The chosen nodes that do not vote yet. They must be learners.
  const std::set<std::string>& incoming_names() const { return incoming_names_; }
  consensus::Term term() const { return term_; }

 private:
  bool CheckAvailable(const Node& node, int64_t now_us);
  consensus::VoterSet ChooseVoterSet(int64_t now_us);

  ReplicatedLog& log_;
  const consensus::Term term_;
  std::map<std::string, int64_t> caught_up_since_us_;  // Of coordinators that do not vote.
  std::set<std::string> incoming_names_;
  int64_t catch_up_started_at_us_ = 0;
  std::map<std::string, int> failed_catch_up_counts_;
  int failed_attempt_count_ = 0;  // Since the last change.
};

}  // namespace kintsugi::metadata
