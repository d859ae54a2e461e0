#include "coordinator/session/lock_commands.h"

#include "coordinator/session/compilation.h"
#include "coordinator/session/statement_runner.h"

namespace kintsugi::coordinator {
namespace {

constexpr int kAccessShareMode = 1;

// Returns SELECT FROM relation, which has the locks and the privileges of LOCK.
sql::ParsedStatement MakeQuery(const sql::ParsedStatement& statement,
                               const pg_query::Node& relation) {
  auto node = std::make_shared<pg_query::Node>();
  node->mutable_select_stmt()->set_op(pg_query::SETOP_NONE);
  *node->mutable_select_stmt()->add_from_clause() = relation;
  return {.node = std::move(node), .query = statement.query, .text = statement.text};
}

}  // namespace

Task<Result<CommandTag>> ExecuteLock(SessionContext& session, const sql::ParsedStatement& statement,
                                     ResultWriter& writer) {
  const pg_query::LockStmt& lock = statement.node->lock_stmt();
  if (session.transaction.state() == TransactionBlock::State::kNone) {
    co_return MakeError(sqlstate::kNoActiveSqlTransaction,
                        "LOCK TABLE can only be used in transaction blocks");
  }
  if (lock.mode() != kAccessShareMode || lock.nowait() ||
      !session.settings.effective().is_repeatable_read) {
    co_return sql::MakeUnsupportedError(
        "LOCK TABLE, except IN ACCESS SHARE MODE under REPEATABLE READ and without NOWAIT,");
  }
  for (const pg_query::Node& relation : lock.relations()) {
    auto compilation = CompileForSession(session, MakeQuery(statement, relation), false, {});
    CO_ASSIGN_OR_RETURN(const CompiledStatementPtr query, co_await compilation);
    CO_RETURN_IF_ERROR(AuthorizePlan(session, *query));
    sql::Plan plan{.tables = query->plan().tables};
    plan.steps.push_back({.sql = "SELECT 1", .column_count = 1});
    auto execution = session.executor.Execute(plan, query->catalog_version, {}, writer);
    const Result<uint64_t> result = co_await execution;
    CO_RETURN_IF_ERROR(result.status());
  }
  co_return CommandTag{"LOCK TABLE"};
}

}  // namespace kintsugi::coordinator
