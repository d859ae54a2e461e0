#pragma once

#include <functional>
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
    std::vector<PeerId> initial_voter_ids;
    PersistentState disk;
    std::optional<PersistentState> write;
    Time write_done_at{};
    Time extra_write_delay{};
    std::string state;
    Index applied_index = 0;
  };

  // The members are "1", "2", ... The first three vote initially, and all others are learners.
  SimulatedGroup(size_t member_count, uint64_t seed, RaftOptions options = {});

  void Start(const PeerId& id);
  // A write in progress reaches the disk or not.
  void Crash(const PeerId& id);
  void RunFor(std::chrono::milliseconds duration);
  // Returns false if no member accepts it.
  bool Propose(const std::string& data);
  void Compact(const PeerId& id);
  // Returns false if no member accepts it.
  bool ChangeVoters(const std::vector<PeerId>& ids);
  // Cuts the links between `side` and the other members.
  void Isolate(const std::set<PeerId>& side);

  // The leader with the highest term, or "".
  PeerId FindLeader() const;
  Member& GetMember(const PeerId& id) { return members_.at(id); }
  const std::vector<PeerId>& ids() const { return ids_; }
  bool HasApplied(const PeerId& id, std::string_view data) const {
    return members_.at(id).state.find(data) != std::string::npos;
  }
  Time now() const { return now_; }
  // The first violation of a safety property, or "".
  const std::string& violation() const { return violation_; }
  uint64_t Draw(uint64_t limit) { return random_() % limit; }
  int restored_image_count() const { return restored_image_count_; }

  Faults faults;
  std::set<std::pair<PeerId, PeerId>> cut_links;      // From, to.
  std::function<bool(const Message&)> drops_message;  // Optional.
  std::set<PeerId> standby_ids;

 private:
  void Step();
  void Service(const PeerId& id, Member& member);
  void CheckState(const Member& member);
  bool Happens(double probability) { return static_cast<double>(Draw(10000)) < probability * 1e4; }

  RaftOptions options_;
  std::vector<PeerId> ids_;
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
