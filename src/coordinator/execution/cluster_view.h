#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/column_mask.h"
#include "common/members.h"

namespace kintsugi::rpc {
class Request;
}  // namespace kintsugi::rpc

namespace kintsugi::coordinator {

struct ShardLocation {
  Epoch epoch = 0;
  Epoch leader_epoch = 0;
  Members members;
  uint64_t schema_version = 0;
  ServiceState state = ServiceState::kServing;
  bool is_retired = false;  // By a split.
};

struct WorkerEndpoint {
  std::string name;
  std::string address;
  Incarnation incarnation = 0;
};

// What a ShardClient needs from the metadata, as of its event loop's current snapshot.
class ClusterView {
 public:
  virtual ~ClusterView() = default;

  virtual std::optional<ShardLocation> LocateShard(ShardId shard_id) const = 0;
  virtual std::optional<WorkerEndpoint> FindWorker(NodeId node_id) const = 0;
  // Zero if the worker is unknown.
  virtual Incarnation GetIncarnation(NodeId node_id) const = 0;
  // Whether the worker lacks the primary or a working disk, so that a request may wait forever.
  virtual bool IsWorkerStalled(NodeId node_id) const = 0;
  // Whether the placement cannot serve for a reason of its own, such as a damaged file.
  virtual bool IsPlacementBlocked(ShardId shard_id, NodeId node_id) const = 0;
  // Why no placement of the shard can serve, or "".
  virtual std::string DescribeUnavailability(ShardId shard_id) const = 0;
  // Ascending, without removed workers.
  virtual std::vector<NodeId> ListWorkers() const = 0;
  virtual size_t GetNodeCount() const = 0;
  // The version that a statement needs if it reads `column_mask` of `table_ids`, or anything if
  // that is null.
  virtual uint64_t GetReferenceVersion(const std::vector<TableId>* table_ids,
                                       ColumnMask column_mask) const = 0;
  // See LockRuleCache::RenewLocks.
  virtual void RenewLocks(rpc::Request& /*request*/) {}
  // Called before any response that arrived with `position` is delivered.
  virtual void ReportDurablePosition(NodeId node_id, Incarnation incarnation,
                                     uint64_t position) = 0;
};

}  // namespace kintsugi::coordinator
