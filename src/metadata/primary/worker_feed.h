#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/primary/feed_history.h"
#include "metadata/primary/shard_index.h"
#include "metadata/snapshot.h"
#include "rpc/control.pb.h"

namespace kintsugi::metadata {

// Returns a serialized rpc::PrimaryMessage with only the configuration of `shard`.
std::string SerializeShardConfig(const Snapshot& snapshot, const Shard& shard);

// See the fields of rpc::PrimaryMessage with these names.
struct WorkerCounts {
  uint32_t worker_count = 0;
  uint32_t up_worker_count = 0;
};
WorkerCounts CountWorkers(const Snapshot& snapshot);

// Builds the next rpc::PrimaryMessage of one worker's connection. It remembers which nodes and
// schema versions that connection has been sent, and adds those that a shard needs.
class WorkerFeed {
 public:
  // `config` is from SerializeShardConfig(), and `node_ids` from ListInvolvedNodes().
  void AddShard(const Snapshot& snapshot, const Shard& shard, std::string_view config,
                const InvolvedNodes& node_ids);
  void RemoveShard(ShardId id) { message_.add_removed_shard_ids(id); }
  // These add nothing unless an earlier shard named the node or the group.
  void RefreshNode(const Snapshot& snapshot, NodeId id);
  void RefreshGroup(const Snapshot& snapshot, ColocationId id);
  void AddRoute(const Snapshot& snapshot, ShardId id);
  void AddCoordinators(const Snapshot& snapshot);
  void MarkComplete(const Snapshot& snapshot, const Node& node, uint64_t term);
  // Instead of MarkComplete(), if `history` shows no change of the worker's shards since
  // `registration.feed_position`.
  void Resume(const Snapshot& snapshot, const FeedHistory& history,
              const rpc::Registration& registration, uint64_t term);
  // Adds nothing if the connection has been sent the same.
  void SetHealthConfig(rpc::HealthConfig config);

  bool has_changes() const {
    return message_.has_health() || !shard_configs_.empty() ||
           message_.removed_shard_ids_size() + message_.nodes_size() +
                   message_.schema_changes_size() + message_.routes_size() +
                   message_.coordinators_size() >
               0;
  }
  // Returns the serialized message and starts the next. Appending another serialized message to it
  // merges the two, so reference changes are serialized once for all workers.
  std::string TakeMessage(const Snapshot& snapshot, WorkerCounts counts,
                          uint64_t repair_bytes_per_second, uint64_t stored_position);
  void set_sent_time_zones_id(uint64_t id) { sent_time_zones_id_ = id; }

 private:
  // Returns false if the node was marked already.
  bool MarkNodeSent(NodeId id);
  void AddNode(const Snapshot& snapshot, NodeId id);
  void AddWorkerNames(const Snapshot& snapshot);

  rpc::PrimaryMessage message_;
  std::string shard_configs_;       // Serialized, as a prefix of `message_`.
  std::vector<bool> is_node_sent_;  // By node id.
  std::optional<std::string> sent_health_config_;
  uint64_t sent_backup_id_ = 0;
  uint64_t sent_time_zones_id_ = 0;
  uint64_t sent_join_count_ = 0;
  std::map<ColocationId, uint64_t> sent_schema_versions_;
};

}  // namespace kintsugi::metadata
