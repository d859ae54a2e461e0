#include "worker/cluster_metadata.h"

#include "replication/migration_script.h"

namespace kintsugi::worker {

void ClusterMetadata::ApplyUpdate(const rpc::PrimaryMessage& update) {
  if (update.is_complete()) {
    own_node_id = update.node_id();
    own_incarnation = update.incarnation();
  }
  for (const rpc::SchemaChange& change : update.schema_changes()) {
    table_drop_count += replication::MayFreePages(change) ? 1 : 0;
    schema_changes_.try_emplace({change.colocation_id(), change.version()}, change);
  }
  snapshots_.NoteMetadataIndex(update.metadata_index());
  ApplyReferenceChanges(update);
  stored_position = std::max(stored_position, update.stored_position());
  reference_version = std::max(reference_version, update.reference_version());
}

// Each change is one version, and the last is the update's.
void ClusterMetadata::ApplyReferenceChanges(const rpc::PrimaryMessage& update) {
  // About what a version copies besides its changed rows.
  constexpr uint64_t kVersionOverheadBytes = 16 << 10;
  if (update.resets_references()) references = std::make_shared<storage::ReferenceSnapshot>();
  uint64_t version = update.reference_version() - update.reference_changes_size();
  for (const rpc::ReferenceChange& change : update.reference_changes()) {
    references = references->Apply(change);
    snapshots_.AddReferenceVersion(++version, references,
                                   kVersionOverheadBytes + change.ByteSizeLong());
  }
}

rpc::NodeState ClusterMetadata::ReplaceNode(const rpc::NodeState& node) {
  if (node.is_up()) {
    down_node_ids_.erase(node.node_id());
  } else {
    down_node_ids_.insert(node.node_id());
  }
  return std::exchange(nodes_[node.node_id()], node);
}

const rpc::NodeState* ClusterMetadata::FindNode(NodeId node_id) const {
  const auto found = nodes_.find(node_id);
  return found == nodes_.end() ? nullptr : &found->second;
}

Incarnation ClusterMetadata::GetIncarnation(NodeId node_id) const {
  const rpc::NodeState* node = FindNode(node_id);
  return node == nullptr ? 0 : node->incarnation();
}

const rpc::SchemaChange* ClusterMetadata::FindSchemaChange(ColocationId colocation_id,
                                                           uint64_t version) const {
  const auto found = schema_changes_.find({colocation_id, version});
  return found == schema_changes_.end() ? nullptr : &found->second;
}

}  // namespace kintsugi::worker
