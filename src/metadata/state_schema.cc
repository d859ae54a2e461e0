// Catalog changes, co-location groups and sequences.
#include <algorithm>

#include "catalog/schema_job.h"
#include "catalog/sequence_values.h"
#include "consensus/generation.h"
#include "metadata/client.h"
#include "metadata/generation.h"
#include "metadata/legacy_schema.h"
#include "metadata/row_checks.h"
#include "metadata/schema_history.h"
#include "metadata/splits.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {
namespace {

const GroupPlacement* FindPlacement(const SchemaChange& change, ColocationId id) {
  for (const GroupPlacement& placement : change.placements()) {
    if (placement.colocation_id() == id) return &placement;
  }
  return nullptr;
}

NodeId GetSecondFollowerId(const GroupPlacement& placement, int index) {
  return index < placement.second_follower_node_ids_size()
             ? placement.second_follower_node_ids(index)
             : 0;
}

void RequireLatestReferences(Snapshot& snapshot) {
  snapshot.min_reference_version = snapshot.reference_version;
  snapshot.later_reference_versions.clear();
}

bool IsReferencedFromShards(const catalog::Catalog& catalog, TableId id) {
  return std::ranges::any_of(catalog.GetReferencingConstraints(id), [](const auto& entry) {
    return entry.table->kind() != catalog::TABLE_REFERENCE;
  });
}

Status MakeUndefinedSequenceError(catalog::ObjectId id) {
  return MakeError(sqlstate::kUndefinedTable, "sequence with OID {} does not exist", id);
}

Status CheckConcurrentDraws(const Snapshot& snapshot, const SequenceGuard& guard) {
  const SequenceCounter* counter = snapshot.sequences.Find(guard.sequence_id());
  if (counter == nullptr ||
      (!guard.has_unfinished_draws() && counter->last_value == guard.copied_value() &&
       counter->is_called == guard.copied_is_called())) {
    return {};
  }
  const bool is_rewound = guard.is_descending() ? guard.assigned_value() >= counter->last_value
                                                : guard.assigned_value() <= counter->last_value;
  if (!is_rewound) return {};
  return MakeError(sqlstate::kSerializationFailure,
                   "could not serialize setval of sequence \"{}\" due to a concurrent nextval",
                   snapshot.catalog->FindSequence(guard.sequence_id())->name());
}

bool HasPendingReset(const catalog::Catalog& catalog, catalog::ObjectId sequence_id) {
  return std::ranges::any_of(catalog.data().schema_jobs(), [&](const auto& job) {
    return std::ranges::count(job.commit().sequence_values(), sequence_id,
                              &catalog::PendingCommit::SequenceValue::sequence_id) != 0;
  });
}

}  // namespace

Status StateMachine::ValidatePlacement(const GroupPlacement& placement,
                                       uint32_t shard_count) const {
  if (shard_count == 0 || placement.leader_node_ids_size() != static_cast<int>(shard_count) ||
      placement.follower_node_ids_size() != static_cast<int>(shard_count)) {
    return MakeError(sqlstate::kInternalError, "placements do not match shard_count {}",
                     shard_count);
  }
  auto is_worker = [&](NodeId id) {
    const Node* node = state_.FindNode(id);
    return node != nullptr && node->role == NodeRole::kWorker && node->membership != REMOVED;
  };
  auto is_worker_or_none = [&](NodeId id) { return id == 0 || is_worker(id); };
  for (int i = 0; i < placement.leader_node_ids_size(); ++i) {
    if (!is_worker(placement.leader_node_ids(i)) ||
        !is_worker_or_none(placement.follower_node_ids(i)) ||
        !is_worker_or_none(GetSecondFollowerId(placement, i))) {
      return MakeError(sqlstate::kSerializationFailure,
                       "a worker was removed while the table was being distributed");
    }
  }
  return {};
}

Status StateMachine::ValidateSchemaChange(const SchemaChange& change) const {
  for (LockId id : change.required_lock_ids()) {
    const Lock* lock = state_.FindLock(id);
    if (lock == nullptr || lock->grant_index == 0) {
      return MakeError(kLockLost, "lock {} is no longer held", id);
    }
  }
  if ((change.has_catalog() || change.expected_catalog_version() != 0) &&
      change.expected_catalog_version() != state_.catalog->version()) {
    return MakeError(kCatalogVersionConflict, "catalog version is {}, expected {}",
                     state_.catalog->version(), change.expected_catalog_version());
  }
  for (const SequenceGuard& guard : change.sequence_guards()) {
    RETURN_IF_ERROR(CheckConcurrentDraws(state_, guard));
  }
  for (const catalog::ColocationGroup& group : change.catalog().groups()) {
    if (state_.FindGroup(group.id()) != nullptr) continue;
    const GroupPlacement* placement = FindPlacement(change, group.id());
    if (placement == nullptr) {
      return MakeError(kCatalogVersionConflict, "group {} has no placements", group.id());
    }
    RETURN_IF_ERROR(ValidatePlacement(*placement, group.shard_count()));
  }
  return {};
}

Status StateMachine::ApplySchemaChange(const SchemaChange& change) {
  RETURN_IF_ERROR(ValidateSchemaChange(change));
  const catalog::CatalogPtr old_catalog = state_.catalog;
  if (change.has_catalog()) InstallCatalog(change);
  RowChecksByGroup row_checks;
  if (change.has_catalog() && consensus::GetGeneration(state_.catalog->version()) != 0) {
    row_checks = MakeAlteredTableChecks(*old_catalog, *state_.catalog);
  }
  const auto add_version = [&](ColocationId group_id, rpc::SchemaChange migration) {
    Group& group = state_.groups.Edit(group_id);
    migration.set_colocation_id(group.id);
    migration.set_version(++group.schema_version);
    if (auto checks = row_checks.extract(group_id)) {
      *migration.mutable_row_checks() = std::move(checks.mapped());
    }
    auto history = std::make_shared<SchemaHistory>(*group.schema_history);
    AppendToHistory(std::move(migration), *history);
    group.schema_history = std::move(history);
    changes_.group_ids.push_back(group.id);
  };
  for (const GroupChange& group_change : change.group_changes()) {
    if (state_.FindGroup(group_change.colocation_id()) == nullptr) continue;
    rpc::SchemaChange migration;
    *migration.mutable_steps() = group_change.steps();
    ConvertLegacyStatements(group_change.statements(), *migration.mutable_steps());
    if (group_change.has_deferrable()) *migration.mutable_deferrable() = group_change.deferrable();
    add_version(group_change.colocation_id(), std::move(migration));
  }
  while (!row_checks.empty()) add_version(row_checks.begin()->first, {});
  if (change.has_reference_change()) {
    ApplyReferenceChange(change.reference_change(), change.has_changed_column_mask()
                                                        ? change.changed_column_mask()
                                                        : kRowSetMask);
  }
  if (change.has_catalog()) RequireLatestReferences(state_);
  for (const SequenceReset& reset : change.sequence_resets()) {
    if (state_.sequences.Find(reset.sequence_id()) == nullptr) continue;
    SequenceCounter& counter = state_.sequences.Edit(reset.sequence_id());
    counter = {counter.id, reset.value(), reset.is_called(), counter.reset_count + 1};
    state_.history_position.set_sync_id(state_.index);  // No skip replaces a lost setval.
  }
  rpc::BackupSettings& backups = state_.backup_settings;
  backups.set_min_base_index(std::max(backups.min_base_index(), change.min_backup_base_index()));
  for (LockId id : change.released_lock_ids()) ReleaseLock(id);
  return {};
}

void StateMachine::ApplyReferenceChange(const std::string& serialized_change,
                                        ColumnMask changed_column_mask) {
  const storage::ReferenceChangeView change(serialized_change);
  state_.references = state_.references->Apply(change);
  ++state_.reference_version;
  changes_.reference_changes.push_back(serialized_change);
  for (const TableId id : change.ListTableIds()) {
    for (ColumnMask bit = 1; bit != 0; bit <<= 1) {
      if ((changed_column_mask & bit) == 0) continue;
      state_.later_reference_versions[{id, bit}] = state_.reference_version;
    }
    if ((changed_column_mask & kRowSetMask) != 0 && IsReferencedFromShards(*state_.catalog, id)) {
      RequireLatestReferences(state_);
    }
  }
}

void StateMachine::InstallCatalog(const SchemaChange& change) {
  catalog::Definitions data;
  if (change.has_catalog_delta()) data = state_.catalog->definitions();
  data.ApplyDelta(change.catalog_delta(), change.catalog());
  data.header.set_version(change.expected_catalog_version() + 1);
  catalog::CatalogPtr previous =
      std::exchange(state_.catalog, std::make_shared<const catalog::Catalog>(std::move(data)));
  const catalog::Catalog& current = *state_.catalog;
  for (const catalog::ColocationGroup& group : previous->data().groups()) {
    if (current.FindGroup(group.id()) == nullptr) DropGroup(group.id());
  }
  for (const catalog::ColocationGroup& group : current.data().groups()) {
    if (state_.FindGroup(group.id()) != nullptr) continue;
    CreateGroup(group.id(), group.shard_count());
    PlaceShards(*FindPlacement(change, group.id()));
  }
  UpdatePlacementCounts();
  for (const catalog::Sequence& sequence : previous->data().sequences()) {
    if (current.FindSequence(sequence.id()) == nullptr) state_.sequences.Erase(sequence.id());
  }
  for (const catalog::Sequence& sequence : current.data().sequences()) {
    if (state_.sequences.Find(sequence.id()) != nullptr) continue;
    state_.sequences.Edit(sequence.id()) = {.id = sequence.id(), .last_value = sequence.start()};
  }
  are_locks_changed_ = true;  // The catalog says which tables a repair locks.
}

void StateMachine::CreateGroup(ColocationId id, uint32_t shard_count) {
  state_.groups.Edit(id) = {.id = id,
                            .shard_map = ShardMap(state_.last_shard_id + 1, shard_count),
                            .schema_history = std::make_shared<const SchemaHistory>()};
  for (uint32_t i = 0; i < shard_count; ++i) {
    ShardId shard_id = ++state_.last_shard_id;
    state_.shards.Edit(shard_id) = {.id = shard_id, .colocation_id = id};
  }
}

void StateMachine::EraseShard(ShardId id) {
  const Shard& shard = *state_.FindShard(id);
  if (shard.repair_id != 0) {
    EndRepair(shard.repair_id, Repair::Stage::kAbandoned,
              shard.IsRouted() ? "the shard's tables were dropped" : "a split has ended");
  }
  state_.shards.Erase(id);
  state_.observations.shard_sizes.Erase(id);
  changes_.shard_ids.push_back(id);
}

void StateMachine::DropGroup(ColocationId id) {
  DropSplits(id);
  for (ShardId shard_id : state_.FindGroup(id)->shard_map.ListShardIds()) EraseShard(shard_id);
  state_.groups.Erase(id);
  changes_.group_ids.push_back(id);
}

void StateMachine::PlaceShards(const GroupPlacement& placement) {
  auto make_placement = [&](NodeId id) {
    return id == 0 ? Member() : Member{id, state_.FindNode(id)->incarnation};
  };
  const ShardMap shard_map = state_.FindGroup(placement.colocation_id())->shard_map;
  for (int i = 0; i < placement.leader_node_ids_size(); ++i) {
    Shard& shard = EditShard(shard_map.GetShardId(i));
    shard.epoch = shard.leader_epoch = 1;
    shard.members = {make_placement(placement.leader_node_ids(i)),
                     make_placement(placement.follower_node_ids(i)),
                     make_placement(GetSecondFollowerId(placement, i))};
  }
}

Status StateMachine::PlacePlainShard(const GroupPlacement& placement) {
  RETURN_IF_ERROR(ValidatePlacement(placement, 1));
  if (state_.FindShard(kPlainShardId)->epoch == 0) PlaceShards(placement);
  return {};
}

void StateMachine::UpdatePlacementCounts() {
  for (const catalog::ColocationGroup& definition : state_.catalog->data().groups()) {
    const Group* group = state_.FindGroup(definition.id());
    const int count = catalog::GetPlacementCount(definition);
    if (group == nullptr ||
        state_.FindShard(group->shard_map.GetShardId(0))->placement_count == count) {
      continue;
    }
    for (ShardId id : ListGroupShards(state_, *group)) EditShard(id).placement_count = count;
  }
}

Status StateMachine::ChangePlacementCount(const PlacementCountChange& change) {
  if (state_.FindGroup(change.colocation_id()) == nullptr) {
    return MakeError(sqlstate::kUndefinedObject, "co-location group {} does not exist",
                     change.colocation_id());
  }
  catalog::Definitions data = state_.catalog->definitions();
  data.header.set_version(data.header.version() + 1);
  const auto set_count = [&](catalog::CatalogData& target) {
    for (catalog::ColocationGroup& group : *target.mutable_groups()) {
      if (group.id() == change.colocation_id()) group.set_placement_count(change.placement_count());
    }
  };
  set_count(data.header);
  catalog::EditPendingCatalogs(data.header, set_count);
  state_.catalog = std::make_shared<const catalog::Catalog>(std::move(data));
  UpdatePlacementCounts();
  const auto is_up = [&](const Member& member) { return state_.FindNode(member.node_id)->is_up; };
  for (ShardId id : state_.FindGroup(change.colocation_id())->shard_map.ListShardIds()) {
    const Shard shard = *state_.FindShard(id);
    if (!shard.HasAllPlacements()) continue;
    const Repair* repair = state_.repairs.Find(shard.repair_id);
    if (repair != nullptr &&
        (repair->replaced_node_id == 0 || shard.GetActiveCount() > shard.placement_count)) {
      RETURN_IF_ERROR(AbandonRepair(repair->id, "placement_count was lowered"));
    }
    if (shard.former_node_ids[0] != 0 && !shard.IsBlocked() &&
        std::ranges::all_of(shard.members.placements(), is_up)) {
      EditShard(id).former_node_ids = {};
    }
  }
  return {};
}

Status StateMachine::ReserveSequenceValues(const SequenceReservation& reservation,
                                           CommandResult& result) {
  const catalog::Sequence* sequence = state_.catalog->FindSequence(reservation.sequence_id());
  if (sequence == nullptr) return MakeUndefinedSequenceError(reservation.sequence_id());
  if (reservation.yields_to_commit() && HasPendingReset(*state_.catalog, sequence->id())) {
    return MakeError(sqlstate::kObjectInUse,
                     "sequence \"{}\" waits for the outcome of a commit that sets it",
                     sequence->name());
  }
  SequenceCounter& counter = state_.sequences.Edit(sequence->id());
  RETURN_IF_ERROR(CheckSequenceAfterLoss(state_, *sequence, counter));
  const __int128_t increment = sequence->increment();
  if (reservation.skips_values_before_range()) {
    const int64_t start = increment > 0 ? sequence->minimum() : sequence->maximum();
    if (increment > 0 ? counter.last_value < start : counter.last_value > start) {
      counter.last_value = start;
      counter.is_called = false;
      ++counter.reset_count;
    }
    return {};
  }
  ASSIGN_OR_RETURN(const int64_t first,
                   catalog::GetNextValue(*sequence, counter.last_value, counter.is_called));
  if (counter.is_called && first != counter.last_value + increment) ++counter.cycle_count;
  const uint64_t count = catalog::LimitValueCount(*sequence, first, reservation.value_count());
  counter.last_value = static_cast<int64_t>(first + (count - 1) * increment);
  counter.is_called = true;
  result.set_value(first);
  result.set_value_count(count);
  result.set_increment(sequence->increment());
  result.set_reset_count(counter.reset_count);
  result.set_cycle_count(counter.cycle_count);
  return {};
}

Status StateMachine::ResetSequence(const SequenceReset& reset) {
  const catalog::Sequence* sequence = state_.catalog->FindSequence(reset.sequence_id());
  if (sequence == nullptr) return MakeUndefinedSequenceError(reset.sequence_id());
  RETURN_IF_ERROR(catalog::CheckAssignedValue(*sequence, reset.value()));
  SequenceCounter& counter = state_.sequences.Edit(sequence->id());
  counter = {counter.id, reset.value(), reset.is_called(), counter.reset_count + 1};
  state_.history_position.set_sync_id(state_.index);  // No skip replaces a lost setval.
  return {};
}

}  // namespace kintsugi::metadata
