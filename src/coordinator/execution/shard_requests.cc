#include "coordinator/execution/shard_requests.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "coordinator/execution/call_group.h"
#include "coordinator/execution/concurrency_limits.h"
#include "coordinator/execution/fan_out.h"
#include "coordinator/execution/shard_transaction.h"
#include "io/future.h"
#include "rpc/deferred_checks.h"
#include "rpc/operations.h"
#include "types/context.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxResponseSizeBytes = 64 << 20;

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
  RunnerTransaction(LoopContext& context, int32_t process_id)
      : context_(context), process_id_(process_id) {}

  Task<Status> Lock(std::vector<ShardId> shard_ids, uint32_t timeout_ms) override {
    CO_RETURN_IF_ERROR(co_await Begin());
    ShardStatement statement;
    for (const ShardId shard_id : shard_ids) statement.targets.emplace_back().shard_id = shard_id;
    statement.lock_timeout_ms = timeout_ms;
    statement.call_options.process_id = process_id_;
    FanOut fan_out(context_.shard_client(), statement, transaction_.get(), nullptr);
    const Result<bool> result = co_await fan_out.Lock();
    co_return result.status();
  }

  Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement) override {
    CO_RETURN_IF_ERROR(co_await Begin());
    rpc::Request request = MakeRequest(rpc::Request::kWrite, shard_id, std::move(statement));
    co_return co_await CallShardInTransaction(context_, *transaction_, std::move(request),
                                              process_id_);
  }

  Task<Status> RunDeferredChecks(ShardId shard_id, const rpc::TransactionState& modes,
                                 const std::string& reference_change) override {
    // Writes to other shards may append to the checks meanwhile.
    // NOLINTNEXTLINE(modernize-loop-convert)
    for (size_t i = 0; i < transaction_->pending_checks().size(); ++i) {
      const ShardTransaction::PendingCheck& pending = transaction_->pending_checks()[i];
      if (pending.shard_id != shard_id || rpc::FindDeferredConstraint(modes, pending.check.sql())) {
        continue;
      }
      rpc::Statement statement = rpc::MakeCheckStatement(pending.check);
      statement.mutable_transaction_state()->set_reference_change(reference_change);
      rpc::Request request = MakeRequest(rpc::Request::kRead, shard_id, std::move(statement));
      transaction_->AttachRead(request);
      const Result<rpc::Response> response = co_await CallShard(context_, std::move(request));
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
  const int32_t process_id_;
  std::unique_ptr<ShardTransaction> transaction_;
};

class LoopShardRunner final : public ShardRunner {
 public:
  LoopShardRunner(LoopContext& context, int32_t process_id)
      : context_(context), process_id_(process_id) {}

  size_t GetConcurrency() const override {
    return GetRowlessConcurrency(context_.shard_client().GetNodeCount());
  }

  Task<Result<std::string>> Read(ShardId shard_id, rpc::Statement statement) override {
    return FetchRows(MakeRequest(rpc::Request::kRead, shard_id, std::move(statement)));
  }
  Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement) override {
    return FetchRows(MakeRequest(rpc::Request::kWrite, shard_id, std::move(statement)));
  }
  Task<Result<std::string>> WriteKey(ShardId shard_id, rpc::Statement statement,
                                     uint64_t key_hash) override {
    rpc::Request request = MakeRequest(rpc::Request::kWrite, shard_id, std::move(statement));
    request.add_key_hashes(key_hash);
    return FetchRows(std::move(request));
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
    return std::make_unique<RunnerTransaction>(context_, process_id_);
  }

 private:
  Task<Result<std::string>> FetchRows(rpc::Request request) {
    CO_ASSIGN_OR_RETURN(rpc::Response response,
                        co_await CallShard(context_, std::move(request), nullptr, process_id_));
    co_return std::move(*response.mutable_rows());
  }

  LoopContext& context_;
  const int32_t process_id_;
};

Task<Result<std::string>> RunWrite(LoopContext& context, ShardTransaction& transaction,
                                   rpc::Request request, int32_t process_id,
                                   std::shared_ptr<Cancellation> cancellation) {
  ShardCall call(context.shard_client());
  FillMissingContext(context.loop(), request);
  call.request() = std::move(request);
  CO_RETURN_IF_ERROR(transaction.AttachWrite(call.request()));
  call.Start(
      {.cancellation = cancellation.get(), .process_id = process_id, .waits_through_outage = true});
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

Task<Result<std::string>> CallShardInTransaction(LoopContext& context,
                                                 ShardTransaction& transaction,
                                                 rpc::Request request, int32_t process_id) {
  // A write without a recorded outcome would end the transaction, so destroying this task only
  // cancels it.
  const auto cancellation = std::make_shared<Cancellation>();
  const auto cancel = [](Cancellation* target) {
    target->Cancel(MakeError(sqlstate::kQueryCanceled, "the write was abandoned"));
  };
  const std::unique_ptr<Cancellation, decltype(cancel)> guard(cancellation.get(), cancel);
  const Promise<Result<std::string>> result(context.loop());
  transaction.SpawnWrite(ForwardResult(
      RunWrite(context, transaction, std::move(request), process_id, cancellation), result));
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
                                      Cancellation* cancellation, int32_t process_id) {
  if (!context.is_serving()) CO_RETURN_IF_ERROR(co_await context.WaitUntilServing(cancellation));
  ShardCall call(context.shard_client());
  FillMissingContext(context.loop(), request);
  call.request() = std::move(request);
  call.Start(
      {.cancellation = cancellation, .process_id = process_id, .waits_through_outage = true});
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

std::unique_ptr<ShardRunner> MakeShardRunner(LoopContext& context, int32_t process_id) {
  return std::make_unique<LoopShardRunner>(context, process_id);
}

}  // namespace kintsugi::coordinator
