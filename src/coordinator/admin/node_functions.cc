// The functions that drain, remove and rebalance workers, change placement counts, and remove
// coordinators.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/log.h"
#include "coordinator/admin/support.h"
#include "metadata/placement.h"
#include "metadata/voter_choice.h"
#include "sql/ddl/statement.h"

namespace kintsugi::coordinator::admin {
namespace {

using metadata::Node;
namespace oid = types::oid;

// A check visits every shard, so it does not run at each change of the metadata.
constexpr int64_t kPollIntervalUs = 100 * kMicrosecondsPerMillisecond;

Task<Status> WaitForNextPoll(AdminCall& call) {
  CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kPollIntervalUs));
  co_return co_await call.context.WaitUntilServing(call.cancellation);
}

metadata::Command MakeMembershipChange(NodeId id, metadata::Membership membership) {
  metadata::Command command;
  command.mutable_membership_change()->set_node_id(id);
  command.mutable_membership_change()->set_membership(membership);
  return command;
}

size_t CountActivePlacements(const metadata::Snapshot& snapshot, NodeId id) {
  size_t count = 0;
  snapshot.shards.Visit([&](const metadata::Shard& shard) { count += shard.IsActiveOn(id); });
  return count;
}

// The next leader of a shard may be a new placement, which lacks the entries before its copy.
Task<Status> WaitUntilLastWritesArchived(AdminCall& call, NodeId id) {
  for (const metadata::LogIndex index = call.context.snapshot()->index;;) {
    const metadata::SnapshotPtr snapshot = call.context.snapshot();
    const rpc::BackupReport* report = snapshot->observations.backups.Find(id);
    if (snapshot->backup_settings.directory().empty() || !snapshot->FindNode(id)->is_up ||
        report == nullptr) {
      co_return Status();
    }
    const bool is_current = report->metadata_index() >= index;
    if (is_current && !report->has_unarchived_leaderships()) co_return Status();
    if (is_current && !report->error().empty()) {
      co_return MakeError(sqlstate::kIoError,
                          "{} has no active placement left, but has not archived their last "
                          "writes: {}. Keep it running, and call this function again",
                          snapshot->GetNodeName(id), report->error());
    }
    CO_RETURN_IF_ERROR(co_await WaitForNextPoll(call));
  }
}

// A witness's log is useless once its worker has exited.
Status CheckWitnessLogs(const metadata::Snapshot& snapshot, NodeId id) {
  const Node& node = *snapshot.FindNode(id);
  Status status;
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    const auto is_on_node = [&](const Member& witness) {
      return witness == Member{id, node.incarnation};
    };
    if (!status.ok() || !node.is_up ||
        !(is_on_node(shard.members.witness()) || is_on_node(shard.members.previous_witness()))) {
      return;
    }
    const std::string reason = snapshot.DescribeUnavailability(shard, shard.leader());
    if (reason.empty()) return;
    status = MakeError(sqlstate::kObjectInUse,
                       "{} is the witness of shard {}, and may have the only copy of its last "
                       "writes: {}. Keep it running until that shard is available",
                       node.name, shard.id, reason);
  });
  return status;
}

// An operator stops a drained worker, and a removed one exits.
Task<Status> WaitUntilVoteMoved(AdminCall& call, NodeId id) {
  while (true) {
    const metadata::SnapshotPtr snapshot = call.context.snapshot();
    const Node& node = *snapshot->FindNode(id);
    if (node.membership == metadata::MEMBER) {
      co_return MakeError(sqlstate::kQueryCanceled, "the drain of {} was undone", node.name);
    }
    if (!node.is_up || !metadata::IsVoteMoving(*snapshot, node)) co_return Status();
    CO_RETURN_IF_ERROR(co_await WaitForNextPoll(call));
  }
}

// Lets the running worker `id`, which has no active placement, exit without stopping the cluster.
Task<Status> ReleaseVote(AdminCall& call, NodeId id) {
  const metadata::SnapshotPtr before = call.context.snapshot();
  if (!before->FindNode(id)->is_up) co_return Status();
  if (metadata::IsVoteMoving(*before, *before->FindNode(id))) {
    metadata::Command command = MakeMembershipChange(id, metadata::DRAINING);
    CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
    CO_RETURN_IF_ERROR(co_await WaitUntilVoteMoved(call, id));
  }
  const metadata::SnapshotPtr after = call.context.snapshot();
  if (!metadata::IsNeededForMajority(*after, *after->FindNode(id))) co_return Status();
  co_return MakeError(sqlstate::kObjectInUse,
                      "{} is needed for a majority of the voters; first start another node",
                      after->GetNodeName(id));
}

Task<Result<RowBatch>> DrainWorker(AdminCall call) {
  CO_ASSIGN_OR_RETURN(Node node, FindNode(call, call.arguments[0], NodeRole::kWorker));
  CO_RETURN_IF_ERROR(metadata::PlacementPolicy(*call.context.snapshot(), call.context.config())
                         .CheckRemainingMachines(*call.context.snapshot(), node.id));
  metadata::Command command = MakeMembershipChange(node.id, metadata::DRAINING);
  command.mutable_membership_change()->set_min_remaining_worker_count(
      metadata::GetMaxPlacementCount(*call.context.snapshot()));
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  const bool waits = call.arguments[1].integer() != 0;
  while (waits && CountActivePlacements(*call.context.snapshot(), node.id) > 0) {
    if (call.context.snapshot()->FindNode(node.id)->membership == metadata::MEMBER) {
      co_return MakeError(sqlstate::kQueryCanceled, "the drain of {} was undone", node.name);
    }
    CO_RETURN_IF_ERROR(co_await WaitForNextPoll(call));
  }
  if (waits) CO_RETURN_IF_ERROR(co_await WaitUntilLastWritesArchived(call, node.id));
  if (waits) CO_RETURN_IF_ERROR(co_await WaitUntilVoteMoved(call, node.id));
  if (waits) CO_RETURN_IF_ERROR(CheckWitnessLogs(*call.context.snapshot(), node.id));
  CO_RETURN_IF_ERROR(co_await WaitUntilVisibleEverywhere(call));
  co_return MakeVoidResult();
}

template <metadata::Membership NewMembership>
Task<Result<RowBatch>> SetWorkerMembership(AdminCall call) {
  if (NewMembership == metadata::REMOVED && call.context.snapshot()->CountUnknownWorkers() != 0 &&
      call.context.snapshot()->FindNode(call.arguments[0].bytes()) == nullptr) {
    metadata::Command command;
    command.set_removed_worker_name(std::string(call.arguments[0].bytes()));
    CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
    co_return MakeVoidResult();
  }
  CO_ASSIGN_OR_RETURN(Node node, FindNode(call, call.arguments[0], NodeRole::kWorker));
  if (NewMembership == metadata::REMOVED &&
      CountActivePlacements(*call.context.snapshot(), node.id) == 0) {
    CO_RETURN_IF_ERROR(co_await WaitUntilLastWritesArchived(call, node.id));
    CO_RETURN_IF_ERROR(co_await ReleaseVote(call, node.id));
  }
  if (NewMembership == metadata::REMOVED) {
    CO_RETURN_IF_ERROR(CheckWitnessLogs(*call.context.snapshot(), node.id));
  }
  metadata::Command command = MakeMembershipChange(node.id, NewMembership);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  co_return MakeVoidResult();
}

Task<Result<RowBatch>> Rebalance(AdminCall call) {
  metadata::Command command;
  command.set_is_rebalancing(true);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  while (call.arguments[0].integer() != 0 && call.context.snapshot()->is_rebalancing) {
    CO_RETURN_IF_ERROR(co_await WaitForNextPoll(call));
  }
  CO_RETURN_IF_ERROR(co_await WaitUntilVisibleEverywhere(call));
  co_return MakeVoidResult();
}

Task<Result<RowBatch>> StopRebalance(AdminCall call) {
  metadata::Command command;
  command.set_is_rebalancing(false);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  co_return MakeVoidResult();
}

// Fails with 53000 unless enough workers on different machines can receive placements.
Status CheckWorkerCount(const AdminCall& call, int64_t placement_count) {
  const metadata::Snapshot& snapshot = *call.context.snapshot();
  const metadata::PlacementPolicy policy(snapshot, call.context.config());
  Members workers;
  for (const NodeId id : policy.worker_ids()) {
    if (policy.CanReceive(snapshot, id, 0) && policy.CanShareShard(id, workers)) {
      workers.AddPlacement({id});
    }
    if (std::ssize(workers.placements()) == placement_count) return {};
  }
  return MakeError(sqlstate::kInsufficientResources,
                   "placement_count {} needs as many machines with a worker that is up, undrained "
                   "and has free space, but there are {}",
                   placement_count, workers.placements().size());
}

bool HasReachedPlacementCount(const metadata::Snapshot& snapshot, ColocationId group_id) {
  bool has_reached = !metadata::IsShortOfVoters(snapshot);
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    has_reached &=
        shard.colocation_id != group_id || shard.GetActiveCount() == shard.placement_count;
  });
  return has_reached;
}

Task<Result<RowBatch>> SetPlacementCount(AdminCall call) {
  const catalog::CatalogPtr catalog = call.context.snapshot()->catalog;
  const auto table_id = static_cast<TableId>(call.arguments[0].integer());
  const catalog::Table* table = catalog->FindTableOrView(table_id);
  if (table == nullptr) {
    co_return MakeError(sqlstate::kUndefinedTable, "no committed table has OID {}", table_id);
  }
  if (catalog->FindGroup(table->colocation_id()) == nullptr) {
    co_return MakeError(sqlstate::kWrongObjectType, "the relation is not a table with shards");
  }
  const ColocationId group_id = table->colocation_id();
  const int64_t count = call.arguments[1].integer();
  CO_RETURN_IF_ERROR(sql::CheckPlacementCountArgument(count));
  if (count > catalog::GetPlacementCount(*catalog->FindGroup(group_id))) {
    CO_RETURN_IF_ERROR(CheckWorkerCount(call, count));
  }
  metadata::Command command;
  command.mutable_placement_count_change()->set_colocation_id(group_id);
  command.mutable_placement_count_change()->set_placement_count(count);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  while (call.arguments[2].integer() != 0) {
    const metadata::SnapshotPtr snapshot = call.context.snapshot();
    const catalog::ColocationGroup* group = snapshot->catalog->FindGroup(group_id);
    if (group == nullptr || catalog::GetPlacementCount(*group) != count) {
      co_return MakeError(sqlstate::kQueryCanceled,
                          "table \"{}\" was dropped or given another placement_count",
                          table->name());
    }
    if (HasReachedPlacementCount(*snapshot, group_id)) break;
    CO_RETURN_IF_ERROR(co_await WaitForNextPoll(call));
  }
  CO_RETURN_IF_ERROR(co_await WaitUntilVisibleEverywhere(call));
  co_return MakeVoidResult();
}

bool IsVoter(const metadata::Snapshot& snapshot, std::string_view name) {
  return std::ranges::count(snapshot.voter_names, name) != 0;
}

Task<Status> WaitForSessionEnd(AdminCall& call, NodeId id, int64_t timeout_ms) {
  EventLoop& loop = call.context.loop();
  const int64_t deadline_us = loop.GetMonotonicTimeUs() + timeout_ms * kMicrosecondsPerMillisecond;
  while (call.context.snapshot()->FindNode(id)->is_up && loop.GetMonotonicTimeUs() < deadline_us) {
    CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kPollIntervalUs));
  }
  co_return Status();
}

Task<Result<RowBatch>> RemoveCoordinator(AdminCall call) {
  CO_ASSIGN_OR_RETURN(Node node, FindNode(call, call.arguments[0], NodeRole::kCoordinator));
  // A coordinator that was just killed keeps its session for one lease.
  CO_RETURN_IF_ERROR(
      co_await WaitForSessionEnd(call, node.id, 2 * call.context.config().session_lease_ms));
  if (call.context.snapshot()->FindNode(node.id)->is_up) {
    co_return MakeError(sqlstate::kObjectInUse, "{} is running; stop it before removing it",
                        node.name);
  }
  metadata::Command command = MakeMembershipChange(node.id, metadata::RETIRED);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  while (IsVoter(*call.context.snapshot(), node.name) &&
         call.context.snapshot()->FindNode(node.name) == nullptr) {
    CO_RETURN_IF_ERROR(co_await WaitForNextPoll(call));
  }
  CO_RETURN_IF_ERROR(co_await WaitUntilVisibleEverywhere(call));
  co_return MakeVoidResult();
}

Task<Result<RowBatch>> DeclareCoordinatorLost(AdminCall call) {
  // A worker that votes instead of a coordinator can be declared lost too.
  const Node* named = call.context.snapshot()->FindNode(call.arguments[0].bytes());
  const bool is_voter = named != nullptr && IsVoter(*call.context.snapshot(), named->name);
  CO_ASSIGN_OR_RETURN(Node node, FindNode(call, call.arguments[0],
                                          is_voter ? named->role : NodeRole::kCoordinator));
  metadata::Client& client = call.context.metadata();
  if (node.id == client.node_id() || (client.HasLease() && node.is_up)) {
    co_return MakeError(sqlstate::kObjectInUse, "{} is running", node.name);
  }
  const std::string loss = fmt::format(
      "A restarting coordinator stops waiting for {0}. If its own disk is old or empty, the schema "
      "changes, reference writes and failovers that only it and {0} had stored are lost. "
      "Sequences skip values or require setval, and may repeat if millions were drawn meanwhile.",
      node.name);
  if (call.arguments[1].integer() == 0) co_return MakeUnconfirmedResult(loss);
  // The waiver restores the majority, if it is missing, and the command then outlives this process.
  client.WaiveCoordinator(node.id);
  absl::Cleanup withdraw_waiver = [&client, id = node.id] { client.WithdrawWaiver(id); };
  CO_RETURN_IF_ERROR(co_await call.context.WaitUntilServing(call.cancellation));
  if (node.role == NodeRole::kCoordinator) {
    CO_RETURN_IF_ERROR(
        co_await WaitForSessionEnd(call, node.id, call.context.config().request_timeout_ms));
    metadata::Command command = MakeMembershipChange(node.id, metadata::REMOVED);
    CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  }
  std::move(withdraw_waiver).Cancel();
  co_return MakeTextResult("Done. " + loss);
}

}  // namespace

void AddNodeFunctions(std::vector<AdminFunction>& functions) {
  const sql::SystemArgument node_name{"node_name", oid::kText};
  const sql::SystemArgument wait{"wait", oid::kBool, "true"};
  functions.push_back(DeclareFunction("drain_worker", {node_name, wait}, oid::kVoid, DrainWorker));
  functions.push_back(DeclareFunction("undrain_worker", {node_name}, oid::kVoid,
                                      SetWorkerMembership<metadata::MEMBER>));
  functions.push_back(DeclareFunction("remove_worker", {node_name}, oid::kVoid,
                                      SetWorkerMembership<metadata::REMOVED>));
  functions.push_back(DeclareFunction("rebalance", {wait}, oid::kVoid, Rebalance));
  functions.push_back(
      DeclareFunction("set_placement_count",
                      {{"table_name", oid::kRegclass}, {"placement_count", oid::kInt4}, wait},
                      oid::kVoid, SetPlacementCount));
  functions.push_back(DeclareFunction("stop_rebalance", {}, oid::kVoid, StopRebalance));
  functions.push_back(
      DeclareFunction("remove_coordinator", {node_name}, oid::kVoid, RemoveCoordinator));
  functions.push_back(DeclareFunction("declare_coordinator_lost",
                                      {node_name, {"confirm", oid::kBool, "false"}}, oid::kText,
                                      DeclareCoordinatorLost));
  functions.back().runs_without_lease = true;
}

}  // namespace kintsugi::coordinator::admin
