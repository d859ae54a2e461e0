#include "metadata/splits.h"

#include <algorithm>
#include <numeric>

#include "common/probe.h"

namespace kintsugi::metadata {
namespace {

// A job's stages, and whatever else holds a schema lock, assume that the group's shards stay the
// same.
bool HasSchemaChangeInProgress(const Snapshot& snapshot, ColocationId group_id) {
  const auto is_in_group = [&](TableId id) {
    const catalog::Table* table = snapshot.catalog->FindTable(id);
    return table != nullptr && table->kind() == catalog::TABLE_DISTRIBUTED &&
           table->colocation_id() == group_id;
  };
  const auto involves_group = [&](const catalog::SchemaJob& job) {
    return std::ranges::count(job.colocation_ids(), group_id) != 0 ||
           std::ranges::any_of(job.table_ids(), is_in_group);
  };
  return std::ranges::any_of(snapshot.catalog->data().schema_jobs(), involves_group) ||
         std::ranges::any_of(snapshot.locks, [&](const auto& lock) {
           return lock->mode == LOCK_SCHEMA && lock->grant_index != 0 &&
                  std::ranges::any_of(lock->table_ids, is_in_group);
         });
}

bool HasPendingPlacementChange(const Shard& shard) {
  return shard.repair_id != 0 || shard.is_swap_requested || shard.evicted_node_id != 0;
}

// A coordinator's report may yet stop such a shard, and would miss its children.
bool MayHaveResumedFromOldDisks(const Node& node, ShardId shard_id) {
  return std::ranges::any_of(node.ended_processes, [&](const auto& process) {
    return std::ranges::count(process->resumed_shards(), uint32_t{shard_id},
                              &EndedProcess::ResumedShard::shard_id) != 0;
  });
}

}  // namespace

std::vector<ShardId> ListUnroutedShards(const Split& split) {
  if (split.stage == Split::Stage::kComplete) return {split.shard_id};
  std::vector<ShardId> ids(split.stage == Split::Stage::kRunning ? split.GetChildCount() : 0);
  std::iota(ids.begin(), ids.end(), split.first_child_id);
  return ids;
}

std::vector<ShardId> ListGroupShards(const Snapshot& snapshot, const Group& group) {
  std::vector<ShardId> ids = group.shard_map.ListShardIds();
  snapshot.splits.Visit([&](const Split& split) {
    if (split.colocation_id != group.id) return;
    for (const ShardId id : ListUnroutedShards(split)) ids.push_back(id);
  });
  return ids;
}

bool HoldsPlainTables(const Snapshot& snapshot, const Shard& shard) {
  return std::ranges::count(snapshot.catalog->data().databases(), shard.colocation_id,
                            &catalog::Database::plain_colocation_id) != 0;
}

Status CheckShardIsUndisputed(const Shard& shard) {
  if (shard.disputed_until_epoch != UINT64_MAX) return {};
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "cannot copy the rows of shard {}, because its placements differ: choose the "
                   "right one, and call kintsugi.verify_placements()",
                   shard.id);
}

Status CheckShardIsVerified(const Snapshot& snapshot, const Shard& shard) {
  if (!shard.members.HasFollower()) return {};
  for (const Member& placement : shard.members.placements()) {
    const rpc::WorkerFaults* faults = snapshot.observations.faults.Find(placement.node_id);
    if (faults == nullptr ||
        std::ranges::count(faults->unverified_shard_ids(), uint32_t{shard.id}) == 0) {
      continue;
    }
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "cannot copy the rows of shard {}, because its placements have not been "
                     "compared since the upgrade: wait, or call kintsugi.verify_placements()",
                     shard.id);
  }
  return {};
}

Status CheckShardMaySplit(const Snapshot& snapshot, const Shard& shard) {
  const auto make_error = [&](std::string_view code, std::string_view reason) {
    return MakeError(code, "cannot split shard {}: {}", shard.id, reason);
  };
  if (shard.split_role != SplitRole::kNone) {
    return make_error(sqlstate::kObjectInUse, "it is being split");
  }
  if (HasSchemaChangeInProgress(snapshot, shard.colocation_id)) {
    return make_error(sqlstate::kObjectInUse, "a schema change of its tables is in progress");
  }
  if (HasPendingPlacementChange(shard)) {
    return make_error(sqlstate::kObjectInUse, "its placements are being changed");
  }
  if (shard.IsBlocked()) {
    return make_error(sqlstate::kObjectNotInPrerequisiteState, "it is unavailable");
  }
  RETURN_IF_ERROR(CheckShardIsUndisputed(shard));
  if (!shard.HasAllPlacements() && (shard.members.HasWitness() || shard.former_node_ids[0] != 0)) {
    return make_error(sqlstate::kObjectNotInPrerequisiteState, "one of its placements is inactive");
  }
  for (const Member& placement : shard.members.placements()) {
    const Node& node = *snapshot.FindNode(placement.node_id);
    if (!node.is_up || node.is_stopping || node.incarnation != placement.incarnation) {
      return make_error(sqlstate::kObjectNotInPrerequisiteState,
                        node.name + " is down or restarting");
    }
    if (MayHaveResumedFromOldDisks(node, shard.id)) {
      return make_error(sqlstate::kObjectNotInPrerequisiteState,
                        "a coordinator that is down has yet to confirm the disk of " + node.name);
    }
  }
  return {};
}

Status CheckSplitIsIntact(const Snapshot& snapshot, const Split& split) {
  const auto make_error = [](std::string_view reason) {
    return MakeError(sqlstate::kSerializationFailure, "{}", reason);
  };
  if (snapshot.FindLock(split.lock_id) == nullptr) return make_error("its statement has ended");
  if ((snapshot.FindGroup(split.colocation_id)->schema_version != split.schema_version ||
       HasSchemaChangeInProgress(snapshot, split.colocation_id)) &&
      KINTSUGI_SAFETY_RULE("schema_change_abandons_split")) {
    return make_error("the schema of its tables changed");
  }
  const auto has_changed = [&](ShardId id, Epoch epoch) {
    const Shard& shard = *snapshot.FindShard(id);
    return shard.epoch != epoch || HasPendingPlacementChange(shard);
  };
  if (has_changed(split.shard_id, split.epoch) ||
      std::ranges::any_of(ListUnroutedShards(split),
                          [&](ShardId id) { return has_changed(id, 1); })) {
    return make_error("its placements changed");
  }
  return CheckShardIsUndisputed(*snapshot.FindShard(split.shard_id));
}

void AddSplitFields(const Snapshot& snapshot, const Shard& shard, rpc::ShardConfig& config) {
  if (shard.split_role == SplitRole::kChild)
    return config.set_split_parent_shard_id(shard.split_parent_id);
  const Split& split = *snapshot.splits.Find(shard.id);
  if (shard.split_role == SplitRole::kRetired) return config.set_retirement_index(split.end_index);
  if (shard.epoch != split.epoch) return;  // The next entry abandons it.
  rpc::SplitOrder& order = *config.mutable_split();
  order.set_first_child_shard_id(split.first_child_id);
  order.mutable_boundaries()->Add(split.boundaries.begin(), split.boundaries.end());
  order.set_schema_version(split.schema_version);
  for (const catalog::Table* table : snapshot.catalog->GetGroupTables(split.colocation_id)) {
    const catalog::Column& column = *catalog::FindColumn(*table, table->distribution_column_id());
    rpc::SplitOrder::Table& output = *order.add_tables();
    output.set_name(catalog::GetPhysicalTableName(table->id()));
    output.set_distribution_column_name(
        catalog::GetPhysicalColumnName(table->distribution_column_id()));
    output.set_distribution_type_oid(column.type_oid());
  }
}

}  // namespace kintsugi::metadata
