#include "coordinator/admin/support.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "coordinator/execution/shard_requests.h"
#include "types/hash.h"
#include "types/io.h"
#include "types/row.h"
#include "types/user_types.h"

namespace kintsugi::coordinator::admin {

AdminFunction DeclareFunction(std::string name, std::vector<sql::SystemArgument> arguments,
                              types::Oid result_type,
                              decltype(AdminFunction::implementation) implementation) {
  return {.schema = "kintsugi",
          .name = std::move(name),
          .declaration = {.arguments = std::move(arguments), .result_columns = {{"", result_type}}},
          .implementation = implementation};
}

void AppendRow(std::initializer_list<types::ValueView> values, RowBatch& batch) {
  for (types::ValueView value : values) types::AppendValue(value, &batch.rows);
  batch.column_count = values.size();
  ++batch.row_count;
}

RowBatch MakeTextResult(std::string_view text) {
  RowBatch batch;
  AppendRow({types::ValueView::Text(text)}, batch);
  return batch;
}

RowBatch MakeUnconfirmedResult(std::string_view effect) {
  return MakeTextResult(
      fmt::format("Nothing was changed. With confirm => true, this happens: {}", effect));
}

Result<metadata::Shard> FindShard(const AdminCall& call, const types::Value& shard_id) {
  const metadata::Shard* shard = call.context.snapshot()->shards.Find(shard_id.integer());
  if (shard != nullptr && shard->epoch != 0) return *shard;
  return MakeError(sqlstate::kUndefinedObject, "shard {} does not exist", shard_id.integer());
}

Result<uint64_t> HashDistributionValue(const catalog::Table& table, const types::Value& text) {
  const catalog::Column& column = *catalog::FindColumn(table, table.distribution_column_id());
  const types::EnumLabelScope scope(column.enum_labels());
  ASSIGN_OR_RETURN(const types::Value value, types::ParseText(column.type_oid(), text.bytes(), {}));
  return types::HashValue(column.type_oid(), value);
}

Result<metadata::Node> FindNode(const AdminCall& call, const types::Value& name, NodeRole role) {
  const metadata::Node* node = call.context.snapshot()->FindNode(name.bytes());
  if (node != nullptr && node->role == role) return *node;
  return MakeError(sqlstate::kUndefinedObject, "{} \"{}\" does not exist",
                   role == NodeRole::kWorker ? "worker" : "coordinator", name.bytes());
}

std::string DescribeWitness(const metadata::Snapshot& snapshot, const metadata::Shard& shard) {
  const auto describe = [&](const Witness& witness, std::string_view role) -> std::string {
    const metadata::Node* node = snapshot.FindNode(witness.node_id);
    if (node == nullptr || node->incarnation != witness.incarnation) return "";
    return fmt::format(" Its {} {} {}.", role, node->name,
                       node->is_up ? "adds the later writes, if its log continues that copy's"
                                   : "has later writes, but is down");
  };
  return describe(shard.members.previous_witness(), "previous witness") +
         describe(shard.members.witness(), "witness");
}

Task<std::string> DescribeUndecidedTransactions(AdminCall& call, ShardId shard_id) {
  // A silent shard must not delay the recovery of another.
  constexpr int64_t kTimeoutUs = 2 * kMicrosecondsPerSecond;
  const metadata::SnapshotPtr snapshot = call.context.snapshot();
  std::vector<ShardId> shard_ids;
  snapshot->shards.Visit([&](const metadata::Shard& shard) {
    if (shard.id != shard_id && snapshot->DescribeUnavailability(shard).empty()) {
      shard_ids.push_back(shard.id);
    }
  });
  Cancellation timeout;
  Timer timer(call.context.loop());
  timer.Start(kTimeoutUs, [&timeout] { timeout.Cancel(MakeLockTimeoutError()); });
  UnresolvedFilter is_participant = [shard_id](const rpc::Response& response) {
    return std::ranges::any_of(response.deciding_shard_ids(),
                               [shard_id](ShardId id) { return id == shard_id; });
  };
  const Result<std::vector<ShardId>> participant_ids = co_await FindUnresolvedShards(
      call.context, std::move(shard_ids), std::move(is_participant), &timeout);
  if (participant_ids.ok() && participant_ids->empty()) co_return "";
  const std::string subject = participant_ids.ok() ? fmt::format("Shards {} have", *participant_ids)
                                                   : "Shards that did not answer may have";
  co_return fmt::format(
      " {} prepared transactions whose outcome only shard {} knew. None was acknowledged. If "
      "their commit is lost, they are aborted there, although other shards may have applied them.",
      subject, shard_id);
}

Task<Status> CommitCommand(AdminCall& call, metadata::Command command) {
  Result<metadata::CommandResult> result =
      co_await call.context.metadata().Propose(std::move(command));
  CO_RETURN_IF_ERROR(result.status());
  co_return co_await call.context.metadata().WaitUntilAppliedEverywhere(result->index());
}

Task<Status> WaitUntilVisibleEverywhere(AdminCall& call) {
  co_return co_await call.context.metadata().WaitUntilAppliedEverywhere(
      call.context.snapshot()->index);
}

Task<Status> WaitForInterval(AdminCall& call, int64_t interval_us) {
  Promise<> never_set(call.context.loop());
  co_return co_await WaitForSignal(never_set, call.cancellation, interval_us);
}

}  // namespace kintsugi::coordinator::admin
