#include "coordinator/session/cursor_commands.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "coordinator/session/deferred_calls.h"
#include "coordinator/session/statement_runner.h"

namespace kintsugi::coordinator {
namespace {

// Bits of DeclareCursorStmt.options.
constexpr int kBinaryOption = 0x1;
constexpr int kScrollOption = 0x2;
constexpr int kHoldOption = 0x20;

// PostgreSQL evaluates a query under the settings of each fetch.
Status CheckSettings(const Settings& settings, const Portal& portal) {
  const PendingRows& rows = *portal.pending_rows;
  const PendingRows* computed = rows.calls != nullptr ? rows.calls->input.get() : &rows;
  if (portal.start_settings == nullptr || portal.is_held || computed == nullptr ||
      settings.CreateSavepoint() == portal.start_settings ||
      (computed->next_batch_index > 0 && !computed->HasUnreadRows())) {
    return {};
  }
  for (const std::string& name : portal.setting_names) {
    if (!name.empty() && !settings.HasChangedSince(portal.start_settings, name)) continue;
    return sql::MakeUnsupportedError(
        fmt::format("changing {} while a cursor or portal whose query may use it is open",
                    name.empty() ? "a parameter" : name));
  }
  return {};
}

// `plan` is that of `statement`, or a part of it.
Task<Result<std::shared_ptr<PendingRows>>> SpoolPlan(SessionContext& session,
                                                     const CompiledStatement& statement,
                                                     const sql::Plan& plan,
                                                     std::span<const types::Value> parameters,
                                                     bool is_lazy) {
  auto rows = std::make_shared<PendingRows>(session.context, plan.result_columns);
  const bool defers_errors = is_lazy && std::ranges::none_of(plan.steps, &sql::Step::TakesLocks);
  const size_t savepoint_index = defers_errors ? session.executor.CreateSavepoint() : 0;
  const Result<uint64_t> row_count =
      co_await session.executor.Execute(plan, statement.catalog_version, parameters, rows->spool);
  Status status = row_count.status();
  if (defers_errors) {
    if (!status.ok() && status.error().sqlstate.starts_with("22")) {
      rows->error = status;
      status = co_await session.executor.RollbackToSavepoint(savepoint_index);
    }
    session.executor.ReleaseSavepoint(savepoint_index);
  }
  CO_RETURN_IF_ERROR(status);
  rows->has_read_system_relation = session.host.has_read_system_relation();
  CO_RETURN_IF_ERROR(co_await RetainRows(session, *rows));
  co_return rows;
}

}  // namespace

Task<Result<std::shared_ptr<PendingRows>>> SpoolQuery(SessionContext& session,
                                                      const CompiledStatement& statement,
                                                      std::span<const types::Value> parameters,
                                                      bool is_lazy) {
  CO_RETURN_IF_ERROR(AuthorizePlan(session, statement));
  const sql::Plan& plan = statement.plan();
  if (!is_lazy || !sql::HasCallStep(plan)) {
    co_return co_await SpoolPlan(session, statement, plan, parameters, is_lazy);
  }
  auto rows = std::make_shared<PendingRows>(session.context, plan.result_columns);
  DeferredCalls& calls = *(rows->calls = std::make_shared<DeferredCalls>());
  CO_ASSIGN_OR_RETURN(calls.plan, sql::SplitAtFirstCall(plan));
  calls.parameters.assign(parameters.begin(), parameters.end());
  size_t size_bytes = 0;
  for (const sql::Step& step : plan.steps) size_bytes += sizeof(step) + step.sql.size();
  for (const types::Value& value : parameters) size_bytes += value.view().bytes().size();
  calls.charge = {session.memory, size_bytes};
  if (const std::optional<sql::Plan> reads = std::exchange(calls.plan.reads, std::nullopt)) {
    CO_ASSIGN_OR_RETURN(calls.input,
                        co_await SpoolPlan(session, statement, *reads, parameters, is_lazy));
    rows->has_read_system_relation = calls.input->has_read_system_relation;
  }
  CO_RETURN_IF_ERROR(session.memory->CheckLimits());
  co_return rows;
}

void SuspendPortal(SessionContext& session, const sql::Plan& plan,
                   std::shared_ptr<PendingRows> rows, Portal& portal) {
  portal.state = Portal::State::kSuspended;
  if (!plan.locked_scans.empty() && std::ranges::none_of(plan.steps, &sql::Step::IsWrite)) {
    rows->locked_rows = std::make_unique<LockedRowTracker>(plan, session.memory);
  }
  portal.pending_rows = std::move(rows);
  portal.start_settings = plan.setting_names.empty() ? nullptr : session.settings.CreateSavepoint();
  portal.setting_names = plan.setting_names;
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

Task<Result<uint64_t>> FetchRows(SessionContext& session, const Portal& portal,
                                 uint64_t max_row_count, bool skips_rows, ResultWriter& writer) {
  CO_RETURN_IF_ERROR(CheckSettings(session.settings, portal));
  const std::shared_ptr<PendingRows> rows = portal.pending_rows;
  const Timer timeout = session.StartPreparationTimeout();
  Cancellation& cancellation = session.preparation_cancellation;
  session.host.set_has_system_input(rows->has_read_system_relation);
  const absl::Cleanup end_input = [&session] { session.host.set_has_system_input(false); };
  uint64_t row_count = 0;
  while (rows->calls != nullptr && row_count < max_row_count) {
    CO_RETURN_IF_ERROR(cancellation.reason());
    const std::shared_ptr<DeferredCalls> calls = rows->calls;
    if (rows->locked_rows != nullptr && calls->input != nullptr && calls->input->HasUnreadRows()) {
      CO_RETURN_IF_ERROR(rows->locked_rows->CheckUnchanged());
    }
    const std::shared_ptr<PendingRows> output =
        calls->IsPerRow() ? std::make_shared<PendingRows>(session.context, rows->columns) : rows;
    const Result<bool> has_more_input =
        co_await calls->Run(session, max_row_count - row_count, output->spool);
    Status status = has_more_input.status();
    if (status.ok() && output->spool.row_count() > max_row_count) {
      status = CheckPartialFetch(calls->plan.calls);
    }
    if (!status.ok()) {
      rows->Invalidate();
      co_return status;
    }
    if (!*has_more_input) rows->calls = nullptr;
    if (output == rows) break;
    CO_ASSIGN_OR_RETURN(const uint64_t count, co_await writer.SendPendingRows(
                                                  output, kNoRowLimit, skips_rows, cancellation));
    row_count += count;
  }
  CO_ASSIGN_OR_RETURN(
      const uint64_t count,
      co_await writer.SendPendingRows(rows, max_row_count - row_count, skips_rows, cancellation));
  CO_RETURN_IF_ERROR(co_await RetainRows(session, *rows));
  co_return row_count + count;
}

Task<Result<CommandTag>> ExecuteDeclareCursor(SessionContext& session,
                                              const CompiledStatement& statement,
                                              std::span<const types::Value> parameters) {
  const pg_query::DeclareCursorStmt& declaration = statement.parsed.node->declare_cursor_stmt();
  const int options = declaration.options();
  if ((options & kBinaryOption) != 0) co_return sql::MakeUnsupportedError("DECLARE BINARY");
  if ((options & kScrollOption) != 0) co_return sql::MakeUnsupportedError("DECLARE SCROLL");
  const bool is_holdable = (options & kHoldOption) != 0;
  if (!is_holdable && (session.transaction.state() == TransactionBlock::State::kNone ||
                       (session.call_depth == 0 && !session.transaction.AcceptsBlockCommands()))) {
    co_return MakeError(sqlstate::kNoActiveSqlTransaction,
                        "DECLARE CURSOR can only be used in transaction blocks");
  }
  // PostgreSQL makes the calls for the unfetched rows only if the transaction commits.
  if (is_holdable && sql::HasCallStep(statement.plan()) &&
      session.transaction.state() != TransactionBlock::State::kNone) {
    co_return sql::MakeUnsupportedError(
        "a cursor WITH HOLD over a function with side effects in a transaction block");
  }
  const bool is_lazy =
      !is_holdable && std::ranges::none_of(statement.plan().steps, &sql::Step::IsWrite);
  CO_ASSIGN_OR_RETURN(auto rows, co_await SpoolQuery(session, statement, parameters, is_lazy));
  CO_ASSIGN_OR_RETURN(
      const auto cursor,
      session.portals.Open(declaration.portalname(), session.transaction.savepoint_count()));
  SuspendPortal(session, statement.plan(), std::move(rows), *cursor);
  cursor->is_holdable = is_holdable;
  cursor->tables = statement.plan().tables;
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
      co_await FetchRows(session, *cursor, statement.how_many(), statement.ismove(), writer));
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
