// The functions that pause, cancel and limit repairs at run time.
#include "coordinator/admin/support.h"

namespace kintsugi::coordinator::admin {
namespace {

using types::ValueView;
namespace oid = types::oid;

constexpr int64_t kMaxConcurrency = 1024;

Task<Result<RowBatch>> ChangeSettings(AdminCall& call, metadata::RepairSettings settings) {
  metadata::Command command;
  *command.mutable_repair_settings() = std::move(settings);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  co_return MakeVoidResult();
}

template <bool IsPaused>
Task<Result<RowBatch>> SetPaused(AdminCall call) {
  metadata::RepairSettings settings;
  settings.set_is_paused(IsPaused);
  co_return co_await ChangeSettings(call, std::move(settings));
}

Task<Result<RowBatch>> SetRepairBandwidth(AdminCall call) {
  const int64_t bytes_per_second = call.arguments[0].integer();
  if (bytes_per_second < 0) {
    co_return MakeError(sqlstate::kInvalidParameterValue,
                        "bytes_per_second must not be negative, and is {}", bytes_per_second);
  }
  metadata::RepairSettings settings;
  settings.set_bytes_per_second(bytes_per_second);
  co_return co_await ChangeSettings(call, std::move(settings));
}

Task<Result<RowBatch>> SetRepairConcurrency(AdminCall call) {
  const int64_t concurrency = call.arguments[0].integer();
  if (concurrency < 1 || concurrency > kMaxConcurrency) {
    co_return MakeError(sqlstate::kInvalidParameterValue,
                        "concurrency must be between 1 and {}, and is {}", kMaxConcurrency,
                        concurrency);
  }
  metadata::RepairSettings settings;
  settings.set_concurrency(static_cast<uint32_t>(concurrency));
  co_return co_await ChangeSettings(call, std::move(settings));
}

Task<Result<RowBatch>> GetRepairSettings(AdminCall call) {
  const metadata::Snapshot& snapshot = *call.context.snapshot();
  const NodeConfig& config = call.context.config();
  RowBatch batch;
  AppendRow({ValueView::Integer(snapshot.repair_settings.is_paused() ? 1 : 0),
             ValueView::Integer(static_cast<int64_t>(snapshot.GetRepairBytesPerSecond(config))),
             ValueView::Integer(static_cast<int64_t>(snapshot.GetRepairConcurrency(config))),
             ValueView::Integer(snapshot.is_rebalancing ? 1 : 0)},
            batch);
  co_return batch;
}

Task<Result<RowBatch>> CancelRepair(AdminCall call) {
  metadata::Command command;
  command.mutable_repair_end()->set_repair_id(call.arguments[0].integer());
  command.mutable_repair_end()->set_reason(std::string(kCancellationReason));
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  co_return MakeVoidResult();
}

}  // namespace

void AddRepairControlFunctions(std::vector<AdminFunction>& functions) {
  functions.push_back(DeclareFunction("pause_repairs", {}, oid::kVoid, SetPaused<true>));
  functions.push_back(DeclareFunction("resume_repairs", {}, oid::kVoid, SetPaused<false>));
  functions.push_back(
      DeclareFunction("cancel_repair", {{"repair_id", oid::kInt8}}, oid::kVoid, CancelRepair));
  functions.push_back(DeclareFunction("set_repair_bandwidth", {{"bytes_per_second", oid::kInt8}},
                                      oid::kVoid, SetRepairBandwidth));
  functions.push_back(DeclareFunction("set_repair_concurrency", {{"concurrency", oid::kInt8}},
                                      oid::kVoid, SetRepairConcurrency));
  functions.push_back({.schema = "kintsugi",
                       .name = "get_repair_settings",
                       .declaration = {.result_columns = {{"is_paused", oid::kBool},
                                                          {"bytes_per_second", oid::kInt8},
                                                          {"concurrency", oid::kInt8},
                                                          {"is_rebalancing", oid::kBool}},
                                       .returns_set = true},
                       .implementation = GetRepairSettings});
}

}  // namespace kintsugi::coordinator::admin
