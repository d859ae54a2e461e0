#include "coordinator/session/create_table_as.h"

#include <algorithm>

#include "coordinator/session/compilation.h"
#include "coordinator/session/session.h"
#include "coordinator/session/statement_runner.h"

namespace kintsugi::coordinator {
namespace {

sql::ParsedStatement MakeStatement(const sql::ParsedStatement& outer, pg_query::Node node) {
  sql::ParsedStatement statement = outer;
  statement.node = std::make_shared<pg_query::Node>(std::move(node));
  return statement;
}

Result<pg_query::Node> MakeCreation(const pg_query::CreateTableAsStmt& statement,
                                    const sql::Plan& query) {
  const std::vector<std::string> names = sql::GetNames(statement.into().col_names());
  if (names.size() > query.result_columns.size())
    return MakeError(sqlstate::kSyntaxError, "too many column names were specified");
  pg_query::Node node;
  pg_query::CreateStmt& creation = *node.mutable_create_stmt();
  *creation.mutable_relation() = statement.into().rel();
  *creation.mutable_options() = statement.into().options();
  for (size_t i = 0; i < query.result_columns.size(); ++i) {
    const types::Type type = query.result_columns[i].type;
    pg_query::ColumnDef& column = *creation.add_table_elts()->mutable_column_def();
    column.set_colname(i < names.size() ? names[i] : query.result_columns[i].name);
    column.mutable_type_name()->set_type_oid(type.domain != types::oid::kInvalid ? type.domain
                                                                                 : type.oid);
    column.mutable_type_name()->set_typemod(type.typmod);
  }
  return node;
}

pg_query::Node MakeInsertion(const pg_query::CreateTableAsStmt& statement) {
  pg_query::Node node;
  pg_query::InsertStmt& insertion = *node.mutable_insert_stmt();
  *insertion.mutable_relation() = statement.into().rel();
  *insertion.mutable_select_stmt() = statement.query();
  // Only the outermost WITH may modify data.
  insertion.set_allocated_with_clause(
      insertion.mutable_select_stmt()->mutable_select_stmt()->release_with_clause());
  return node;
}

}  // namespace

catalog::ObjectId FindCreatedRelationId(const SessionContext& session,
                                        const pg_query::RangeVar& name) {
  const std::vector<std::string>& path = session.search_path->schema_names;
  return session.GetCatalogs().GetNames().FindRelationId(
      *session.catalog, name.schemaname().empty() && !path.empty() ? path[0] : name.schemaname(),
      name.relname());
}

Task<Result<CommandTag>> RunStatementPart(SessionContext& session, sql::ParsedStatement part,
                                          ResultWriter& writer) {
  for (int attempt = 1; attempt <= kMaxCompilationAttemptCount; ++attempt) {
    session.UpdateCatalog();
    auto compilation = CompileForSession(session, part, false, {});
    CO_ASSIGN_OR_RETURN(const CompiledStatementPtr compiled, co_await compilation);
    for (const sql::TableAccess& access : compiled->plan().tables) {
      if (!access.needs_select ||
          access.table_id != FindCreatedRelationId(session, part.node->insert_stmt().relation()))
        continue;
      co_return sql::MakeUnsupportedError(
          "CREATE TABLE AS whose table hides a relation of its query");
    }
    const std::span<const types::Value> no_parameters;
    Result<CommandTag> tag = co_await RunStatement(session, *compiled, no_parameters, writer);
    if (!tag.status().HasCode(kCatalogChanged)) co_return tag;
  }
  co_return MakeCatalogContentionError();
}

Task<Result<CommandTag>> ExecuteCreateTableAs(SessionContext& session,
                                              const sql::ParsedStatement& parsed,
                                              ResultWriter& writer) {
  const pg_query::CreateTableAsStmt& statement = parsed.node->create_table_as_stmt();

  if (!statement.query().has_select_stmt())
    co_return sql::MakeUnsupportedError("CREATE TABLE AS EXECUTE");
  if (statement.into().on_commit() != pg_query::ONCOMMIT_NOOP ||
      !statement.into().access_method().empty() || !statement.into().table_space_name().empty()) {
    co_return sql::MakeUnsupportedError("CREATE TABLE AS with USING, ON COMMIT or TABLESPACE");
  }
  CO_RETURN_IF_ERROR(session.CheckWritable("CREATE TABLE AS"));
  auto compilation =
      CompileForSession(session, MakeStatement(parsed, statement.query()), false, {});
  CO_ASSIGN_OR_RETURN(const CompiledStatementPtr query, co_await compilation);
  if (!query->plan().parameter_types.empty())
    co_return sql::MakeUnsupportedError("a parameter in CREATE TABLE AS");
  CO_ASSIGN_OR_RETURN(pg_query::Node creation, MakeCreation(statement, query->plan()));
  const bool is_skipped =
      statement.if_not_exists() && FindCreatedRelationId(session, statement.into().rel()) != 0;
  // The rows must not go into a table that another session creates meanwhile.
  creation.mutable_create_stmt()->set_if_not_exists(is_skipped);
  const bool inserts = !is_skipped && !statement.into().skip_data();
  const bool owns_transaction = inserts && !session.executor.is_in_transaction();
  if (owns_transaction) session.transaction.BeginImplicit();
  auto part = RunStatementPart(session, MakeStatement(parsed, std::move(creation)), writer);
  CO_ASSIGN_OR_RETURN(CommandTag tag, co_await part);
  if (!inserts) co_return CommandTag{"CREATE TABLE AS"};
  auto insertion =
      RunStatementPart(session, MakeStatement(parsed, MakeInsertion(statement)), writer);
  CO_ASSIGN_OR_RETURN(tag, co_await insertion);
  if (owns_transaction) CO_RETURN_IF_ERROR(co_await session.transaction.Commit());
  co_return MakePlanTag(sql::Command::kSelect, tag.row_count.value_or(0));
}

}  // namespace kintsugi::coordinator
