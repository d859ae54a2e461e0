#include "metadata/primary/worker_feed.h"

#include <google/protobuf/arena.h>

#include <array>

#include "metadata/history.h"
#include "metadata/splits.h"
#include "metadata/time_zones.h"
#include "rpc/members.h"
#include "rpc/schema_versions.h"

namespace kintsugi::metadata {

std::string SerializeShardConfig(const Snapshot& snapshot, const Shard& shard) {
  alignas(8) std::array<char, 2048> buffer;  // A lost rack changes thousands of shards.
  google::protobuf::Arena arena(buffer.data(), buffer.size());
  auto& message = *google::protobuf::Arena::CreateMessage<rpc::PrimaryMessage>(&arena);
  rpc::ShardConfig& config = *message.add_shards();
  config.set_shard_id(shard.id);
  config.set_colocation_id(shard.colocation_id);
  config.set_epoch(shard.epoch);
  config.set_leader_epoch(shard.leader_epoch);
  rpc::EncodeMembers(shard.members, *config.mutable_members());
  config.set_evicted_node_id(shard.evicted_node_id);
  config.set_is_swap_requested(shard.is_swap_requested);
  if (shard.is_swap_requested) config.set_successor_node_id(shard.successor_node_id);
  config.set_placement_count(shard.placement_count);
  config.set_is_distrusted(shard.IsBlocked());
  config.set_is_diverged(shard.state == ServiceState::kDiverged);
  if (shard.split_role != SplitRole::kNone) AddSplitFields(snapshot, shard, config);
  if (shard.IsRestoring()) *config.mutable_restore() = snapshot.restore_order;
  config.set_is_rebuildable(shard.is_rebuildable);
  config.set_disputed_until_epoch(shard.disputed_until_epoch);
  config.set_loss_index(shard.loss_index);
  for (NodeId id : ListCopyHolders(snapshot, &shard)) {
    if (!shard.IsActiveOn(id)) config.add_inactive_node_ids(id);
    if (shard.MayTakeOver(id)) config.add_takeover_node_ids(id);
  }
  const Repair* repair = snapshot.repairs.Find(shard.repair_id);
  if (repair != nullptr && repair->holds_locks()) {
    rpc::RepairOrder& order = *config.mutable_repair();
    order.set_repair_id(repair->id);
    order.set_target_node_id(repair->target.node_id);
    order.set_target_incarnation(repair->target.incarnation);
    order.set_replaced_node_id(repair->replaced_node_id);
    order.set_is_cutover_granted(repair->stage == Repair::Stage::kCutoverGranted);
    order.set_blocks_writes(repair->blocks_writes);
  }
  return message.SerializeAsString();
}

WorkerCounts CountWorkers(const Snapshot& snapshot) {
  WorkerCounts counts;
  snapshot.nodes.Visit([&](const Node& node) {
    if (node.role != NodeRole::kWorker || node.IsForgotten()) return;
    ++counts.worker_count;
    counts.up_worker_count += node.is_up ? 1 : 0;
  });
  return counts;
}

void WorkerFeed::AddShard(const Snapshot& snapshot, const Shard& shard, std::string_view config,
                          const InvolvedNodes& node_ids) {
  shard_configs_ += config;
  // The worker applies a message's removals after its configurations.
  auto& removed_ids = *message_.mutable_removed_shard_ids();
  removed_ids.erase(std::remove(removed_ids.begin(), removed_ids.end(), shard.id),
                    removed_ids.end());
  for (const NodeId id : node_ids) {
    if (MarkNodeSent(id)) AddNode(snapshot, id);
  }
  if (sent_schema_versions_.try_emplace(shard.colocation_id, 0).second) {
    RefreshGroup(snapshot, shard.colocation_id);
  }
}

bool WorkerFeed::MarkNodeSent(NodeId id) {
  if (id >= is_node_sent_.size()) is_node_sent_.resize(id + 1);
  const bool is_new = !is_node_sent_[id];
  is_node_sent_[id] = true;
  return is_new;
}

void WorkerFeed::AddNode(const Snapshot& snapshot, NodeId id) {
  const Node& node = *snapshot.FindNode(id);
  rpc::NodeState& state = *message_.add_nodes();
  state.set_node_id(id);
  state.set_node_name(node.name);
  state.set_address(node.address);
  state.set_incarnation(node.incarnation);
  state.set_is_up(node.is_up);
  state.set_is_draining(node.membership == DRAINING);
}

void WorkerFeed::RefreshNode(const Snapshot& snapshot, NodeId id) {
  if (id < is_node_sent_.size() && is_node_sent_[id]) AddNode(snapshot, id);
}

void WorkerFeed::RefreshGroup(const Snapshot& snapshot, ColocationId id) {
  auto sent = sent_schema_versions_.find(id);
  if (sent == sent_schema_versions_.end()) return;
  const Group* group = snapshot.FindGroup(id);
  if (group == nullptr) {
    sent_schema_versions_.erase(sent);
    auto& changes = *message_.mutable_schema_changes();
    changes.erase(std::remove_if(changes.begin(), changes.end(),
                                 [id](const auto& change) { return change.colocation_id() == id; }),
                  changes.end());
    message_.add_dropped_colocation_ids(id);
    return;
  }
  for (const auto& change : rpc::GetChangesAfter(*group->schema_history, sent->second)) {
    *message_.add_schema_changes() = *change;
    sent->second = change->version();
  }
}

void WorkerFeed::AddRoute(const Snapshot& snapshot, ShardId id) {
  rpc::ShardRoute& route = *message_.add_routes();
  route.set_shard_id(id);
  const Shard* shard = snapshot.FindShard(id);
  if (shard == nullptr || shard->epoch == 0) return;
  route.set_epoch(shard->epoch);
  route.set_leader_node_id(shard->leader().node_id);
  const Node& leader = *snapshot.FindNode(shard->leader().node_id);
  route.set_node_name(leader.name);
  route.set_address(leader.address);
}

void WorkerFeed::AddCoordinators(const Snapshot& snapshot) {
  message_.clear_coordinators();
  snapshot.nodes.Visit([&](const Node& node) {
    if (!node.IsCurrentCoordinator()) return;
    rpc::NodeState& coordinator = *message_.add_coordinators();
    coordinator.set_node_id(node.id);
    coordinator.set_node_name(node.name);
    coordinator.set_address(node.address);
    coordinator.set_is_voter(std::ranges::count(snapshot.voter_names, node.name) != 0);
  });
}

void WorkerFeed::SetHealthConfig(rpc::HealthConfig config) {
  const std::string serialized = config.SerializeAsString();
  if (std::exchange(sent_health_config_, serialized) == serialized) return;
  *message_.mutable_health() = std::move(config);
}

void WorkerFeed::MarkComplete(const Snapshot& snapshot, const Node& node, uint64_t term) {
  message_.set_term(term);
  AddCoordinators(snapshot);
  message_.set_cluster_id(snapshot.cluster_id);
  message_.set_is_complete(true);
  message_.set_node_id(node.id);
  message_.set_incarnation(node.incarnation);
}

void WorkerFeed::Resume(const Snapshot& snapshot, const FeedHistory& history,
                        const rpc::Registration& registration, uint64_t term) {
  const rpc::FeedPosition& position = registration.feed_position();
  message_.set_is_resumed(true);
  message_.set_term(term);
  AddCoordinators(snapshot);
  sent_backup_id_ = position.backup_id();
  sent_join_count_ = registration.history_position().join_count();
  for (const NodeId id : position.node_ids()) {
    if (snapshot.FindNode(id) == nullptr) continue;
    MarkNodeSent(id);
    if (history.HasNodeChanged(id, position.metadata_index())) AddNode(snapshot, id);
  }
  for (const rpc::FeedPosition::Group& group : position.groups()) {
    sent_schema_versions_[group.colocation_id()] = group.schema_version();
    RefreshGroup(snapshot, group.colocation_id());
  }
}

// Node ids rise in the order of the joins.
void WorkerFeed::AddWorkerNames(const Snapshot& snapshot) {
  const uint64_t join_count = snapshot.history_position.join_count();
  const uint64_t sent_count = std::exchange(sent_join_count_, join_count);
  if (sent_count == join_count) return;
  uint64_t count = 0;
  snapshot.nodes.Visit([&](const Node& node) {
    if (node.role != NodeRole::kWorker || ++count <= sent_count) return;
    message_.add_worker_name_hashes(HashWorkerName(node.name));
  });
}

std::string WorkerFeed::TakeMessage(const Snapshot& snapshot, WorkerCounts counts,
                                    uint64_t repair_bytes_per_second, uint64_t stored_position) {
  const rpc::BackupSettings& backup_settings = snapshot.backup_settings;
  if (std::exchange(sent_backup_id_, backup_settings.backup_id()) != backup_settings.backup_id()) {
    *message_.mutable_backup_settings() = backup_settings;
  }
  const uint64_t time_zones_id = GetTimeZonesId(*snapshot.time_zones);
  if (std::exchange(sent_time_zones_id_, time_zones_id) != time_zones_id) {
    *message_.mutable_time_zones() = *snapshot.time_zones;
  }
  message_.set_stored_position(stored_position);
  message_.set_worker_count(counts.worker_count);
  message_.set_up_worker_count(counts.up_worker_count);
  *message_.mutable_history_position() = snapshot.history_position;
  AddWorkerNames(snapshot);
  message_.set_is_confirming_shards(snapshot.loss_recovery.is_confirming_shards());
  message_.set_metadata_index(snapshot.index);
  message_.set_metadata_time_us(snapshot.wall_time_us);
  message_.set_reference_version(snapshot.reference_version);
  message_.set_repair_bytes_per_second(repair_bytes_per_second);
  std::string bytes = std::exchange(shard_configs_, {});
  message_.AppendToString(&bytes);
  message_ = {};
  return bytes;
}

}  // namespace kintsugi::metadata
