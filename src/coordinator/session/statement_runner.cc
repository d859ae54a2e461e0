#include "coordinator/session/statement_runner.h"

#include <algorithm>

#include "coordinator/execution/queued_checks.h"
#include "coordinator/session/backend_functions.h"
#include "coordinator/session/copy_commands.h"
#include "coordinator/session/create_table_as.h"
#include "coordinator/session/cursor_commands.h"
#include "coordinator/session/explain_analyze.h"
#include "coordinator/session/lock_commands.h"
#include "coordinator/session/materialized_views.h"
#include "coordinator/session/prepare_commands.h"
#include "coordinator/session/routines/function_calls.h"
#include "coordinator/session/setting_commands.h"
#include "coordinator/session/setting_defaults.h"
#include "coordinator/session/subscription_commands.h"
#include "coordinator/session/transaction_commands.h"
#include "coordinator/system/setting_definitions.h"
#include "sql/ddl/statement.h"
#include "sql/index_zones.h"

namespace kintsugi::coordinator {
namespace {

using Kind = CompiledStatement::Kind;

Task<Result<CommandTag>> RunPlan(SessionContext& session, const CompiledStatement& statement,
                                 std::span<const types::Value> parameters, ResultWriter& writer) {
  const sql::Plan& plan = statement.plan();
  CO_RETURN_IF_ERROR(AuthorizePlan(session, statement));
  if (!plan.index_zones.empty())
    CO_RETURN_IF_ERROR(co_await WaitForIndexRebuild(session, statement));
  if (plan.returns_rows) {
    const bool has_no_effect = statement.write_name.empty() && !statement.calls_routine;
    CO_RETURN_IF_ERROR(writer.Start(plan.result_columns, has_no_effect));
  }
  const Result<uint64_t> row_count =
      co_await session.executor.Execute(plan, statement.catalog_version, parameters, writer);
  if (!row_count.ok() && !row_count.status().HasCode(kRowLimitReached)) {
    co_return row_count.status();
  }
  if (row_count.ok()) session.portals.RecordChanges(plan, parameters, *row_count);
  writer.Finish();
  co_return MakePlanTag(plan.command, row_count.ok() ? *row_count : writer.row_count());
}

Result<CommandTag> ExecuteDiscard(SessionContext& session, const pg_query::DiscardStmt& statement) {
  switch (statement.target()) {
    case pg_query::DISCARD_SEQUENCES:
      session.executor.DiscardSequenceValues();
      return CommandTag{"DISCARD SEQUENCES"};
    case pg_query::DISCARD_PLANS:  // A plan depends on the catalog alone, so none can be stale.
      return CommandTag{"DISCARD PLANS"};
    case pg_query::DISCARD_TEMP:  // There are no temporary tables.
      return CommandTag{"DISCARD TEMP"};
    default:
      break;
  }
  if (session.transaction.state() != TransactionBlock::State::kNone) {
    return MakeError(sqlstate::kActiveSqlTransaction,
                     "DISCARD ALL cannot run inside a transaction block");
  }
  RETURN_IF_ERROR(ChangeSetting(session, "role", std::nullopt, /*is_local=*/false));
  session.settings.ResetAll();
  session.portals.CloseAll();
  session.advisory_locks.ReleaseSessionLocks();
  session.prepared_statements.RemoveNamed();
  session.executor.DiscardSequenceValues();
  return CommandTag{"DISCARD ALL"};
}

bool NeedsCurrentRoles(const pg_query::VariableSetStmt& statement) {
  const SettingDefinition* definition = FindSettingDefinition(statement.name());
  if (definition == nullptr || statement.args().empty()) return false;
  return definition->requires_superuser ||
         (definition->name == "role" && statement.args(0).a_const().sval().sval() != "none");
}

// Whether a session may run `statement` before its login is confirmed.
bool RunsWithoutLease(const SessionContext& session, const CompiledStatement& statement) {
  if (statement.kind == Kind::kEmpty) return true;
  if (statement.kind == Kind::kUtility) {
    return statement.parsed.node->has_transaction_stmt() ||
           statement.parsed.node->has_variable_set_stmt();
  }
  return session.host.RunsWithoutLease(statement.plan());
}

Task<Result<CommandTag>> RunAfterConfirmation(SessionContext& session,
                                              const CompiledStatement& statement,
                                              std::span<const types::Value> parameters,
                                              ResultWriter& writer) {
  CO_RETURN_IF_ERROR(co_await session.WaitUntilServing());
  session.PrepareForStatement();
  if (!statement.IsCurrent(session.GetCatalogs())) {
    co_return MakeError(kCatalogChanged, "the catalog has changed");
  }
  co_return co_await RunStatement(session, statement, parameters, writer);
}

Task<Result<CommandTag>> RunUtility(SessionContext& session, const CompiledStatement& statement,
                                    ResultWriter& writer) {
  if (statement.kind == Kind::kEmpty) co_return CommandTag();
  const pg_query::Node& node = *statement.parsed.node;
  if (!node.has_transaction_stmt()) CO_RETURN_IF_ERROR(session.executor.RebaseCatalog());
  switch (node.node_case()) {
    case pg_query::Node::kTransactionStmt: {
      co_return co_await ExecuteTransactionCommand(session, node.transaction_stmt());
    }
    case pg_query::Node::kConstraintsSetStmt: {
      co_return co_await ExecuteSetConstraints(session, node.constraints_set_stmt());
    }
    case pg_query::Node::kVariableSetStmt: {
      if (!session.context.is_serving() && NeedsCurrentRoles(node.variable_set_stmt())) {
        CO_RETURN_IF_ERROR(co_await session.WaitUntilServing());
        CO_RETURN_IF_ERROR(session.executor.RebaseCatalog());
        session.PrepareForStatement();
      }
      co_return ExecuteSet(session, node.variable_set_stmt());
    }
    case pg_query::Node::kVariableShowStmt: {
      co_return ExecuteShow(session, node.variable_show_stmt(), writer);
    }
    case pg_query::Node::kAlterRoleSetStmt:
    case pg_query::Node::kAlterDatabaseSetStmt: {
      CO_ASSIGN_OR_RETURN(const auto normalized,
                          NormalizeSettingDefault(session, statement.parsed));
      co_return co_await RunDdl(session, normalized);
    }
    case pg_query::Node::kCreateFunctionStmt:
    case pg_query::Node::kAlterFunctionStmt: {
      CO_ASSIGN_OR_RETURN(const auto normalized,
                          NormalizeFunctionSettings(session, statement.parsed));
      co_return co_await RunDdl(session, normalized);
    }
    case pg_query::Node::kCreateSubscriptionStmt:
    case pg_query::Node::kAlterSubscriptionStmt:
    case pg_query::Node::kDropSubscriptionStmt: {
      co_return co_await ExecuteSubscriptionCommand(session, statement.parsed);
    }
    case pg_query::Node::kDoStmt: {
      co_return co_await ExecuteDo(session, node.do_stmt());
    }
    case pg_query::Node::kDiscardStmt: {
      co_return ExecuteDiscard(session, node.discard_stmt());
    }
    case pg_query::Node::kPrepareStmt: {
      co_return co_await ExecutePrepare(session, statement.parsed);
    }
    case pg_query::Node::kExecuteStmt: {
      co_return co_await ExecutePrepared(session, statement.parsed, writer);
    }
    case pg_query::Node::kDeallocateStmt: {
      co_return ExecuteDeallocate(session, node.deallocate_stmt());
    }
    case pg_query::Node::kFetchStmt: {
      co_return co_await ExecuteFetch(session, node.fetch_stmt(), writer);
    }
    case pg_query::Node::kClosePortalStmt: {
      co_return ExecuteCloseCursor(session, node.close_portal_stmt());
    }
    case pg_query::Node::kCopyStmt: {
      co_return co_await ExecuteCopy(session, statement.parsed);
    }
    case pg_query::Node::kRefreshMatViewStmt: {
      co_return co_await ExecuteRefresh(session, statement.parsed, writer);
    }
    case pg_query::Node::kCreateTableAsStmt: {
      if (node.create_table_as_stmt().objtype() == pg_query::OBJECT_MATVIEW)
        co_return co_await ExecuteCreateMaterializedView(session, statement.parsed, writer);
      co_return co_await ExecuteCreateTableAs(session, statement.parsed, writer);
    }
    case pg_query::Node::kLockStmt: {
      co_return co_await ExecuteLock(session, statement.parsed);
    }
    case pg_query::Node::kUnlistenStmt: {  // LISTEN is refused, so there is never a subscription.
      co_return CommandTag{"UNLISTEN"};
    }
    default:
      break;
  }
  if (sql::IsDdlStatement(node)) co_return co_await RunDdl(session, statement.parsed);
  co_return sql::MakeUnsupportedError(sql::DescribeNode(node));
}

Status AppendDescription(SessionContext& session, std::span<const sql::ResultColumn> columns,
                         pgwire::FormatCodes formats) {
  RETURN_IF_ERROR(session.CheckTransactionUsable(nullptr));
  RETURN_IF_ERROR(CheckResultFormats(formats, columns.size()));
  DescribeColumns(columns, formats, session.stream.output());
  return {};
}

}  // namespace

Task<Result<CommandTag>> RunDdl(SessionContext& session, const sql::ParsedStatement& statement) {
  if (!statement.node->has_vacuum_stmt()) {
    CO_RETURN_IF_ERROR(session.CheckSchemaWritable(sql::GetDdlCommandTag(*statement.node)));
  }
  for (const auto& [name, command] :
       ListAlteredTables(*statement.node, *session.catalog, *session.search_path)) {
    const catalog::Table* table = session.catalog->FindTable(name);
    if (table == nullptr || !session.portals.HasCursorOn(table->id())) continue;
    co_return MakeError(
        sqlstate::kObjectInUse,
        "cannot {} \"{}\" because it is being used by active queries in this session", command,
        table->name());
  }
  if (statement.node->has_dropdb_stmt())
    CO_RETURN_IF_ERROR(co_await WaitUntilDatabaseIsUnused(session, statement.node->dropdb_stmt()));
  session.transaction.MarkQueryRun();
  const bool may_alter_sequence = statement.node->has_alter_seq_stmt() ||
                                  statement.node->has_alter_table_stmt() ||
                                  statement.node->has_rename_stmt();
  if (may_alter_sequence) {
    const Timer timeout = session.StartPreparationTimeout();
    CO_RETURN_IF_ERROR(
        co_await session.sequence_locks.SyncCounters(session.preparation_cancellation));
  }
  CO_ASSIGN_OR_RETURN(DdlResult result,
                      co_await session.executor.ExecuteDdl(statement, session.role_id(),
                                                           session.settings.session_role_id()));
  if (session.executor.is_in_transaction() && may_alter_sequence) {
    const Timer timeout = session.StartPreparationTimeout();
    Task<Result<bool>> drain = session.sequence_locks.DrainAlteredSequences(
        result.altered_sequence_ids, session.preparation_cancellation);
    CO_ASSIGN_OR_RETURN(const bool is_drained, co_await drain);
    if (!is_drained) session.executor.RecordUnfinishedDraws(result.altered_sequence_ids);
  }
  for (const Error& notice : result.notices) {
    const bool is_warning = !notice.sqlstate.empty() && notice.sqlstate.starts_with("01");
    session.SendNotice(is_warning ? pgwire::Severity::kWarning : pgwire::Severity::kNotice, notice);
  }
  co_return CommandTag{std::move(result.command_tag)};
}

CommandTag MakePlanTag(sql::Command command, uint64_t row_count) {
  switch (command) {
    case sql::Command::kInsert:
      return {"INSERT 0 ", row_count};
    case sql::Command::kUpdate:
      return {"UPDATE ", row_count};
    case sql::Command::kDelete:
      return {"DELETE ", row_count};
    case sql::Command::kMerge:
      return {"MERGE ", row_count};
    case sql::Command::kExplain:
      return {"EXPLAIN"};
    case sql::Command::kSelect:
      break;
  }
  return {"SELECT ", row_count};
}

Task<Result<CommandTag>> RunStatement(SessionContext& session, const CompiledStatement& statement,
                                      std::span<const types::Value> parameters,
                                      ResultWriter& writer) {
  if (session.unconfirmed_login_catalog != nullptr &&
      (session.context.is_serving() || !RunsWithoutLease(session, statement))) {
    return RunAfterConfirmation(session, statement, parameters, writer);
  }
  if (statement.plan().analysis != nullptr) {
    return ExecuteExplainAnalyze(session, statement, parameters, writer);
  }
  if (statement.kind == Kind::kPlan) return RunPlan(session, statement, parameters, writer);
  if (statement.kind == Kind::kCursor) return ExecuteDeclareCursor(session, statement, parameters);
  return RunUtility(session, statement, writer);
}

Status AuthorizePlan(SessionContext& session, const CompiledStatement& statement) {
  if (!statement.write_name.empty()) RETURN_IF_ERROR(session.CheckWritable(statement.write_name));
  session.transaction.MarkQueryRun();
  session.sequence_locks.Acquire(statement.plan());
  return CheckPrivileges(statement, *session.catalog, session.role_id());
}

Task<Status> WaitForIndexRebuild(SessionContext& session, const CompiledStatement& statement) {
  constexpr int64_t kPollIntervalUs = 10 * kMicrosecondsPerMillisecond;
  Executor& executor = session.executor;
  Status status = sql::CheckIndexZones(statement.plan());
  // The rebuild would wait for the tables that the transaction holds.
  if (status.ok() || session.call_depth > 0 || executor.HasWrites() || executor.RetainsMetadata())
    co_return Status();
  EventLoop& loop = session.context.loop();
  const int64_t lock_timeout_ms = session.settings.effective().lock_timeout_ms;
  const int64_t timeout_ms =
      lock_timeout_ms != 0 ? lock_timeout_ms : session.context.config().request_timeout_ms;
  const int64_t deadline_us = loop.GetMonotonicTimeUs() + timeout_ms * kMicrosecondsPerMillisecond;
  const Timer timeout = session.StartPreparationTimeout();
  // A change of another table must not use up the statement's attempts.
  const auto has_changed = [&](const sql::TableAccess& access) {
    const catalog::Table* compiled = session.catalog->FindTable(access.table_id);
    const catalog::Table* current = executor.GetCatalog()->FindTable(access.table_id);
    return compiled == nullptr || current == nullptr ||
           compiled->SerializeAsString() != current->SerializeAsString();
  };
  for (uint64_t version = statement.catalog_version; loop.GetMonotonicTimeUs() < deadline_us;) {
    if (const uint64_t previous_version = std::exchange(version, executor.GetCatalogVersion());
        previous_version != version && std::ranges::any_of(statement.plan().tables, has_changed)) {
      co_return MakeError(kCatalogChanged, "the catalog has changed");
    }
    const Promise<> never_set(loop);
    CO_RETURN_IF_ERROR(
        co_await WaitForSignal(never_set, &session.preparation_cancellation, kPollIntervalUs));
  }
  co_return status;
}

Status CheckNoParameters(const CompiledStatement& statement) {
  const size_t count = statement.plan().parameter_types.size();
  if (count == 0) return {};
  return MakeError(sqlstate::kUndefinedParameter, "there is no parameter ${}", count);
}

Status DescribeResult(SessionContext& session, const CompiledStatement& statement,
                      pgwire::FormatCodes formats) {
  if (statement.kind == Kind::kPlan && statement.plan().returns_rows) {
    return AppendDescription(session, statement.plan().result_columns, formats);
  }
  if (statement.kind == Kind::kUtility) {
    const pg_query::Node& node = *statement.parsed.node;
    if (node.has_variable_show_stmt()) {
      return AppendDescription(session, DescribeShow(node.variable_show_stmt()), formats);
    }
    if (node.has_execute_stmt()) {
      const auto prepared = session.prepared_statements.Find(node.execute_stmt().name());
      if (prepared.ok() && (*prepared)->compiled->kind == Kind::kPlan) {
        return DescribeResult(session, *(*prepared)->compiled, formats);
      }
    }
    if (node.has_fetch_stmt() && !node.fetch_stmt().ismove()) {
      const auto cursor = session.portals.Find(node.fetch_stmt().portalname(), "cursor");
      if (cursor.ok() && (*cursor)->pending_rows != nullptr) {
        return AppendDescription(session, (*cursor)->pending_rows->columns, formats);
      }
    }
  }
  pgwire::AppendSignal(pgwire::Signal::kNoData, session.stream.output());
  return {};
}

Task<Status> SendQueuedRows(SessionContext& session, ResultWriter& writer) {
  if (writer.has_no_effect() || session.transaction.state() != TransactionBlock::State::kNone) {
    const Timer timeout = session.StartPreparationTimeout();
    co_return co_await writer.SendQueuedRows(&session.preparation_cancellation);
  }
  const Status status = co_await writer.SendQueuedRows(nullptr);
  co_return status.ok() ? status : MakeUnsentResultError(status);
}

}  // namespace kintsugi::coordinator
