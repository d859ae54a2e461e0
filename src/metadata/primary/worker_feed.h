#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "metadata/snapshot.h"
#include "rpc/control.pb.h"

namespace kintsugi::metadata {

// Builds the next rpc::PrimaryMessage of one worker's connection. It remembers which nodes and
// schema versions that connection has been sent, and adds those that a shard needs.
class WorkerFeed {
 public:
  void AddShard(const Snapshot& snapshot, const Shard& shard);
  void RemoveShard(ShardId id) { message_.add_removed_shard_ids(id); }
  // These add nothing unless an earlier shard named the node or the group.
  void RefreshNode(const Snapshot& snapshot, NodeId id);
  void RefreshGroup(const Snapshot& snapshot, ColocationId id);
  void AddRoute(const Snapshot& snapshot, ShardId id);
  void AddCoordinators(const Snapshot& snapshot);
  void MarkComplete(const Snapshot& snapshot, const Node& node, uint64_t term);
  // Adds nothing if the connection has been sent the same.
  void SetHealthConfig(rpc::HealthConfig config);

  bool has_changes() const {
    return message_.has_health() || message_.shards_size() + message_.removed_shard_ids_size() +
                                            message_.nodes_size() + message_.schema_changes_size() +
                                            message_.routes_size() + message_.coordinators_size() >
                                        0;
  }
  // Returns the serialized message and starts the next. Appending another serialized message to it
  // merges the two, so reference changes are serialized once for all workers.
  std::string TakeMessage(const Snapshot& snapshot, uint64_t repair_bytes_per_second,
                          uint64_t stored_position);
  void set_sent_time_zones_id(uint64_t id) { sent_time_zones_id_ = id; }

 private:
  void AddNode(const Snapshot& snapshot, NodeId id);
  void AddWorkerNames(const Snapshot& snapshot);

  rpc::PrimaryMessage message_;
  std::set<NodeId> sent_node_ids_;
  std::optional<std::string> sent_health_config_;
  uint64_t sent_backup_id_ = 0;
  uint64_t sent_time_zones_id_ = 0;
  uint64_t sent_join_count_ = 0;
  std::map<ColocationId, uint64_t> sent_schema_versions_;
};

}  // namespace kintsugi::metadata
