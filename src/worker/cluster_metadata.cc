#include "worker/cluster_metadata.h"

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "consensus/generation.h"
#include "replication/migration_script.h"
#include "worker/peer_removal.h"

namespace kintsugi::worker {
namespace {

const ShrinkableLimit<size_t> kMaxInlineChangeBytes("worker.max_inline_reference_bytes", 8 << 10,
                                                    8);

}  // namespace

void ClusterMetadata::ApplyUpdate(const rpc::PrimaryMessage& update) {
  if (update.is_complete()) {
    own_node_id = update.node_id();
    own_incarnation = update.incarnation();
    // A new generation may have lost some schema changes.
    const uint64_t generation = consensus::GetGeneration(update.metadata_index());
    if (std::exchange(generation_, generation) != generation) schema_changes_.clear();
  }
  if (update.has_health()) {
    const auto& ids = update.health().postponed_node_ids();
    postponed_node_ids_ = {ids.begin(), ids.end()};
    const rpc::HealthConfig& health = update.health();
    is_suspected = health.is_suspected();
    failed_node_ids_.clear();
    for (const NodeId id : health.confirmed_node_ids()) {
      if (MayRemovePeer(health, own_node_id, id)) failed_node_ids_.insert(id);
    }
    failed_node_ids_.insert(health.stalled_node_ids().begin(), health.stalled_node_ids().end());
    failed_node_ids_.insert(health.unreachable_node_ids().begin(),
                            health.unreachable_node_ids().end());
  }
  if (update.worker_count() != 0) {
    worker_count = update.worker_count();
    up_worker_count = update.up_worker_count();
  }
  ApplySchemaChanges(update);
  snapshots_.NoteMetadataIndex(update.metadata_index());
  // Each change is one version, and the last is the update's.
  uint64_t version = update.reference_version() - update.reference_changes_size();
  bool resets_references = update.resets_references();
  for (const std::string& change : update.reference_changes()) {
    // A registration names the applied version, so a new primary repeats those that were pending.
    const uint64_t last_version =
        pending_versions_.empty() ? reference_version : pending_versions_.back().number;
    if (++version <= last_version && !resets_references) continue;
    pending_versions_.push_back({version, std::exchange(resets_references, false), change});
  }
  ApplyReferenceChanges();
  stored_position = std::max(stored_position, update.stored_position());
}

void ClusterMetadata::ApplySchemaChanges(const rpc::PrimaryMessage& update) {
  for (const ColocationId id : update.dropped_colocation_ids()) schema_changes_.erase(id);
  // A history that arrives whole has been compacted by the primary.
  std::set<ColocationId> new_group_ids;
  for (const rpc::SchemaChange& change : update.schema_changes()) {
    table_drop_count +=
        replication::MayFreePages(change) || replication::MayAddPages(change) ? 1 : 0;
    metadata::SchemaHistory& history = schema_changes_[change.colocation_id()];
    if (change.version() <= rpc::GetLastVersion(history)) continue;
    if (history.empty()) new_group_ids.insert(change.colocation_id());
    if (new_group_ids.contains(change.colocation_id())) {
      history.push_back(std::make_shared<const rpc::SchemaChange>(change));
    } else {
      metadata::AppendToHistory(change, history);
    }
  }
}

void ClusterMetadata::ApplyReferenceChanges() {
  while (!pending_versions_.empty() && !is_applying_) {
    ReferenceVersion& version = pending_versions_.front();
    const size_t change_bytes = version.change.size();
    const auto result = std::make_shared<AppliedChange>(AppliedChange{references});
    // A reset stands for versions that this worker has missed.
    if (version.resets_references)
      *result = {std::make_shared<storage::ReferenceSnapshot>(), /*is_schema_change=*/true};
    auto apply = [result, change = std::move(version.change)] {
      const storage::ReferenceChangeView view(change);
      result->references = result->references->Apply(view);
      result->is_schema_change |= view.is_schema_change;
    };
    if (change_bytes <= kMaxInlineChangeBytes) {
      apply();
      PublishNextVersion(*result, change_bytes);
      continue;
    }
    KINTSUGI_PROBE("worker.references_applied_in_background");
    is_applying_ = true;
    loop_.RunInBackground(Lane::kGeneral, std::move(apply),
                          lifetime_.Guard([this, result, change_bytes] {
                            is_applying_ = false;
                            PublishNextVersion(*result, change_bytes);
                            ApplyReferenceChanges();
                            on_references_applied_();
                          }));
  }
}

void ClusterMetadata::PublishNextVersion(const AppliedChange& applied, size_t change_bytes) {
  // About what a version copies besides its changed rows.
  constexpr uint64_t kVersionOverheadBytes = 32 << 10;
  // A change of scattered rows replaces many more bytes than it has.
  const uint64_t size_bytes = std::max<uint64_t>(
      kVersionOverheadBytes + change_bytes, references->MeasureUnsharedBytes(*applied.references));
  references = applied.references;
  reference_version = pending_versions_.front().number;
  if (applied.is_schema_change) reference_schema_version = reference_version;
  pending_versions_.pop_front();
  snapshots_.AddReferenceVersion(reference_version, references, size_bytes);
}

rpc::NodeState ClusterMetadata::ReplaceNode(const rpc::NodeState& node) {
  if (node.is_up()) {
    down_node_ids_.erase(node.node_id());
  } else {
    down_node_ids_.insert(node.node_id());
  }
  if (node.node_id() >= incarnations_.size()) incarnations_.resize(node.node_id() + 1);
  incarnations_[node.node_id()] = node.incarnation();
  return std::exchange(nodes_[node.node_id()], node);
}

const rpc::NodeState* ClusterMetadata::FindNode(NodeId node_id) const {
  const auto found = nodes_.find(node_id);
  return found == nodes_.end() ? nullptr : &found->second;
}

Incarnation ClusterMetadata::GetIncarnation(NodeId node_id) const {
  return node_id < incarnations_.size() ? incarnations_[node_id] : Incarnation();
}

rpc::SchemaChanges ClusterMetadata::GetSchemaHistory(ColocationId colocation_id) const {
  const auto found = schema_changes_.find(colocation_id);
  return found == schema_changes_.end() ? rpc::SchemaChanges() : found->second;
}

}  // namespace kintsugi::worker
