#include "coordinator/session/prepare_commands.h"

#include "coordinator/session/compilation.h"
#include "coordinator/session/statement_runner.h"
#include "sql/table_expression.h"
#include "types/functions.h"
#include "types/io.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// Returns `SELECT expression`, whose locations refer to the text of `outer`.
sql::ParsedStatement MakeSelect(const sql::ParsedStatement& outer,
                                const pg_query::Node& expression) {
  auto node = std::make_shared<pg_query::Node>();
  pg_query::SelectStmt& select = *node->mutable_select_stmt();
  select.set_op(pg_query::SETOP_NONE);
  select.set_limit_option(pg_query::LIMIT_OPTION_DEFAULT);
  *select.add_target_list()->mutable_res_target()->mutable_val() = expression;
  return {.node = std::move(node), .query = outer.query, .text = outer.text};
}

Task<Result<types::Value>> EvaluateArgument(SessionContext& session,
                                            const sql::ParsedStatement& outer, int index,
                                            types::Type type) {
  const pg_query::Node& expression = outer.node->execute_stmt().params(index);
  if (expression.a_const().isnull()) co_return types::Value::Null();
  if (expression.a_const().has_sval()) {
    co_return types::ParseText(type, expression.a_const().sval().sval(), session.evaluation);
  }
  auto compilation = CompileForSession(session, MakeSelect(outer, expression), false, {});
  CO_ASSIGN_OR_RETURN(const CompiledStatementPtr query, co_await compilation);
  CO_RETURN_IF_ERROR(CheckNoParameters(*query));
  CO_RETURN_IF_ERROR(AuthorizePlan(session, *query));
  const sql::Plan& plan = query->plan();
  if (!plan.tables.empty() || plan.result_columns.size() != 1) {
    co_return MakeError(sqlstate::kFeatureNotSupported, "cannot use subquery in EXECUTE parameter");
  }
  const types::Type source = plan.result_columns[0].type;
  if (!types::CanCoerce(source.oid, type.oid, types::CoercionContext::kAssignment)) {
    co_return MakeError(sqlstate::kDatatypeMismatch,
                        "parameter ${} of type {} cannot be coerced to the expected type {}",
                        index + 1, types::FormatType(source.oid), types::FormatType(type));
  }
  RowSpool spool(session.context);
  const std::span<const types::Value> no_parameters;
  CO_ASSIGN_OR_RETURN(
      const uint64_t row_count,
      co_await session.executor.Execute(plan, query->catalog_version, no_parameters, spool));
  if (row_count != 1) {
    co_return sql::MakeUnsupportedError("a set-returning function in an EXECUTE parameter");
  }
  CO_ASSIGN_OR_RETURN(const RowBatch batch, co_await spool.ReadBatch(0));
  types::ValueView value;
  if (!types::RowReader(batch.rows).ReadValue(&value)) co_return MakeMalformedRowError();
  if (value.is_null()) co_return types::Value::Null();
  co_return types::EvaluateCast(value, source, type, types::CoercionContext::kAssignment,
                                session.evaluation);
}

}  // namespace

Task<Result<CommandTag>> ExecutePrepare(SessionContext& session,
                                        const sql::ParsedStatement& parsed) {
  const pg_query::PrepareStmt& statement = parsed.node->prepare_stmt();
  std::vector<types::Oid> parameter_types;
  for (const pg_query::Node& node : statement.argtypes()) {
    CO_ASSIGN_OR_RETURN(const types::Type type,
                        sql::ResolveTypeName(node.type_name(), session.GetCatalogs().GetNames()));
    if (type.domain != types::oid::kInvalid)
      co_return sql::MakeUnsupportedError("a parameter of a domain");
    parameter_types.push_back(type.oid);
  }
  auto compilation = PrepareInSessionContext(session, GetInnerStatement(parsed, statement.query()),
                                             parameter_types);
  CO_ASSIGN_OR_RETURN(PreparedStatement prepared, co_await compilation);
  if (prepared.compiled->kind != CompiledStatement::Kind::kPlan) {
    co_return sql::MakeUnsupportedError(sql::DescribeNode(statement.query()));
  }
  CO_RETURN_IF_ERROR(
      session.prepared_statements.Add(statement.name(), std::move(prepared), session.memory));
  co_return CommandTag{"PREPARE"};
}

Task<Result<CommandTag>> ExecutePrepared(SessionContext& session,
                                         const sql::ParsedStatement& parsed, ResultWriter& writer) {
  const pg_query::ExecuteStmt& statement = parsed.node->execute_stmt();
  CO_ASSIGN_OR_RETURN(const auto prepared, session.prepared_statements.Find(statement.name()));
  CO_RETURN_IF_ERROR(co_await Revalidate(session, *prepared));
  const CompiledStatementPtr compiled = prepared->compiled;
  if (compiled->kind != CompiledStatement::Kind::kPlan) {
    co_return sql::MakeUnsupportedError("EXECUTE of a utility statement");
  }
  const std::vector<types::Type>& parameter_types = compiled->plan().parameter_types;
  if (!parameter_types.empty() &&
      std::cmp_not_equal(statement.params_size(), parameter_types.size())) {
    co_return MakeError(sqlstate::kSyntaxError,
                        "wrong number of parameters for prepared statement \"{}\"",
                        statement.name());
  }
  std::vector<types::Value> parameters;
  SessionMemory::Charge charge;
  size_t size_bytes = 0;
  for (size_t i = 0; i < parameter_types.size(); ++i) {
    CO_ASSIGN_OR_RETURN(types::Value value,
                        co_await EvaluateArgument(session, parsed, i, parameter_types[i]));
    size_bytes += value.view().bytes().size();
    charge = {session.memory, size_bytes};
    CO_RETURN_IF_ERROR(session.memory->CheckLimits());
    parameters.push_back(std::move(value));
  }
  co_return co_await RunStatement(session, *compiled, parameters, writer);
}

Result<CommandTag> ExecuteDeallocate(SessionContext& session,
                                     const pg_query::DeallocateStmt& statement) {
  if (statement.name().empty()) {
    session.prepared_statements.RemoveNamed();
    return CommandTag{"DEALLOCATE ALL"};
  }
  RETURN_IF_ERROR(session.prepared_statements.Find(statement.name()).status());
  session.prepared_statements.Remove(statement.name());
  return CommandTag{"DEALLOCATE"};
}

}  // namespace kintsugi::coordinator
