#include "storage/execution/statement_run.h"

#include <absl/strings/escaping.h>

#include "common/probe.h"
#include "rpc/deferred_checks.h"
#include "storage/execution/lock_collector.h"
#include "storage/execution/row_identity.h"
#include "storage/execution/sqlite_optimizations.h"
#include "types/postponed_checks.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

// The work of these steps, in SQLite instructions.
constexpr int64_t kWorkPerRow = 50;
constexpr int64_t kWorkPerPageRead = 100;
constexpr int64_t kWorkPerSqlByte = 5;
// Shorter text is compiled whatever the budget is, so that its next execution finds it cached.
constexpr size_t kMaxUnchargedSqlBytes = 64 << 10;
// Factoring constants out of loops takes quadratic time in their number.
constexpr size_t kMaxFactoredSqlBytes = 16 << 10;
// An interrupt of a write rolls back the shard's whole SQLite transaction. A write therefore gets
// this much beyond its budget to reach a callback that can fail it.
constexpr int64_t kMaxExcessWriteWork = 300'000;

// A statement that reads more pages is a scan, whose further pages are not worth caching.
constexpr int64_t kMaxCachedPageReadCount = 64;

// Large values fill a disk in far fewer than kInstructionsPerCheck instructions.
constexpr uint64_t kWrittenBytesPerDiskCheck = 1 << 20;

constexpr uint64_t kMaxDeferredBytes = 256 << 20;
constexpr uint64_t kDeferredStatementOverheadBytes = 128;

// The check that a child's write queues has the form
//
//   SELECT kintsugi_raise(...) WHERE NOT EXISTS (parent) AND <the child still has the key>
//
// Returns it without the last condition, which scans a child table that has no index on the key.
// Returns any other statement unchanged.
std::string_view OmitChildLookup(std::string_view sql) {
  constexpr std::string_view kParentLookup = " WHERE NOT EXISTS (";
  const size_t start = sql.rfind(kParentLookup);
  if (start == std::string_view::npos) return sql;
  const std::string_view head = sql.substr(0, start);
  const bool is_in_literal = std::ranges::count(head, '\'') % 2 != 0;
  if (is_in_literal || head.find("SELECT kintsugi_raise('23503'") == std::string_view::npos)
    return sql;
  size_t end = start + kParentLookup.size();
  for (int depth = 1; depth > 0 && end < sql.size(); ++end) {
    depth += static_cast<int>(sql[end] == '(') - static_cast<int>(sql[end] == ')');
  }
  return sql.substr(end).starts_with(" AND ") ? sql.substr(0, end) : sql;
}

bool MayDeferCheck(const rpc::TransactionState& state, std::string_view sql) {
  return state.is_statement_batch() || rpc::FindDeferredConstraint(state, sql);
}

}  // namespace

StatementRun::StatementRun(SqliteConnection& connection, const rpc::Statement& statement,
                           const ExecuteOptions& options)
    : connection_(connection),
      statement_(statement),
      options_(options),
      row_sources_(statement, options),
      random_state_(statement.context().random_seed()),
      ignores_triggers_(options.is_replay && statement.is_replay_safe()) {
  write_set_.set_digests_row_ids(statement.is_replay_safe() ||
                                 (options.is_logged && IsResolved(statement)));
  if (options.random_salt != 0) {
    random_state_ = HashStoredValue(random_state_, types::ValueView::Integer(options.random_salt));
  }
}

void StatementRun::Execute(ExecuteResult* result, bool uses_insert_checks) {
  const bool is_large =
      !statement_.inputs().empty() && statement_.inputs(0).row_count() >= kMinLargeInputRowCount;
  if (Activate(result) && PrepareConstraints(uses_insert_checks) &&
      Prepare(statement_.sql(), statement_.parameters())) {
    if (sqlite3_stmt_readonly(prepared_.get()) != 0) {
      ReadRows(UINT64_MAX, UINT64_MAX);
    } else if (const int64_t old_change_count = sqlite3_total_changes64(connection_.handle());
               BeginWrite(is_large) && ReadRows(UINT64_MAX, UINT64_MAX)) {
      // A schema statement leaves the count of the last data statement.
      if (sqlite3_total_changes64(connection_.handle()) != old_change_count) {
        result->changed_row_count = sqlite3_changes64(connection_.handle());
      }
      // Only the statement itself is replay-safe, and not its cascades.
      if (options_.is_logged && statement_.is_replay_safe() && !deferred_statements_.empty()) {
        AddChangeResolver();
      }
      if (RunInsertChecks() && RunDeferredStatements()) EndWrite();
    }
  }
  Deactivate();
}

void StatementRun::ExecuteResolved(const rpc::ResolvedStatements& resolved, bool is_large,
                                   ExecuteResult* result) {
  ignores_triggers_ = true;
  write_set_.set_digests_row_ids(true);
  if (Activate(result) && BeginWrite(is_large) && RunResolvedStatements(resolved)) EndWrite();
  Deactivate();
}

void StatementRun::ExecuteScript(std::string_view sql, ExecuteResult* result) {
  bool is_ok = Activate(result) && PrepareConstraints(/*uses_insert_checks=*/false) &&
               BeginWrite(/*is_large=*/false);
  while (is_ok && !sql.empty()) {
    const int code = StatementCache::AcquireUncached(connection_.handle(), &sql, &prepared_);
    is_ok = code == SQLITE_OK ? StepToEnd() && RunDeferredStatements() : FailWithCode(code);
  }
  if (is_ok) EndWrite();
  connection_.NoteSchemaChange();
  Deactivate();
}

void StatementRun::FetchRows(uint64_t max_bytes, uint64_t max_row_count, ExecuteResult* result) {
  const bool is_first_fetch = !is_started_;
  limits_.Attach();
  if (Activate(result) && (!is_first_fetch || Prepare(statement_.sql(), statement_.parameters()))) {
    if (sqlite3_stmt_readonly(prepared_.get()) != 0) {
      ReadRows(max_bytes, max_row_count);
    } else {
      Fail(ExecuteOutcome::kUserError,
           MakeError(sqlstate::kReadOnlySqlTransaction, "a cursor cannot write"));
    }
  }
  Deactivate();
}

bool StatementRun::Activate(ExecuteResult* result) {
  result_ = result;
  // The first check may come after any number of instructions, because SQLite counts across runs.
  meter_.Attach(kInstructionsPerCheck);
  was_in_transaction_ = sqlite3_get_autocommit(connection_.handle()) == 0;
  if (!CheckControlStatus(connection_.PrepareHiddenIndexes())) return false;
  const rpc::StatementContext& statement_context = statement_.context();
  if (!std::exchange(is_started_, true) && !statement_context.time_zone().empty()) {
    Result<types::TimeZone> time_zone = types::FindTimeZone(statement_context.time_zone(), nullptr,
                                                            statement_context.zone_database_id());
    if (!time_zone.ok()) return Fail(ExecuteOutcome::kUserError, time_zone.status());
    time_zone_ = *time_zone;
  }
  types::EvaluationContext& context = connection_.context();
  context.transaction_timestamp = statement_context.transaction_timestamp_us();
  context.statement_timestamp = statement_context.statement_timestamp_us();
  context.time_zone = time_zone_;
  context.zone_database_id = statement_context.zone_database_id();
  context.random_state = random_state_;
  context.uuid_key = {statement_context.uuid_key_high(), statement_context.uuid_key_low()};
  context.extra_float_digits =
      statement_context.has_extra_float_digits() ? statement_context.extra_float_digits() : 1;
  context.interval_style = static_cast<types::IntervalStyle>(statement_context.interval_style());
  context.clock_offset_us = static_cast<int64_t>(statement_context.clock_offset_us());
  // A schema step has no statement.
  context.replays_version_0_3 =
      options_.is_replay && !ignores_triggers_ && !statement_.sql().empty();
  context.host_functions = options_.host_functions;
  context.error = {};
  const unsigned skipped_optimizations =
      statement_.sql().size() > kMaxFactoredSqlBytes ? sqlite_optimization::kFactorOutConstants : 0;
  connection_.AllowOptimizations(options_.is_replay && !ignores_triggers_
                                     ? sqlite_optimization::kAllowedInVersion03
                                     : sqlite_optimization::kAllowed & ~skipped_optimizations);
  connection_.set_current_run(this);
  return !ChargeWork(0) || FailWithStopReason();
}

void StatementRun::Deactivate() {
  connection_.set_current_run(nullptr);
  if (options_.skips_undo) connection_.vfs().set_discards_statement_journal(false);
  result_->may_skip_triggers = MaySkipTriggers();
  random_state_ = connection_.context().random_state;
  Vfs& vfs = connection_.vfs();
  vfs.set_tolerates_lost_pages(false);
  if (Status status = vfs.TakeLostPageError(); !status.ok() && result_->ok()) {
    Fail(ExecuteOutcome::kUserError, std::move(status));
  }
  if (vfs.has_missing_page()) missing_page_number_ = vfs.TakeMissingPageNumber();
  if (result_->ok() && !is_writing_ && limits_.is_enforced()) {
    const Status status = CheckRowsInTransit(result_->rows.size());
    if (!status.ok()) Fail(ExecuteOutcome::kUserError, status);
  }
  if (!result_->ok() || !result_->has_more_rows) prepared_.Release();
  limits_.Detach(result_->rows);
  meter_.Detach();
  if (result_->ok()) {
    result_->effect_digest = write_set_.digest();
    if (options_.records_reference_rows) row_sources_.CopyVisitedRows(&result_->reference_rows);
    return;
  }
  *result_ = {.outcome = result_->outcome,
              .status = result_->status,
              .missing_page_number = missing_page_number_};
  if (sqlite3_get_autocommit(connection_.handle()) != 0) {
    result_->is_transaction_rolled_back = was_in_transaction_;
    if (connection_.vfs().writer() != nullptr) {
      connection_.written_row_bytes = 0;
      CheckControlStatus(connection_.RunControlStatement("BEGIN"));
    }
  } else if (has_savepoint_) {
    const Status undo = connection_.RunControlStatement("ROLLBACK TO w");
    // Closing the connection undoes the write without needing space.
    if (!undo.HasCode(sqlstate::kDiskFull) && CheckControlStatus(undo)) {
      CheckControlStatus(connection_.RunControlStatement("RELEASE w"));
      result_->has_reset_schema = std::exchange(connection_.has_created_triggers, false);
    }
  }
  // Closing is all that is left to do with such a connection, and that discards the transaction.
  if (!connection_.permanent_fault().ok()) result_->is_transaction_rolled_back = true;
  // No other placement has a lost page, so a client's write fails alone, though with a revert.
  // This must follow the control statements, which report the connection's fault again.
  if (IsLostPageError(result_->status) && statement_.has_context() && !options_.is_replay) {
    result_->outcome = ExecuteOutcome::kUserError;
  }
}

// Without triggers, SQLite may update or delete several rows in another order.
bool StatementRun::MaySkipTriggers() const {
  return write_set_.change_count() == result_->changed_row_count &&
         (write_set_.has_only_inserts() || write_set_.change_count() == 1) &&
         random_state_ == connection_.context().random_state;
}

bool StatementRun::PrepareConstraints(bool uses_insert_checks) {
  if (options_.is_read_only || options_.may_skip_triggers) return true;
  if (!CheckControlStatus(connection_.CreatePendingTriggers())) return false;
  if (!uses_insert_checks) return true;
  insert_checker_ = InsertChecker::Create(connection_.handle(), statement_.insert_checks());
  if (connection_.vfs().has_missing_page()) return FailWithCode(SQLITE_PROTOCOL);
  // An I/O error ends the transaction.
  const bool is_in_transaction = sqlite3_get_autocommit(connection_.handle()) == 0;
  return is_in_transaction == was_in_transaction_ || FailWithCode(SQLITE_IOERR);
}

bool StatementRun::Prepare(std::string_view sql, std::string_view parameters) {
  types::RowReader reader(parameters);
  return AcquireStatement(sql) && BindParameters(reader);
}

bool StatementRun::AcquireStatement(std::string_view sql) {
  StatementCache& cache =
      ignores_triggers_ ? connection_.replay_statement_cache() : connection_.statement_cache();
  if (sql.size() > kMaxUnchargedSqlBytes && !meter_.Admit(std::ssize(sql) * kWorkPerSqlByte)) {
    return FailWithStopReason();
  }
  limits_.Attach();
  limits_.set_is_compiling(true);
  int code = cache.Acquire(connection_.handle(), sql, &prepared_);
  limits_.set_is_compiling(false);
  if (code == SQLITE_OK && prepared_.get() == nullptr) code = SQLITE_MISUSE;
  return code == SQLITE_OK || FailWithCode(code);
}

// Every parameter is bound anew, because the previous run's values are dangling.
bool StatementRun::BindParameters(types::RowReader& reader) {
  const int parameter_count = sqlite3_bind_parameter_count(prepared_.get());
  for (int index = 1; index <= parameter_count; ++index) {
    types::ValueView value;
    if (!reader.ReadValue(&value)) {
      return Fail(ExecuteOutcome::kUserError,
                  MakeError(sqlstate::kInternalError, "parameter {} of {} is missing or malformed",
                            index, parameter_count));
    }
    const int code = types::BindValue(prepared_.get(), index, value);
    if (code != SQLITE_OK) return FailWithCode(code);
  }
  return true;
}

// SQLite's own statement journal does not cover our limits, virtual tables or deferred statements.
bool StatementRun::BeginWrite(bool is_large) {
  if (options_.is_read_only) {
    return Fail(ExecuteOutcome::kUserError,
                MakeError(sqlstate::kReadOnlySqlTransaction, "a read request cannot write"));
  }
  is_writing_ = true;
  AddWriteSetConsumers();
  if (!limits_.BeginWrite()) return FailWithStopReason();
  connection_.ChooseTriggerMode(!options_.may_skip_triggers && !insert_checker_, is_large);
  connection_.vfs().set_discards_statement_journal(options_.skips_undo);
  if (options_.skips_undo) return true;
  has_savepoint_ = CheckControlStatus(connection_.RunControlStatement("SAVEPOINT w"));
  return has_savepoint_;
}

bool StatementRun::WritePostings() {
  if (!posting_writer_.has_noted_rows()) return true;
  is_writing_postings_ = true;
  const int code = posting_writer_.Flush([this] { return ChargeWork(kWorkPerRow) || MustStop(); });
  is_writing_postings_ = false;
  return code == SQLITE_OK || FailWithCode(code);
}

bool StatementRun::EndWrite() {
  prepared_.Release();
  if (!WritePostings()) return false;
  if (change_resolver_) limits_.set_resolved_bytes(change_resolver_->GetTailBytes());
  if (!row_hook_status_.ok() || !limits_.CheckCompletion()) return FailWithStopReason();
  if (missing_page_number_ != 0) {
    return Fail(ExecuteOutcome::kPageNotInMemory, MakeError(kNotCachedCode, "not cached"));
  }
  if (limits_.is_enforced()) result_->added_page_bytes = limits_.GetAddedBytes();
  if (change_resolver_ && change_resolver_->has_changes()) {
    Result<LoggedWrite> write = change_resolver_->Finish();
    if (!write.ok()) return Fail(ExecuteOutcome::kUserError, write.status());
    result_->resolved_write = std::make_shared<LoggedWrite>(*std::move(write));
  }
  return !has_savepoint_ || CheckControlStatus(connection_.RunControlStatement("RELEASE w"));
}

bool StatementRun::ReadRows(uint64_t max_bytes, uint64_t max_row_count) {
  sqlite3_stmt* prepared = prepared_.get();
  do {
    const int code = sqlite3_step(prepared);
    // Stepping may prepare the statement again, for a changed schema.
    const int column_count = sqlite3_column_count(prepared);
    result_->column_count = column_count;
    if (code == SQLITE_DONE) return limits_.failure().ok() || FailWithStopReason();
    if (code != SQLITE_ROW) return FailWithCode(code);
    for (int column = 0; column < column_count; ++column) {
      const types::ValueView value = types::GetColumnValue(prepared, column);
      if (!limits_.ReserveResult(result_->rows, value.bytes().size())) return FailWithStopReason();
      types::AppendValue(value, &result_->rows);
    }
    ++result_->row_count;
    if (result_->rows.size() > options_.max_result_bytes) {
      return Fail(ExecuteOutcome::kResultTooLarge,
                  MakeError(sqlstate::kProgramLimitExceeded, "the result exceeds {} bytes",
                            options_.max_result_bytes));
    }
    if (ChargeWork(kWorkPerRow) || MustStop()) return FailWithStopReason();
  } while (result_->rows.size() < max_bytes && result_->row_count < max_row_count);
  result_->has_more_rows = true;
  return true;
}

bool StatementRun::StepToEnd() {
  if (prepared_.get() == nullptr) return true;
  int code = SQLITE_ROW;
  while (code == SQLITE_ROW) code = sqlite3_step(prepared_.get());
  return code == SQLITE_DONE || FailWithCode(code);
}

bool StatementRun::RunResolvedStatements(const rpc::ResolvedStatements& resolved) {
  int64_t prepared_index = -1;
  for (types::RowReader reader(resolved.executions()); !reader.at_end();) {
    types::ValueView index;
    if (!reader.ReadValue(&index) || index.integer() < 0 ||
        index.integer() >= resolved.sql_size()) {
      return Fail(ExecuteOutcome::kUserError,
                  MakeError(sqlstate::kDataCorrupted,
                            "a resolved statement has a malformed index, expected one below {}",
                            resolved.sql_size()));
    }
    if (std::exchange(prepared_index, index.integer()) == index.integer()) {
      sqlite3_reset(prepared_.get());
    } else if (!AcquireStatement(resolved.sql(static_cast<int>(prepared_index)))) {
      return false;
    }
    if (!BindParameters(reader) || !StepToEnd()) return false;
  }
  return true;
}

std::optional<int64_t> StatementRun::AllocateRowId() {
  if (options_.last_row_id == nullptr || !KINTSUGI_SAFETY_RULE("stable_row_ids")) {
    return std::nullopt;
  }
  const int64_t previous_row_id =
      std::max(options_.last_row_id->load(std::memory_order_relaxed), kFirstReplicatedRowId - 1);
  if (result_->previous_row_id == 0) result_->previous_row_id = previous_row_id;
  options_.last_row_id->store(previous_row_id + 1, std::memory_order_relaxed);
  return previous_row_id + 1;
}

Status StatementRun::DeferStatement(std::span<sqlite3_value*> arguments) {
  if (arguments.empty() || !is_writing_) {
    return MakeError(sqlstate::kInternalError, "kintsugi_defer needs SQL text and a write");
  }
  const auto enqueue = [&](std::string_view sql) {
    DeferredStatement& deferred = deferred_statements_.emplace_back();
    deferred.sql = sql;
    for (sqlite3_value* argument : arguments.subspan(1)) {
      types::AppendValue(types::GetValue(argument), &deferred.parameters);
    }
    // The total is never lowered, so that it also ends an endless cascade.
    deferred_bytes_ += sql.size() + deferred.parameters.size() + kDeferredStatementOverheadBytes;
  };
  const std::string_view sql = types::GetValue(arguments[0]).bytes();
  const size_t old_count = deferred_statements_.size();
  // Two foreign keys on the same columns may have the same action.
  for (const auto& substitution : statement_.transaction_state().check_substitutions()) {
    if (substitution.replaced_sql() == sql) enqueue(substitution.check_sql());
  }
  if (deferred_statements_.size() == old_count) enqueue(sql);
  if (deferred_bytes_ <= kMaxDeferredBytes) return {};
  return MakeError(sqlstate::kProgramLimitExceeded,
                   "the statement's foreign key checks and actions exceed {} bytes",
                   kMaxDeferredBytes);
}

void StatementRun::NoteKey(std::span<sqlite3_value*> values) {
  noted_key_.clear();
  for (sqlite3_value* value : values) types::AppendValue(types::GetValue(value), &noted_key_);
  if (lock_collector() != nullptr) lock_collector()->NoteProposedRow(noted_key_);
}

bool StatementRun::RunInsertChecks() {
  if (!insert_checker_) return true;
  if (insert_checker_->has_forbidden_null() || !write_set_.has_only_inserts()) {
    return Fail(ExecuteOutcome::kUserError,
                MakeError(sqlstate::kInternalError, "a row has failed the insert checks"));
  }
  for (const InsertChecker::KeyCheck& check : insert_checker_->key_checks()) {
    for (const std::string& key : check.keys) {
      if (!Prepare(check.sql, key) || !StepToEnd()) return false;
    }
  }
  return true;
}

bool StatementRun::RunDeferredStatements() {
  if (!WritePostings()) return false;
  if (row_capture_) row_capture_->BeginCascades();
  // Outside a transaction, a deferred constraint is due after all the statement's actions.
  std::vector<DeferredStatement> final_checks;
  for (; !deferred_statements_.empty(); deferred_statements_.pop_front()) {
    DeferredStatement& deferred = deferred_statements_.front();
    if (!options_.defers_constraints &&
        rpc::FindDeferredConstraint(statement_.transaction_state(), deferred.sql)) {
      final_checks.push_back(std::move(deferred));
    } else if (!RunDeferredStatement(deferred)) {
      return false;
    }
  }
  return std::ranges::all_of(final_checks,
                             [this](const auto& check) { return RunDeferredStatement(check); });
}

bool StatementRun::RunDeferredStatement(const DeferredStatement& deferred) {
  if (ChargeWork(kWorkPerRow) || MustStop()) return FailWithStopReason();
  // A missing parent suffices to defer a key, because the final check runs the whole text.
  const bool may_defer =
      options_.defers_constraints && MayDeferCheck(statement_.transaction_state(), deferred.sql);
  const std::string_view sql = may_defer ? OmitChildLookup(deferred.sql) : deferred.sql;
  if (!Prepare(sql, deferred.parameters) || !StepToEnd()) {
    if (!types::IsPostponedViolation(statement_.sql(), result_->status) &&
        !DeferViolation(deferred)) {
      LockRowsOfFailedAction(deferred);
      return false;
    }
    result_->outcome = ExecuteOutcome::kOk;
    result_->status = {};
  }
  prepared_.Release();
  return WritePostings();
}

// An error in an index precedes the row hook, so the collector lacks the row on which the action
// "UPDATE table SET ... WHERE condition" has failed. Deleting its rows reports them. The statement
// has failed, so that is undone, and the locks are only awaited.
void StatementRun::LockRowsOfFailedAction(const DeferredStatement& failed) {
  constexpr std::string_view kPrefix = "UPDATE ";
  const std::string_view sql = failed.sql;
  const size_t table_end = sql.find(" SET ");
  const size_t condition_start = sql.rfind(" WHERE ");
  const Status status = result_->status;
  const bool may_be_index_error =
      result_->outcome == ExecuteOutcome::kUserError &&
      (status.HasCode(sqlstate::kUniqueViolation) || status.error().sqlstate.starts_with("22"));
  const bool can_undo = has_savepoint_ && sqlite3_get_autocommit(connection_.handle()) == 0;
  if (lock_collector() == nullptr || !can_undo || !may_be_index_error ||
      !sql.starts_with(kPrefix) || condition_start == std::string_view::npos) {
    return;
  }
  const std::string deletion =
      fmt::format("DELETE FROM {}{}", sql.substr(kPrefix.size(), table_end - kPrefix.size()),
                  sql.substr(condition_start));
  prepared_.Release();
  // Any other outcome, such as a missing page, makes the caller run the statement again.
  if ((!Prepare(deletion, failed.parameters) || !StepToEnd()) &&
      result_->outcome == ExecuteOutcome::kUserError) {
    result_->status = status;
  }
}

bool StatementRun::DeferViolation(const DeferredStatement& failed) {
  if (!options_.defers_constraints || !result_->status.HasCode(sqlstate::kForeignKeyViolation) ||
      !MayDeferCheck(statement_.transaction_state(), failed.sql)) {
    return false;
  }
  const auto constraint_id =
      rpc::FindDeferredConstraint(statement_.transaction_state(), failed.sql);
  std::vector<rpc::DeferredCheck>& checks = result_->deferred_checks;
  auto check = std::ranges::find(checks, failed.sql, &rpc::DeferredCheck::sql);
  if (check == checks.end()) {
    check = checks.emplace(check);
    check->set_constraint_id(constraint_id.value_or(0));
    check->set_sql(failed.sql);
    check->mutable_keys()->set_column_count(sqlite3_bind_parameter_count(prepared_.get()));
  }
  check->mutable_keys()->mutable_rows()->append(failed.parameters);
  check->mutable_keys()->set_row_count(check->keys().row_count() + 1);
  return true;
}

bool StatementRun::ChargeWork(int64_t instruction_count) {
  if (!row_hook_status_.ok() || !limits_.failure().ok()) return true;
  if (meter_.Charge(instruction_count)) return false;
  return !is_writing_ || meter_.state() == WorkMeter::State::kCancelled ||
         meter_.GetExcessWork() > kMaxExcessWriteWork;
}

bool StatementRun::HandleProgress() {
  if (change_resolver_) limits_.set_resolved_bytes(change_resolver_->GetTailBytes());
  return ChargeWork(kInstructionsPerCheck) || !limits_.CheckProgress();
}

// count(*) walks a whole table in one instruction, which only an interrupt can stop. An interrupt
// would also stop the other cursors of the connection.
ReadMode StatementRun::HandlePageRead() {
  connection_.vfs().set_tolerates_lost_pages(options_.is_read_only && statement_.has_context());
  if (ChargeWork(kWorkPerPageRead) && connection_.open_cursor_count == 0) {
    sqlite3_interrupt(connection_.handle());
  }
  return ++page_read_count_ > kMaxCachedPageReadCount ? ReadMode::kScan : ReadMode::kCached;
}

bool StatementRun::AdmitWrittenBytes(uint64_t size_bytes) {
  if ((unchecked_written_bytes_ += size_bytes) < kWrittenBytesPerDiskCheck) return true;
  unchecked_written_bytes_ = 0;
  if (change_resolver_) limits_.set_resolved_bytes(change_resolver_->GetTailBytes());
  // After a failure, SQLite writes only to undo the statement.
  return !limits_.failure().ok() || limits_.CheckDiskProgress();
}

void StatementRun::HandleRowChange(RowChange& change) {
  if (!row_hook_status_.ok() || missing_page_number_ != 0 || is_writing_postings_) return;
  if (!limits_.failure().ok()) return;
  // A coordinator's database is neither logged nor compared.
  if (connection_.vfs().writer() == nullptr && !write_set_.has_consumers()) return;
  row_hook_status_ = write_set_.AddChange(change);
  meter_.Charge(kWorkPerRow);
  if (!AdmitWrittenBytes(change.size_bytes) && connection_.open_cursor_count == 0) {
    sqlite3_interrupt(connection_.handle());
  }
  // The hook cannot stop the statement, so EndWrite fails it.
  if (row_hook_status_.ok() && connection_.vfs().has_missing_page()) {
    const PageNumber page_number = connection_.vfs().TakeMissingPageNumber();
    if (KINTSUGI_SAFETY_RULE("row_hook_reads_disk")) missing_page_number_ = page_number;
  }
}

void StatementRun::AddWriteSetConsumers() {
  if (insert_checker_) write_set_.AddConsumer(*insert_checker_);
  if (connection_.changed_row_filter) write_set_.AddConsumer(*connection_.changed_row_filter);
  if (connection_.row_change_consumer != nullptr)
    write_set_.AddConsumer(*connection_.row_change_consumer);
  if (const rpc::TransactionState& state = statement_.transaction_state();
      !state.tracked_keys().empty()) {
    write_set_.AddConsumer(
        key_event_collector_.emplace(state, options_.random_salt, result_->key_events));
  }
  if (const rpc::TransactionState& state = statement_.transaction_state();
      !state.captured_tables().empty()) {
    write_set_.AddConsumer(row_capture_.emplace(state, result_->captured_rows));
  }
  if (const rpc::TransactionState& state = statement_.transaction_state();
      !state.unvalidated_keys().empty()) {
    write_set_.AddConsumer(violation_tracker_.emplace(
        state, options_.violating_rows.get(), options_.random_salt, result_->key_events,
        [this](std::string_view sql, std::string parameters) {
          deferred_statements_.push_back({std::string(sql), std::move(parameters)});
        }));
  }
  if (lock_collector() != nullptr) write_set_.AddConsumer(*lock_collector());
  if (options_.is_logged && IsResolved(statement_)) AddChangeResolver();
}

void StatementRun::AddChangeResolver() {
  write_set_.AddConsumer(change_resolver_.emplace(connection_));
}

bool StatementRun::CheckControlStatus(Status status) {
  if (status.HasCode(kNotCachedCode)) return Fail(ExecuteOutcome::kPageNotInMemory, status);
  return status.ok() || Fail(ExecuteOutcome::kStorageFault, std::move(status));
}

bool StatementRun::Fail(ExecuteOutcome outcome, Status status) {
  result_->outcome = outcome;
  result_->status = std::move(status);
  return false;
}

bool StatementRun::FailWithCode(int code) {
  ExecuteOutcome outcome{};
  Status status = connection_.TranslateError(code, &outcome);
  if (outcome == ExecuteOutcome::kUserError && (MustStop() || !row_hook_status_.ok())) {
    return FailWithStopReason();
  }
  if (status.HasCode(sqlstate::kUniqueViolation) && lock_collector() != nullptr) {
    lock_collector()->NoteUniqueViolation(status.error(), noted_key_);
  }
  if (status.HasCode(sqlstate::kUniqueViolation) && !noted_key_.empty() &&
      status.error().constraint_name.empty()) {
    Error error = status.error();
    error.detail += "\n" + absl::BytesToHexString(noted_key_);
    status = std::move(error);
  }
  return Fail(outcome, std::move(status));
}

bool StatementRun::FailWithStopReason() {
  if (!CheckControlStatus(connection_.permanent_fault())) return false;
  if (!limits_.failure().ok()) return Fail(limits_.GetFailureOutcome(), limits_.failure());
  // The meter also interrupts the queries of the row hook.
  if (!row_hook_status_.ok() && meter_.state() == WorkMeter::State::kRunning) {
    return Fail(ExecuteOutcome::kUserError, row_hook_status_);
  }
  return Fail(meter_.state() == WorkMeter::State::kCancelled ? ExecuteOutcome::kCancelled
                                                             : ExecuteOutcome::kBudgetExceeded,
              meter_.GetFailure());
}

}  // namespace kintsugi::storage
