#include "coordinator/execution/shard_requests.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "coordinator/execution/call_group.h"
#include "coordinator/execution/concurrency_limits.h"
#include "coordinator/execution/fan_out.h"
#include "coordinator/execution/lock_rule_cache.h"
#include "coordinator/execution/shard_transaction.h"
#include "io/future.h"
#include "rpc/deferred_checks.h"
#include "rpc/operations.h"
#include "types/context.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxResponseSizeBytes = 64 << 20;

Task<Result<rpc::Response>> RunCall(LoopContext& context, rpc::Request request,
                                    CallOptions options) {
  if (!context.is_serving())
    CO_RETURN_IF_ERROR(co_await context.WaitUntilServing(options.cancellation));
  ShardCall call(context.shard_client());
  FillMissingContext(context.loop(), request);
  call.request() = std::move(request);
  call.Start(options);
  CO_RETURN_IF_ERROR(co_await call.Wait());
  rpc::Response response = call.response();
  while (call.has_more_rows()) {
    if (response.rows().size() > kMaxResponseSizeBytes) {
      co_return MakeError(sqlstate::kProgramLimitExceeded,
                          "the result of shard {} exceeds {} bytes", call.request().shard_id(),
                          kMaxResponseSizeBytes);
    }
    call.Continue();
    CO_RETURN_IF_ERROR(co_await call.Wait());
    response.mutable_rows()->append(call.response().rows());
    response.set_row_count(response.row_count() + call.response().row_count());
  }
  response.set_is_partial(false);
  co_return response;
}

// The state that the tasks of CallShards() share.
struct FanOutState {
  std::vector<ShardId> shard_ids;
  rpc::Request request;
  ResponseHandler on_response;
  size_t next_index = 0;
  size_t running_task_count = 0;
  Promise<Status> result;
};

Task<> CallRemainingShards(LoopContext& context, FanOutState& state, Cancellation* cancellation) {
  while (state.next_index < state.shard_ids.size() && !state.result.is_set()) {
    const ShardId shard_id = state.shard_ids[state.next_index++];
    state.request.set_shard_id(shard_id);
    Result<rpc::Response> response = co_await CallShard(context, state.request, cancellation);
    if (state.result.is_set()) co_return;
    Status status = response.status();
    if (status.ok() && state.on_response) status = state.on_response(shard_id, *response);
    if (!status.ok()) state.result.Set(status);
  }
  if (--state.running_task_count == 0) state.result.Set(Status());
}

class RunnerTransaction final : public ShardRunner::Transaction {
 public:
  RunnerTransaction(LoopContext& context, const CallOptions& options)
      : context_(context), options_(options) {}

  Task<Status> WriteRows(std::vector<ShardId> shard_ids, rpc::Statement statement,
                         std::set<TableId> table_ids, uint32_t timeout_ms) override {
    CO_RETURN_IF_ERROR(co_await Begin());
    ShardStatement write;
    for (const ShardId shard_id : shard_ids) write.targets.emplace_back().shard_id = shard_id;
    write.statement = std::move(statement);
    context_.lock_rule_cache().RequestLocks(*context_.snapshot(), shard_ids.at(0),
                                            std::move(table_ids), /*locks_rows=*/true, write.write);
    write.waits_in_shard_order = true;
    write.lock_timeout_ms = timeout_ms;
    write.call_options = options_;
    FanOut fan_out(context_.shard_client(), write, transaction_.get(), nullptr);
    const Result<uint64_t> changed_row_count = co_await fan_out.Write();
    co_return changed_row_count.status();
  }

  Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement,
                                  WriteScope scope) override {
    CO_RETURN_IF_ERROR(co_await Begin());
    rpc::Request request =
        MakeWriteRequest(context_, shard_id, std::move(statement), std::move(scope));
    co_return co_await CallShardInTransaction(context_, *transaction_, std::move(request),
                                              options_.process_id, !options_.waits_through_outage);
  }

  Task<Status> RunDeferredChecks(ShardId shard_id, const rpc::TransactionState& modes,
                                 const std::string& reference_change) override {
    if (transaction_ == nullptr) co_return Status();
    for (const ShardTransaction::PendingCheck& pending : transaction_->pending_checks()) {
      if (pending.shard_id != shard_id || rpc::FindDeferredConstraint(modes, pending.check.sql())) {
        continue;
      }
      rpc::Statement statement = rpc::MakeCheckStatement(pending.check);
      statement.mutable_transaction_state()->set_reference_change(reference_change);
      rpc::Request request = MakeRequest(rpc::Request::kRead, shard_id, std::move(statement));
      transaction_->AttachRead(request);
      const Result<rpc::Response> response =
          co_await RunCall(context_, std::move(request), options_);
      CO_RETURN_IF_ERROR(response.status());
    }
    co_return Status();
  }

  Task<Status> Commit() override {
    if (transaction_ == nullptr) co_return Status();
    Task<Status> commit = ShardTransaction::Commit(std::move(transaction_), nullptr);
    co_return co_await commit;
  }

 private:
  // Does nothing but wait for a lease if the transaction has begun.
  Task<Status> Begin() {
    if (!context_.is_serving()) CO_RETURN_IF_ERROR(co_await context_.WaitUntilServing());
    if (transaction_ == nullptr) {
      transaction_ = std::make_unique<ShardTransaction>(
          context_.shard_client(), context_.background_tasks(), context_.loop().GetWallTimeUs());
    }
    co_return Status();
  }

  LoopContext& context_;
  const CallOptions options_;
  std::unique_ptr<ShardTransaction> transaction_;
};

class LoopShardRunner final : public ShardRunner {
 public:
  LoopShardRunner(LoopContext& context, int32_t process_id, bool fails_fast)
      : context_(context),
        options_{.cancellation = fails_fast ? &cancellation_ : nullptr,
                 .process_id = process_id,
                 .waits_through_outage = !fails_fast} {}

  size_t GetConcurrency() const override {
    return GetRowlessConcurrency(context_.shard_client().GetNodeCount());
  }

  Task<Result<std::string>> Read(ShardId shard_id, rpc::Statement statement) override {
    return FetchRows(MakeRequest(rpc::Request::kRead, shard_id, std::move(statement)));
  }
  Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement,
                                  WriteScope scope) override {
    return FetchRows(MakeWriteRequest(context_, shard_id, std::move(statement), std::move(scope)));
  }
  Task<Result<rpc::IndexBuildStatus>> BuildIndex(ShardId shard_id,
                                                 std::string index_name) override {
    rpc::Request request;
    request.set_shard_id(shard_id);
    request.mutable_build_index()->set_index_name(std::move(index_name));
    CO_ASSIGN_OR_RETURN(const rpc::Response response,
                        co_await CallShard(context_, std::move(request)));
    co_return response.index_build_status();
  }
  std::unique_ptr<Transaction> BeginTransaction() override {
    return std::make_unique<RunnerTransaction>(context_, options_);
  }

 private:
  Task<Result<std::string>> FetchRows(rpc::Request request) {
    CO_ASSIGN_OR_RETURN(rpc::Response response,
                        co_await RunCall(context_, std::move(request), options_));
    co_return std::move(*response.mutable_rows());
  }

  LoopContext& context_;
  Cancellation cancellation_;  // Never cancelled. It identifies the session to the OutageTracker.
  const CallOptions options_;
};

Task<Result<std::string>> RunWrite(LoopContext& context, ShardTransaction& transaction,
                                   rpc::Request request, int32_t process_id, bool fails_fast,
                                   std::shared_ptr<Cancellation> cancellation) {
  ShardCall call(context.shard_client());
  FillMissingContext(context.loop(), request);
  call.request() = std::move(request);
  CO_RETURN_IF_ERROR(transaction.AttachWrite(call.request()));
  call.Start({.cancellation = cancellation.get(),
              .process_id = process_id,
              .waits_through_outage = !fails_fast});
  const Status status = co_await call.Wait();
  transaction.RecordWrite(call);
  CO_RETURN_IF_ERROR(status);
  co_return std::move(*call.response().mutable_rows());
}

}  // namespace

rpc::Request MakeRequest(rpc::Operation operation, ShardId shard_id, rpc::Statement statement) {
  rpc::Request request;
  rpc::SetOperation(request, operation);
  if (request.has_write()) request.mutable_write()->set_aborts_idle_blockers(true);
  request.set_shard_id(shard_id);
  *request.mutable_statement() = std::move(statement);
  return request;
}

rpc::Request MakeWriteRequest(LoopContext& context, ShardId shard_id, rpc::Statement statement,
                              WriteScope scope) {
  rpc::Request request = MakeRequest(rpc::Request::kWrite, shard_id, std::move(statement));
  if (scope.key_hash) request.add_key_hashes(*scope.key_hash);
  const auto& fenced_ids = request.statement().transaction_state().fenced_table_ids();
  if (scope.table_ids.empty() && fenced_ids.empty()) return request;
  rpc::Write& write = *request.mutable_write();
  *write.mutable_table_use()->mutable_scanned_table_ids() = fenced_ids;
  context.lock_rule_cache().RequestLocks(*context.snapshot(), shard_id, std::move(scope.table_ids),
                                         /*locks_rows=*/false, write);
  return request;
}

Task<Result<std::string>> CallShardInTransaction(LoopContext& context,
                                                 ShardTransaction& transaction,
                                                 rpc::Request request, int32_t process_id,
                                                 bool fails_fast) {
  // A write without a recorded outcome would end the transaction, so destroying this task only
  // cancels it.
  const auto cancellation = std::make_shared<Cancellation>();
  const auto cancel = [](Cancellation* target) {
    target->Cancel(MakeError(sqlstate::kQueryCanceled, "the write was abandoned"));
  };
  const std::unique_ptr<Cancellation, decltype(cancel)> guard(cancellation.get(), cancel);
  const Promise<Result<std::string>> result(context.loop());
  transaction.SpawnWrite(ForwardResult(
      RunWrite(context, transaction, std::move(request), process_id, fails_fast, cancellation),
      result));
  const Future<Result<std::string>> future = result.GetFuture();
  co_return co_await future;
}

void SeedRandomValues(EventLoop& loop, rpc::StatementContext& context) {
  context.set_random_seed(loop.GetRandom());
  uint64_t key[2];
  loop.FillSecureRandom({reinterpret_cast<char*>(key), sizeof(key)});
  context.set_uuid_key_high(key[0]);
  context.set_uuid_key_low(key[1]);
}

void FillMissingContext(EventLoop& loop, rpc::Request& request) {
  if (!request.has_statement() || request.statement().has_context()) return;
  rpc::StatementContext& context = *request.mutable_statement()->mutable_context();
  context.set_transaction_timestamp_us(types::ConvertUnixToTimestamp(loop.GetWallTimeUs()));
  context.set_statement_timestamp_us(context.transaction_timestamp_us());
  SeedRandomValues(loop, context);
}

Task<Result<rpc::Response>> CallShard(LoopContext& context, rpc::Request request,
                                      Cancellation* cancellation, int32_t process_id,
                                      bool fails_fast) {
  return RunCall(context, std::move(request),
                 {.cancellation = cancellation,
                  .process_id = process_id,
                  .waits_through_outage = !fails_fast});
}

Task<Status> CallShards(LoopContext& context, std::vector<ShardId> shard_ids, rpc::Request request,
                        ResponseHandler on_response, Cancellation* cancellation) {
  const size_t task_count = std::clamp<size_t>(shard_ids.size(), 1, kMaxFanOutConcurrency);
  FanOutState state{.shard_ids = std::move(shard_ids),
                    .request = std::move(request),
                    .on_response = std::move(on_response),
                    .running_task_count = task_count,
                    .result = Promise<Status>(context.loop())};
  TaskScope tasks;
  for (size_t i = 0; i < task_count; ++i) {
    tasks.Spawn(CallRemainingShards(context, state, cancellation));
  }
  const Future<Status> result = state.result.GetFuture();
  co_return co_await result;
}

Task<Result<std::vector<ShardId>>> FindUnresolvedShards(LoopContext& context,
                                                        std::vector<ShardId> shard_ids,
                                                        UnresolvedFilter filter,
                                                        Cancellation* cancellation) {
  std::vector<ShardId> found_ids;
  ResponseHandler on_response = [&](ShardId shard_id, rpc::Response& response) {
    if (filter(response)) found_ids.push_back(shard_id);
    return Status();
  };
  rpc::Request request;
  request.mutable_get_unresolved();
  CO_RETURN_IF_ERROR(co_await CallShards(context, std::move(shard_ids), std::move(request),
                                         std::move(on_response), cancellation));
  std::ranges::sort(found_ids);
  co_return found_ids;
}

std::unique_ptr<ShardRunner> MakeShardRunner(LoopContext& context, int32_t process_id,
                                             bool fails_fast) {
  return std::make_unique<LoopShardRunner>(context, process_id, fails_fast);
}

}  // namespace kintsugi::coordinator
