// The functions that split shards. Each plans its splits from the current map, and runs them in
// rounds until none is left, so an abandoned split is simply planned again.
#include <absl/strings/match.h>

#include <algorithm>
#include <map>
#include <utility>

#include "coordinator/admin/support.h"
#include "coordinator/execution/dropped_groups.h"
#include "metadata/placement.h"
#include "metadata/split_plan.h"
#include "metadata/splits.h"
#include "types/array.h"

namespace kintsugi::coordinator::admin {
namespace {

using metadata::PlannedSplit;
using metadata::ShardMap;
using metadata::Snapshot;
using metadata::Split;
using types::ValueView;
namespace oid = types::oid;

constexpr int kMaxFailedRoundCount = 10;
constexpr int64_t kRetryDelayUs = 50 * kMicrosecondsPerMillisecond;
// A worker leads one split at a time, or several whose parents have at most this size in all.
constexpr uint64_t kMaxWorkerRoundBytes = 64 << 20;
constexpr int kMaxWorkerRoundSplitCount = 32;

using SplitPlanner = Function<std::vector<PlannedSplit>(const ShardMap&)>;

// Fails with the first reason unless one of `splits` can start now.
Result<metadata::SplitRequest> ChooseRound(const Snapshot& snapshot, const ShardMap& map,
                                           const std::vector<PlannedSplit>& splits) {
  struct WorkerRound {
    int split_count = 0;
    uint64_t size_bytes = 0;
  };
  std::map<NodeId, WorkerRound> rounds;
  metadata::SplitRequest request;
  Status obstacle;
  size_t shard_count = map.shard_count();
  metadata::WorkerLoads loads = metadata::PlacementPolicy::ComputeLoads(snapshot);
  for (const PlannedSplit& split : splits) {
    const metadata::Shard& shard = *snapshot.FindShard(split.shard_id);
    WorkerRound& round = rounds[shard.leader().node_id];
    const uint64_t size_bytes = round.size_bytes + snapshot.GetShardSize(shard.id);
    if (round.split_count == kMaxWorkerRoundSplitCount ||
        (round.split_count != 0 && size_bytes > kMaxWorkerRoundBytes))
      continue;
    Status status = metadata::CheckShardMaySplit(snapshot, shard);
    if (status.ok()) status = metadata::CheckShardIsVerified(snapshot, shard);
    if (!status.ok()) {
      if (obstacle.ok()) obstacle = status;
      continue;
    }
    if ((shard_count += split.boundaries.size()) > metadata::kMaxSplitGroupShardCount) {
      return MakeError(sqlstate::kProgramLimitExceeded,
                       "a co-location group can have at most {} shards",
                       metadata::kMaxSplitGroupShardCount);
    }
    for (const Member& placement : shard.members.placements()) {
      int64_t& placement_count = loads[placement.node_id].placement_count;
      if ((placement_count += std::ssize(split.boundaries) + 1) <=
          metadata::kMaxWorkerPlacementCount)
        continue;
      return MakeError(sqlstate::kProgramLimitExceeded,
                       "the split of shard {} would give {} over {} placements", shard.id,
                       snapshot.GetNodeName(placement.node_id), metadata::kMaxWorkerPlacementCount);
    }
    round = {round.split_count + 1, size_bytes};
    metadata::SplitRequest::Split& output = *request.add_splits();
    output.set_shard_id(shard.id);
    output.mutable_boundaries()->Add(split.boundaries.begin(), split.boundaries.end());
  }
  if (request.splits().empty()) return obstacle;
  return request;
}

// Waits until each split has ended, and returns the reason of an abandoned one.
Task<Status> RunRound(AdminCall& call, metadata::SplitRequest request) {
  // It locks no table. Its release abandons the splits, however this task ends.
  std::vector<TableId> no_table_ids;
  CO_ASSIGN_OR_RETURN(const metadata::LockHandle lock,
                      co_await call.context.metadata().AcquireLocks(metadata::LOCK_SCHEMA,
                                                                    std::move(no_table_ids), 0));
  request.set_lock_id(lock.id());
  metadata::Command command;
  *command.mutable_split_request() = request;
  const Result<metadata::CommandResult> result =
      co_await call.context.metadata().Propose(std::move(command));
  CO_RETURN_IF_ERROR(result.status());
  Status failure;
  for (const metadata::SplitRequest::Split& requested : request.splits()) {
    const Split* split = call.context.snapshot()->splits.Find(requested.shard_id());
    while (split != nullptr && split->stage == Split::Stage::kRunning) {
      CO_RETURN_IF_ERROR(co_await call.context.WaitForMetadataChange(call.cancellation));
      CO_RETURN_IF_ERROR(co_await call.context.WaitUntilServing(call.cancellation));
      split = call.context.snapshot()->splits.Find(requested.shard_id());
    }
    if (split == nullptr || split->stage != Split::Stage::kAbandoned) continue;
    if (!failure.ok() && !failure.HasCode(sqlstate::kSerializationFailure)) continue;
    failure = MakeError(split->sqlstate, "the split of shard {} was abandoned: {}", split->shard_id,
                        split->message);
  }
  co_return failure;
}

// Returns the group's map for which `plan_splits` has no split left.
Task<Result<ShardMap>> RunSplits(AdminCall& call, ColocationId group_id, SplitPlanner plan_splits) {
  if (call.has_transaction_writes) {
    co_return MakeError(sqlstate::kActiveSqlTransaction,
                        "a shard cannot be split in a transaction that has written or locked rows, "
                        "or changed the schema");
  }
  EventLoop& loop = call.context.loop();
  int64_t attempt_time_us = loop.GetMonotonicTimeUs();
  int failed_round_count = 0;
  for (uint32_t shard_count = 0;;) {
    const metadata::SnapshotPtr snapshot = call.context.snapshot();
    const catalog::ColocationGroup* definition = snapshot->catalog->FindGroup(group_id);
    if (definition == nullptr || definition->is_dropped()) {
      co_return MakeError(sqlstate::kUndefinedTable, "the tables were dropped during the split");
    }
    const ShardMap map = snapshot->FindGroup(group_id)->shard_map;
    if (std::exchange(shard_count, map.shard_count()) != map.shard_count()) failed_round_count = 0;
    const std::vector<PlannedSplit> splits = plan_splits(map);
    if (splits.empty()) {
      CO_RETURN_IF_ERROR(co_await WaitUntilVisibleEverywhere(call));
      co_return map;
    }
    // Only an operator ends a dispute, so it is not retried.
    for (const PlannedSplit& split : splits) {
      CO_RETURN_IF_ERROR(metadata::CheckShardIsUndisputed(*snapshot->FindShard(split.shard_id)));
    }
    Result<metadata::SplitRequest> request = ChooseRound(*snapshot, map, splits);
    Status status = request.status();
    if (status.ok()) status = co_await RunRound(call, *std::move(request));
    if (status.HasCode(sqlstate::kObjectNotInPrerequisiteState)) {
      if (loop.GetMonotonicTimeUs() - attempt_time_us >=
          call.context.config().request_timeout_ms * kMicrosecondsPerMillisecond)
        co_return status;
    } else {
      attempt_time_us = loop.GetMonotonicTimeUs();
      if (status.ok()) continue;
      const bool is_retryable = status.HasCode(sqlstate::kObjectInUse) ||
                                (status.HasCode(sqlstate::kSerializationFailure) &&
                                 ++failed_round_count < kMaxFailedRoundCount);
      if (!is_retryable) co_return status;
    }
    CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kRetryDelayUs * (failed_round_count + 1)));
  }
}

// `missing_cascade` is what the caller must add if the table has co-located ones, or "".
Result<catalog::Table> FindDistributedTable(const AdminCall& call,
                                            std::string_view missing_cascade) {
  const catalog::Catalog& catalog = *call.context.snapshot()->catalog;
  const catalog::Table* table =
      catalog.FindTable(static_cast<TableId>(call.arguments[0].integer()));
  if (table == nullptr || table->kind() != catalog::TABLE_DISTRIBUTED) {
    return MakeError(sqlstate::kWrongObjectType, "the relation is not a distributed table");
  }
  for (const catalog::Table* other : catalog.GetGroupTables(table->colocation_id())) {
    if (missing_cascade.empty() || other == table || other->is_entry_table()) continue;
    return MakeError(sqlstate::kFeatureNotSupported,
                     "table \"{}\" shares its shards with table \"{}\", so they can only be split "
                     "together: pass {}",
                     table->name(), other->name(), missing_cascade);
  }
  return *table;
}

Task<Result<RowBatch>> SplitShard(AdminCall call) {
  const Result<metadata::CommandResult> synchronized =
      co_await call.context.metadata().ProposeBarrier();
  CO_RETURN_IF_ERROR(synchronized.status());
  CO_ASSIGN_OR_RETURN(const metadata::Shard shard, FindShard(call, call.arguments[0]));
  if (metadata::HoldsPlainTables(*call.context.snapshot(), shard)) {
    co_return MakeError(sqlstate::kFeatureNotSupported,
                        "shard {} holds the plain tables, which have no distribution column",
                        shard.id);
  }
  if (IsShardDropped(*call.context.snapshot(), shard)) {
    co_return MakeError(sqlstate::kUndefinedObject, "shard {} does not exist", shard.id);
  }
  const ShardMap old_map = call.context.snapshot()->FindGroup(shard.colocation_id)->shard_map;
  const metadata::HashRange range = old_map.GetRange(old_map.FindRangeIndex(shard.id));
  if (range.first == range.last) {
    co_return MakeError(sqlstate::kFeatureNotSupported,
                        "shard {} holds a single distribution key, and cannot be split", shard.id);
  }
  SplitPlanner planner = [&](const ShardMap& map) {
    std::vector<PlannedSplit> splits;
    if (map.ContainsShard(shard.id)) splits.push_back({shard.id, metadata::DivideRange(range, 2)});
    return splits;
  };
  CO_ASSIGN_OR_RETURN(const ShardMap map,
                      co_await RunSplits(call, shard.colocation_id, std::move(planner)));
  std::vector<ValueView> child_ids;
  for (uint32_t index = map.GetRangeIndexForHash(range.first);
       index <= map.GetRangeIndexForHash(range.last); ++index) {
    child_ids.push_back(ValueView::Integer(map.GetShardId(index)));
  }
  RowBatch batch;
  AppendRow({types::MakeArray(oid::kInt8, child_ids)}, batch);
  co_return batch;
}

Task<Result<RowBatch>> AlterDistributedTable(AdminCall call) {
  if (!call.arguments[1].is_null() || !call.arguments[3].is_null()) {
    co_return MakeError(
        sqlstate::kFeatureNotSupported,
        "alter_distributed_table cannot change distribution_column or colocate_with");
  }
  const bool cascades = !call.arguments[4].is_null() && call.arguments[4].integer() != 0;
  CO_ASSIGN_OR_RETURN(const catalog::Table table,
                      FindDistributedTable(call, cascades ? "" : "cascade_to_colocated => true"));
  const int64_t shard_count = call.arguments[2].is_null() ? 0 : call.arguments[2].integer();
  if (shard_count < 1 || shard_count > metadata::kMaxSplitGroupShardCount) {
    co_return MakeError(sqlstate::kInvalidParameterValue, "shard_count must be between 1 and {}",
                        metadata::kMaxSplitGroupShardCount);
  }
  const uint32_t current_count =
      call.context.snapshot()->FindGroup(table.colocation_id())->shard_map.shard_count();
  if (shard_count < current_count) {
    co_return MakeError(sqlstate::kFeatureNotSupported,
                        "shard_count cannot be lowered from {} to {}", current_count, shard_count);
  }
  SplitPlanner planner = [&](const ShardMap& map) {
    return metadata::PlanSplits(map, static_cast<uint32_t>(shard_count));
  };
  const Result<ShardMap> map = co_await RunSplits(call, table.colocation_id(), std::move(planner));
  CO_RETURN_IF_ERROR(map.status());
  co_return MakeVoidResult();
}

Task<Result<RowBatch>> IsolateTenant(AdminCall call) {
  const std::string_view option = call.arguments[2].bytes();
  if (!option.empty() && !absl::EqualsIgnoreCase(std::string(option), "CASCADE")) {
    co_return MakeError(sqlstate::kInvalidParameterValue,
                        "cascade_option is \"{}\", expected 'CASCADE' or ''", option);
  }
  CO_ASSIGN_OR_RETURN(const catalog::Table table,
                      FindDistributedTable(call, option.empty() ? "'CASCADE'" : ""));
  CO_ASSIGN_OR_RETURN(const uint64_t hash, HashDistributionValue(table, call.arguments[1]));
  SplitPlanner planner = [&](const ShardMap& map) {
    const uint32_t index = map.GetRangeIndexForHash(hash);
    std::vector<PlannedSplit> splits = {
        {map.GetShardId(index), metadata::IsolateHash(map.GetRange(index), hash)}};
    if (splits[0].boundaries.empty()) splits.clear();
    return splits;
  };
  CO_ASSIGN_OR_RETURN(const ShardMap map,
                      co_await RunSplits(call, table.colocation_id(), std::move(planner)));
  RowBatch batch;
  AppendRow({ValueView::Integer(map.GetShardIdForHash(hash))}, batch);
  co_return batch;
}

}  // namespace

void AddSplitFunctions(std::vector<AdminFunction>& functions) {
  const sql::SystemArgument table_name{"table_name", oid::kRegclass};
  functions.push_back(
      DeclareFunction("split_shard", {{"shard_id", oid::kInt8}}, oid::kInt8Array, SplitShard));
  functions.push_back(DeclareFunction("alter_distributed_table",
                                      {table_name,
                                       {"distribution_column", oid::kText, "NULL"},
                                       {"shard_count", oid::kInt4, "NULL"},
                                       {"colocate_with", oid::kText, "NULL"},
                                       {"cascade_to_colocated", oid::kBool, "NULL"}},
                                      oid::kVoid, AlterDistributedTable));
  functions.back().schema = "pg_catalog";
  functions.push_back(DeclareFunction(
      "isolate_tenant_to_new_shard",
      {table_name, {"tenant_id", oid::kUnknown}, {"cascade_option", oid::kText, "''"}}, oid::kInt8,
      IsolateTenant));
  functions.back().schema = "pg_catalog";
}

}  // namespace kintsugi::coordinator::admin
