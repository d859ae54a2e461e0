#include "coordinator/execution/local_engine.h"

#include <atomic>
#include <mutex>
#include <utility>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "io/future.h"
#include "io/long_job_group.h"

namespace kintsugi::coordinator {
namespace {

const ShrinkableLimit<uint64_t> kInlineWorkBudget("local_engine.inline_work_budget", 50000,
                                                  100);  // About a millisecond.
const ShrinkableLimit<uint64_t> kBatchSizeBytes("local_engine.batch_size_bytes", 256 << 10, 128);
// A background job ends after this many rows, so that a sparse result reaches the client early.
const ShrinkableLimit<uint64_t> kBatchRowCount("local_engine.batch_row_count", 16384, 2);
constexpr size_t kMaxIdleDatabaseCount = 4;

// What a background thread uses. It may outlive the statement's task.
class BackgroundRun final : public types::HostFunctions {
 public:
  BackgroundRun(std::unique_ptr<storage::Database> database, LocalStatement statement)
      : references_(std::move(statement.references)),
        batched_inputs_(std::move(statement.batched_inputs)),
        host_functions_(statement.host_functions),
        database_(std::move(database)),
        statement_(std::move(statement.statement)),
        options_{.reference_snapshot = references_.get(),
                 .is_read_only = true,
                 .is_cancelled = &is_detached_,
                 .host_functions = host_functions_ == nullptr ? nullptr : this} {
    for (const auto& input : batched_inputs_) batched_input_pointers_.push_back(input.get());
    options_.batched_inputs = batched_input_pointers_;
  }

  storage::ExecuteResult Fetch() {
    if (cursor_ == nullptr) cursor_ = database_->OpenCursor(std::move(statement_), options_);
    storage::ExecuteResult result = cursor_->Fetch(kBatchSizeBytes, kBatchRowCount);
    if (!result.has_more_rows) cursor_.reset();
    return result;
  }

  // Requires that the last Fetch() had no more rows.
  std::unique_ptr<storage::Database> TakeDatabase() { return std::move(database_); }

  // Stops the statement. The session's functions are not called after this returns.
  void Detach() {
    const std::lock_guard lock(mutex_);
    is_detached_ = true;
  }

  Result<types::Value> Call(std::string_view name,
                            std::span<const types::ValueView> arguments) override {
    const std::lock_guard lock(mutex_);
    if (is_detached_) return MakeError(sqlstate::kQueryCanceled, "the statement was abandoned");
    return host_functions_->Call(name, arguments);
  }

 private:
  const std::shared_ptr<const storage::ReferenceSnapshot> references_;
  const std::vector<std::shared_ptr<const storage::InputBatches>> batched_inputs_;
  std::vector<const storage::InputBatches*> batched_input_pointers_;
  types::HostFunctions* const host_functions_;
  std::mutex mutex_;
  std::atomic<bool> is_detached_ = false;
  std::unique_ptr<storage::Database> database_;
  rpc::Statement statement_;
  storage::ExecuteOptions options_;
  std::unique_ptr<storage::Cursor> cursor_;
};

struct RunDetacher {
  void operator()(BackgroundRun* run) const { run->Detach(); }
};

Status DeliverRows(const storage::ExecuteResult& result, RowSink* sink) {
  RETURN_IF_ERROR(result.status);
  if (sink == nullptr || result.row_count == 0) return {};
  return sink->AppendRows({result.rows, result.row_count, result.column_count});
}

}  // namespace

LocalEngine::LocalEngine(EventLoop& loop, std::shared_ptr<storage::PagePool> page_pool)
    : loop_(loop), page_pool_(std::move(page_pool)) {}

LocalEngine::~LocalEngine() = default;

Task<Status> LocalEngine::Run(LocalStatement statement, RowSink* sink, Cancellation* cancellation) {
  CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
  uint64_t input_size_bytes = statement.statement.parameters().size();
  for (const rpc::RowSet& input : statement.statement.inputs()) {
    input_size_bytes += input.rows().size();
  }
  if (input_size_bytes <= kBatchSizeBytes && statement.batched_inputs.empty()) {
    CO_ASSIGN_OR_RETURN(std::unique_ptr<storage::Database> database, AcquireDatabase());
    const storage::ExecuteResult result =
        database->Execute(statement.statement, {.reference_snapshot = statement.references.get(),
                                                .is_read_only = true,
                                                .work_budget = kInlineWorkBudget,
                                                .max_result_bytes = kBatchSizeBytes,
                                                .host_functions = statement.host_functions});
    if (result.outcome != storage::ExecuteOutcome::kStorageFault) {
      ReleaseDatabase(std::move(database));
    }
    if (result.outcome != storage::ExecuteOutcome::kBudgetExceeded &&
        result.outcome != storage::ExecuteOutcome::kResultTooLarge) {
      co_return DeliverRows(result, sink);
    }
  }
  co_return co_await RunInBackground(std::move(statement), sink, cancellation);
}

Task<Status> LocalEngine::RunInBackground(LocalStatement statement, RowSink* sink,
                                          Cancellation* cancellation) {
  KINTSUGI_PROBE("coordinator.local_step_in_background");
  CO_ASSIGN_OR_RETURN(std::unique_ptr<storage::Database> database, AcquireDatabase());
  const bool serves_write = statement.statement.transaction_state().has_written_table_id();
  const auto run = std::make_shared<BackgroundRun>(std::move(database), std::move(statement));
  const std::unique_ptr<BackgroundRun, RunDetacher> detacher(run.get());
  const uint64_t group_id =
      long_job_group::MakeStatementId(reinterpret_cast<uintptr_t>(run.get()), serves_write);
  while (true) {
    while (sink != nullptr && sink->IsFull()) {
      CO_RETURN_IF_ERROR(co_await sink->WaitUntilWritable(cancellation));
    }
    const auto result = std::make_shared<storage::ExecuteResult>();
    const Promise<> fetched(loop_);
    loop_.RunLongJob(
        group_id, [run, result] { *result = run->Fetch(); }, [fetched] { fetched.Set(); });
    CO_RETURN_IF_ERROR(co_await WaitForSignal(fetched, cancellation));
    CO_RETURN_IF_ERROR(DeliverRows(*result, sink));
    if (!result->has_more_rows) break;
  }
  ReleaseDatabase(run->TakeDatabase());
  co_return Status();
}

Result<std::unique_ptr<storage::Database>> LocalEngine::AcquireDatabase() {
  if (idle_databases_.empty()) return storage::Database::OpenLocal(page_pool_);
  std::unique_ptr<storage::Database> database = std::move(idle_databases_.back());
  idle_databases_.pop_back();
  return database;
}

void LocalEngine::ReleaseDatabase(std::unique_ptr<storage::Database> database) {
  if (idle_databases_.size() < kMaxIdleDatabaseCount) {
    idle_databases_.push_back(std::move(database));
  }
}

}  // namespace kintsugi::coordinator
