// The settings of backups, and the orders to restore from one.
#include <algorithm>

#include "metadata/schema_history.h"
#include "metadata/shard_map_codec.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {
namespace {

Status CheckUploadId(const State& state, uint64_t upload_id) {
  if (!state.restore_parts.empty() && state.restore_parts.front()->upload_id() == upload_id) {
    return {};
  }
  return MakeError(sqlstate::kObjectInUse, "another call of restore_cluster has replaced this one");
}

}  // namespace

Status CheckClusterIsNew(const Snapshot& snapshot) {
  const catalog::CatalogData& data = snapshot.catalog->data();
  if (data.last_object_id() == catalog::MakeInitialCatalog("", "").last_object_id() &&
      snapshot.reference_version == 0 && snapshot.backup_settings.backup_id() == 0) {
    return {};
  }
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "a backup can be restored only into a new cluster, which has never had a table, "
                   "sequence, role or backup");
}

Status StateMachine::ChangeBackupSettings(const rpc::BackupSettings& settings) {
  if (settings.backup_id() != 0 && settings.backup_id() != state_.backup_settings.backup_id()) {
    return MakeError(sqlstate::kSerializationFailure, "the latest backup is {}, expected {}",
                     state_.backup_settings.backup_id(), settings.backup_id());
  }
  const LogIndex min_base_index = state_.backup_settings.min_base_index();
  const LogIndex min_intact_id = state_.backup_settings.min_intact_backup_id();
  state_.backup_settings = settings;
  state_.backup_settings.set_min_intact_backup_id(
      settings.min_intact_backup_id() > min_intact_id ? state_.index : min_intact_id);
  state_.backup_settings.set_min_base_index(min_base_index);
  state_.backup_settings.set_backup_id(state_.index);
  state_.backup_settings.set_started_at_us(wall_time_us_);
  return {};
}

Status StateMachine::AddRestorePart(const RestorePart& part) {
  RETURN_IF_ERROR(CheckClusterIsNew(state_));
  if (part.index() == 0) {
    state_.restore_parts.clear();
  } else {
    RETURN_IF_ERROR(CheckUploadId(state_, part.upload_id()));
  }
  state_.restore_parts.push_back(std::make_shared<const RestorePart>(part));
  return {};
}

Status StateMachine::RestoreCluster(const ClusterRestore& restore) {
  RETURN_IF_ERROR(CheckClusterIsNew(state_));
  if (restore.upload_id() == 0) return RestoreContent(restore, restore.content());
  RETURN_IF_ERROR(CheckUploadId(state_, restore.upload_id()));
  std::string serialized;
  for (const auto& part : state_.restore_parts) serialized += part->data();
  ClusterContent content;
  const bool is_parsed = content.ParseFromString(std::exchange(serialized, {}));
  KINTSUGI_CHECK(is_parsed);
  RETURN_IF_ERROR(RestoreContent(restore, content));
  state_.restore_parts.clear();
  return {};
}

Status StateMachine::RestoreContent(const ClusterRestore& restore, const ClusterContent& content) {
  KINTSUGI_CHECK(restore.placements_size() == content.groups_size());
  for (int index = 0; index < content.groups_size(); ++index) {
    RETURN_IF_ERROR(
        ValidatePlacement(restore.placements(index), content.groups(index).shard_count()));
  }
  state_.restore_order = restore.order();
  state_.is_expiry_paused |= restore.pauses_expiry();
  // The ZonePublisher adopts this cluster's own files again if they are newer.
  if (content.time_zones().has_current()) {
    state_.time_zones = std::make_shared<const rpc::TimeZones>(content.time_zones());
  }
  catalog::CatalogData data = content.catalog();
  // The cluster of the backup may still be using their slots.
  for (catalog::Subscription& subscription : *data.mutable_subscriptions()) {
    subscription.set_is_enabled(false);
  }
  data.set_version(std::max(data.version(), state_.catalog->version()) + 1);
  for (catalog::Role& role : *data.mutable_roles()) {
    if (role.id() != catalog::kBootstrapRoleId) continue;
    const catalog::Role restored = std::exchange(role, *state_.catalog->FindRole(role.id()));
    // A command of version 0.4 drops the memberships.
    if (restore.upload_id() != 0)
      *role.mutable_member_of_role_ids() = restored.member_of_role_ids();
  }
  state_.catalog = std::make_shared<const catalog::Catalog>(std::move(data));
  ApplyReferenceChange(content.references());
  for (const SequenceReset& sequence : content.sequences()) {
    state_.sequences.Edit(sequence.sequence_id()) = {sequence.sequence_id(), sequence.value(),
                                                     sequence.is_called()};
  }
  for (int index = 0; index < content.groups_size(); ++index) {
    RestoreGroup(content.groups(index), restore.placements(index));
  }
  UpdatePlacementCounts();
  are_locks_changed_ = true;
  return {};
}

// The shards keep their ids, which their entries need for replay. Repair adds the followers.
void StateMachine::RestoreGroup(const ClusterContent::Group& group,
                                const GroupPlacement& placement) {
  auto history = std::make_shared<SchemaHistory>();
  for (const rpc::SchemaChange& change : group.schema_history()) {
    history->push_back(std::make_shared<const rpc::SchemaChange>(change));
  }
  const ShardMap shard_map = DecodeShardMap(group, group.shard_count());
  state_.groups.Edit(group.id()) = {group.id(), shard_map, rpc::GetLastVersion(*history), history};
  changes_.group_ids.push_back(group.id());
  uint32_t range_index = 0;
  for (const NodeId node_id : placement.leader_node_ids()) {
    const ShardId shard_id = shard_map.GetShardId(range_index++);
    Shard& shard = EditShard(shard_id);
    shard.id = shard_id;
    shard.colocation_id = group.id();
    state_.last_shard_id = std::max(state_.last_shard_id, shard_id);
    OrderRestore(shard_id, node_id);
  }
}

Status StateMachine::RestoreShard(const ShardRestore& restore) {
  const Shard* restored = state_.FindShard(restore.target().shard_id());
  Witness witness =
      restored != nullptr && restore.keeps_witness() ? restored->members.witness() : Witness();
  const Witness previous_witness = restored != nullptr && restore.keeps_witness()
                                       ? restored->members.previous_witness()
                                       : Witness();
  // The damaged leader may be running, and no existing log reaches this position for a takeover.
  if (witness.node_id != 0 && restored->is_damaged) witness.min_position = {restored->epoch + 1, 0};
  if (restore.requires_rebuildable() && (restored == nullptr || !restored->is_rebuildable)) {
    return MakeError(sqlstate::kSerializationFailure, "shard {} may have later writes",
                     restore.target().shard_id());
  }
  if (restore.is_redirection()) {
    // The end of an order raises the epoch, so this fails then.
    RETURN_IF_ERROR(AcceptLoss(restore.target()));
    OrderRestore(restore.target().shard_id(), restore.target().node_id(), witness,
                 previous_witness);
    return {};
  }
  rpc::RestoreOrder order = restore.order();
  bool has_other_restore = false;
  state_.shards.Visit([&](const Shard& shard) {
    has_other_restore |= shard.IsRestoring() || shard.is_rebuildable;
  });
  if (has_other_restore) {
    const rpc::RestoreOrder& other = state_.restore_order;
    if (other.has_cut() != order.has_cut() || other.directory() != order.directory()) {
      return MakeError(sqlstate::kObjectInUse, "a restore from {} is in progress",
                       other.directory());
    }
    order.set_min_closed_index(std::min(order.min_closed_index(), other.min_closed_index()));
  }
  RETURN_IF_ERROR(AcceptLoss(restore.target()));
  state_.restore_order = std::move(order);
  // Without a cut the worker waits for the order's witnesses. A repeated call ends that wait.
  const auto omit_if_down = [this](const Witness& candidate) {
    const Node* holder = state_.FindNode(candidate.node_id);
    const bool is_up = holder != nullptr && holder->is_up;
    return is_up || state_.restore_order.has_cut() ? candidate : Witness();
  };
  OrderRestore(restore.target().shard_id(), restore.target().node_id(), omit_if_down(witness),
               omit_if_down(previous_witness));
  return {};
}

void StateMachine::CompleteRestore(const RestoreCompletion& completion) {
  std::vector<ShardId> shard_ids(completion.shard_ids().begin(), completion.shard_ids().end());
  if (shard_ids.empty()) {
    bool is_restoring = false;
    state_.shards.Visit([&](const Shard& shard) {
      is_restoring |= state_.NeedsRestore(shard);
      shard_ids.push_back(shard.id);
    });
    if (is_restoring) return;
  }
  for (const ShardId id : shard_ids) {
    const Shard* shard = state_.FindShard(id);
    if (shard != nullptr && shard->is_rebuildable) EditShard(id).is_rebuildable = false;
  }
}

// The worker's report ends the order, through AcceptLoss().
void StateMachine::OrderRestore(ShardId shard_id, NodeId node_id, const Witness& witness,
                                const Witness& previous_witness) {
  Members members = {Member{node_id, 0}};
  members.set_witness(witness);
  members.set_previous_witness(previous_witness);
  SetPlacements(shard_id, members, "it is being restored from a backup");
  EditShard(shard_id).state = ServiceState::kRestoring;
  EditShard(shard_id).is_damaged = false;
}

}  // namespace kintsugi::metadata
