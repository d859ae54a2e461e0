#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "common/config.h"
#include "common/status.h"
#include "metadata/rack_sharing.h"
#include "metadata/snapshot.h"

namespace kintsugi::metadata {

std::string_view GetHost(const Node& node);

// The highest placement_count of any group that has tables.
int GetMaxPlacementCount(const Snapshot& snapshot);

// Returns the workers that are members, with those of each zone, rack and machine spaced evenly.
std::vector<NodeId> BuildRing(const Snapshot& snapshot);

// What each worker holds or is about to hold, indexed by node id.
struct WorkerLoad {
  int64_t placement_count = 0;
  int64_t leader_count = 0;
  int64_t incoming_count = 0;  // Repairs and moves to this worker that have not ended.
  int64_t incoming_bytes = 0;  // Their size.
  int64_t active_bytes = 0;    // The primary updates it only while it plans third placements.
  double pressure = 0;         // See LoadModel.
};
using WorkerLoads = std::vector<WorkerLoad>;

// How many repairs or moves of one shard to each worker have failed.
using TargetFailures = std::map<NodeId, int>;

// Even an empty placement takes some KiB of its worker's memory.
inline constexpr int64_t kMaxWorkerPlacementCount = 100'000;

// Fails with 54000 if the new groups would take a worker beyond `max_placement_count`.
Status CheckPlacementCounts(const Snapshot& snapshot,
                            const google::protobuf::RepeatedPtrField<GroupPlacement>& new_groups,
                            int64_t max_placement_count = kMaxWorkerPlacementCount);

// Chooses workers for placements. A shard's placements go to different machines, to different zones
// and then racks where possible, and to partners: workers form a ring in which zones and racks
// alternate, and each is a partner of about copyset_width neighbours in other zones, or with one
// zone in other racks. Few partners make it unlikely that failed workers hold all placements of a
// shard. More partners give a failed worker more repair sources.
// If machines have equally many workers, those of one machine have their partners on the same
// machines.
class PlacementPolicy {
 public:
  // O(worker count * copyset_width). Build a new one when workers join or leave.
  PlacementPolicy(const Snapshot& snapshot, const NodeConfig& config,
                  std::set<NodeId> suspected_ids = {});

  // O(shard count).
  static WorkerLoads ComputeLoads(const Snapshot& snapshot);

  // Whether the worker is an undrained member that is up, is not suspected and has room for
  // `size_bytes` more.
  bool CanReceive(const Snapshot& snapshot, NodeId node_id, uint64_t size_bytes) const;
  // The same for a shard of which the worker may have a placement. That needs room for what the
  // shard has grown by and for `incoming_bytes`, or none if the shard has not grown. It may be
  // suspected.
  bool CanTakeBack(const Snapshot& snapshot, NodeId node_id, ShardId shard_id,
                   uint64_t incoming_bytes = 0) const;

  // Whether the worker is up and has room for a witness's log. It may be draining or suspected.
  bool CanStoreLog(const Snapshot& snapshot, NodeId node_id) const;

  // Whether two workers may hold the placements of one shard. Workers that advertise the same host
  // are on one machine and may not, unless the cluster has no other machine.
  bool CanShareShard(NodeId left, NodeId right) const;
  bool CanShareShard(NodeId id, const Members& peers) const;

  // Fails with 53000 if a drain of `node_id` could not end, because the other members are enough
  // for a shard's placements but share too few machines.
  Status CheckRemainingMachines(const Snapshot& snapshot, NodeId node_id) const;

  bool HasSeveralZones() const { return min_overlap_ == 0; }
  // The number of failure domains that two workers share: 0, 1 for the zone, or 2 with the rack.
  int GetOverlap(NodeId left, NodeId right) const {
    return int{locations_[left].zone_index == locations_[right].zone_index} +
           int{locations_[left].rack_index == locations_[right].rack_index};
  }
  // The sum over `peers`.
  int GetOverlap(NodeId id, const Members& peers) const;
  // Returns one worker that can receive placements from each rack that has one.
  std::vector<NodeId> ListReceivingRacks(const Snapshot& snapshot) const;
  // Whether one of those workers has less than `overlap` with `peers`.
  bool HasLowerOverlap(const std::vector<NodeId>& rack_worker_ids, const Members& peers,
                       int overlap) const;
  // Returns the one of `candidates` whose replacement by `target_id` spreads the shard best. The
  // last one wins a tie. A `target_id` of 0 means no replacement.
  NodeId ChooseReplacedPlacement(const Shard& shard, std::span<const Member> candidates,
                                 NodeId target_id) const;

  // Spreads the leaders, the placements and the RackSharing of a new group evenly. Fails with 53000
  // if no worker can receive a placement.
  Result<GroupPlacement> PlaceGroup(const Snapshot& snapshot, ColocationId id, uint32_t shard_count,
                                    int placement_count = kMinPlacementCount) const;

  struct TargetQuery {
    const Shard& shard;
    NodeId leaving_id = 0;        // The active placement that the target replaces, if any.
    NodeId excluded_id = 0;       // Chosen only if there is no other.
    int max_overlap = INT32_MAX;  // With the placements that stay.
    int64_t max_placement_count = INT64_MAX;  // Of the target, before it receives this one.
    const RackSharing* sharing = nullptr;     // Decides between equally loaded workers.
    bool ignores_suspicion = false;
    // Those workers rank last, and their racks last among those with the same overlap: the source
    // may not reach them.
    const TargetFailures* failures = nullptr;
    int max_failure_count = INT32_MAX;
  };
  // A third placement in a zone that has another is probably temporary, so it must leave the worker
  // room to grow.
  bool IsValidTarget(const Snapshot& snapshot, const WorkerLoads& loads, const TargetQuery& query,
                     NodeId id) const;
  // Of the valid targets with the lowest overlap, returns the least loaded partner of a placement
  // that stays, or else the least loaded worker. Returns 0 if there is none. A repair prefers a
  // worker with far fewer incoming ones, because the longest queue decides when a restore ends.
  NodeId ChooseTarget(const Snapshot& snapshot, const WorkerLoads& loads,
                      const TargetQuery& query) const;

  // Requires that `id` is a node of the constructor's snapshot.
  const std::vector<NodeId>& GetPartnerIds(NodeId id) const { return partner_ids_[id]; }
  const std::vector<NodeId>& worker_ids() const { return ring_; }

 private:
  struct Location {
    size_t zone_index = 0;
    size_t rack_index = 0;
    size_t machine_index = 0;
  };

  static std::vector<Location> IndexLocations(const Snapshot& snapshot);
  // Returns the equally good workers for a new shard's next placement.
  std::vector<NodeId> ListFollowerChoices(const Snapshot& snapshot, const Members& peers) const;
  bool HasFreeBytes(const Snapshot& snapshot, NodeId node_id, uint64_t size_bytes) const;
  bool IsUsable(const Snapshot& snapshot, NodeId node_id) const;
  bool HasRoom(const Snapshot& snapshot, NodeId node_id, uint64_t size_bytes) const;

  uint64_t min_free_disk_bytes_;
  std::set<NodeId> suspected_ids_;
  std::vector<NodeId> ring_;
  std::vector<Location> locations_;  // By node id.
  bool has_one_machine_ = true;
  int min_overlap_ = 2;                  // Of any two workers.
  std::vector<NodeId> rack_worker_ids_;  // From ListReceivingRacks(), which only limits searches.
  std::vector<std::vector<NodeId>> partner_ids_;  // By node id.
};

}  // namespace kintsugi::metadata
