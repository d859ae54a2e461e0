#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "common/config.h"
#include "common/status.h"
#include "metadata/rack_sharing.h"
#include "metadata/snapshot.h"

namespace kintsugi::metadata {

std::string_view GetHost(const Node& node);

// Returns the workers that are members, with those of each rack and machine spaced evenly.
std::vector<NodeId> BuildRing(const Snapshot& snapshot);

// What each worker holds or is about to hold, indexed by node id.
struct WorkerLoad {
  int64_t placement_count = 0;
  int64_t leader_count = 0;
  int64_t incoming_bytes = 0;  // Of repairs that have not ended.
  double pressure = 0;         // See LoadModel.
};
using WorkerLoads = std::vector<WorkerLoad>;

// Even an empty placement takes some KiB of its worker's memory.
inline constexpr int64_t kMaxWorkerPlacementCount = 100'000;

// Fails with 54000 if the new groups would take a worker beyond `max_placement_count`.
Status CheckPlacementCounts(const Snapshot& snapshot,
                            const google::protobuf::RepeatedPtrField<GroupPlacement>& new_groups,
                            int64_t max_placement_count = kMaxWorkerPlacementCount);

// Chooses workers for placements. A shard's two placements go to different machines, to different
// racks where possible, and to partners: workers form a ring in which racks alternate, and each is
// a partner of about copyset_width neighbours in other racks. Few partners make it unlikely that
// two failed workers share a shard. More partners give a failed worker more repair sources.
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

  // Whether two workers may hold the placements of one shard. Workers that advertise the same host
  // are on one machine and may not, unless the cluster has no other machine.
  bool CanShareShard(const Snapshot& snapshot, NodeId left, NodeId right) const;

  // Spreads the leaders, the placements and the RackSharing of a new group evenly. Fails with 53000
  // if no worker can receive a placement.
  Result<GroupPlacement> PlaceGroup(const Snapshot& snapshot, ColocationId id,
                                    uint32_t shard_count) const;

  struct TargetQuery {
    const Shard& shard;
    NodeId source_id = 0;    // The placement that stays.
    NodeId excluded_id = 0;  // Chosen only if there is no other.
    bool requires_other_rack = false;
    int64_t max_placement_count = INT64_MAX;  // Of the target, before it receives this one.
    const RackSharing* sharing = nullptr;     // Decides between equally loaded workers.
  };
  // Returns the least loaded partner of the source, or else the least loaded worker, or else 0.
  NodeId ChooseTarget(const Snapshot& snapshot, const WorkerLoads& loads,
                      const TargetQuery& query) const;

  // Requires that `id` is a node of the constructor's snapshot.
  const std::vector<NodeId>& GetPartnerIds(NodeId id) const { return partner_ids_[id]; }
  const std::vector<NodeId>& worker_ids() const { return ring_; }

 private:
  bool IsUsable(const Snapshot& snapshot, NodeId node_id) const;
  bool HasRoom(const Snapshot& snapshot, NodeId node_id, uint64_t size_bytes) const;

  uint64_t min_free_disk_bytes_;
  std::set<NodeId> suspected_ids_;
  std::vector<NodeId> ring_;
  bool has_one_machine_;
  std::vector<std::vector<NodeId>> partner_ids_;  // By node id.
};

}  // namespace kintsugi::metadata
