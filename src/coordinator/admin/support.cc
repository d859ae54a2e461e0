#include "coordinator/admin/support.h"

#include "types/row.h"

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

Result<metadata::Node> FindNode(const AdminCall& call, const types::Value& name, NodeRole role) {
  const metadata::Node* node = call.context.snapshot()->FindNode(name.bytes());
  if (node != nullptr && node->role == role) return *node;
  return MakeError(sqlstate::kUndefinedObject, "{} \"{}\" does not exist",
                   role == NodeRole::kWorker ? "worker" : "coordinator", name.bytes());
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
