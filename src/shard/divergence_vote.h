#pragma once

#include <map>

#include "common/members.h"
#include "rpc/peer.pb.h"

namespace kintsugi::shard {

// Decides whether a placement is the wrong one after its replay of an entry had another effect than
// on the leader. It is, if two active placements had the leader's effect, and their files have
// different creators: a copy would repeat its source's error. It does no I/O and reads no clock.
class DivergenceVote {
 public:
  enum class Action { kWait, kRequestVotes, kReplaceOwnFile, kStopShard };

  DivergenceVote(Lsn diverged_lsn, int64_t now_us)
      : diverged_lsn_(diverged_lsn), start_time_us_(now_us) {}

  // Whether Step() has returned neither kReplaceOwnFile nor kStopShard, which are final.
  bool is_open() const { return outcome_ == Action::kWait; }
  void HandleVote(NodeId node_id, const rpc::DivergenceMessage::Vote& vote) {
    votes_[node_id] = vote;
  }
  // `voters` are the active placements on other workers.
  Action Step(const Members& voters, int64_t now_us);

 private:
  Action CountVotes(const Members& voters, int64_t now_us) const;

  const Lsn diverged_lsn_;
  const int64_t start_time_us_;
  int64_t next_request_time_us_ = 0;
  std::map<NodeId, rpc::DivergenceMessage::Vote> votes_;
  Action outcome_ = Action::kWait;
};

}  // namespace kintsugi::shard
