#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <utility>

#include "common/ids.h"

namespace kintsugi {

// The range of a co-location group's placement_count: the active placements that repair restores.
inline constexpr int kMinPlacementCount = 2;
inline constexpr int kMaxPlacementCount = 3;
inline constexpr size_t kMaxMemberCount = 3;

enum class ServiceState : uint8_t {
  kServing,
  // Its only active placement has an old or empty disk. It serves nothing until an operator accepts
  // the loss.
  kDistrusted,
  // It serves nothing until its leader has carried out the restore order.
  kRestoring,
  // Two of its copies gave different results for one log entry, and nothing shows which is right.
  // It serves nothing, and no copy is replaced, until an operator chooses one.
  kDiverged,
};

// A worker that takes part in a shard's commits, with its incarnation when it was last confirmed.
struct Member {
  bool operator==(const Member&) const = default;

  NodeId node_id = 0;
  Incarnation incarnation = 0;
};

// Identifies a log entry. Of two logs, the one that ends at the higher position is the newer.
struct LogPosition {
  bool operator==(const LogPosition&) const = default;
  std::strong_ordering operator<=>(const LogPosition& other) const {
    return std::pair<uint64_t, uint64_t>(epoch, lsn) <=>
           std::pair<uint64_t, uint64_t>(other.epoch, other.lsn);
  }

  Epoch epoch = 0;
  Lsn lsn = 0;
};

// A worker that stores the new log entries of a shard with one active placement. See
// docs/witnesses.md.
struct Witness : Member {
  bool operator==(const Witness&) const = default;

  Epoch appointment_epoch = 0;  // Zero in a proposal that asks for a new witness.
  LogPosition min_position;     // Of the last entry that may have committed without this witness.
};

// The members of a shard in one epoch: its leader, and either followers or at most one witness. The
// leader is the first active placement. A shard that is not placed yet has no member.
// It never allocates, because each request copies one.
class Members {
 public:
  Members() = default;
  Members(std::initializer_list<Member> placements);
  bool operator==(const Members&) const = default;

  std::span<const Member> placements() const { return {members_.data(), placement_count_}; }
  std::span<Member> placements() { return {members_.data(), placement_count_}; }
  std::span<const Member> followers() const { return placements().subspan(placement_count_ != 0); }
  // These two have node_id 0 if there is none.
  const Member& leader() const { return members_[0]; }
  // The follower that leads after a swap of roles.
  Member successor() const { return HasFollower() ? members_[1] : Member(); }

  // Its node_id is 0 unless HasWitness().
  const Witness& witness() const { return witness_; }
  void set_witness(const Witness& witness) { witness_ = witness; }

  // The last witness that was replaced or removed with entries that its successor may lack. It only
  // keeps them: no commit waits for it, and its `min_position` is zero. Its node_id is 0 if there
  // is none, and may be that of witness().
  const Witness& previous_witness() const { return previous_witness_; }
  void set_previous_witness(const Witness& witness) { previous_witness_ = witness; }

  bool HasWitness() const { return witness_.node_id != 0; }
  bool HasFollower() const { return placement_count_ > 1; }
  // Returns null unless the worker has an active placement.
  const Member* FindPlacement(NodeId node_id) const {
    for (const Member& placement : placements()) {
      if (placement.node_id == node_id) return &placement;
    }
    return nullptr;
  }
  bool IsActiveOn(NodeId node_id) const { return FindPlacement(node_id) != nullptr; }
  bool IsFollower(NodeId node_id) const {
    return node_id != leader().node_id && IsActiveOn(node_id);
  }

  // Returns the placements on other workers than `node_id`, in the same order, and no witness.
  Members ListPeers(NodeId node_id) const;

  // Appends an active placement, unless its node_id is 0. Requires room for it.
  void AddPlacement(const Member& placement);

 private:
  std::array<Member, kMaxMemberCount> members_{};
  uint8_t placement_count_ = 0;
  Witness witness_;
  Witness previous_witness_;
};

}  // namespace kintsugi
