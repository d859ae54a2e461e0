#include "coordinator/session/compiled_statement.h"

#include "catalog/functions.h"
#include "common/memory_account.h"
#include "common/work_meter.h"
#include "coordinator/session/table_accesses.h"
#include "coordinator/system/system_catalog.h"
#include "sql/catalog_types.h"
#include "sql/compiler.h"
#include "sql/explained_statement.h"
#include "sql/planner/explain.h"

namespace kintsugi::coordinator {
namespace {

using Kind = CompiledStatement::Kind;

std::string_view GetWriteName(const sql::Plan& plan) {
  if (plan.analysis != nullptr) return GetWriteName(plan.analysis->plan);
  std::string_view name;
  for (const sql::Step& step : plan.steps) {
    if (step.IsWrite()) {
      return plan.command == sql::Command::kInsert   ? "INSERT"
             : plan.command == sql::Command::kUpdate ? "UPDATE"
             : plan.command == sql::Command::kDelete ? "DELETE"
             : plan.command == sql::Command::kMerge  ? "MERGE"
                                                     : "SELECT";
    }
    if (step.locks_rows) name = "SELECT FOR UPDATE";
    if (step.route == sql::Route::kNextSequenceValue) name = "nextval()";
  }
  return name;
}

std::shared_ptr<CompiledStatement> MakeStatement(Kind kind, const sql::ParsedStatement& parsed,
                                                 bool is_whole_query, sql::StatementTemplate body,
                                                 const sql::Catalogs& catalogs) {
  auto statement = std::make_shared<CompiledStatement>();
  statement->kind = kind;
  statement->parsed = parsed;
  statement->is_whole_query = is_whole_query;
  statement->catalog_version = catalogs.user.version();
  statement->search_path_key = catalogs.search_path.key;
  statement->body = std::move(body);
  statement->write_name = GetWriteName(statement->plan());
  for (const sql::Step& step : statement->plan().steps) {
    statement->calls_routine |= step.route == sql::Route::kRoutine;
  }
  return statement;
}

Status CheckSequencePrivileges(const sql::Plan& plan, const catalog::Catalog& catalog,
                               catalog::RoleId role_id) {
  for (const uint32_t sequence_id : plan.checked_sequence_ids) {
    const catalog::Sequence* sequence = catalog.FindSequence(sequence_id);
    if (sequence == nullptr ||
        catalog.HasPrivileges(role_id, sequence->access(), catalog::PRIVILEGE_USAGE) ||
        catalog.HasPrivileges(role_id, sequence->access(), catalog::PRIVILEGE_UPDATE)) {
      continue;
    }
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for sequence {}",
                     sequence->name());
  }
  return {};
}

Status CheckSelectPrivilege(const catalog::Catalog& catalog, uint32_t relation_id,
                            catalog::RoleId role_id) {
  const auto check = [&](std::string_view kind, const auto& relation) -> Status {
    if (catalog.HasPrivileges(role_id, relation.access(), catalog::PRIVILEGE_SELECT)) return {};
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for {} {}", kind,
                     relation.name());
  };
  if (const catalog::Table* view = catalog.FindView(relation_id)) return check("view", *view);
  if (const catalog::Table* table = catalog.FindTable(relation_id)) return check("table", *table);
  return check("sequence", *catalog.FindSequence(relation_id));
}

}  // namespace

bool CompiledStatement::IsTransactionExit() const {
  if (kind != Kind::kUtility) return kind == Kind::kEmpty;
  if (!parsed.node->has_transaction_stmt()) return false;
  const pg_query::TransactionStmtKind command = parsed.node->transaction_stmt().kind();
  return command == pg_query::TRANS_STMT_COMMIT || command == pg_query::TRANS_STMT_ROLLBACK ||
         command == pg_query::TRANS_STMT_ROLLBACK_TO;
}

sql::ParsedStatement GetInnerStatement(const sql::ParsedStatement& outer,
                                       const pg_query::Node& node) {
  return {.node = {outer.node, &node}, .query = outer.query, .text = outer.text};
}

Result<CompiledStatementPtr> CompileStatement(const sql::ParsedStatement& parsed,
                                              bool is_whole_query,
                                              std::span<const types::Oid> parameter_types,
                                              const sql::Catalogs& catalogs, uint64_t work_budget,
                                              const types::EvaluationContext* preparation_context) {
  for (const types::Oid type : parameter_types) {
    if (type != types::oid::kInvalid &&
        sql::ResolveTypeOid(catalogs.user.definitions(), type).oid != type) {
      return sql::MakeUnsupportedError(fmt::format("the parameter type with OID {}", type));
    }
  }

  sql::StatementTemplate body;
  Kind kind = parsed.node == nullptr ? Kind::kEmpty : Kind::kUtility;
  if (kind == Kind::kUtility && parsed.node->has_explain_stmt()) {
    kind = Kind::kPlan;
    ASSIGN_OR_RETURN(sql::ExplainedStatement explained, RunWithLimits(work_budget, [&] {
                       return sql::CompileExplainedStatement(parsed, catalogs, parameter_types,
                                                             preparation_context);
                     }));
    ASSIGN_OR_RETURN(explained.table_accesses, ListTableAccesses(explained.plan, catalogs.user));
    body.plan = sql::MakeExplainPlan(std::move(explained), catalogs.user);
  } else if (kind == Kind::kUtility && sql::IsPlannable(*parsed.node)) {
    kind = Kind::kPlan;
    ASSIGN_OR_RETURN(body.plan, RunWithLimits(work_budget, [&] {
                       return sql::Compile(parsed, catalogs, parameter_types, preparation_context);
                     }));
  } else if (kind == Kind::kUtility && parsed.node->has_declare_cursor_stmt()) {
    kind = Kind::kCursor;
    const auto query = GetInnerStatement(parsed, parsed.node->declare_cursor_stmt().query());
    ASSIGN_OR_RETURN(body.plan, RunWithLimits(work_budget, [&] {
                       return sql::Compile(query, catalogs, parameter_types);
                     }));
  } else {
    for (const types::Oid type : parameter_types) {
      body.plan.parameter_types.emplace_back(type == types::oid::kInvalid ? types::oid::kText
                                                                          : type);
    }
  }
  const auto statement = MakeStatement(kind, parsed, is_whole_query, std::move(body), catalogs);
  if (kind == Kind::kPlan && parsed.routine_scope != nullptr) {
    ASSIGN_OR_RETURN(
        statement->direct_expression, RunWithLimits(work_budget, [&] {
          return Result<std::shared_ptr<const sql::Expression>>(
              sql::CompileDirectExpression(parsed, statement->plan(), catalogs, parameter_types));
        }));
  }
  return CompiledStatementPtr(statement);
}

Result<CompiledStatementPtr> CompileLiteralTemplate(const sql::ParsedStatement& parsed,
                                                    const sql::LiteralScan& scan,
                                                    const sql::Catalogs& catalogs,
                                                    uint64_t work_budget) {
  ASSIGN_OR_RETURN(sql::StatementTemplate body, RunWithLimits(work_budget, [&] {
                     return sql::CompileTemplate(parsed, scan, catalogs);
                   }));
  return CompiledStatementPtr(MakeStatement(Kind::kPlan, parsed, false, std::move(body), catalogs));
}

Result<CompiledStatementPtr> CompileCopy(const sql::ParsedStatement& parsed,
                                         const sql::Catalogs& catalogs, uint64_t work_budget) {
  const auto compile =
      parsed.node->copy_stmt().is_from() ? sql::CompileCopyFrom : sql::CompileCopyTo;
  sql::StatementTemplate body;
  ASSIGN_OR_RETURN(body.plan,
                   RunWithLimits(work_budget, [&] { return compile(parsed, catalogs); }));
  return CompiledStatementPtr(MakeStatement(Kind::kPlan, parsed, false, std::move(body), catalogs));
}

Status CheckPrivileges(const CompiledStatement& statement, const catalog::Catalog& catalog,
                       catalog::RoleId role_id) {
  if (statement.authorized_role_id == role_id) return {};
  for (const catalog::SchemaId id : statement.plan().named_schema_ids) {
    const catalog::Schema& schema = *catalog::FindSchema(catalog.data(), id);
    if (catalog.HasPrivileges(role_id, catalog::GetSchemaAccess(catalog.data(), schema),
                              catalog::PRIVILEGE_USAGE))
      continue;
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for schema {}",
                     schema.name());
  }
  for (const sql::SelectCheck& check : statement.plan().select_checks) {
    RETURN_IF_ERROR(CheckSelectPrivilege(catalog, check.relation_id,
                                         check.role_id != 0 ? check.role_id : role_id));
  }
  for (const sql::TableAccess& access : statement.plan().tables) {
    const catalog::Table* table = catalog.FindTable(access.table_id);
    KINTSUGI_CHECK(table != nullptr);
    const uint32_t privileges = (access.needs_select ? catalog::PRIVILEGE_SELECT : 0) |
                                (access.needs_insert ? catalog::PRIVILEGE_INSERT : 0) |
                                (access.needs_update ? catalog::PRIVILEGE_UPDATE : 0) |
                                (access.needs_delete ? catalog::PRIVILEGE_DELETE : 0);
    if (!catalog.HasPrivileges(role_id, table->access(), privileges)) {
      return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for table {}",
                       table->name());
    }
  }
  for (const catalog::ObjectId id : statement.plan().user_code.function_ids) {
    const catalog::Function& function = *catalog::FindFunction(catalog.data(), id);
    if (catalog.HasPrivileges(role_id, function.access(), catalog::PRIVILEGE_EXECUTE)) continue;
    return MakeError(sqlstate::kInsufficientPrivilege, "permission denied for function {}",
                     function.name());
  }
  RETURN_IF_ERROR(CheckSequencePrivileges(statement.plan(), catalog, role_id));
  statement.authorized_role_id = role_id;
  return {};
}

}  // namespace kintsugi::coordinator
