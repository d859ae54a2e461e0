// A split creates its children as ordinary shards on the parent's workers, outside the group's
// map. Any change of the placements or the schema abandons it, and erases them. The proposal of the
// parent's leader completes it: in that entry they replace the parent, which stays as a retired
// shard. Both ends raise the parent's epoch, so its leader's proposal is a compare-and-swap.
#include <algorithm>
#include <functional>

#include "catalog/definitions.h"
#include "catalog/schema_job.h"
#include "common/probe.h"
#include "metadata/splits.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {
namespace {

Status ValidateSplit(const Snapshot& state, const SplitRequest::Split& request) {
  const Shard* shard = state.FindShard(request.shard_id());
  if (shard == nullptr || !shard->IsRouted() || HoldsPlainTables(state, *shard) ||
      state.catalog->FindGroup(shard->colocation_id)->is_dropped()) {
    return MakeError(sqlstate::kSerializationFailure, "shard {} was split or dropped",
                     request.shard_id());
  }
  RETURN_IF_ERROR(CheckShardMaySplit(state, *shard));
  const ShardMap& map = state.FindGroup(shard->colocation_id)->shard_map;
  const HashRange range = map.GetRange(map.FindRangeIndex(shard->id));
  const auto& boundaries = request.boundaries();
  if (boundaries.empty() || boundaries[0] <= range.first || *boundaries.rbegin() > range.last ||
      std::ranges::adjacent_find(boundaries, std::greater_equal()) != boundaries.end()) {
    return MakeError(sqlstate::kInternalError, "the boundaries do not divide shard {}", shard->id);
  }
  return {};
}

catalog::CatalogPtr ReplaceShardCount(const catalog::Catalog& catalog, const Group& group) {
  catalog::Definitions data = catalog.definitions();
  data.header.set_version(data.header.version() + 1);
  const auto set_count = [&](catalog::CatalogData& target) {
    for (catalog::ColocationGroup& definition : *target.mutable_groups()) {
      if (definition.id() != group.id) continue;
      if (definition.initial_shard_count() == 0)
        definition.set_initial_shard_count(definition.shard_count());
      definition.set_shard_count(group.shard_map.shard_count());
    }
  };
  set_count(data.header);
  catalog::EditPendingCatalogs(data.header, set_count);
  return std::make_shared<const catalog::Catalog>(std::move(data));
}

}  // namespace

Status StateMachine::StartSplits(const SplitRequest& request) {
  std::set<ShardId> shard_ids;
  for (const SplitRequest::Split& split : request.splits()) {
    RETURN_IF_ERROR(ValidateSplit(state_, split));
    if (!shard_ids.insert(split.shard_id()).second) {
      return MakeError(sqlstate::kInternalError, "shard {} is listed twice", split.shard_id());
    }
  }
  for (const SplitRequest::Split& split : request.splits()) StartSplit(split, request.lock_id());
  return {};
}

void StateMachine::StartSplit(const SplitRequest::Split& request, LockId lock_id) {
  KINTSUGI_PROBE("split.started");
  EditShard(request.shard_id()).split_role = SplitRole::kParent;
  const Shard parent = *state_.FindShard(request.shard_id());
  const Split& split = state_.splits.Edit(parent.id) = {
      .shard_id = parent.id,
      .colocation_id = parent.colocation_id,
      .first_child_id = state_.last_shard_id + 1,
      .boundaries = {request.boundaries().begin(), request.boundaries().end()},
      .epoch = parent.epoch,
      .schema_version = state_.FindGroup(parent.colocation_id)->schema_version,
      .lock_id = lock_id};
  open_split_ids_.insert(parent.id);
  for (const ShardId id : ListUnroutedShards(split)) {
    state_.last_shard_id = id;
    EditShard(id) = {.id = id,
                     .colocation_id = parent.colocation_id,
                     .epoch = 1,
                     .leader_epoch = 1,
                     .members = parent.members,
                     .placement_count = parent.placement_count,
                     .split_role = SplitRole::kChild,
                     .split_parent_id = parent.id};
    state_.shards.Edit(id).members.set_previous_witness({});
  }
}

void StateMachine::ApplySplitOutcome(ShardId shard_id, const rpc::SplitOutcome& outcome) {
  const Split* split = state_.splits.Find(shard_id);
  if (split == nullptr || split->stage != Split::Stage::kRunning ||
      split->first_child_id != outcome.first_child_shard_id()) {
    return;
  }
  Status status = CheckSplitIsIntact(state_, *split);
  if (status.ok() && !outcome.sqlstate().empty())
    status = MakeError(outcome.sqlstate(), "{}", outcome.message());
  if (!status.ok()) return AbandonSplit(shard_id, status);
  // A restore to an earlier time would leave out some of the children's rows.
  state_.commit_time_us = std::max(state_.commit_time_us, outcome.commit_time_us());
  CompleteSplit(shard_id);
}

void StateMachine::CompleteSplit(ShardId shard_id) {
  KINTSUGI_PROBE("split.completed");
  Split& split = state_.splits.Edit(shard_id);
  for (const ShardId id : ListUnroutedShards(split)) {
    Shard& child = EditShard(id);
    child.split_role = SplitRole::kNone;
    child.split_parent_id = 0;
  }
  EditShard(shard_id).split_role = SplitRole::kRetired;
  split.stage = Split::Stage::kComplete;
  split.end_index = state_.index;
  open_split_ids_.erase(shard_id);
  Group& group = state_.groups.Edit(split.colocation_id);
  group.shard_map = group.shard_map.SplitShard(shard_id, split.boundaries, split.first_child_id);
  state_.catalog = ReplaceShardCount(*state_.catalog, group);
}

void StateMachine::AbandonSplit(ShardId shard_id, const Status& reason) {
  KINTSUGI_PROBE("split.abandoned");
  Split& split = state_.splits.Edit(shard_id);
  for (const ShardId id : ListUnroutedShards(split)) EraseShard(id);
  EditShard(shard_id).split_role = SplitRole::kNone;
  split.stage = Split::Stage::kAbandoned;
  split.end_index = state_.index;
  split.sqlstate = reason.error().sqlstate;
  split.message = reason.error().message;
}

void StateMachine::ReviewSplits() {
  for (auto next = open_split_ids_.begin(); next != open_split_ids_.end();) {
    const ShardId id = *next++;
    if (const Split& split = *state_.splits.Find(id); split.stage == Split::Stage::kRunning) {
      const Status status = CheckSplitIsIntact(state_, split);
      if (status.ok()) continue;
      // The leader may have stopped for the cutover, and goes on only in a later epoch. The shard
      // keeps its members, and so its repair and the requests for its placements.
      if (state_.FindShard(id)->epoch == split.epoch) ++EditShard(id).epoch;
      AbandonSplit(id, status);
    }
    if (state_.FindLock(state_.splits.Find(id)->lock_id) != nullptr) continue;
    state_.splits.Erase(id);
    open_split_ids_.erase(id);
  }
}

Status StateMachine::EraseRetiredShards(const ShardErasure& erasure) {
  for (const ShardId id : erasure.shard_ids()) {
    const Shard* shard = state_.FindShard(id);
    if (shard == nullptr || shard->split_role != SplitRole::kRetired) continue;
    KINTSUGI_PROBE("split.parent_erased");
    EraseShard(id);
    state_.splits.Erase(id);
  }
  rpc::BackupSettings& backups = state_.backup_settings;
  backups.set_min_base_index(std::max(backups.min_base_index(), erasure.min_backup_base_index()));
  return {};
}

void StateMachine::DropSplits(ColocationId id) {
  std::vector<Split> splits;
  state_.splits.Visit([&](const Split& split) {
    if (split.colocation_id == id) splits.push_back(split);
  });
  for (const Split& split : splits) {
    for (const ShardId shard_id : ListUnroutedShards(split)) EraseShard(shard_id);
    state_.splits.Erase(split.shard_id);
    open_split_ids_.erase(split.shard_id);
  }
}

}  // namespace kintsugi::metadata
