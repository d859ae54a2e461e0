#include "coordinator/session/lock_commands.h"

#include "coordinator/session/compilation.h"
#include "coordinator/session/statement_runner.h"

namespace kintsugi::coordinator {
namespace {

// Returns SELECT FROM relation, which uses the tables that LOCK locks.
sql::ParsedStatement MakeQuery(const sql::ParsedStatement& statement,
                               const pg_query::Node& relation) {
  auto node = std::make_shared<pg_query::Node>();
  node->mutable_select_stmt()->set_op(pg_query::SETOP_NONE);
  *node->mutable_select_stmt()->add_from_clause() = relation;
  return {.node = std::move(node), .query = statement.query, .text = statement.text};
}

Status AuthorizeLock(SessionContext& session, const CompiledStatement& query, TableLockMode mode) {
  if (mode == TableLockMode::kAccessShare) return AuthorizePlan(session, query);
  if (query.plan().tables.empty())
    return sql::MakeUnsupportedError("LOCK of a relation without a table");
  for (const sql::TableAccess& access : query.plan().tables) {
    const catalog::Table& table = *session.catalog->FindTable(access.table_id);
    const auto has = [&](uint32_t privilege) {
      return session.catalog->HasPrivileges(session.role_id(), table.access(), privilege);
    };
    if (has(catalog::PRIVILEGE_UPDATE) || has(catalog::PRIVILEGE_DELETE) ||
        has(catalog::PRIVILEGE_TRUNCATE) ||
        (mode == TableLockMode::kRowExclusive && has(catalog::PRIVILEGE_INSERT))) {
      continue;
    }
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for table {}",
                     table.name());
  }
  return {};
}

// Returns a plan without steps, for Executor::LockTables().
sql::Plan MakeLockPlan(const sql::Plan& query, TableLockMode mode) {
  sql::Plan plan;
  for (const sql::TableAccess& access : query.tables) {
    plan.tables.push_back(
        {.table_id = access.table_id, .needs_insert = mode == TableLockMode::kRowExclusive});
    if (mode == TableLockMode::kRowShare)
      plan.locked_scans.push_back({.table_id = access.table_id});
  }
  return plan;
}

}  // namespace

Task<Result<CommandTag>> ExecuteLock(SessionContext& session,
                                     const sql::ParsedStatement& statement) {
  const pg_query::LockStmt& lock = statement.node->lock_stmt();
  if (!session.executor.is_in_transaction() ||
      (session.call_depth == 0 && !session.transaction.AcceptsBlockCommands())) {
    co_return MakeError(sqlstate::kNoActiveSqlTransaction,
                        "LOCK TABLE can only be used in transaction blocks");
  }
  const auto mode = static_cast<TableLockMode>(lock.mode() - 1);
  for (const pg_query::Node& relation : lock.relations()) {
    auto compilation = CompileForSession(session, MakeQuery(statement, relation), false, {});
    CO_ASSIGN_OR_RETURN(const CompiledStatementPtr query, co_await compilation);
    CO_RETURN_IF_ERROR(AuthorizeLock(session, *query, mode));
    const sql::Plan plan = MakeLockPlan(query->plan(), mode);
    CO_RETURN_IF_ERROR(
        co_await session.executor.LockTables(plan, query->catalog_version, mode, !lock.nowait()));
  }
  co_return CommandTag{"LOCK TABLE"};
}

}  // namespace kintsugi::coordinator
