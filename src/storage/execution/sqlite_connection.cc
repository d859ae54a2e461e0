#include "storage/execution/sqlite_connection.h"

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "rpc/deferred_checks.h"
#include "storage/execution/distinct_counter.h"
#include "storage/execution/hidden_index.h"
#include "storage/execution/lock_collector.h"
#include "storage/execution/pending_triggers.h"
#include "storage/execution/posting_search.h"
#include "storage/execution/row_identity.h"
#include "storage/execution/rows_module.h"
#include "storage/execution/sqlite_optimizations.h"
#include "storage/execution/statement_run.h"
#include "storage/pages/non_blocking_scope.h"
#include "storage/pages/page_cache.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

// Each change of the trigger mode makes SQLite prepare all statements again.
const ShrinkableLimit<int> kWritesBeforeDisablingTriggers(
    "connection.writes_before_disabling_triggers", 500, 2);

constexpr const char* kCommonPragmas =
    "PRAGMA locking_mode=EXCLUSIVE; PRAGMA secure_delete=OFF; PRAGMA foreign_keys=OFF;"
    "PRAGMA legacy_alter_table=ON; PRAGMA temp_store=FILE;";
constexpr const char* kWriterPragmas = "PRAGMA journal_mode=TRUNCATE; PRAGMA synchronous=OFF;";

SqliteConnection& GetConnection(void* pointer) { return *static_cast<SqliteConnection*>(pointer); }

// Implements kintsugi_execute(sql, parameters...), which runs the first step of a query at once,
// for the error that it may raise.
void ExecuteNestedQuery(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  sqlite3* handle = sqlite3_context_db_handle(call);
  std::string_view sql = argument_count == 0 ? "" : types::GetValue(arguments[0]).bytes();
  StatementCache::Lease query;
  int code = StatementCache::AcquireUncached(handle, &sql, &query);
  if (code == SQLITE_OK &&
      (sqlite3_column_count(query.get()) == 0 || sqlite3_stmt_readonly(query.get()) == 0)) {
    return sqlite3_result_error(call, "kintsugi_execute needs the text of a query", -1);
  }
  for (int index = 1; index < argument_count && code == SQLITE_OK; ++index) {
    code = sqlite3_bind_value(query.get(), index, arguments[index]);
  }
  if (code == SQLITE_OK) code = sqlite3_step(query.get());
  if (code == SQLITE_ROW || code == SQLITE_DONE) return;
  sqlite3_result_error(call, sqlite3_errmsg(handle), -1);
  sqlite3_result_error_code(call, code);
}

void NoteKey(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  GetConnection(sqlite3_user_data(call))
      .current_run()
      ->NoteKey({arguments, static_cast<size_t>(argument_count)});
  sqlite3_result_int(call, 1);
}

// Returns NULL, so that the index whose predicate calls it stays empty.
void NotePostings(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  SqliteConnection& connection = GetConnection(sqlite3_user_data(call));
  if (connection.current_run() == nullptr) return;
  Status status =
      connection.current_run()->NotePostings({arguments, static_cast<size_t>(argument_count)});
  if (status.ok()) return;
  connection.context().error = std::move(status);
  sqlite3_result_error(call, "kintsugi_note_postings failed", -1);
}

// Implements kintsugi_note_event(constraint_id, table_id).
void NoteKeyEvent(sqlite3_context* call, int /*argument_count*/, sqlite3_value** arguments) {
  rpc::KeyEvent event;
  event.set_constraint_id(sqlite3_value_int64(arguments[0]));
  event.set_table_id(sqlite3_value_int64(arguments[1]));
  rpc::AddKeyEvent(event, &GetConnection(sqlite3_user_data(call)).current_run()->key_events());
}

void ReportUpsert(sqlite3_context* call, int /*argument_count*/, sqlite3_value** /*arguments*/) {
  sqlite3_result_int(call,
                     GetConnection(sqlite3_user_data(call)).current_run()->IsUpsert() ? 1 : 0);
}

// Without a collector, no other transaction has a lock on the statement's rows.
void LockRow(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  StatementRun& run = *GetConnection(sqlite3_user_data(call)).current_run();
  run.NoteLockedRow();
  LockCollector* collector = run.lock_collector();
  if (collector != nullptr) collector->LockRow({arguments, static_cast<size_t>(argument_count)});
  sqlite3_result_int(call, 1);
}

void ReportLockedRow(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  LockCollector* collector = GetConnection(sqlite3_user_data(call)).current_run()->lock_collector();
  const bool is_locked = collector != nullptr &&
                         collector->IsRowLocked({arguments, static_cast<size_t>(argument_count)});
  sqlite3_result_int(call, is_locked ? 1 : 0);
}

// Implements kintsugi_check_work(), which is true unless it fails the statement.
void CheckStatementWork(sqlite3_context* call, int /*argument_count*/,
                        sqlite3_value** /*arguments*/) {
  if (GetConnection(sqlite3_user_data(call)).current_run()->MustStop()) {
    return sqlite3_result_error(call, "the statement must stop", -1);
  }
  sqlite3_result_int(call, 1);
}

// SQLite's authorizer reports a WITH entry as if it were a trigger. The compiler names each entry
// w<number>, and no trigger has such a name.
bool IsTriggerName(const char* name) {
  return name != nullptr && !(name[0] == 'w' && name[1] >= '0' && name[1] <= '9');
}

// Compiles the triggers of a replayed statement to nothing. Disabling them instead would make
// SQLite prepare all statements again, each time that a leader repeats an evicted transaction.
int AuthorizeAction(void* connection, int /*action*/, const char* /*first_name*/,
                    const char* /*second_name*/, const char* /*database_name*/,
                    const char* context_name) {
  const StatementRun* run = GetConnection(connection).current_run();
  const bool is_ignored = run != nullptr && run->ignores_triggers() && IsTriggerName(context_name);
  return is_ignored ? SQLITE_IGNORE : SQLITE_OK;
}

std::string_view FindUserErrorCode(int code, std::string_view message) {
  switch (code) {
    case SQLITE_CONSTRAINT_UNIQUE:
    case SQLITE_CONSTRAINT_PRIMARYKEY:
    case SQLITE_CONSTRAINT_ROWID:
      return sqlstate::kUniqueViolation;
    case SQLITE_CONSTRAINT_NOTNULL:
      return sqlstate::kNotNullViolation;
    case SQLITE_CONSTRAINT_CHECK:
      return sqlstate::kCheckViolation;
    case SQLITE_TOOBIG:
      return sqlstate::kProgramLimitExceeded;
    case SQLITE_MISMATCH:
      return sqlstate::kDatatypeMismatch;
    case SQLITE_READONLY:
      return sqlstate::kReadOnlySqlTransaction;
    default:
      break;
  }
  if (message == "integer overflow") return sqlstate::kNumericValueOutOfRange;
  for (const std::string_view prefix :
       {"parser stack overflow", "Expression tree is too large", "too many ", "at most "}) {
    if (message.starts_with(prefix)) return sqlstate::kStatementTooComplex;
  }
  return sqlstate::kInternalError;
}

// Returns an empty code if `code` is not a storage fault.
std::string_view FindFaultCode(int code) {
  switch (code & 0xff) {
    case SQLITE_IOERR:
    case SQLITE_CANTOPEN:
      return sqlstate::kIoError;
    case SQLITE_FULL:
      return sqlstate::kDiskFull;
    case SQLITE_NOMEM:
      return sqlstate::kOutOfMemory;
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      return sqlstate::kDataCorrupted;
    default:
      return {};
  }
}

}  // namespace

SqliteConnection::Use::Use(SqliteConnection& connection) : lock_(connection.use_mutex_) {
  if (connection.pending_cache_limit_bytes_.load(std::memory_order_relaxed) != 0) {
    connection.ApplyCacheLimit();
  }
}

SqliteConnection::SqliteConnection(std::shared_ptr<PagePool> pool,
                                   std::shared_ptr<PageSource> source, PageWriter* writer)
    : vfs_(std::move(pool), std::move(source), writer) {}

Result<std::unique_ptr<SqliteConnection>> SqliteConnection::Open(std::shared_ptr<PagePool> pool,
                                                                 std::shared_ptr<PageSource> source,
                                                                 PageWriter* writer) {
  auto connection = std::make_unique<SqliteConnection>(std::move(pool), std::move(source), writer);
  RETURN_IF_ERROR(connection->Configure());
  return connection;
}

Status SqliteConnection::Configure() {
  vfs_.set_page_read_observer([this] { return HandlePageRead(); });
  vfs_.set_page_write_observer(
      [this] { return current_run_ == nullptr || current_run_->AdmitWrittenBytes(kPageSize); });
  sqlite3* opened_handle = nullptr;
  int code = vfs_.OpenConnection(&opened_handle);
  handle_.reset(opened_handle);
  uncommitted_pages_.set_page_cache(GetLastCreatedPageCache());
  ExecuteOutcome outcome{};
  if (code != SQLITE_OK) return TranslateError(code, &outcome);

  AllowOptimizations(sqlite_optimization::kAllowed);
  sqlite3_db_config(handle(), SQLITE_DBCONFIG_DQS_DML, 0, nullptr);
  sqlite3_db_config(handle(), SQLITE_DBCONFIG_DQS_DDL, 0, nullptr);
  sqlite3_limit(handle(), SQLITE_LIMIT_ATTACHED, 0);
  sqlite3_limit(handle(), SQLITE_LIMIT_WORKER_THREADS, 0);
  if (vfs_.writer() != nullptr && vfs_.writer()->GetPageCount() == 0) {
    int reserved_bytes = kPageChecksumSize;
    sqlite3_file_control(handle(), "main", SQLITE_FCNTL_RESERVE_BYTES, &reserved_bytes);
  }
  RETURN_IF_ERROR(types::InstallFunctions(handle(), &context_));
  code = InstallCallbacks();
  if (code == SQLITE_OK) code = sqlite3_exec(handle(), kCommonPragmas, nullptr, nullptr, nullptr);
  if (code == SQLITE_OK && vfs_.writer() != nullptr) {
    code = sqlite3_exec(handle(), kWriterPragmas, nullptr, nullptr, nullptr);
  }
  return code == SQLITE_OK ? Status() : TranslateError(code, &outcome);
}

int SqliteConnection::InstallCallbacks() {
  sqlite3_progress_handler(
      handle(), StatementRun::kInstructionsPerCheck,
      [](void* connection) {
        StatementRun* run = GetConnection(connection).current_run();
        return run != nullptr && run->HandleProgress() ? 1 : 0;
      },
      this);
  sqlite3_set_authorizer(handle(), AuthorizeAction, this);
  if (vfs_.writer() != nullptr) {
    NoteSchemaChange();
    sqlite3_rollback_hook(
        handle(), [](void* connection) { GetConnection(connection).NoteSchemaChange(); }, this);
  }
  sqlite3_preupdate_hook(
      handle(),
      [](void* connection, sqlite3*, int operation, const char*, const char* table,
         sqlite3_int64 old_row_id, sqlite3_int64 new_row_id) {
        if (StatementRun* run = GetConnection(connection).current_run()) {
          RowChange change{GetConnection(connection), operation, table, {old_row_id}, {new_row_id}};
          run->HandleRowChange(change);
        }
      },
      this);
  int code = sqlite3_create_function(
      handle(), "kintsugi_defer", -1, SQLITE_UTF8 | SQLITE_INNOCUOUS, this,
      [](sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
        SqliteConnection& connection = GetConnection(sqlite3_user_data(call));
        Status status = connection.current_run()->DeferStatement(
            {arguments, static_cast<size_t>(argument_count)});
        if (status.ok()) return;
        connection.context().error = std::move(status);
        sqlite3_result_error(call, "kintsugi_defer failed", -1);
      },
      nullptr, nullptr);
  if (code != SQLITE_OK) return code;
  const auto install = [&](const char* name, int argument_count, auto* function) {
    if (code != SQLITE_OK) return;
    code = sqlite3_create_function(handle(), name, argument_count, SQLITE_UTF8 | SQLITE_INNOCUOUS,
                                   this, function, nullptr, nullptr);
  };
  install("kintsugi_note_key", -1, NoteKey);
  install("kintsugi_note_event", 2, NoteKeyEvent);
  install("kintsugi_is_upsert", 0, ReportUpsert);
  install("kintsugi_lock_row", -1, LockRow);
  install("kintsugi_is_row_locked", -1, ReportLockedRow);
  install("kintsugi_check_work", 0, CheckStatementWork);
  install("kintsugi_execute", -1, ExecuteNestedQuery);
  if (code == SQLITE_OK) {
    code = sqlite3_create_function(handle(), "kintsugi_note_postings", -1,
                                   SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS, this,
                                   NotePostings, nullptr, nullptr);
  }
  if (code == SQLITE_OK) code = InstallSearchModule(this);
  if (code == SQLITE_OK) code = InstallDistinctCount(this);
  if (code == SQLITE_OK) code = InstallHideFunction(handle());
  if (code == SQLITE_OK) code = InstallRowIdentityFunctions(this);
  return code == SQLITE_OK ? InstallRowsModules(this) : code;
}

ReadMode SqliteConnection::HandlePageRead() {
  const ReadMode mode =
      current_run_ != nullptr ? current_run_->HandlePageRead() : ReadMode::kCached;
  // After the first miss SQLite is undoing the statement, which must not fail.
  const bool may_fail = !is_running_control_statement_ && !vfs_.has_missing_page();
  return may_fail && NonBlockingScope::is_active() ? ReadMode::kOnlyCached : mode;
}

void SqliteConnection::SetCacheLimit(uint64_t limit_bytes) {
  pending_cache_limit_bytes_ = limit_bytes;
  const std::unique_lock lock(use_mutex_, std::try_to_lock);
  if (lock.owns_lock()) ApplyCacheLimit();
}

void SqliteConnection::ApplyCacheLimit() {
  const uint64_t limit_bytes = pending_cache_limit_bytes_.exchange(0);
  if (limit_bytes == 0 || !permanent_fault_.ok()) return;
  const std::string sql = fmt::format("PRAGMA cache_size={}", limit_bytes / kPageSize);
  // The pragma may load the schema.
  const NonBlockingScope scope;
  std::ignore = RunInternally([&](sqlite3* connection) {
    return sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr);
  });
  if (uint64_t no_limit = 0; vfs_.TakeMissingPageNumber() != 0) {
    pending_cache_limit_bytes_.compare_exchange_strong(no_limit, limit_bytes);
  }
}

Status SqliteConnection::RunControlStatement(std::string_view sql) {
  RETURN_IF_ERROR(permanent_fault_);
  const StatementLimits::Suspension suspension;
  StatementRun* const suspended_run = std::exchange(current_run_, nullptr);
  is_running_control_statement_ = true;
  StatementCache::Lease statement;
  int code = statement_cache_.Acquire(handle(), sql, &statement);
  if (code == SQLITE_OK) code = sqlite3_step(statement.get());
  is_running_control_statement_ = false;
  current_run_ = suspended_run;
  uncommitted_pages_.Update(/*was_rolled_back=*/sql.starts_with("ROLLBACK"));
  if (sql.starts_with("SAVEPOINT")) ++savepoint_count_;
  if (sql == "BEGIN") savepoint_count_ = 0;
  // The statement that caused the rollback keeps its own error.
  if (vfs_.HasSkippedRollback()) {
    permanent_fault_ =
        MakeError(sqlstate::kInternalError, "a connection was used after a skipped rollback");
  }
  if (sql.starts_with("RELEASE") && --savepoint_count_ == 0) vfs_.DropSavepointPages();
  if (code == SQLITE_DONE) return {};
  ExecuteOutcome outcome{};
  Status status = TranslateError(code, &outcome);
  if (vfs_.has_shard()) permanent_fault_ = status;
  return status;
}

Status SqliteConnection::RunInternally(absl::FunctionRef<int(sqlite3*)> work) {
  RETURN_IF_ERROR(permanent_fault_);
  const StatementLimits::Suspension suspension;
  StatementRun* const suspended_run = std::exchange(current_run_, nullptr);
  const int code = work(handle());
  current_run_ = suspended_run;
  if (vfs_.has_missing_page()) return RecoverFromInternalMiss();
  ExecuteOutcome outcome{};
  RETURN_IF_ERROR(permanent_fault_);
  permanent_fault_ = code != SQLITE_OK ? TranslateError(code, &outcome) : vfs_.TakeFault();
  return permanent_fault_;
}

Status SqliteConnection::RecoverFromInternalMiss() {
  if (Status fault = vfs_.TakeFault(); !fault.ok()) permanent_fault_ = std::move(fault);
  RETURN_IF_ERROR(permanent_fault_);
  // A writable schema may be only partly loaded. The pragma acts when it is compiled.
  const int code =
      sqlite3_exec(handle(), "PRAGMA writable_schema=RESET", nullptr, nullptr, nullptr);
  NoteSchemaChange();
  if (code == SQLITE_OK) return MakeError(kNotCachedCode, "a page is not in memory");
  permanent_fault_ =
      MakeError(sqlstate::kIoError, "SQLite error {} while resetting a schema", code);
  return permanent_fault_;
}

Status SqliteConnection::CreatePendingTriggers() {
  if (!std::exchange(may_have_pending_triggers_, false)) return permanent_fault_;
  return RunInternally([this](sqlite3* connection) {
    if (!HasPendingTriggers(connection) || vfs_.has_missing_page()) return SQLITE_OK;
    // The failure of a control statement is a permanent fault.
    std::ignore = RunControlStatement("SAVEPOINT t");
    has_created_triggers = true;
    const int code = storage::CreatePendingTriggers(connection);
    if (vfs_.has_missing_page()) std::ignore = RunControlStatement("ROLLBACK TO t");
    if (code == SQLITE_OK || vfs_.has_missing_page())
      std::ignore = RunControlStatement("RELEASE t");
    return code;
  });
}

// With a writable schema SQLite accepts a missing index entry, but also a failure to load the
// schema. So each statement loads it here first, where every failure is reported.
Status SqliteConnection::ConfigureForHiddenIndexes() {
  return RunInternally([this](sqlite3* connection) {
    may_have_hidden_indexes_ = HasHiddenIndexes(connection);
    const bool is_writable =
        may_have_hidden_indexes_ && KINTSUGI_SAFETY_RULE("hidden_index_may_lack_entries");
    return sqlite3_db_config(connection, SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_writable ? 1 : 0,
                             nullptr);
  });
}

void SqliteConnection::NoteSchemaChange() {
  may_have_pending_triggers_ = may_have_hidden_indexes_ = vfs_.writer() != nullptr;
  are_table_layouts_stale_ = true;
}

TableLayouts& SqliteConnection::table_layouts() {
  if (std::exchange(are_table_layouts_stale_, false)) table_layouts_.Clear();
  return table_layouts_;
}

void SqliteConnection::AllowOptimizations(unsigned optimizations) {
  const unsigned changed = std::exchange(allowed_optimizations_, optimizations) ^ optimizations;
  if (changed == 0) return;
  sqlite3_test_control(SQLITE_TESTCTRL_OPTIMIZATIONS, handle(), ~optimizations);
  if (changed == sqlite_optimization::kFactorOutConstants) return;
  // Plans never depend on parameter values. Changing this option also expires the cached plans.
  sqlite3_db_config(handle(), SQLITE_DBCONFIG_ENABLE_QPSG, 0, nullptr);
  sqlite3_db_config(handle(), SQLITE_DBCONFIG_ENABLE_QPSG, 1, nullptr);
}

void SqliteConnection::ChooseTriggerMode(bool needs_triggers, bool is_large_write) {
  int& write_count = writes_until_triggers_disabled_;
  const bool were_enabled = write_count > 0;
  if (needs_triggers) {
    write_count = kWritesBeforeDisablingTriggers;
  } else if (were_enabled) {
    write_count = is_large_write ? 0 : write_count - 1;
  }
  if (were_enabled == (write_count > 0)) return;
  sqlite3_db_config(handle(), SQLITE_DBCONFIG_ENABLE_TRIGGER, were_enabled ? 0 : 1, nullptr);
}

Status SqliteConnection::TranslateError(int code, ExecuteOutcome* outcome) {
  const std::string_view message =
      code == SQLITE_MISUSE ? "not a single SQL statement" : sqlite3_errmsg(handle());
  Status function_error = std::exchange(context_.error, Status());
  Status fault = vfs_.TakeFault();
  const std::string_view fault_code = FindFaultCode(code);
  // A limit reaches SQLite as a failed allocation or file operation, but never as damage.
  if (const StatementLimits* limits = StatementLimits::GetCurrent();
      limits != nullptr && !limits->failure().ok() && fault.ok() &&
      fault_code != sqlstate::kDataCorrupted) {
    *outcome = limits->GetFailureOutcome();
    return limits->failure();
  }
  if (fault.ok() && !fault_code.empty()) {
    fault = MakeError(fault_code, "SQLite error {}: {}", code, message);
  }
  if (!fault.ok()) {
    *outcome = ExecuteOutcome::kStorageFault;
    if (vfs_.has_shard()) permanent_fault_ = fault;
    return fault;
  }
  if (vfs_.has_missing_page()) {
    *outcome = ExecuteOutcome::kPageNotInMemory;
    return MakeError(sqlstate::kObjectNotInPrerequisiteState, "a page is not in memory");
  }
  *outcome = ExecuteOutcome::kUserError;
  RETURN_IF_ERROR(vfs_.TakeLostPageError());
  if (!function_error.ok()) return function_error;
  Error error{.sqlstate = std::string(FindUserErrorCode(code, message)),
              .message = std::string(message)};
  if (error.sqlstate == sqlstate::kUniqueViolation) {
    error.detail = std::exchange(error.message, "duplicate key value violates unique constraint");
  }
  return error;
}

}  // namespace kintsugi::storage
