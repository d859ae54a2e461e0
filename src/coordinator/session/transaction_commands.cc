#include "coordinator/session/transaction_commands.h"

#include "coordinator/session/setting_commands.h"

namespace kintsugi::coordinator {
namespace {

using State = TransactionBlock::State;

constexpr std::string_view kCharacteristics[] = {"transaction_isolation", "transaction_read_only",
                                                 "transaction_deferrable"};

Status RequireBlock(const SessionContext& session, std::string_view command) {
  if (session.transaction.is_in_block()) return {};
  return MakeError(sqlstate::kNoActiveSqlTransaction, "{} can only be used in transaction blocks",
                   command);
}

Result<CommandTag> ExecuteBegin(SessionContext& session,
                                const pg_query::TransactionStmt& statement) {
  if (session.transaction.is_in_block()) {
    session.SendWarning(sqlstate::kActiveSqlTransaction,
                        "there is already a transaction in progress");
  }
  RETURN_IF_ERROR(SetTransactionOptions(session, statement.options()));
  session.transaction.BeginExplicit();
  return CommandTag{statement.kind() == pg_query::TRANS_STMT_BEGIN ? "BEGIN" : "START TRANSACTION"};
}

Task<Result<CommandTag>> ExecuteEnd(SessionContext& session,
                                    const pg_query::TransactionStmt& statement) {
  const bool is_commit = statement.kind() == pg_query::TRANS_STMT_COMMIT;
  std::vector<std::string> chained_values;
  if (statement.chain()) {
    CO_RETURN_IF_ERROR(
        RequireBlock(session, is_commit ? "COMMIT AND CHAIN" : "ROLLBACK AND CHAIN"));
    for (const std::string_view name : kCharacteristics) {
      chained_values.push_back(
          session.settings.GetAt(session.transaction.GetOutermostSettings(), name));
    }
  } else if (!session.transaction.is_in_block()) {
    session.SendWarning(sqlstate::kNoActiveSqlTransaction, "there is no transaction in progress");
  }
  const bool commits = is_commit && session.transaction.state() != State::kFailed;
  if (commits) {
    CO_RETURN_IF_ERROR(co_await session.transaction.Commit());
  } else {
    session.transaction.Rollback();
    co_await session.executor.WaitForRollback();
  }
  if (statement.chain()) session.transaction.BeginExplicit();
  for (size_t i = 0; i < chained_values.size(); ++i) {
    CO_RETURN_IF_ERROR(ChangeSetting(session, kCharacteristics[i], chained_values[i], true));
  }
  co_return CommandTag{commits ? "COMMIT" : "ROLLBACK"};
}

// Appends the ids of the deferrable constraints that have this name.
Status ResolveConstraints(const sql::Catalogs& catalogs, const pg_query::RangeVar& name,
                          bool requires_deferrable, std::vector<catalog::ObjectId>* ids) {
  bool is_found = false;
  for (const catalog::SchemaId schema_id : catalogs.GetNames().ListSchemaIds(name.schemaname())) {
    for (const catalog::Table& table : catalogs.user.data().tables()) {
      const catalog::Constraint* constraint = catalog::FindConstraint(table, name.relname());
      if (constraint == nullptr || table.schema_id() != schema_id) continue;
      is_found = true;
      if (constraint->is_deferrable()) {
        ids->push_back(constraint->id());
      } else if (requires_deferrable) {
        return MakeError(sqlstate::kWrongObjectType, "constraint \"{}\" is not deferrable",
                         name.relname());
      }
    }
    if (is_found) return {};
  }
  return MakeError(sqlstate::kUndefinedObject, "constraint \"{}\" does not exist", name.relname());
}

}  // namespace

Task<Result<CommandTag>> ExecuteSetConstraints(SessionContext& session,
                                               const pg_query::ConstraintsSetStmt& statement) {
  if (!session.executor.is_in_transaction()) {
    session.SendWarning(sqlstate::kNoActiveSqlTransaction,
                        "SET CONSTRAINTS can only be used in transaction blocks");
  }
  std::vector<catalog::ObjectId> ids;
  for (const pg_query::Node& name : statement.constraints()) {
    CO_RETURN_IF_ERROR(
        ResolveConstraints(session.GetCatalogs(), name.range_var(), statement.deferred(), &ids));
  }
  if (!ids.empty() || statement.constraints().empty()) {
    CO_RETURN_IF_ERROR(co_await session.executor.SetConstraints(ids, statement.deferred()));
  }
  co_return CommandTag{"SET CONSTRAINTS"};
}

Task<Result<CommandTag>> ExecuteTransactionCommand(SessionContext& session,
                                                   const pg_query::TransactionStmt& statement) {
  TransactionBlock& transaction = session.transaction;
  switch (statement.kind()) {
    case pg_query::TRANS_STMT_BEGIN:
    case pg_query::TRANS_STMT_START: {
      co_return ExecuteBegin(session, statement);
    }
    case pg_query::TRANS_STMT_COMMIT:
    case pg_query::TRANS_STMT_ROLLBACK: {
      co_return co_await ExecuteEnd(session, statement);
    }
    case pg_query::TRANS_STMT_SAVEPOINT: {
      CO_RETURN_IF_ERROR(RequireBlock(session, "SAVEPOINT"));
      CO_RETURN_IF_ERROR(transaction.CreateSavepoint(statement.savepoint_name()));
      co_return CommandTag{"SAVEPOINT"};
    }
    case pg_query::TRANS_STMT_RELEASE: {
      CO_RETURN_IF_ERROR(RequireBlock(session, "RELEASE SAVEPOINT"));
      CO_RETURN_IF_ERROR(transaction.ReleaseSavepoint(statement.savepoint_name()));
      co_return CommandTag{"RELEASE"};
    }
    case pg_query::TRANS_STMT_ROLLBACK_TO: {
      CO_RETURN_IF_ERROR(RequireBlock(session, "ROLLBACK TO SAVEPOINT"));
      CO_RETURN_IF_ERROR(co_await transaction.RollBackToSavepoint(statement.savepoint_name()));
      co_return CommandTag{"ROLLBACK"};
    }
    default:
      co_return sql::MakeUnsupportedError("PREPARE TRANSACTION");
  }
}

}  // namespace kintsugi::coordinator
