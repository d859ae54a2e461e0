#include "storage/execution/database.h"

#include "storage/execution/partial_schema.h"
#include "storage/execution/sqlite_connection.h"
#include "storage/execution/sqlite_working_set.h"
#include "storage/execution/statement_run.h"
#include "storage/pages/non_blocking_scope.h"
#include "storage/pages/page_cache.h"
#include "types/written_rows.h"

namespace kintsugi::storage {

Cursor::Cursor(SqliteConnection* connection, rpc::Statement statement,
               const ExecuteOptions& options)
    : connection_(connection), statement_(std::move(statement)), options_(options) {
  options_.max_result_bytes = UINT64_MAX;
  run_ = std::make_unique<StatementRun>(*connection_, statement_, options_);
  ++connection_->open_cursor_count;
}

Cursor::~Cursor() {
  const SqliteConnection::Use use(*connection_);
  run_.reset();
  --connection_->open_cursor_count;
}

ExecuteResult Cursor::Fetch(uint64_t max_bytes, uint64_t max_row_count) {
  KINTSUGI_CHECK(run_ != nullptr);
  const SqliteConnection::Use use(*connection_);
  ExecuteResult result;
  // The count is of the cursors that an interrupt of this one would disturb.
  --connection_->open_cursor_count;
  run_->FetchRows(max_bytes, max_row_count, &result);
  ++connection_->open_cursor_count;
  if (!result.has_more_rows) run_.reset();
  return result;
}

Result<std::unique_ptr<Database>> Database::OpenLocal(std::shared_ptr<PagePool> pool) {
  if (!pool) pool = std::make_shared<PagePool>(nullptr, "", 0);
  ASSIGN_OR_RETURN(auto connection, SqliteConnection::Open(std::move(pool), nullptr, nullptr));
  return std::make_unique<Database>(std::move(connection));
}

Database::Database(std::unique_ptr<SqliteConnection> connection)
    : connection_(std::move(connection)) {}

Database::~Database() = default;

ExecuteResult Database::Execute(const rpc::Statement& statement, const ExecuteOptions& options) {
  const SqliteConnection::Use use(*connection_);
  const NonBlockingScope scope(options.avoids_disk_reads);
  const types::UpsertedRows::BatchScope batch(options.upserted_rows.get(), options.write_index);
  if (Status status = batch.status(); !status.ok())
    return {.outcome = ExecuteOutcome::kUserError, .status = std::move(status)};
  ExecuteResult result;
  StatementRun(*connection_, statement, options).Execute(&result, statement.has_insert_checks());
  // Only the triggers find the first violation, and describe it as PostgreSQL does.
  if (statement.has_insert_checks() && result.outcome == ExecuteOutcome::kUserError &&
      !options.skips_undo && !result.is_transaction_rolled_back) {
    result = {};
    StatementRun(*connection_, statement, options).Execute(&result, /*uses_insert_checks=*/false);
  }
  has_lost_transaction_ |= result.is_transaction_rolled_back;
  return result;
}

ExecuteResult Database::Replay(const rpc::LoggedStatement& logged, ExecuteOptions options) {
  const SqliteConnection::Use use(*connection_);
  const NonBlockingScope scope(options.avoids_disk_reads);
  const bool is_replay_safe = logged.has_resolved() || logged.statement().is_replay_safe();
  std::atomic<int64_t> last_row_id = logged.previous_row_id();
  options.is_replay = true;
  options.last_row_id = &last_row_id;
  options.recorded_reference_rows = &logged.reference_rows();
  options.may_skip_triggers = is_replay_safe || logged.may_skip_triggers();
  ExecuteResult result;
  StatementRun run(*connection_, logged.statement(), options);
  if (logged.has_resolved()) {
    run.ExecuteResolved(logged.resolved(), logged.is_long(), &result);
  } else {
    run.Execute(&result, logged.statement().has_insert_checks());
  }
  has_lost_transaction_ |= result.is_transaction_rolled_back;
  if (result.ok() && logged.effect_digest() != 0) {
    result.status = CheckEffectDigest(result.effect_digest, logged.effect_digest());
    if (!result.status.ok()) result.outcome = ExecuteOutcome::kUserError;
  }
  return result;
}

Status Database::CheckEffectDigest(uint64_t digest, uint64_t expected_digest) const {
  if (connection_->vfs().writer() == nullptr || digest == expected_digest) return {};
  return MakeError(sqlstate::kDataCorrupted,
                   "a replayed statement has effect digest {:016x}, expected {:016x}", digest,
                   expected_digest);
}

std::unique_ptr<Cursor> Database::OpenCursor(rpc::Statement statement,
                                             const ExecuteOptions& options) {
  return std::make_unique<Cursor>(connection_.get(), std::move(statement), options);
}

ExecuteResult Database::ExecuteScript(std::string_view sql, const ExecuteOptions& options) {
  const SqliteConnection::Use use(*connection_);
  ExecuteResult result;
  StatementRun(*connection_, rpc::Statement::default_instance(), options)
      .ExecuteScript(sql, &result);
  has_lost_transaction_ |= result.is_transaction_rolled_back;
  return result;
}

void Database::SetChangedRowFilter(const std::shared_ptr<ChangedRowFilter>& filter) {
  connection_->changed_row_filter = filter;
}

int64_t Database::MeasureSchemaBytes() {
  const SqliteConnection::Use use(*connection_);
  int size_bytes = 0;
  int peak_bytes = 0;
  sqlite3_db_status(connection_->handle(), SQLITE_DBSTATUS_SCHEMA_USED, &size_bytes, &peak_bytes,
                    0);
  return size_bytes;
}

Status Database::RestrictSchema(std::string_view query) {
  const SqliteConnection::Use use(*connection_);
  return connection_->RunInternally(
      [query](sqlite3* handle) { return LoadPartialSchema(handle, query); });
}

void Database::AddToWorkingSet(WorkingSet& set) {
  const SqliteConnection::Use use(*connection_);
  set.AddObject(*this);
  set.AddObject(*connection_);
  AddConnectionBlocks(connection_->handle(), set);
  AddPageCacheBlocks(connection_->uncommitted_pages().page_cache(), set);
  connection_->statement_cache().AddToWorkingSet(set);
}

Status Database::PushSavepoint() {
  const SqliteConnection::Use use(*connection_);
  // A rollback of the savepoint must not make them pending again.
  const Status status = connection_->CreatePendingTriggers();
  connection_->vfs().TakeMissingPageNumber();
  RETURN_IF_ERROR(status);
  return connection_->RunControlStatement("SAVEPOINT s");
}

Status Database::RollBackSavepoint() {
  const SqliteConnection::Use use(*connection_);
  RETURN_IF_ERROR(connection_->RunControlStatement("ROLLBACK TO s"));
  return connection_->RunControlStatement("RELEASE s");
}

Status Database::ReleaseSavepoint() {
  const SqliteConnection::Use use(*connection_);
  return connection_->RunControlStatement("RELEASE s");
}

}  // namespace kintsugi::storage
