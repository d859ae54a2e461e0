#include "coordinator/execution/plan_run.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "coordinator/execution/deferred_constraints.h"
#include "coordinator/execution/large_buffer.h"
#include "coordinator/execution/local_engine.h"
#include "coordinator/execution/reference_visibility.h"
#include "coordinator/execution/subscribed_keys.h"
#include "io/future.h"
#include "sql/deferred_error.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// A local step reads a larger input from its spill file.
const ShrinkableLimit<uint64_t> kMaxResidentInputBytes("plan_run.max_resident_input_bytes",
                                                       32 << 20, 64);
// A routine step lets other sessions run after this many calls.
constexpr uint64_t kRoutineCallsPerYield = 256;

Status MakeMalformedRowsError(const RowBatch& batch) {
  return MakeError(sqlstate::kInternalError, "a batch of {} rows and {} columns is malformed",
                   batch.row_count, batch.column_count);
}

// Reads the next row into `values`, and returns its bytes.
std::optional<std::string_view> ReadRow(types::RowReader& reader,
                                        std::vector<types::ValueView>& values) {
  const std::string_view start = reader.remaining();
  if (!reader.ReadRow(values)) return std::nullopt;
  return start.substr(0, start.size() - reader.remaining().size());
}

struct SequenceRow {
  std::string_view bytes;
  bool draws = false;  // Whether the row takes the branch that calls nextval.
};

Result<std::vector<SequenceRow>> ReadSequenceRows(const sql::Step& step, const RowBatch& batch) {
  std::vector<SequenceRow> rows;
  types::RowReader reader(batch.rows);
  std::vector<types::ValueView> values(batch.column_count);
  while (rows.size() < batch.row_count) {
    const std::optional<std::string_view> row = ReadRow(reader, values);
    if (!row) return MakeMalformedRowsError(batch);
    rows.push_back(
        {*row, step.argument_count == 0 || values.back() == types::ValueView::Integer(1)});
  }
  return rows;
}

// `snapshot` is null for a statement that has none.
std::shared_ptr<const storage::ReferenceSnapshot> GetPublishedReferences(
    const SessionState& session, const ClusterSnapshot* snapshot) {
  return snapshot != nullptr ? snapshot->metadata().references
                             : session.context.snapshot()->references;
}

// Even a row's first update fails if such a key is partly NULL. `table` may be null.
bool HasUnvalidatedMatchFullKey(const catalog::Table* table) {
  return table != nullptr &&
         std::ranges::any_of(table->constraints(), [](const catalog::Constraint& constraint) {
           return constraint.is_match_full() && constraint.is_not_valid();
         });
}

Task<Status> SendRows(RowSink* sink, RowBatchView batch, Cancellation* cancellation) {
  if (sink == nullptr || batch.row_count == 0) co_return Status();
  while (sink->IsFull()) CO_RETURN_IF_ERROR(co_await sink->WaitUntilWritable(cancellation));
  co_return sink->AppendRows(batch);
}

}  // namespace

Task<Status> PlanRun::RunAllSteps(RowSink* sink) {
  const sql::Step& step = plan_.steps[0];
  const bool is_one_request =
      plan_.steps.size() == 1 && IsSingleShardStep(step) && step.reference_table_ids.empty();
  if (plan_.fallback != nullptr) return RunWithFallback(sink);
  if ((is_one_request || plan_.is_unique_lookup) && !session_.UsesTransactionSnapshot() &&
      !NeedsSerializableSnapshot() &&
      session_.context.reference_visibility().FindUnconfirmedIndex(plan_.tables) == 0) {
    return is_one_request ? RunSingleShardStep(step, sink) : RunUniqueLookup(sink);
  }
  return RunWithRestarts(sink);
}

Task<Status> PlanRun::RunWithFallback(RowSink* sink) {
  Status status = co_await RunWithRestarts(sink);
  if (status.ok() || !sql::IsEvaluationError(status) || output_.has_forwarded_rows() ||
      HasRunIrreversibleStep()) {
    co_return status;
  }
  const sql::Step& failed_step = plan_.steps[results_.size()];
  if (failed_step.IsWrite() || failed_step.HasIrreversibleEffects()) co_return status;
  KINTSUGI_PROBE("coordinator.fallback_plan");
  CO_RETURN_IF_ERROR(co_await PrepareRestart());
  results_.clear();
  PlanRun run(session_, *plan_.fallback, parameters_);
  status = co_await run.RunAllSteps(sink);
  changed_row_count_ = run.changed_row_count_;
  has_written_ |= run.has_written_;
  has_called_routine_ |= run.has_called_routine_;
  captured_reference_rows_ = std::move(run.captured_reference_rows_);
  co_return status;
}

Task<Status> PlanRun::RunLeadingSteps(size_t step_count) {
  results_.clear();
  result_memory_bytes_ = 0;
  if (temporary_space_ == nullptr) temporary_space_ = session_.context.MakeTemporarySpace();
  for (size_t index = 0; index < step_count; ++index) {
    auto result = std::make_unique<StepResult>(session_.context, temporary_space_);
    Status status = FindInheritedError(plan_.steps[index]);
    if (status.ok()) status = co_await RunStep(plan_.steps[index], &result->rows);
    if (!status.ok()) {
      if (!sql::DefersError(plan_.steps[index], status)) co_return status;
      result = std::make_unique<StepResult>(session_.context, temporary_space_);
      result->deferred_error = std::move(status);
    }
    if (result->rows.row_count() > 0) {
      CO_ASSIGN_OR_RETURN(const RowBatch batch, co_await result->rows.ReadBatch(0));
      std::vector<types::ValueView> values(batch.column_count);
      if (!types::RowReader(batch.rows).ReadRow(values)) co_return MakeMalformedRowsError(batch);
      for (const types::ValueView value : values) {
        result->first_row.emplace_back(value);
        result_memory_bytes_ += std::ssize(value.bytes());
      }
      result_memory_bytes_ += static_cast<int64_t>(result->rows.GetMemoryBytes());
    }
    session_.host.NoteStepEnd(index, result->rows.row_count());
    results_.push_back(std::move(result));
  }
  co_return Status();
}

bool PlanRun::ReserveMemory(const sql::Step& step) {
  int64_t size_bytes = result_memory_bytes_;
  const auto add_values = [&](const auto& sources) {
    for (const sql::ValueSource& source : sources)
      size_bytes += std::ssize(GetValue(source).bytes());
  };
  add_values(step.parameters);
  for (const sql::RowSource& input : step.inputs) add_values(input.values);
  return memory_.SetUsage(size_bytes);
}

Status PlanRun::FindInheritedError(const sql::Step& step) const {
  if (!step.defers_error) return {};
  for (const size_t index : sql::ListRequiredSteps(step)) {
    RETURN_IF_ERROR(results_.at(index)->deferred_error);
  }
  return {};
}

Task<Status> PlanRun::RunStep(const sql::Step& step, RowSink* sink) {
  if (!ReserveMemory(step)) {
    return [](Status failure) -> Task<Status> { co_return failure; }(memory_.failure());
  }
  switch (step.route) {
    case sql::Route::kCoordinator:
      return RunLocalStep(step, sink);
    case sql::Route::kReferenceWrite:
      return RunReferenceWrite(step, sink);
    case sql::Route::kNextSequenceValue:
      return RunSequenceStep(step, sink);
    case sql::Route::kRoutine:
      return RunRoutineStep(step, sink);
    default:
      return RunShardStep(step, sink);
  }
}

Task<Status> PlanRun::RunLocalStep(const sql::Step& step, RowSink* sink) {
  if (NeedsNewSnapshot(step, /*is_single_request=*/true, /*locks_keys=*/false)) {
    const std::span<const ShardTarget> no_targets;
    CO_RETURN_IF_ERROR(co_await OpenStatementSnapshot(step, no_targets));
  }
  LocalStatement local{.host_functions = session_.host.GetHostFunctions()};
  size_t parameter_bytes = 0;
  for (const sql::ValueSource& source : step.parameters) {
    constexpr size_t kMaxHeaderBytes = 16;
    parameter_bytes += kMaxHeaderBytes + GetValue(source).bytes().size();
  }
  if (parameter_bytes >= kMinLargeBufferBytes) {
    *local.statement.mutable_parameters() =
        co_await AllocateLargeBuffer(session_.context.loop(), parameter_bytes);
  }
  FillStatement(step, local.statement);
  for (size_t index = 0; index < step.inputs.size(); ++index) {
    const sql::RowSource& source = step.inputs[index];
    if (source.kind == sql::RowSource::Kind::kStepResult &&
        results_.at(source.index)->rows.size_bytes() > kMaxResidentInputBytes) {
      local.statement.add_inputs();
      local.batched_inputs.resize(step.inputs.size());
      CO_ASSIGN_OR_RETURN(local.batched_inputs[index],
                          co_await results_[source.index]->rows.ShareBatches());
    } else {
      CO_ASSIGN_OR_RETURN(RowBatch batch, co_await LoadInput(source));
      *local.statement.add_inputs() = ConvertToRowSet(std::move(batch));
    }
  }
  local.references =
      session_.schema_transaction.AddPrivateReferences(GetPublishedReferences(session_, snapshot_));
  co_return co_await session_.context.local_engine().Run(std::move(local), sink,
                                                         &session_.statement.cancellation());
}

Task<Status> PlanRun::RunReferenceWrite(const sql::Step& step, RowSink* sink) {
  rpc::Statement statement;
  FillStatement(step, statement);
  CO_RETURN_IF_ERROR(co_await AddInputs(step, statement));
  CO_RETURN_IF_ERROR(session_.statement.cancellation().reason());
  has_written_ = true;
  CO_ASSIGN_OR_RETURN(const ReferenceWriteResult result,
                      co_await session_.schema_transaction.WriteReferenceTable(
                          step.written_table_id, std::move(statement),
                          GetPublishedReferences(session_, snapshot_)));
  CountChangedRows(step, result.changed_row_count);
  captured_reference_rows_ += result.captured_rows;
  const RowBatchView rows{result.rows, result.row_count, step.column_count};
  co_return co_await SendRows(sink, rows, &session_.statement.cancellation());
}

Task<Status> PlanRun::RunSequenceStep(const sql::Step& step, RowSink* sink) {
  RowSpool buffer(session_.context);
  const RowSpool* input = &buffer;
  if (step.inputs.empty()) {
    buffer.AppendToPartition(0, {.row_count = 1});
  } else {
    CO_ASSIGN_OR_RETURN(input, co_await SpoolInput(step.inputs[0], buffer));
  }
  for (size_t index = 0; index < input->GetBatchCount(); ++index) {
    CO_ASSIGN_OR_RETURN(const RowBatch batch, co_await input->ReadBatch(index));
    CO_ASSIGN_OR_RETURN(const std::vector<SequenceRow> rows, ReadSequenceRows(step, batch));
    const uint64_t value_count =
        step.sequence_value_count *
        std::count_if(rows.begin(), rows.end(), [](const SequenceRow& row) { return row.draws; });
    CO_ASSIGN_OR_RETURN(const std::vector<int64_t> sequence_values,
                        co_await session_.sequences.DrawValues(step.sequence_id, value_count,
                                                               &session_.statement.cancellation()));
    RowBatch output{.row_count = batch.row_count,
                    .column_count = batch.column_count + step.sequence_value_count};
    auto next_value = sequence_values.begin();
    for (const SequenceRow& row : rows) {
      output.rows.append(row.bytes);
      for (size_t i = 0; i < step.sequence_value_count; ++i) {
        types::AppendValue(
            row.draws ? types::ValueView::Integer(*next_value++) : types::ValueView(),
            &output.rows);
      }
    }
    CO_RETURN_IF_ERROR(co_await SendRows(sink, output.view(), &session_.statement.cancellation()));
  }
  co_return Status();
}

Task<Status> PlanRun::RunRoutineStep(const sql::Step& step, RowSink* sink) {
  RowSpool buffer(session_.context);
  CO_ASSIGN_OR_RETURN(const RowSpool* input, co_await SpoolInput(step.inputs.at(0), buffer));
  uint64_t call_count = 0;
  int64_t true_count = 0;
  const types::ValueView max_true_count =
      step.parameters.empty() ? types::ValueView() : GetValue(step.parameters[0]);
  for (size_t index = 0; index < input->GetBatchCount(); ++index) {
    CO_ASSIGN_OR_RETURN(const RowBatch batch, co_await input->ReadBatch(index));
    types::RowReader reader(batch.rows);
    std::vector<types::ValueView> values(batch.column_count);
    for (uint64_t i = 0; i < batch.row_count; ++i) {
      if (!max_true_count.is_null() && true_count >= max_true_count.integer()) co_return Status();
      if (++call_count % kRoutineCallsPerYield == 0) co_await Sleep(session_.context.loop(), 0);
      CO_RETURN_IF_ERROR(session_.statement.cancellation().reason());
      const std::optional<std::string_view> input_row = ReadRow(reader, values);
      if (!input_row) co_return MakeMalformedRowsError(batch);
      has_called_routine_ |= !step.RunsUserCode();
      const auto arguments = std::span<const types::ValueView>(values).last(step.argument_count);
      Task<Result<RowBatch>> call = step.RunsUserCode()
                                        ? CallUserCode(step, arguments)
                                        : session_.host.CallRoutine(step.routine_id, arguments);
      CO_ASSIGN_OR_RETURN(const RowBatch result, co_await call);

      RowBatch output{.row_count = result.row_count,
                      .column_count = batch.column_count + result.column_count};
      types::RowReader result_reader(result.rows);
      std::vector<types::ValueView> result_values(result.column_count);
      for (uint64_t j = 0; j < result.row_count; ++j) {
        const std::optional<std::string_view> result_row = ReadRow(result_reader, result_values);
        if (!result_row) co_return MakeMalformedRowsError(result);
        if (!max_true_count.is_null() && result_values[0].integer() != 0) ++true_count;
        output.rows.append(*input_row).append(*result_row);
      }
      CO_RETURN_IF_ERROR(
          co_await SendRows(sink, output.view(), &session_.statement.cancellation()));
    }
  }
  co_return Status();
}

Task<Result<RowBatch>> PlanRun::CallUserCode(const sql::Step& step,
                                             std::span<const types::ValueView> arguments) {
  ++call_history_.call_counts[&step];
  session_.enclosing_calls.push_back({&plan_, &step, &call_history_});
  const absl::Cleanup end_call = [this, catalog = session_.statement.published_catalog()] {
    session_.enclosing_calls.pop_back();
    session_.statement.set_published_catalog(catalog);
  };
  co_return co_await session_.host.CallRoutine(step.routine_id, arguments);
}

Result<std::string> PlanRun::TakeCapturedRows(const Status& status) {
  std::string rows = std::move(captured_reference_rows_);
  Status capture_status;
  if (session_.shard_transaction != nullptr) {
    capture_status = session_.shard_transaction->TakeCapturedRows(outer_capture_count_,
                                                                  status.ok() ? &rows : nullptr);
  }
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(capture_status);
  return rows;
}

types::ValueView PlanRun::GetValue(const sql::ValueSource& source) const {
  switch (source.kind) {
    case sql::ValueSource::Kind::kParameter:
      KINTSUGI_CHECK(source.index < parameters_.size());
      return parameters_[source.index];
    case sql::ValueSource::Kind::kStepResult: {
      const std::vector<types::Value>& row = results_.at(source.index)->first_row;
      return row.empty() ? types::ValueView() : row.at(source.column).view();
    }
    case sql::ValueSource::Kind::kStepError:
      return sql::GetErrorField(results_.at(source.index)->deferred_error, source.column);
    default:
      return source.constant;
  }
}

void PlanRun::FillStatement(const sql::Step& step, rpc::Statement& statement) const {
  statement.set_sql(step.sql);
  statement.set_is_replay_safe(step.is_replay_safe);
  std::string* parameters = statement.mutable_parameters();
  parameters->clear();
  for (const sql::ValueSource& source : step.parameters) {
    types::AppendValue(GetValue(source), parameters);
  }
  statement.clear_inputs();
  statement.clear_transaction_state();
  if (session_.constraint_modes != nullptr) {
    *statement.mutable_transaction_state() = *session_.constraint_modes;
  }
  if (const auto write = std::ranges::find_if(plan_.steps, &sql::Step::IsWrite);
      write != plan_.steps.end() && !step.TakesLocks()) {
    statement.mutable_transaction_state()->set_written_table_id(write->written_table_id);
  }
  const SchemaTransaction& schema_transaction = session_.schema_transaction;
  if (schema_transaction.is_active() && schema_transaction.ReadsPrivateReferences(step)) {
    schema_transaction.AttachReferenceChange(statement);
  }
  if (session_.is_in_transaction && step.IsWrite()) {
    const catalog::CatalogPtr private_catalog = schema_transaction.GetPrivateCatalog();
    const catalog::Catalog& catalog =
        private_catalog ? *private_catalog : *session_.context.snapshot()->catalog;
    const bool runs_on_all_shards = step.route == sql::Route::kAllShards;
    QueuedChecks::TrackRows(step.written_table_id, catalog, runs_on_all_shards, statement);
    for (const sql::RowChange& change : plan_.row_changes) {
      QueuedChecks::TrackRows(change.table_id, catalog, runs_on_all_shards, statement);
    }
    if (const auto& path = session_.settings.search_path; path && path->skips_triggers) {
      const bool only_inserts = plan_.command == sql::Command::kInsert &&
                                step.conflict_action == sql::ConflictAction::kNone;
      DeferSubscribedKeys(catalog, step.written_table_id, only_inserts, statement);
    } else {
      for (const sql::RowChange& change : plan_.row_changes)
        session_.queued_checks.TrackViolations(change.table_id, catalog, statement);
    }
  } else if (step.IsWrite()) {
    const catalog::Catalog& catalog = *session_.context.snapshot()->catalog;
    for (const sql::RowChange& change : plan_.row_changes) {
      if (HasUnvalidatedMatchFullKey(catalog.FindTable(change.table_id)))
        session_.queued_checks.TrackViolations(change.table_id, catalog, statement);
    }
  }
  if (!step.postponed_constraint_ids.empty())
    DeferPostponedKeys(step, *session_.GetCatalog(), statement);
  if (catalog_ != nullptr) RequestCapturedRows(plan_, step, *catalog_, statement);
  session_.FillContext(*statement.mutable_context());
  // A CHECK constraint must not see an earlier clock than the step that computed its row.
  const int64_t clock_offset_us = plan_.steps.size() == 1 ? 0 : session_.statement.GetElapsedUs();
  statement.mutable_context()->set_clock_offset_us(std::max<int64_t>(clock_offset_us, 0));
}

Task<Status> PlanRun::AddInputs(const sql::Step& step, rpc::Statement& statement,
                                std::optional<size_t> omitted_index) {
  for (size_t index = 0; index < step.inputs.size(); ++index) {
    rpc::RowSet* input = statement.add_inputs();
    if (index == omitted_index || step.inputs[index].kind == sql::RowSource::Kind::kShardKeys) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(RowBatch batch, co_await LoadInput(step.inputs[index]));
    *input = ConvertToRowSet(std::move(batch));
    if (statement.ByteSizeLong() > 2 * kMaxShardInputBytes) {
      co_return MakeError(sqlstate::kProgramLimitExceeded,
                          "the statement's intermediate results exceed {} bytes",
                          2 * kMaxShardInputBytes);
    }
  }
  co_return Status();
}

Task<Result<RowBatch>> PlanRun::LoadInput(const sql::RowSource& source) {
  if (source.kind == sql::RowSource::Kind::kSystemRelation) {
    co_return co_await session_.host.ReadSystemRelation(static_cast<uint32_t>(source.index));
  }
  RowBatch batch;
  if (source.kind == sql::RowSource::Kind::kStepResult) {
    const RowSpool& rows = results_.at(source.index)->rows;
    if (rows.size_bytes() > kMaxShardInputBytes) {
      co_return MakeError(sqlstate::kProgramLimitExceeded,
                          "an intermediate result of {} bytes exceeds the limit of {} bytes",
                          rows.size_bytes(), kMaxShardInputBytes);
    }
    size_t index = 0;
    CO_ASSIGN_OR_RETURN(batch, co_await rows.ReadBatches(0, &index, kMaxShardInputBytes));
    if (batch.row_count == 0) batch.column_count = plan_.steps[source.index].column_count;
  } else if (source.kind == sql::RowSource::Kind::kValues) {
    batch.column_count = source.column_count;
    batch.row_count = source.column_count == 0 ? 1 : source.values.size() / source.column_count;
    for (const sql::ValueSource& value : source.values) {
      types::AppendValue(GetValue(value), &batch.rows);
    }
  } else {
    batch = {std::string(copy_batch_.rows), copy_batch_.row_count, copy_batch_.column_count};
  }
  co_return batch;
}

Task<Result<const RowSpool*>> PlanRun::SpoolInput(const sql::RowSource& source, RowSpool& buffer) {
  if (source.kind == sql::RowSource::Kind::kStepResult) co_return &results_.at(source.index)->rows;
  CO_ASSIGN_OR_RETURN(const RowBatch batch, co_await LoadInput(source));
  buffer.AppendToPartition(0, batch.view());
  co_return &buffer;
}

void PlanRun::CountChangedRows(const sql::Step& step, uint64_t row_count) {
  if (!plan_.counted_step) return;
  const sql::Step& counted = plan_.steps[*plan_.counted_step];
  if (&step == &counted || (plan_.command == sql::Command::kMerge &&
                            step.written_table_id == counted.written_table_id)) {
    changed_row_count_ += row_count;
  }
}

}  // namespace kintsugi::coordinator
