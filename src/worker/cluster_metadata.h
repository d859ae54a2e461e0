#pragma once

#include <map>
#include <set>

#include "replication/host.h"
#include "replication/snapshot_registry.h"
#include "rpc/control.pb.h"

namespace kintsugi::worker {

// What a worker knows of the cluster, apart from its shards' configurations.
class ClusterMetadata : public replication::ClusterView {
 public:
  explicit ClusterMetadata(replication::SnapshotRegistry& snapshots) : snapshots_(snapshots) {}

  // Takes the identity, schema changes and reference rows of `update`.
  void ApplyUpdate(const rpc::PrimaryMessage& update);
  // Returns the node's previous state, which is empty for a new node.
  rpc::NodeState ReplaceNode(const rpc::NodeState& node);

  const std::set<NodeId>& down_node_ids() const { return down_node_ids_; }
  const rpc::NodeState* FindNode(NodeId node_id) const;
  Incarnation GetIncarnation(NodeId node_id) const override;
  const rpc::SchemaChange* FindSchemaChange(ColocationId colocation_id,
                                            uint64_t version) const override;

 private:
  void ApplyReferenceChanges(const rpc::PrimaryMessage& update);

  replication::SnapshotRegistry& snapshots_;
  std::map<NodeId, rpc::NodeState> nodes_;
  std::set<NodeId> down_node_ids_;
  std::map<std::pair<ColocationId, uint64_t>, rpc::SchemaChange> schema_changes_;
};

}  // namespace kintsugi::worker
