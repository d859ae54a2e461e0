#include "sql/compiler.h"

#include "sql/explained_statement.h"
#include "sql/former_rules.h"
#include "sql/generator/sql_generator.h"
#include "sql/index_maintenance.h"
#include "sql/index_zones.h"
#include "sql/planner/distributor.h"
#include "sql/planner/explain.h"
#include "sql/planner/index_lookups.h"
#include "sql/planner/locking_queries.h"
#include "sql/planner/normalize.h"
#include "sql/planner/read_settings.h"
#include "sql/planner/routine_calls.h"
#include "sql/planner/row_changes.h"
#include "sql/planner/row_locks.h"
#include "sql/planner/step_builder.h"
#include "sql/statement_compiler.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

// Plans have no costs, so COSTS changes nothing.
Result<ExplainOptions> ReadExplainOptions(const NodeList& options) {
  ExplainOptions result;
  std::string analysis_option_name;
  for (const pg_query::Node& node : options) {
    const pg_query::DefElem& option = node.def_elem();
    if (option.defname() == "format") {
      if (option.arg().string().sval() == "text") continue;
      return MakeUnsupportedError("EXPLAIN in a format other than text");
    }
    ASSIGN_OR_RETURN(const bool is_set, ReadBooleanOption(option));
    if (option.defname() == "verbose") {
      result.is_verbose = is_set;
    } else if (option.defname() == "analyze") {
      result.analyzes = is_set;
    } else if (option.defname() == "timing" || option.defname() == "summary") {
      (option.defname() == "timing" ? result.shows_timing : result.shows_summary) = is_set;
      if (is_set) analysis_option_name = option.defname();
    } else if (option.defname() != "costs" && is_set) {
      return MakeUnsupportedError("the EXPLAIN option " + option.defname());
    }
  }
  if (result.analyzes || analysis_option_name.empty()) return result;
  return MakeUnsupportedError("the EXPLAIN option " + analysis_option_name + " without ANALYZE");
}

std::vector<ResultColumn> DescribeColumns(const BoundQuery& query,
                                          const StatementContext& context) {
  std::vector<ResultColumn> columns;
  for (const NamedValue& output : query.outputs) {
    const Variable& variable = context.GetVariable(output.value->id);
    columns.push_back({output.name, variable.type, variable.table_id, variable.column_id});
    if (variable.view_id == 0) continue;
    columns.back().table_id = variable.view_id;
    columns.back().column_id = variable.view_column_id;
  }
  return columns;
}

std::vector<Relation*> ListFinalChecks(const BoundStatement& statement) {
  std::vector<Relation*> checks;
  const auto add_checks = [&](const RelationPtr& write) {
    for (const RelationPtr& check : write->write->final_checks) checks.push_back(check.get());
  };
  for (const RelationPtr& write : statement.modifying_tables) add_checks(write);
  if (statement.write != nullptr) add_checks(statement.write);
  return checks;
}

// Returns the plan without its steps.
Plan DescribeStatement(const BoundStatement& statement, const StatementContext& context) {
  return {.command = statement.command,
          .parameter_types = statement.parameter_types,
          .returns_rows = statement.returns_rows,
          .result_columns = DescribeColumns(statement.query, context),
          .tables = statement.tables,
          .checked_sequence_ids = statement.checked_sequence_ids,
          .has_unconverted_literals = statement.has_unconverted_literals,
          .enum_literals = statement.enum_literals,
          .named_schema_ids = statement.named_schema_ids,
          .select_checks = statement.select_checks,
          .user_code = context.user_code};
}

Status DescribeWrite(const Relation& write, const BoundStatement& statement, StepBuilder* builder,
                     Plan* plan) {
  AddIndexZones(write, statement.names, &plan->index_zones);
  AddForeignKeyScans(write, *statement.catalog, &plan->locked_scans);
  const WriteAction& action = *write.write;
  const bool is_insert = action.command == Command::kInsert;
  if (is_insert && (!action.conflict || action.conflict->assignments.empty())) return {};
  for (const catalog::Table* table : action.cascade_targets) {
    plan->row_changes.push_back({.table_id = table->id(), .is_counted = action.is_counted});
    // The cascade needs the table's lock, but no privilege. That of a reference write is separate.
    if (write.table->kind() != catalog::TABLE_REFERENCE &&
        std::ranges::count(plan->tables, table->id(), &TableAccess::table_id) == 0) {
      plan->tables.push_back({.table_id = table->id()});
    }
  }
  plan->row_changes.push_back({.table_id = write.table->id(), .is_counted = action.is_counted});
  if (is_insert) return {};
  for (const auto& [column_id, keys] : FindChangedValues(write)) {
    for (const ShardKey& key : keys) {
      ASSIGN_OR_RETURN(ValueSource source, builder->GetValueSource(key.value));
      plan->row_changes.back().values[column_id].push_back({std::move(source), key.is_array});
    }
  }
  return {};
}

Result<Plan> PlanPreparedStatement(const BoundStatement& statement, StatementContext* context) {
  Result<Plan> plan = PlanStatement(statement, context);
  const Status status = plan.status();
  if (status.ok() || !status.error().sqlstate.starts_with("22")) return plan;
  Plan failure = DescribeStatement(statement, *context);
  std::string sql = "SELECT " + RenderRaise(status.error().sqlstate, status.error().message);
  for (size_t i = 0; i < failure.result_columns.size(); ++i) sql += ", NULL";
  failure.steps = {{.sql = std::move(sql), .column_count = failure.result_columns.size() + 1}};
  return failure;
}

// `node` is a part of `statement`.
Result<Plan> CompileNode(const pg_query::Node& node, const ParsedStatement& statement,
                         const Catalogs& catalogs, std::span<const types::Oid> parameter_types,
                         const types::EvaluationContext* preparation_context) {
  BinderOptions options = MakeBinderOptions(statement, catalogs);
  options.parameter_types = parameter_types;
  options.literal_context = preparation_context;
  StatementContext context;
  const auto bind = [&] { return Binder(options, &context).BindStatement(node); };
  ASSIGN_OR_RETURN(const BoundStatement bound, bind());
  Result<Plan> plan = preparation_context != nullptr ? PlanPreparedStatement(bound, &context)
                                                     : PlanStatement(bound, &context);
  if (plan.ok()) AddFallback(bind, &context, &*plan);
  return plan;
}

bool ReadsObjectIds(const Relation& relation) {
  const auto is_object_id = [](const Expression& node) {
    return NamesCatalogObject(node.type.oid);
  };
  return (relation.kind == Relation::Kind::kInput &&
          relation.source.kind == RowSource::Kind::kSystemRelation) ||
         std::ranges::any_of(GetExpressions(relation), [&](const Expression* expression) {
           return ContainsNode(*expression, is_object_id);
         });
}

}  // namespace

BinderOptions MakeBinderOptions(const ParsedStatement& statement, const Catalogs& catalogs) {
  return {.query = *statement.query,
          .catalog = &catalogs.user,
          .system_catalog = &catalogs.system,
          .names = catalogs.GetNames(),
          .routine_scope = statement.routine_scope.get()};
}

Result<Plan> PlanStatement(const BoundStatement& statement, StatementContext* context,
                           ExpressionList* template_parameters) {
  Plan plan = DescribeStatement(statement, *context);
  std::vector<VariableId> columns;
  for (const NamedValue& output : statement.query.outputs) {
    if (statement.returns_rows) columns.push_back(output.value->id);
  }
  Relation* result = statement.query.relation.get();
  std::vector<Relation*> roots;
  for (const RelationPtr& write : statement.modifying_tables) roots.push_back(write.get());
  roots.push_back(result);
  const std::vector<Relation*> checks = ListFinalChecks(statement);
  roots.insert(roots.end(), checks.begin(), checks.end());

  Distributor distributor(context,
                          statement.write != nullptr || !statement.modifying_tables.empty());
  // Simplification turns a cast of regtype to oid into a constant.
  plan.reads_object_ids = std::ranges::any_of(roots, [](const Relation* root) {
    return ContainsRelation(*root, ReadsObjectIds, /*enters_steps=*/true);
  });
  for (Relation* root : roots) RETURN_IF_ERROR(SimplifyRelation(root, context));
  for (Relation* root : roots) PushDownConditions(root);
  RETURN_IF_ERROR(RestrictRoutineCalls(roots, context));
  if (statement.command == Command::kSelect) {
    plan.call_order = FindCallOrder(*result);
    plan.setting_names = ListReadSettings(result);
    if (statement.modifying_tables.empty()) plan.locked_scans = ListLockedScans(result, columns);
  }
  // Entries follow the last step, so they do not show the writes of a WITH query.
  const bool requires_unique_row = statement.modifying_tables.empty() &&
                                   statement.catalog != nullptr &&
                                   AddIndexLookups(result, *statement.catalog, context, &plan);
  StepBuilder builder(context, &distributor, &plan);
  if (template_parameters != nullptr) builder.template_parameters() = *template_parameters;
  for (const RelationPtr& write : statement.modifying_tables) {
    RETURN_IF_ERROR(RefuseFormerRules(*write, statement.has_former_triggers));
    RETURN_IF_ERROR(DescribeWrite(*write, statement, &builder, &plan));
    RETURN_IF_ERROR(AddIndexMaintenance(*write, *statement.catalog, &plan));
  }
  if (statement.write != nullptr) {
    RETURN_IF_ERROR(RefuseFormerRules(*statement.write, statement.has_former_triggers));
    RETURN_IF_ERROR(DescribeWrite(*statement.write, statement, &builder, &plan));
    RETURN_IF_ERROR(AddIndexMaintenance(*statement.write, *statement.catalog, &plan));
  }
  std::vector<RelationPtr> early_reads;
  LockingQueryPlanner locking_queries(context, &distributor);
  RETURN_IF_ERROR(locking_queries.DistributeQueries(roots, &early_reads));
  for (Relation* root : roots) RETURN_IF_ERROR(distributor.GatherEarlyReads(root, &early_reads));
  for (Relation* root : roots) RETURN_IF_ERROR(distributor.Distribute(root));
  if (statement.merged_rows != nullptr) {
    RETURN_IF_ERROR(
        locking_queries.NarrowWriteLocks(roots, statement.merged_rows->children[0].get()));
  } else if (statement.write != nullptr && statement.modifying_tables.empty()) {
    RETURN_IF_ERROR(locking_queries.NarrowWriteLocks({statement.write.get()},
                                                     statement.write->children[0].get()));
  }
  RETURN_IF_ERROR(locking_queries.CheckRemainingQueries());
  AddRowLocks(roots, context);
  for (Relation* root : roots) MarkUsedVariables(root, {columns.begin(), columns.end()});
  for (Relation* check : checks) MarkUsedVariables(check, {check->definitions[0].variable});
  locking_queries.MarkComparedColumns();
  for (const RelationPtr& read : early_reads) {
    if (read->is_pruned) RETURN_IF_ERROR(builder.AddSteps(*read));
  }
  for (const RelationPtr& write : statement.modifying_tables) {
    RETURN_IF_ERROR(builder.AddSteps(*write));
  }
  if (!checks.empty() && statement.write != nullptr) {
    RETURN_IF_ERROR(builder.AddSteps(*statement.write));
  }
  for (const Relation* check : checks) RETURN_IF_ERROR(builder.AddSteps(*check));
  RETURN_IF_ERROR(builder.AddResult(*result, columns));
  RETURN_IF_ERROR(CheckMaintenanceOrder(plan));
  plan.is_unique_lookup = requires_unique_row && HasUniqueLookupSteps(plan);
  if (template_parameters != nullptr) *template_parameters = builder.template_parameters();
  return plan;
}

void AddFallback(const std::function<Result<BoundStatement>()>& bind, StatementContext* context,
                 Plan* plan, ExpressionList* template_parameters) {
  if (!std::exchange(context->needs_fallback, false)) return;
  const bool can_restart = !context->limits_after_effects;
  context->is_fallback = true;
  context->user_code = {};
  const Result<BoundStatement> bound = bind();
  if (!bound.ok()) return;
  Result<Plan> fallback = PlanStatement(*bound, context, template_parameters);
  if (!fallback.ok()) return;
  // Without a further step, and unless a pass has objected, it is as good in every run.
  if (can_restart && (context->needs_fallback || fallback->steps.size() > plan->steps.size())) {
    plan->fallback = std::make_shared<const Plan>(*std::move(fallback));
  } else {
    *plan = *std::move(fallback);
  }
}

bool IsPlannable(const pg_query::Node& statement) {
  return statement.has_select_stmt() || statement.has_insert_stmt() ||
         statement.has_update_stmt() || statement.has_delete_stmt() || statement.has_merge_stmt() ||
         statement.has_explain_stmt();
}

Result<Plan> Compile(const ParsedStatement& statement, const Catalogs& catalogs,
                     std::span<const types::Oid> parameter_types,
                     const types::EvaluationContext* preparation_context) {
  if (!statement.node->has_explain_stmt()) {
    return CompileNode(*statement.node, statement, catalogs, parameter_types, preparation_context);
  }
  ASSIGN_OR_RETURN(
      ExplainedStatement explained,
      CompileExplainedStatement(statement, catalogs, parameter_types, preparation_context));
  return MakeExplainPlan(std::move(explained), catalogs.user);
}

Result<ExplainedStatement> CompileExplainedStatement(
    const ParsedStatement& statement, const Catalogs& catalogs,
    std::span<const types::Oid> parameter_types,
    const types::EvaluationContext* preparation_context) {
  const pg_query::ExplainStmt& explain = statement.node->explain_stmt();
  ExplainedStatement result;
  ASSIGN_OR_RETURN(result.options, ReadExplainOptions(explain.options()));
  ASSIGN_OR_RETURN(result.plan, CompileNode(explain.query(), statement, catalogs, parameter_types,
                                            preparation_context));
  return result;
}

Result<Plan> CompileCopyFrom(const ParsedStatement& statement, const Catalogs& catalogs) {
  StatementContext context;
  Binder binder(MakeBinderOptions(statement, catalogs), &context);
  ASSIGN_OR_RETURN(const BoundStatement bound, binder.BindCopyFrom(statement.node->copy_stmt()));
  return PlanStatement(bound, &context);
}

Result<Plan> CompileCopyTo(const ParsedStatement& statement, const Catalogs& catalogs) {
  StatementContext context;
  const BinderOptions options = MakeBinderOptions(statement, catalogs);
  const auto bind = [&] {
    return Binder(options, &context).BindCopyTo(statement.node->copy_stmt());
  };
  ASSIGN_OR_RETURN(const BoundStatement bound, bind());
  ASSIGN_OR_RETURN(Plan plan, PlanStatement(bound, &context));
  AddFallback(bind, &context, &plan);
  return plan;
}

}  // namespace kintsugi::sql
