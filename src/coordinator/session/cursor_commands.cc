#include "coordinator/session/cursor_commands.h"

#include "coordinator/session/statement_runner.h"

namespace kintsugi::coordinator {
namespace {

// Bits of DeclareCursorStmt.options.
constexpr int kBinaryOption = 0x1;
constexpr int kScrollOption = 0x2;
constexpr int kHoldOption = 0x20;

}  // namespace

Task<Result<std::shared_ptr<PendingRows>>> SpoolQuery(SessionContext& session,
                                                      const CompiledStatement& statement,
                                                      std::span<const types::Value> parameters,
                                                      bool defers_errors) {
  CO_RETURN_IF_ERROR(AuthorizePlan(session, statement));
  auto rows = std::make_shared<PendingRows>(session.context, statement.plan().result_columns);
  const size_t savepoint_index = defers_errors ? session.executor.CreateSavepoint() : 0;
  const Result<uint64_t> row_count = co_await session.executor.Execute(
      statement.plan(), statement.catalog_version, parameters, rows->spool);
  Status status = row_count.status();
  if (defers_errors) {
    if (!status.ok() && status.error().sqlstate.starts_with("22")) {
      rows->error = status;
      status = co_await session.executor.RollbackToSavepoint(savepoint_index);
    }
    session.executor.ReleaseSavepoint(savepoint_index);
  }
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await RetainRows(session, *rows));
  co_return rows;
}

Task<Status> RetainRows(SessionContext& session, PendingRows& rows) {
  if (rows.spool.IsFull()) CO_RETURN_IF_ERROR(co_await rows.spool.WaitUntilWritable(nullptr));
  size_t size_bytes = rows.spool.GetMemoryBytes() % RowSpool::kUnaccountedBytes +
                      rows.batch.rows.size() + rows.columns.size() * sizeof(sql::ResultColumn);
  if (!rows.error.ok()) {
    const Error& error = rows.error.error();
    size_bytes += error.message.size() + error.detail.size() + error.context.size();
  }
  rows.charge = {session.memory, size_bytes};
  co_return session.memory->CheckLimits();
}

Task<Result<uint64_t>> FetchRows(SessionContext& session, std::shared_ptr<PendingRows> rows,
                                 uint64_t max_row_count, bool skips_rows, ResultWriter& writer) {
  const Timer timeout = session.StartPreparationTimeout();
  CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                      co_await writer.SendPendingRows(rows, max_row_count, skips_rows,
                                                      session.preparation_cancellation));
  CO_RETURN_IF_ERROR(co_await RetainRows(session, *rows));
  co_return row_count;
}

Task<Result<CommandTag>> ExecuteDeclareCursor(SessionContext& session,
                                              const CompiledStatement& statement,
                                              std::span<const types::Value> parameters) {
  const pg_query::DeclareCursorStmt& declaration = statement.parsed.node->declare_cursor_stmt();
  const int options = declaration.options();
  if ((options & kBinaryOption) != 0) co_return sql::MakeUnsupportedError("DECLARE BINARY");
  if ((options & kScrollOption) != 0) co_return sql::MakeUnsupportedError("DECLARE SCROLL");
  const bool is_holdable = (options & kHoldOption) != 0;
  if (!is_holdable && session.transaction.state() == TransactionBlock::State::kNone) {
    co_return MakeError(sqlstate::kNoActiveSqlTransaction,
                        "DECLARE CURSOR can only be used in transaction blocks");
  }
  const bool defers_errors =
      !is_holdable && statement.write_name.empty() && !statement.calls_routine;
  CO_ASSIGN_OR_RETURN(auto rows,
                      co_await SpoolQuery(session, statement, parameters, defers_errors));
  CO_ASSIGN_OR_RETURN(
      const auto cursor,
      session.portals.Open(declaration.portalname(), session.transaction.savepoint_count()));
  cursor->state = Portal::State::kSuspended;
  cursor->pending_rows = std::move(rows);
  cursor->is_holdable = is_holdable;
  co_return CommandTag{"DECLARE CURSOR"};
}

Task<Result<CommandTag>> ExecuteFetch(SessionContext& session, const pg_query::FetchStmt& statement,
                                      ResultWriter& writer) {
  CO_ASSIGN_OR_RETURN(const auto cursor, session.portals.Find(statement.portalname(), "cursor"));
  if (statement.direction() != pg_query::FETCH_FORWARD || statement.how_many() <= 0) {
    co_return sql::MakeUnsupportedError("FETCH or MOVE in a direction other than FORWARD");
  }
  const std::shared_ptr<PendingRows> rows = cursor->pending_rows;
  if (rows == nullptr) co_return sql::MakeUnsupportedError("FETCH from a protocol-level portal");
  if (!statement.ismove()) CO_RETURN_IF_ERROR(writer.Start(rows->columns));
  CO_ASSIGN_OR_RETURN(
      const uint64_t row_count,
      co_await FetchRows(session, rows, statement.how_many(), statement.ismove(), writer));
  writer.Finish();
  co_return CommandTag{statement.ismove() ? "MOVE " : "FETCH ", row_count};
}

Result<CommandTag> ExecuteCloseCursor(SessionContext& session,
                                      const pg_query::ClosePortalStmt& statement) {
  if (statement.portalname().empty()) {
    session.portals.CloseAll();
    return CommandTag{"CLOSE CURSOR ALL"};
  }
  RETURN_IF_ERROR(session.portals.Find(statement.portalname(), "cursor").status());
  session.portals.Close(statement.portalname());
  return CommandTag{"CLOSE CURSOR"};
}

}  // namespace kintsugi::coordinator
