#include "sql/binder/binder.h"

#include <algorithm>

#include "sql/binder/citext_recorder.h"
#include "sql/binder/view_recorder.h"
#include "sql/binder/write_order.h"
#include "sql/binder/write_target.h"
#include "sql/catalog_types.h"

namespace kintsugi::sql {
namespace {

constexpr size_t kMaxSystemTextDepth = 32;
constexpr size_t kMaxListSize = 1600;
constexpr uint32_t kMaxTreeDepth = 500;

Result<std::vector<const catalog::Column*>> FindCopyColumns(const catalog::Table& table,
                                                            const pg_query::CopyStmt& statement) {
  ASSIGN_OR_RETURN(auto columns, FindColumns(table, GetNames(statement.attlist())));
  const auto generated = std::ranges::find_if(columns, &catalog::Column::has_generation);
  if (generated != columns.end() && !statement.attlist().empty()) {
    return MakeError(sqlstate::kInvalidColumnReference, "column \"{}\" is a generated column",
                     (*generated)->name());
  }
  std::erase_if(columns, [](const catalog::Column* column) { return column->has_generation(); });
  return columns;
}

const pg_query::WithClause* GetWithClause(const pg_query::Node& node) {
  if (node.has_insert_stmt()) return &node.insert_stmt().with_clause();
  if (node.has_update_stmt()) return &node.update_stmt().with_clause();
  if (node.has_delete_stmt()) return &node.delete_stmt().with_clause();
  return &node.select_stmt().with_clause();
}

}  // namespace

Status CheckListSize(size_t size, std::string_view items) {
  if (size <= kMaxListSize) return {};
  return MakeError(sqlstate::kTooManyColumns, "a query can have at most {} {}", kMaxListSize,
                   items);
}

Status CheckTreeDepth(uint32_t depth) {
  if (depth <= kMaxTreeDepth) return {};
  return MakeError(sqlstate::kStatementTooComplex, "statement has more than {} levels of operators",
                   kMaxTreeDepth);
}

Binder::Binder(const BinderOptions& options, StatementContext* context)
    : options_(options), context_(context) {
  if (context->type_scope() == nullptr)
    context->type_scope() = std::make_shared<CatalogTypeScope>(options.names);
  for (const types::Oid type : options.parameter_types) {
    parameter_types_.push_back(type == types::oid::kInvalid ? types::oid::kUnknown : type);
  }
}

Result<BoundQuery> Binder::BindQuery(const pg_query::Node& node, Scope* outer) {
  if (node.has_select_stmt()) return BindSelect(node.select_stmt(), outer);
  if (node.has_insert_stmt()) return BindInsert(node.insert_stmt(), outer);
  if (node.has_update_stmt()) return BindUpdate(node.update_stmt(), outer);
  if (node.has_delete_stmt()) return BindDelete(node.delete_stmt(), outer);
  return MakeUnsupportedError(DescribeNode(node));
}

Result<BoundStatement> Binder::BindStatement(const pg_query::Node& statement) {
  for (const types::Oid type : parameter_types_) {
    if (ResolveTypeOid(options_.names.definitions(), type).oid != type) {
      return MakeUnsupportedError(fmt::format("a parameter of the type with OID {}", type));
    }
  }
  top_level_with_ = GetWithClause(statement);
  Scope root;
  BoundStatement bound;
  if (options_.routine_scope != nullptr) DeclareVariables(&root);
  const size_t declared_parameter_count = parameter_types_.size();
  if (statement.has_merge_stmt()) {
    ASSIGN_OR_RETURN(bound, BindMerge(statement.merge_stmt(), &root));
    return FinishStatement(std::move(bound));
  }
  ASSIGN_OR_RETURN(bound.query, BindQuery(statement, &root));
  if (options_.routine_scope != nullptr) {
    KINTSUGI_CHECK(parameter_types_.size() == declared_parameter_count);
    RETURN_IF_ERROR(CoerceResult(options_.routine_scope->result_types, &bound.query));
  }
  ASSIGN_OR_RETURN(bound.query, ResolveOutputs(std::move(bound.query)));
  if (!statement.has_select_stmt()) {
    bound.write = last_write_;
    bound.command = last_write_->write->command;
    bound.returns_rows = last_write_->write->keeps_order = !bound.query.outputs.empty();
  }
  return FinishStatement(std::move(bound));
}

Result<BoundStatement> Binder::BindCopyFrom(const pg_query::CopyStmt& statement) {
  ASSIGN_OR_RETURN(WriteTarget target, BindWriteTarget(statement.relation(), Command::kInsert));
  ASSIGN_OR_RETURN(target.columns, FindCopyColumns(*target.table, statement));
  BoundStatement bound{.command = Command::kInsert, .returns_rows = false};
  Relation input{.kind = Relation::Kind::kInput};
  input.source = {.kind = RowSource::Kind::kCopyRows, .column_count = target.columns.size()};
  for (const catalog::Column* column : target.columns) {
    const VariableId variable = context_->AddVariable(GetColumnType(*column));
    input.variables.push_back(variable);
    target.action.values[column->id()] = variable;
    bound.query.outputs.push_back({column->name(), context_->MakeReference(variable)});
  }
  target.source = MakeRelation(std::move(input));
  RETURN_IF_ERROR(CompleteInsert(&target));
  Scope scope;
  if (statement.has_where_clause()) {
    ScopeItem& row = scope.items.emplace_back(ScopeItem{.name = target.table->name()});
    for (const catalog::Column& column : target.table->columns()) {
      row.columns.push_back(
          {column.name(), context_->MakeReference(target.action.values[column.id()])});
    }
    ASSIGN_OR_RETURN(ExpressionPtr condition,
                     BindCondition(statement.where_clause(), {&scope, "WHERE"}));
    if (ContainsSubquery(*condition)) return MakeUnsupportedError("a subquery in COPY FROM WHERE");
    if (!GetFreeVariables(*condition).empty()) GetAccess(target.table->id()).needs_select = true;
    // The defaults' calls also run for the rows that the condition rejects.
    if (!step_call_lists_.empty())
      target.source = MakeRelation({.kind = Relation::Kind::kGather, .children = {target.source}});
    target.source = MakeFilter(target.source, {std::move(condition)});
  }
  ASSIGN_OR_RETURN(const BoundQuery write, FinishWrite({}, &scope, &target));
  bound.write = bound.query.relation = write.relation;
  return FinishStatement(std::move(bound));
}

Result<BoundStatement> Binder::BindCopyTo(const pg_query::CopyStmt& statement) {
  if (statement.has_query()) {
    ASSIGN_OR_RETURN(BoundStatement bound, BindStatement(statement.query()));
    if (bound.returns_rows) return bound;
    return MakeError(sqlstate::kFeatureNotSupported, "COPY query must have a RETURNING clause");
  }
  ASSIGN_OR_RETURN(const ScopeItem item, BindNamedRelation(statement.relation(), Scope()));
  if (item.relation->table == nullptr ? FindSystemRelation(statement.relation()) == nullptr
                                      : item.definition->has_query()) {
    return MakeError(sqlstate::kWrongObjectType, "cannot copy from {} \"{}\"",
                     item.definition != nullptr ? "view" : "sequence",
                     statement.relation().relname());
  }
  BoundStatement bound{.query = {item.relation, item.columns}};
  if (!statement.attlist().empty() || item.relation->table != nullptr) {
    if (item.relation->table == nullptr) {
      return MakeUnsupportedError("COPY of some columns of a system relation");
    }
    const catalog::Table& table = *item.relation->table;
    ASSIGN_OR_RETURN(const auto columns, FindCopyColumns(table, statement));
    bound.query.outputs.clear();
    for (const catalog::Column* column : columns) {
      bound.query.outputs.push_back(item.columns[GetColumnIndex(table, column->id())]);
    }
  }
  return FinishStatement(std::move(bound));
}

Result<BoundStatement> Binder::FinishStatement(BoundStatement statement) {
  RETURN_IF_ERROR(CheckTreeDepth(GetDepth(*statement.query.relation)));
  for (const NamedValue& output : statement.query.outputs) {
    if (output.value->type.oid != types::oid::kRecord) continue;
    return MakeUnsupportedError("a composite value as a result column");
  }
  for (const types::Oid type : parameter_types_) {
    statement.parameter_types.emplace_back(type);
    if (type != types::oid::kUnknown) continue;
    return MakeError(sqlstate::kIndeterminateDatatype,
                     "could not determine data type of parameter ${}",
                     statement.parameter_types.size());
  }
  for (const auto& access : accesses_) statement.tables.push_back(access.second);
  statement.modifying_tables = modifying_tables_;
  statement.checked_sequence_ids.assign(checked_sequence_ids_.begin(), checked_sequence_ids_.end());
  statement.has_unconverted_literals = has_unconverted_literals_;
  statement.enum_literals = enum_literals_;
  statement.names = options_.names;
  statement.named_schema_ids = named_schema_ids_;
  statement.has_former_triggers =
      options_.catalog->data().trigger_revision() < catalog::kTriggerRevision;
  statement.select_checks = select_checks_;
  statement.catalog = options_.catalog;
  for (const Relation* scan : ListRelations(statement.query.relation.get())) {
    if (scan->kind == Relation::Kind::kTable) BindIndexExpressions(*scan);
  }
  if (std::ranges::any_of(view_scans_, &Relation::is_locked))
    return MakeUnsupportedError("FOR UPDATE of a view");
  RETURN_IF_ERROR(CheckSequenceCallOrder());
  RETURN_IF_ERROR(CheckLockScans(lock_scans_, statement.query.relation.get(), context_));
  RETURN_IF_ERROR(setting_order_.Check(*context_));
  if (statement.write != nullptr) statement.write->write->is_counted = true;
  context_->ClearSubqueries();
  RETURN_IF_ERROR(HideWriteOrder(*options_.catalog, statement, context_));
  for (const RelationPtr& write : modifying_tables_) RETURN_IF_ERROR(RecordCascadeTriggers(*write));
  if (statement.write != nullptr) RETURN_IF_ERROR(RecordCascadeTriggers(*statement.write));
  context_->user_code.is_run |= !context_->user_code.captured_table_ids.empty();
  return statement;
}

Status Binder::AddLocation(const Status& status, int location) const {
  return system_text_depth_ > 0 ? status : SetErrorLocation(status, options_.query, location);
}

const SystemRelation* Binder::FindSystemRelation(const pg_query::RangeVar& name) const {
  const std::string& schema = name.schemaname();
  return options_.system_catalog->FindRelation(schema.empty() ? "pg_catalog" : schema,
                                               name.relname());
}

void Binder::RecordSchemaUse(std::string_view schema_name) {
  // A view needed the privilege when it was defined.
  if (schema_name.empty() || !open_views_.empty()) return;
  if (const catalog::Schema* schema = options_.names.FindSchema(schema_name))
    named_schema_ids_.insert(schema->id());
}

catalog::ObjectId Binder::FindRelationId(const pg_query::RangeVar& name) {
  if (!name.catalogname().empty() && name.catalogname() != options_.names.path().database_name)
    return 0;
  RecordSchemaUse(name.schemaname());
  return options_.names.FindRelationId(*options_.catalog, name.schemaname(), name.relname());
}

Result<const catalog::Table*> Binder::FindUserTable(const pg_query::RangeVar& name) {
  const std::string& schema = name.schemaname();
  if (!name.catalogname().empty() && name.catalogname() != options_.names.path().database_name) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cross-database references are not implemented: \"{}.{}.{}\"",
                     name.catalogname(), schema, name.relname());
  }
  const catalog::ObjectId id = FindRelationId(name);
  if (const catalog::Table* table = options_.catalog->FindTable(id)) return table;
  if (options_.catalog->FindSequence(id) != nullptr) {
    return MakeError(sqlstate::kWrongObjectType, "cannot change sequence \"{}\"", name.relname());
  }
  if (options_.catalog->FindView(id) != nullptr) {
    return MakeUnsupportedError(fmt::format("writing through the view \"{}\"", name.relname()));
  }
  if (id != 0) return MakeError(sqlstate::kWrongObjectType, "\"{}\" is an index", name.relname());
  const bool is_catalog_name =
      (schema.empty() || schema == "pg_catalog") && name.relname().starts_with("pg_");
  if ((is_catalog_name || schema == "information_schema") && FindSystemRelation(name) == nullptr) {
    return MakeUnsupportedError("the system relation " + name.relname());
  }
  return AddLocation(MakeError(sqlstate::kUndefinedTable, "relation \"{}{}{}\" does not exist",
                               schema, schema.empty() ? "" : ".", name.relname()),
                     name.location());
}

TableAccess& Binder::GetAccess(TableId table_id) {
  TableAccess& access = accesses_[table_id];
  access.table_id = table_id;
  return access;
}

Status Binder::RecordColumnRead(const Expression& value) {
  for (const ExpressionPtr& column : log_count_columns_) {
    if (&*column == &value) return MakeUnsupportedError("the column log_cnt of a sequence");
  }
  ViewRecorder* const recorder = GetViewRecorder();
  if (recorder != nullptr) {
    const pg_query::Node* const node = recorder->SetCurrentNode(nullptr);
    recorder->SetCurrentNode(node);
    if (node != nullptr) options_.citext_recorder->RecordColumnRead(*node, value);
  }
  if (value.kind != Expression::Kind::kVariable) return {};
  const TableId table_id = context_->GetVariable(value.id).table_id;
  if (table_id != 0 && !view_scan_variables_.contains(value.id)) {
    GetAccess(table_id).needs_select = true;
  }
  if (recorder != nullptr) recorder->RecordRead(value.id);
  return {};
}

Result<BoundQuery> Binder::BindSystemQuery(const std::string& text,
                                           const ExpressionList& arguments) {
  KINTSUGI_CHECK(system_text_depth_ < kMaxSystemTextDepth);
  ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery(text));
  Scope root{.macro_arguments = &arguments};
  ++system_text_depth_;
  Result<BoundQuery> query = ResolveOutputs(BindSelect(statements[0].node->select_stmt(), &root));
  --system_text_depth_;
  return query;
}

Result<ExpressionPtr> Binder::BindSystemExpression(std::string_view text,
                                                   const ExpressionList& arguments) {
  KINTSUGI_CHECK(system_text_depth_ < kMaxSystemTextDepth);
  ASSIGN_OR_RETURN(const auto node, ParseExpression(text));
  Scope root{.macro_arguments = &arguments};
  ++system_text_depth_;
  Result<ExpressionPtr> expression = BindExpression(*node, {&root, "function bodies"});
  --system_text_depth_;
  return expression;
}

}  // namespace kintsugi::sql
