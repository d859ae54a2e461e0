#include <string_view>
#include <utility>

#include "common/shrinkable_limit.h"
#include "coordinator/execution/deferred_constraints.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/reference/rows.h"
#include "sql/ddl/triggers.h"
#include "storage/execution/execution.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

constexpr uint32_t kSearchLockTimeoutMs = 100;

const ShrinkableLimit<uint64_t> kMaxUnsplitCopyBytes("copy.max_unsplit_bytes", 1 << 20, 256);

// PostgreSQL checks foreign keys after the last row, and names no line for them.
bool IsRowViolation(const Status& status) {
  return status.HasCode(sqlstate::kNotNullViolation) || status.HasCode(sqlstate::kCheckViolation) ||
         status.HasCode(sqlstate::kUniqueViolation);
}

RowBatchView GetFirstRows(RowBatchView batch, uint64_t row_count) {
  types::RowReader reader(batch.rows);
  KINTSUGI_CHECK(reader.SkipValues(row_count * batch.column_count));
  batch.rows.remove_suffix(reader.remaining().size());
  batch.row_count = row_count;
  return batch;
}

}  // namespace

Task<Status> PlanRun::SpoolCopyRows(RowBatchView batch) {
  copy_batch_ = batch;
  copy_row_count_ += batch.row_count;
  const sql::Step& step = plan_.steps.back();
  if (step.route == sql::Route::kReferenceWrite && !step.is_splittable) {
    reference_copy_rows_.append(batch.rows);
    co_return CheckReferenceChangeSize(reference_copy_rows_.size());
  }
  CO_RETURN_IF_ERROR(co_await RunLeadingSteps(plan_.steps.size() - 1));
  if (step.route == sql::Route::kReferenceWrite) co_return co_await RunStep(step, nullptr);

  if (copy_rows_ == nullptr) {
    CO_ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(step));
    // The spool holds only what the client has sent, so only the node's limit applies.
    copy_rows_ = std::make_unique<RowPartitioner>(
        session_.context, step, *group,
        session_.context.MakeTemporarySpace(/*has_statement_limit=*/false));
  }
  const sql::RowSource& input = step.inputs.at(0);
  if (input.kind == sql::RowSource::Kind::kCopyRows) {
    if (copy_rows_->IsFull()) {
      CO_RETURN_IF_ERROR(
          co_await copy_rows_->WaitUntilWritable(&session_.statement.cancellation()));
    }
    co_return copy_rows_->AppendRows(batch);
  }
  co_return co_await results_.at(input.index)
      ->rows.SendTo(*copy_rows_, &session_.statement.cancellation());
}

Task<Status> PlanRun::WriteCopyRows() {
  if (!reference_copy_rows_.empty()) {
    copy_batch_ = {reference_copy_rows_, copy_row_count_, copy_batch_.column_count};
    CO_RETURN_IF_ERROR(co_await RunLeadingSteps(plan_.steps.size() - 1));
    co_return co_await RunStep(plan_.steps.back(), nullptr);
  }
  if (copy_rows_ == nullptr) co_return Status();
  const sql::Step& step = plan_.steps.back();
  if (session_.shard_transaction != nullptr) session_.shard_transaction->BeginStatement();
  while (true) {
    CO_RETURN_IF_ERROR(co_await UpdateCopyPartitions(step));
    const Status status = co_await WritePartitionedCopyRows(step);
    if (!status.HasCode(kSnapshotLost) && !status.HasCode(kTargetsOutdated)) co_return status;
    failed_write_.reset();
    CO_RETURN_IF_ERROR(co_await PrepareRestart());
  }
}

Task<Status> PlanRun::UpdateCopyPartitions(const sql::Step& step) {
  CO_ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(step));
  if (copy_rows_->HasOnlyShardsOf(group->shard_map)) co_return Status();
  auto rows = std::make_unique<RowPartitioner>(
      session_.context, step, *group,
      session_.context.MakeTemporarySpace(/*has_statement_limit=*/false));
  CO_RETURN_IF_ERROR(
      co_await rows->AppendPartitions(*copy_rows_, &session_.statement.cancellation()));
  copy_rows_ = std::move(rows);
  co_return Status();
}

Task<Status> PlanRun::WritePartitionedCopyRows(const sql::Step& step) {
  changed_row_count_ = 0;
  ShardStatement statement;
  copy_rows_->FillStatement(statement);
  // Only a key to its own table makes a COPY unsplittable. A large one checks that afterwards.
  const bool has_later_checks = !step.is_splittable && !statement.targets.empty() &&
                                statement.partitioned_input->size_bytes() > kMaxUnsplitCopyBytes;
  statement.splits_input = step.is_splittable || has_later_checks;
  const catalog::Catalog& catalog = *session_.statement.published_catalog();
  const catalog::Table* table = catalog.FindTable(step.written_table_id);
  if (table != nullptr &&
      copy_rows_->row_count() >= storage::kMinLargeInputRowCount * statement.targets.size()) {
    if (auto checks = sql::ddl::GenerateInsertChecks(catalog, *table)) {
      *statement.statement.mutable_insert_checks() = *std::move(checks);
    }
  }
  co_return co_await RunInputBatches(step, statement, nullptr);
}

Task<std::optional<uint64_t>> PlanRun::FindFailedCopyRow(Status error) {
  // A WHERE clause hides which input rows were spooled.
  if (!IsRowViolation(error) || !failed_write_ || copy_rows_->row_count() != copy_row_count_) {
    co_return std::nullopt;
  }
  const rpc::RowSet& input = failed_write_->request.statement().inputs(0);
  RowBatchView suspects{input.rows(), input.row_count(), input.column_count()};
  uint64_t row_index = failed_write_->first_row_index;
  // The first suspects, which fail only a foreign key. Later rows may still be their duplicates.
  uint64_t cleared_row_count = 0;
  while (suspects.row_count > cleared_row_count) {
    const RowBatchView half =
        GetFirstRows(suspects, (cleared_row_count + suspects.row_count + 1) / 2);
    const Status status = co_await RepeatFailedWrite(half);
    if (status.ok()) {
      suspects.rows.remove_prefix(half.rows.size());
      suspects.row_count -= half.row_count;
      row_index += half.row_count;
      cleared_row_count = 0;
    } else if (status.HasCode(sqlstate::kForeignKeyViolation)) {
      cleared_row_count = half.row_count;
    } else if (!status.HasCode(error.error().sqlstate)) {
      break;
    } else if (half.row_count == cleared_row_count + 1) {
      co_return copy_rows_->FindInputIndex(failed_write_->request.shard_id(),
                                           row_index + cleared_row_count);
    } else {
      suspects = half;
    }
  }
  co_return std::nullopt;
}

Task<Status> PlanRun::RepeatFailedWrite(RowBatchView rows) {
  ShardCall call(session_.context.shard_client());
  call.request() = failed_write_->request;
  // The search must not delay the error behind another transaction.
  call.request().mutable_write()->set_lock_timeout_ms(kSearchLockTimeoutMs);
  // A write that succeeds must not prepare the transaction.
  call.request().mutable_write()->clear_is_last_write();
  call.request().mutable_write()->clear_deciding_shard_id();
  rpc::Statement& statement = *call.request().mutable_statement();
  statement.mutable_inputs(0)->set_rows(rows.rows.data(), rows.rows.size());
  statement.mutable_inputs(0)->set_row_count(rows.row_count);
  session_.FillContext(*statement.mutable_context());
  ShardTransaction& transaction = session_.GetShardTransaction();
  CO_RETURN_IF_ERROR(transaction.AttachWrite(call.request()));
  call.Start(MakeCallOptions(plan_.steps.back()));
  const Status status = co_await call.Wait();
  transaction.RecordWrite(call);
  co_return status;
}

}  // namespace kintsugi::coordinator
