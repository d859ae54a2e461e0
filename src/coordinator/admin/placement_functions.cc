// The functions that act on one shard's placements, and those that find and verify shards.
#include <algorithm>

#include "backup/dependent_tables.h"
#include "common/log.h"
#include "coordinator/admin/global_indexes.h"
#include "coordinator/admin/support.h"
#include "coordinator/execution/dropped_groups.h"
#include "coordinator/execution/shard_requests.h"
#include "metadata/placement.h"

namespace kintsugi::coordinator::admin {
namespace {

using metadata::Node;
using metadata::Repair;
using metadata::Shard;
using metadata::Snapshot;
using types::ValueView;
namespace oid = types::oid;

constexpr int kMaxRepairAttempts = 8;
constexpr int64_t kRepairRetryDelayUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kComparisonPollIntervalUs = 100 * kMicrosecondsPerMillisecond;

Task<Result<RowBatch>> DeactivatePlacement(AdminCall call) {
  CO_ASSIGN_OR_RETURN(Shard shard, FindShard(call, call.arguments[0]));
  CO_ASSIGN_OR_RETURN(Node node, FindNode(call, call.arguments[1], NodeRole::kWorker));
  const std::vector<NodeId> inactive_ids = call.context.snapshot()->ListInactiveNodeIds(shard);
  const int64_t deadline_us =
      call.context.loop().GetMonotonicTimeUs() +
      call.context.config().request_timeout_ms * kMicrosecondsPerMillisecond;
  metadata::Command command;
  command.mutable_eviction()->set_shard_id(shard.id);
  command.mutable_eviction()->set_node_id(node.id);
  // This coordinator may not have heard of the placement's activation yet, so the log decides.
  bool was_active = shard.IsActiveOn(node.id);
  do {
    if (shard.evicted_node_id != node.id) {
      Result<metadata::CommandResult> result = co_await call.context.metadata().Propose(command);
      CO_RETURN_IF_ERROR(result.status());
      was_active |= result->value() != 0;
    } else if (call.context.loop().GetMonotonicTimeUs() > deadline_us) {
      co_return MakeError(sqlstate::kOutcomeUnknown,
                          "the other placement of shard {} has not taken over yet", shard.id);
    } else {
      CO_RETURN_IF_ERROR(co_await call.context.WaitForMetadataChange(call.cancellation));
    }
    CO_ASSIGN_OR_RETURN(shard, FindShard(call, call.arguments[0]));
  } while (shard.IsActiveOn(node.id));
  if (!was_active && std::count(inactive_ids.begin(), inactive_ids.end(), node.id) == 0) {
    co_return MakeError(sqlstate::kUndefinedObject, "shard {} has no placement on {}", shard.id,
                        node.name);
  }
  CO_RETURN_IF_ERROR(co_await WaitUntilVisibleEverywhere(call));
  co_return MakeVoidResult();
}

// `target_id` is 0 if the caller has named none.
Result<metadata::Command> MakeRepairRequest(const AdminCall& call, const Shard& shard,
                                            NodeId target_id) {
  const Snapshot& snapshot = *call.context.snapshot();
  const Node& source = *snapshot.FindNode(shard.leader().node_id);
  if (shard.IsBlocked() ||
      (shard.GetActiveCount() == 1 &&
       (!source.is_up || !snapshot.GetPlacementFault(shard.id, source.id).empty()))) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "shard {} has no healthy placement to copy: {}", shard.id,
                     snapshot.DescribeUnavailability(shard));
  }
  metadata::PlacementPolicy policy(snapshot, call.context.config());
  if (target_id != 0 && !policy.CanTakeBack(snapshot, target_id, shard.id)) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} is down, draining or short of disk space",
                     snapshot.GetNodeName(target_id));
  }
  const NodeId replaced_id =
      shard.HasAllPlacements()
          ? policy.ChooseReplacedPlacement(shard, shard.members.followers(), target_id)
          : NodeId();
  const Members peers = shard.members.ListPeers(replaced_id);
  for (const Member& peer : peers.placements()) {
    if (target_id == 0 || policy.CanShareShard(target_id, peer.node_id)) continue;
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} is on the same machine as {}, which has a placement of shard {}",
                     snapshot.GetNodeName(target_id), snapshot.GetNodeName(peer.node_id), shard.id);
  }
  std::vector<NodeId> preferred_ids(shard.former_node_ids.begin(), shard.former_node_ids.end());
  if (const Repair* current = snapshot.repairs.Find(shard.repair_id)) {
    preferred_ids.insert(preferred_ids.begin(), current->target.node_id);
  }
  for (NodeId id : preferred_ids) {
    if (target_id == 0 && policy.CanTakeBack(snapshot, id, shard.id) &&
        policy.CanShareShard(id, peers)) {
      target_id = id;
    }
  }
  if (target_id == 0) {
    target_id = policy.ChooseTarget(snapshot, metadata::PlacementPolicy::ComputeLoads(snapshot),
                                    {.shard = shard});
  }
  if (target_id == 0) {
    return MakeError(sqlstate::kInsufficientResources, "no worker can receive shard {}", shard.id);
  }
  metadata::Command command;
  metadata::RepairRequest& request = *command.mutable_repair_request();
  request.set_shard_id(shard.id);
  request.set_expected_epoch(shard.epoch);
  request.set_target_node_id(target_id);
  request.set_replaced_node_id(replaced_id);
  request.set_blocks_writes(call.context.config().repair_mode == RepairMode::kBlockWrites);
  request.set_is_manual(true);
  return command;
}

// Fails with 40001 if another attempt may succeed.
Task<Status> RunRepair(AdminCall& call, metadata::Command command) {
  CO_ASSIGN_OR_RETURN(metadata::CommandResult result,
                      co_await call.context.metadata().Propose(std::move(command)));
  while (true) {
    const Repair* repair = call.context.snapshot()->repairs.Find(result.value());
    if (repair == nullptr || repair->stage == Repair::Stage::kDone) co_return Status();
    if (repair->has_ended()) {
      std::string_view code = repair->end_reason == kCancellationReason
                                  ? sqlstate::kQueryCanceled
                                  : sqlstate::kSerializationFailure;
      co_return MakeError(code, "repair {} was abandoned: {}", repair->id, repair->end_reason);
    }
    CO_RETURN_IF_ERROR(co_await call.context.WaitForMetadataChange(call.cancellation));
    CO_RETURN_IF_ERROR(co_await call.context.WaitUntilServing(call.cancellation));
  }
}

Task<Result<RowBatch>> RepairPlacement(AdminCall call) {
  // The caller may have seen the placement's loss through another coordinator.
  Result<metadata::CommandResult> synchronized = co_await call.context.metadata().ProposeBarrier();
  CO_RETURN_IF_ERROR(synchronized.status());
  NodeId target_id = 0;
  if (!call.arguments[1].is_null()) {
    CO_ASSIGN_OR_RETURN(Node target, FindNode(call, call.arguments[1], NodeRole::kWorker));
    target_id = target.id;
  }
  for (int attempt = 0;; ++attempt) {
    CO_ASSIGN_OR_RETURN(Shard shard, FindShard(call, call.arguments[0]));
    if (target_id == 0 ? shard.HasAllPlacements() : shard.IsActiveOn(target_id)) break;
    CO_ASSIGN_OR_RETURN(metadata::Command command, MakeRepairRequest(call, shard, target_id));
    Status status = co_await RunRepair(call, std::move(command));
    if (status.ok()) break;
    if (!status.HasCode(sqlstate::kSerializationFailure) || attempt + 1 == kMaxRepairAttempts) {
      co_return status;
    }
    CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kRepairRetryDelayUs * (attempt + 1)));
  }
  CO_RETURN_IF_ERROR(co_await WaitUntilVisibleEverywhere(call));
  co_return MakeVoidResult();
}

// `shard` is as of the start of the verification. A missing placement may be the one that differs.
Task<Status> RecordVerdict(AdminCall& call, const Shard& shard, bool is_consistent) {
  const bool is_disputed = shard.disputed_until_epoch == UINT64_MAX;
  if (is_consistent && !(is_disputed && shard.HasAllPlacements())) co_return Status();
  metadata::Command command;
  metadata::PlacementVerdict& verdict = *command.mutable_placement_verdict();
  verdict.set_shard_id(shard.id);
  verdict.set_epoch(shard.epoch);
  verdict.set_is_consistent(is_consistent);
  co_return co_await CommitCommand(call, std::move(command));
}

Task<Result<RowBatch>> VerifyPlacements(AdminCall call) {
  std::vector<ShardId> shard_ids;
  const metadata::SnapshotPtr snapshot = call.context.snapshot();
  snapshot->shards.Visit([&](const Shard& shard) {
    if (shard.epoch != 0 && !IsShardDropped(*snapshot, shard)) shard_ids.push_back(shard.id);
  });
  std::vector<std::pair<ShardId, bool>> verdicts;
  ResponseHandler on_response = [&verdicts](ShardId id, rpc::Response& response) {
    verdicts.emplace_back(id, response.is_consistent());
    return Status();
  };
  rpc::Request request;
  request.mutable_verify();
  CO_RETURN_IF_ERROR(co_await CallShards(call.context, std::move(shard_ids), std::move(request),
                                         std::move(on_response), call.cancellation));
  std::sort(verdicts.begin(), verdicts.end());
  for (const auto& [id, is_consistent] : verdicts) {
    const Shard* shard = snapshot->FindShard(id);
    if (shard != nullptr) CO_RETURN_IF_ERROR(co_await RecordVerdict(call, *shard, is_consistent));
  }
  // A shard whose placements differ has stopped, and cannot be read.
  if (std::ranges::all_of(verdicts, &std::pair<ShardId, bool>::second)) {
    CO_ASSIGN_OR_RETURN(const std::set<ShardId> wrong_ids,
                        co_await FindShardsWithWrongEntries(call));
    for (auto& [id, is_consistent] : verdicts) is_consistent = !wrong_ids.contains(id);
  }
  RowBatch batch{.column_count = 2};
  for (const auto& [id, is_consistent] : verdicts) {
    AppendRow({ValueView::Integer(id), ValueView::Integer(is_consistent ? 1 : 0)}, batch);
  }
  co_return batch;
}

Result<std::string> DescribeLoss(const Snapshot& snapshot, const Shard& shard, const Node& node) {
  if (!node.is_up) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState, "{} is down", node.name);
  }
  // An earlier call has chosen the leader, which still waits for the witness's entries.
  const bool awaits_witness =
      shard.leader().node_id == node.id && snapshot.FindAwaitedWitness(shard) != nullptr;
  for (const Member& placement : shard.members.placements()) {
    const Node* holder = snapshot.FindNode(placement.node_id);
    if (!holder->is_up || shard.IsBlocked() || awaits_witness ||
        !snapshot.GetPlacementFault(shard.id, holder->id).empty()) {
      continue;
    }
    bool awaits_peer = shard.members.HasFollower() && holder->incarnation != placement.incarnation;
    if (holder->id != node.id || !awaits_peer) {
      return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                       "shard {} has an active placement on {}, which is up", shard.id,
                       holder->name);
    }
  }
  const std::vector<NodeId> inactive_ids = snapshot.ListInactiveNodeIds(shard);
  const Node* newest =
      shard.is_unconfirmed ? snapshot.FindNode(shard.newest_copy_node_id) : nullptr;
  if (newest != nullptr && newest->is_up && newest->id != node.id &&
      (shard.IsActiveOn(newest->id) || std::ranges::count(inactive_ids, node.id) == 0)) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} is up and has a newer copy of shard {} than {}; name that worker instead",
                     newest->name, shard.id, node.name);
  }
  const rpc::InactivePlacement* inactive = snapshot.FindInactivePlacement(shard.id, node.id);
  std::string_view loss =
      "that worker has no copy of it, so the shard becomes empty and all its rows are lost";
  const bool has_inactive_copy = std::ranges::count(inactive_ids, node.id) > 0 &&
                                 (inactive == nullptr || !inactive->has_no_copy());
  if (awaits_witness) {
    loss = "it stops waiting for the witness, so every write that it has not fetched is lost";
  } else if (shard.state == ServiceState::kDiverged &&
             (shard.IsActiveOn(node.id) || has_inactive_copy)) {
    loss =
        "each write that it lacks or cannot repeat is lost, and so are the other copies' versions "
        "of the rows that differ; running workers keep those files as .quarantined";
  } else if (shard.IsActiveOn(node.id) && shard.IsDistrusted()) {
    loss = "its disk is old or empty, so every acknowledged write that the disk lacks is lost";
  } else if (shard.IsActiveOn(node.id) && !snapshot.GetPlacementFault(shard.id, node.id).empty()) {
    loss = "each log entry that cannot be applied is skipped, and an unreadable one ends the log";
  } else if (newest != nullptr && newest->id == node.id) {
    loss = "if a worker that is down holds a newer copy, the writes that only that has are lost";
  } else if (shard.is_unconfirmed && (shard.IsActiveOn(node.id) || inactive != nullptr)) {
    loss =
        "lost metadata may have given another worker a newer copy and deleted this one, so "
        "every write that this worker lacks is lost, perhaps all rows";
  } else if (shard.IsActiveOn(node.id)) {
    loss = "it has restarted, so if its disk is old, every write that the disk lacks is lost";
  } else if (has_inactive_copy) {
    loss = "every write acknowledged since that placement became inactive is lost";
  }
  const bool fetches_entries = has_inactive_copy && shard.state != ServiceState::kDiverged &&
                               std::ranges::count(shard.former_node_ids, node.id) != 0;
  return fmt::format("{} becomes the only active placement of shard {}: {}.{}", node.name, shard.id,
                     loss, fetches_entries ? DescribeWitness(snapshot, shard) : "");
}

// Whether Shard::newest_copy_node_id covers every worker that is up.
bool AreLogsCompared(const Snapshot& snapshot) {
  const auto& ids = snapshot.loss_recovery.compared_process_ids();
  bool are_compared = true;
  snapshot.nodes.Visit([&](const Node& node) {
    are_compared &= node.role != NodeRole::kWorker || !node.is_up ||
                    std::find(ids.begin(), ids.end(), node.process_id) != ids.end();
  });
  return are_compared;
}

Task<Result<RowBatch>> AcceptDataLoss(AdminCall call) {
  CO_ASSIGN_OR_RETURN(Shard shard, FindShard(call, call.arguments[0]));
  const bool was_unconfirmed = shard.is_unconfirmed;
  while (shard.is_unconfirmed && !AreLogsCompared(*call.context.snapshot())) {
    CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kComparisonPollIntervalUs));
    CO_ASSIGN_OR_RETURN(shard, FindShard(call, call.arguments[0]));
  }
  if (was_unconfirmed && !shard.IsBlocked()) {
    co_return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                        "shard {} no longer waits for other workers", shard.id);
  }
  CO_ASSIGN_OR_RETURN(Node node, FindNode(call, call.arguments[1], NodeRole::kWorker));
  CO_ASSIGN_OR_RETURN(std::string loss, DescribeLoss(*call.context.snapshot(), shard, node));
  loss += backup::DescribeTablesAtRisk(*call.context.snapshot()->catalog, shard.colocation_id);
  loss +=
      backup::DescribeInvalidatedIndexes(*call.context.snapshot()->catalog, shard.colocation_id);
  loss += co_await DescribeUndecidedTransactions(call, shard.id);
  if (call.arguments[2].integer() == 0) co_return MakeUnconfirmedResult(loss);
  LOG_WARNING("an operator is accepting a loss of data", "effect", loss);
  CO_RETURN_IF_ERROR(co_await InvalidateGlobalIndexes(call, shard.colocation_id));
  metadata::Command command;
  metadata::LossAcceptance& acceptance = *command.mutable_loss_acceptance();
  acceptance.set_shard_id(shard.id);
  acceptance.set_expected_epoch(shard.epoch);
  acceptance.set_node_id(node.id);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  co_return MakeTextResult("Done. " + loss);
}

Task<Result<RowBatch>> GetShardIdForDistributionColumn(AdminCall call) {
  const Snapshot& snapshot = *call.context.snapshot();
  const catalog::Table* table =
      snapshot.catalog->FindTable(static_cast<TableId>(call.arguments[0].integer()));
  if (table == nullptr || table->kind() == catalog::TABLE_REFERENCE) {
    co_return MakeError(sqlstate::kWrongObjectType, "the relation is not a table with shards");
  }
  uint64_t hash = 0;
  if (table->kind() == catalog::TABLE_DISTRIBUTED) {
    if (call.arguments[1].is_null()) {
      co_return MakeError(sqlstate::kNullValueNotAllowed, "distribution_value must not be null");
    }
    CO_ASSIGN_OR_RETURN(hash, HashDistributionValue(*table, call.arguments[1]));
  }
  RowBatch batch;
  AppendRow({ValueView::Integer(
                snapshot.FindGroup(table->colocation_id())->shard_map.GetShardIdForHash(hash))},
            batch);
  co_return batch;
}

}  // namespace

void AddPlacementFunctions(std::vector<AdminFunction>& functions) {
  const sql::SystemArgument shard_id{"shard_id", oid::kInt8};
  const sql::SystemArgument node_name{"node_name", oid::kText};
  functions.push_back(DeclareFunction("deactivate_placement", {shard_id, node_name}, oid::kVoid,
                                      DeactivatePlacement));
  functions.push_back(DeclareFunction("repair_placement",
                                      {shard_id, {"target_node_name", oid::kText, "NULL"}},
                                      oid::kVoid, RepairPlacement));
  functions.push_back(DeclareFunction("accept_data_loss",
                                      {shard_id, node_name, {"confirm", oid::kBool, "false"}},
                                      oid::kText, AcceptDataLoss));
  functions.push_back(
      {.schema = "kintsugi",
       .name = "verify_placements",
       .declaration = {.result_columns = {{"shard_id", oid::kInt8}, {"is_consistent", oid::kBool}},
                       .returns_set = true},
       .implementation = VerifyPlacements});
  functions.push_back({.schema = "pg_catalog",
                       .name = "get_shard_id_for_distribution_column",
                       .declaration = {.arguments = {{"table_name", oid::kRegclass},
                                                     {"distribution_value", oid::kUnknown, "NULL"}},
                                       .result_columns = {{"", oid::kInt8}}},
                       .requires_superuser = false,
                       .implementation = GetShardIdForDistributionColumn});
}

}  // namespace kintsugi::coordinator::admin
