#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "common/ids.h"
#include "rpc/control.pb.h"

namespace kintsugi::worker {

// Mirrors what metadata::WorkerFeed has sent to this worker since the last complete update, so that
// any primary can continue that feed.
class FeedPosition {
 public:
  void RecordUpdate(const rpc::PrimaryMessage& update) {
    if (update.is_complete()) *this = {};
    metadata_index_ = std::max(metadata_index_, update.metadata_index());
    if (update.has_backup_settings()) backup_id_ = update.backup_settings().backup_id();
    for (const rpc::NodeState& node : update.nodes()) node_ids_.insert(node.node_id());
    for (const ColocationId id : update.dropped_colocation_ids()) schema_versions_.erase(id);
    for (const rpc::ShardConfig& shard : update.shards()) {
      schema_versions_.try_emplace(shard.colocation_id(), 0);
    }
    for (const rpc::SchemaChange& change : update.schema_changes()) {
      schema_versions_[change.colocation_id()] = change.version();
    }
  }

  void CopyTo(rpc::FeedPosition& position) const {
    position.set_metadata_index(metadata_index_);
    position.set_backup_id(backup_id_);
    position.mutable_node_ids()->Add(node_ids_.begin(), node_ids_.end());
    for (const auto& [id, version] : schema_versions_) {
      rpc::FeedPosition::Group& group = *position.add_groups();
      group.set_colocation_id(id);
      group.set_schema_version(version);
    }
  }

  uint64_t metadata_index() const { return metadata_index_; }

 private:
  uint64_t metadata_index_ = 0;
  uint64_t backup_id_ = 0;
  std::set<NodeId> node_ids_;
  std::map<ColocationId, uint64_t> schema_versions_;
};

}  // namespace kintsugi::worker
