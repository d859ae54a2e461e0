#pragma once

#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "consensus/raft.h"

namespace kintsugi::consensus {

// Raft members on a seeded network and seeded disks, with a checker of Raft's safety properties.
// The state machine is the concatenation of the applied entries' data.
class SimulatedGroup {
 public:
  struct Faults {
    double loss_probability = 0;
    double duplication_probability = 0;
    int max_delay_ms = 1;
    int max_write_ms = 1;
  };
  struct Member {
    std::unique_ptr<Raft> raft;  // Null while it is down.
    PersistentState disk;
    std::optional<PersistentState> write;
    Time write_done_at{};
    std::string state;
    Index applied_index = 0;
  };

  SimulatedGroup(size_t member_count, uint64_t seed, RaftOptions options = {});

  void Start(PeerId id);
  // A write in progress reaches the disk or not.
  void Crash(PeerId id);
  void RunFor(std::chrono::milliseconds duration);
  // Returns false if no member accepts it.
  bool Propose(const std::string& data);
  void Compact(PeerId id);

  // The leader with the highest term, or 0.
  PeerId FindLeader() const;
  Member& GetMember(PeerId id) { return members_.at(id); }
  Time now() const { return now_; }
  // The first violation of a safety property, or "".
  const std::string& violation() const { return violation_; }
  uint64_t Draw(uint64_t limit) { return random_() % limit; }
  int restored_image_count() const { return restored_image_count_; }

  Faults faults;
  std::set<std::pair<PeerId, PeerId>> cut_links;  // From, to.

 private:
  void Step();
  void Service(PeerId id, Member& member);
  void CheckState(const Member& member);
  bool Happens(double probability) { return static_cast<double>(Draw(10000)) < probability * 1e4; }

  RaftOptions options_;
  std::mt19937_64 random_;
  Time now_ = std::chrono::seconds(1);
  std::map<PeerId, Member> members_;
  std::multimap<Time, Message> network_;
  std::map<Term, PeerId> leaders_;
  std::map<Index, std::string> states_;  // After each applied index.
  std::string violation_;
  int restored_image_count_ = 0;
};

}  // namespace kintsugi::consensus
