#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "metadata/schema_history.h"
#include "replication/host.h"
#include "replication/snapshot_registry.h"
#include "rpc/control.pb.h"

namespace kintsugi::worker {

// What a worker knows of the cluster, apart from its shards' configurations.
class ClusterMetadata : public replication::ClusterView {
 public:
  // `on_references_applied` runs when `reference_version` rises outside ApplyUpdate().
  ClusterMetadata(EventLoop& loop, replication::SnapshotRegistry& snapshots,
                  Callback on_references_applied)
      : loop_(loop),
        snapshots_(snapshots),
        on_references_applied_(std::move(on_references_applied)) {}

  // Takes the identity, schema changes and reference rows of `update`. A large reference change is
  // applied in the background, and requests that need it wait.
  void ApplyUpdate(const rpc::PrimaryMessage& update);
  // Returns the node's previous state, which is empty for a new node.
  rpc::NodeState ReplaceNode(const rpc::NodeState& node);

  const std::set<NodeId>& down_node_ids() const { return down_node_ids_; }
  const rpc::NodeState* FindNode(NodeId node_id) const;
  bool IsActivationPostponed(NodeId node_id) const override {
    return postponed_node_ids_.contains(node_id);
  }
  bool IsNodeDown(NodeId node_id) const override { return down_node_ids_.contains(node_id); }
  bool IsNodeDraining(NodeId node_id) const override {
    const rpc::NodeState* node = FindNode(node_id);
    return node != nullptr && node->is_draining();
  }
  bool HasNodeFailed(NodeId node_id) const override {
    return IsNodeDown(node_id) || failed_node_ids_.contains(node_id);
  }
  Incarnation GetIncarnation(NodeId node_id) const override;
  rpc::SchemaChanges GetSchemaHistory(ColocationId colocation_id) const override;

 private:
  using References = std::shared_ptr<const storage::ReferenceSnapshot>;

  struct ReferenceVersion {
    uint64_t number;
    bool resets_references;
    std::string change;
  };

  struct AppliedChange {
    References references;
    bool is_schema_change = false;
  };

  void ApplySchemaChanges(const rpc::PrimaryMessage& update);
  void ApplyReferenceChanges();
  void PublishNextVersion(const AppliedChange& applied, size_t change_bytes);

  EventLoop& loop_;
  replication::SnapshotRegistry& snapshots_;
  Callback on_references_applied_;
  std::deque<ReferenceVersion> pending_versions_;
  bool is_applying_ = false;
  uint64_t generation_ = 0;
  std::map<NodeId, rpc::NodeState> nodes_;
  // By node id. Each poll of a placement reads it, and a search of `nodes_` misses the CPU's cache
  // at every level.
  std::vector<Incarnation> incarnations_;
  std::set<NodeId> down_node_ids_;
  std::set<NodeId> failed_node_ids_;
  std::set<NodeId> postponed_node_ids_;
  std::map<ColocationId, metadata::SchemaHistory> schema_changes_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
