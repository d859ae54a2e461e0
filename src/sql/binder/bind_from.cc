#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/citext_recorder.h"
#include "sql/binder/view_recorder.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
using pg_query::Node;
namespace oid = types::oid;

constexpr size_t kMaxFromItemCount = 64;
constexpr std::string_view kUnsearchableColumns[] = {
    "proname", "oprname", "relation", "page", "tuple", "virtualxid", "transactionid"};

Status CheckItems(const std::vector<ScopeItem>& items, bool is_in_new_view) {
  if (const auto shared = std::ranges::find_if(items, &ScopeItem::has_shared_name);
      is_in_new_view && shared != items.end()) {
    return MakeSharedNameError(shared->name);
  }
  const auto is_table = [](const ScopeItem& item) { return item.relation != nullptr; };
  const size_t count = std::count_if(items.begin(), items.end(), is_table);
  if (count <= kMaxFromItemCount) return {};
  return MakeError(sqlstate::kStatementTooComplex, "a query can join at most {} tables",
                   kMaxFromItemCount);
}

Result<ExpressionPtr> FindUsingColumn(const ScopeItem& item, const std::string& name,
                                      std::string_view side) {
  Result<ExpressionPtr> column = FindItemColumn(item, name);
  if (!column.ok()) {
    return MakeError(sqlstate::kAmbiguousColumn,
                     "common column name \"{}\" appears more than once in {} table", name, side);
  }
  if (*column != nullptr) return column;
  return MakeError(sqlstate::kUndefinedColumn,
                   "column \"{}\" specified in USING clause does not exist in {} table", name,
                   side);
}

std::vector<std::string> GetCommonColumnNames(const ScopeItem& left, const ScopeItem& right) {
  std::vector<std::string> names;
  for (const NamedValue& column : left.columns) {
    const auto has_name = [&](const NamedValue& other) { return other.name == column.name; };
    if (std::any_of(right.columns.begin(), right.columns.end(), has_name)) {
      names.push_back(column.name);
    }
  }
  return names;
}

bool ReadsItems(const Relation& relation, const std::vector<ScopeItem>& items) {
  const VariableSet variables = GetFreeVariables(relation);
  return std::ranges::any_of(items, [&](const ScopeItem& item) {
    return std::ranges::any_of(item.columns, [&](const NamedValue& column) {
      return Intersects(GetFreeVariables(*column.value), variables);
    });
  });
}

}  // namespace

Result<RelationPtr> Binder::BindFrom(const NodeList& nodes, RelationPtr relation, Scope* scope) {
  for (const Node& node : nodes) {
    Scope lateral{.parent = scope->parent, .items = scope->items};
    ASSIGN_OR_RETURN(FromItem item, BindFromItem(node, &lateral));
    RETURN_IF_ERROR(AppendScopeItems(std::move(item.items), &scope->items));
    RETURN_IF_ERROR(CheckItems(scope->items, GetViewRecorder() != nullptr));
    relation = relation ? MakeJoin(Kind::kInnerJoin, relation, item.relation, {}) : item.relation;
  }
  if (relation == nullptr) relation = MakeEmptyRow();
  scope->input_variables = GetOutputVariables(*relation);
  return relation;
}

Result<Binder::FromItem> Binder::BindFromItem(const Node& node, Scope* lateral) {
  ScopeItem item;
  const pg_query::Alias* alias = nullptr;
  switch (node.node_case()) {
    case Node::kJoinExpr:
      return BindJoin(node.join_expr(), lateral);
    case Node::kRangeVar: {
      ASSIGN_OR_RETURN(item, BindNamedRelation(node.range_var(), *lateral));
      item.name = node.range_var().relname();
      alias = &node.range_var().alias();
      if (item.definition != nullptr && !node.range_var().has_alias())
        item.schema_id = item.definition->schema_id();
      break;
    }
    case Node::kRangeSubselect: {
      const pg_query::RangeSubselect& subquery = node.range_subselect();
      Scope* outer = subquery.lateral() ? lateral : lateral->parent;
      ASSIGN_OR_RETURN(BoundQuery query,
                       ResolveOutputs(BindSelect(subquery.subquery().select_stmt(), outer)));
      item = {.columns = std::move(query.outputs), .relation = query.relation};
      alias = &subquery.alias();
      break;
    }
    case Node::kRangeFunction: {
      ASSIGN_OR_RETURN(item, BindFunctionItem(node.range_function(), lateral));
      alias = &node.range_function().alias();
      break;
    }
    default:
      return MakeUnsupportedError(DescribeNode(node));
  }
  if (!alias->aliasname().empty()) RETURN_IF_ERROR(ApplyAlias(*alias, &item));
  if (ViewRecorder* recorder = item.definition != nullptr ? GetViewRecorder() : nullptr) {
    recorder->RecordSource(node.range_var(), item);
  }
  return FromItem{item.relation, {item}};
}

ScopeItem Binder::MakeTableItem(const catalog::Table& table, Kind kind) {
  ScopeItem item{.name = table.name(), .relation = MakeRelation({.kind = kind, .table = &table})};
  for (const catalog::Column& column : table.columns()) {
    const VariableId variable =
        context_->AddVariable(Variable{GetColumnType(column), table.id(), column.id()});
    item.relation->variables.push_back(variable);
    item.columns.push_back({column.name(), context_->MakeReference(variable)});
    item.field_names.push_back(column.name());
  }
  item.relation->variables.push_back(context_->AddVariable(oid::kInt8));
  return item;
}

Result<ScopeItem> Binder::BindNamedRelation(const pg_query::RangeVar& node, const Scope& scope) {
  if (node.schemaname().empty()) {
    if (const CommonTableEntry* entry = FindCommonTable(scope, node.relname())) {
      return AddLocation(BindCommonTableReference(*entry), node.location());
    }
  }
  if (const SystemRelation* relation = FindSystemRelation(node)) {
    ASSIGN_OR_RETURN(ScopeItem item, BindSystemRelation(*relation));
    if (node.relname() == "pg_settings") setting_order_.RecordScan(item.relation);
    item.is_partial = node.schemaname() != "kintsugi";
    for (const NamedValue& column : item.columns) item.field_names.push_back(column.name);
    return item;
  }
  if (const catalog::ObjectId id = FindRelationId(node)) {
    if (const catalog::Table* view = options_.catalog->FindView(id)) {
      RequireSelectPrivilege(view->id());
      return BindView(*view);
    }
    if (const catalog::Sequence* sequence = options_.catalog->FindSequence(id)) {
      return BindSequence(*sequence);
    }
  }
  ASSIGN_OR_RETURN(const catalog::Table* table, FindUserTable(node));
  if (table->is_unpopulated() && options_.view_recorder == nullptr) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "materialized view \"{}\" has not been populated", table->name());
  }
  // REFRESH has deleted the rows that PostgreSQL would still show.
  if (table->has_materialized_query() && GetAccess(table->id()).needs_insert) {
    return MakeUnsupportedError(
        fmt::format("reading materialized view \"{}\" in its own refresh", table->name()));
  }
  GetAccess(table->id()).needs_select |= open_views_.empty();
  ScopeItem item = MakeTableItem(*table, Kind::kTable);
  item.definition = table;
  if (!open_views_.empty()) {
    RequireSelectPrivilege(table->id());
    view_scans_.push_back(item.relation);
    view_scan_variables_.insert(item.relation->variables.begin(), item.relation->variables.end());
  }
  return item;
}

Result<ScopeItem> Binder::BindSystemRelation(const SystemRelation& relation) {
  if (!relation.query.empty()) {
    ASSIGN_OR_RETURN(BoundQuery query, BindSystemQuery(relation.query, {}));
    KINTSUGI_CHECK(relation.columns.empty() || relation.columns.size() == query.outputs.size());
    for (size_t i = 0; i < relation.columns.size(); ++i) {
      NamedValue& output = query.outputs[i];
      output.name = relation.columns[i].name;
      ASSIGN_OR_RETURN(output.value, CoerceExplicitly(output.value, relation.columns[i].type));
    }
    ASSIGN_OR_RETURN(query, ResolveOutputs(std::move(query)));
    return ScopeItem{.columns = std::move(query.outputs), .relation = query.relation};
  }
  ScopeItem item{.relation = MakeRelation({.kind = Kind::kInput})};
  item.relation->source = {.kind = RowSource::Kind::kSystemRelation,
                           .index = relation.id,
                           .column_count = relation.columns.size()};
  for (const SystemColumn& column : relation.columns) {
    const VariableId variable = context_->AddVariable(column.type);
    item.relation->variables.push_back(variable);
    item.columns.push_back({column.name, context_->MakeReference(variable)});
    if (std::ranges::count(kUnsearchableColumns, column.name) > 0) {
      unsearchable_variables_.insert(variable);
    }
  }
  if (std::ranges::count(relation.columns, "locktype", &SystemColumn::name) != 0) {
    LockScan& scan = lock_scans_.emplace_back();
    for (const NamedValue& column : item.columns) scan[column.value->id] = column.name;
  }
  std::vector<Definition> definitions;
  item.table_oid = context_->MakeReference(
      context_->AddDefinition(MakeInteger(oid::kOid, relation.id), &definitions));
  item.relation = MakeCompute(item.relation, std::move(definitions));
  return item;
}

Status Binder::BindUsing(const pg_query::JoinExpr& node, const std::vector<ScopeItem>& left_items,
                         const std::vector<ScopeItem>& right_items, ScopeItem* join,
                         ExpressionList* conditions) {
  const ScopeItem& left = left_items.back();
  const ScopeItem& right = right_items.back();
  const std::vector<std::string> names =
      node.is_natural() ? GetCommonColumnNames(left, right) : GetNames(node.using_clause());
  for (const std::string& name : names) {
    ExpressionList values(2);
    ASSIGN_OR_RETURN(values[0], FindUsingColumn(left, name, "left"));
    ASSIGN_OR_RETURN(values[1], FindUsingColumn(right, name, "right"));
    if (std::count(names.begin(), names.end(), name) > 1) {
      return MakeError(sqlstate::kDuplicateColumn,
                       "column name \"{}\" appears more than once in USING clause", name);
    }
    ExpressionList merged = values;
    ASSIGN_OR_RETURN(const types::Type type, CoerceToCommonType(&merged, "JOIN/USING"));
    // The operator of USING belongs to no expression.
    ViewRecorder* const recorder = GetViewRecorder();
    const Node* const outer_node =
        recorder != nullptr ? recorder->SetCurrentNode(nullptr) : nullptr;
    ASSIGN_OR_RETURN(conditions->emplace_back(), ApplyOperator("=", values));
    if (recorder != nullptr) recorder->SetCurrentNode(outer_node);
    for (const ExpressionPtr& value : values) RETURN_IF_ERROR(RecordColumnRead(*value));
    const bool prefers_right = node.jointype() == pg_query::JOIN_RIGHT ||
                               (node.jointype() == pg_query::JOIN_INNER &&
                                values[0]->type != type && values[1]->type == type);
    ExpressionPtr value = node.jointype() == pg_query::JOIN_FULL
                              ? MakeExpression(Expression::Kind::kCoalesce, type, merged)
                              : merged[prefers_right ? 1 : 0];
    ASSIGN_OR_RETURN(value, CoerceExplicitly(value, type));
    join->columns.push_back({name, value});
    if (recorder != nullptr) {
      options_.citext_recorder->RecordJoinColumn(node, {name, values[0], values[1], value},
                                                 left_items, right_items);
    }
  }
  for (const ScopeItem* side : {&left, &right}) {
    for (const NamedValue& column : side->columns) {
      if (std::find(names.begin(), names.end(), column.name) == names.end()) {
        join->columns.push_back(column);
      }
    }
  }
  return {};
}

Result<Binder::FromItem> Binder::BindJoin(const pg_query::JoinExpr& node, Scope* lateral) {
  RETURN_IF_ERROR(CheckHandledFields(
      node, {"jointype", "is_natural", "larg", "rarg", "using_clause", "quals", "alias"}));
  ASSIGN_OR_RETURN(FromItem left, BindFromItem(node.larg(), lateral));
  const size_t lateral_item_count = lateral->items.size();
  lateral->items.insert(lateral->items.end(), left.items.begin(), left.items.end());
  ASSIGN_OR_RETURN(FromItem right, BindFromItem(node.rarg(), lateral));
  lateral->items.resize(lateral_item_count);

  const bool is_left_nullable =
      node.jointype() == pg_query::JOIN_RIGHT || node.jointype() == pg_query::JOIN_FULL;
  const bool is_right_nullable =
      node.jointype() == pg_query::JOIN_LEFT || node.jointype() == pg_query::JOIN_FULL;
  if (is_left_nullable &&
      Intersects(GetFreeVariables(*right.relation), GetOutputVariables(*left.relation))) {
    return MakeError(sqlstate::kInvalidColumnReference,
                     "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
  }
  ScopeItem join;
  ExpressionList conditions;
  RETURN_IF_ERROR(BindUsing(node, left.items, right.items, &join, &conditions));
  for (ScopeItem& item : left.items) item.is_nullable |= is_left_nullable;
  for (ScopeItem& item : right.items) item.is_nullable |= is_right_nullable;
  Scope scope{.parent = lateral->parent, .items = std::move(left.items)};
  RETURN_IF_ERROR(AppendScopeItems(std::move(right.items), &scope.items));
  RETURN_IF_ERROR(CheckItems(scope.items, GetViewRecorder() != nullptr));

  if (node.jointype() == pg_query::JOIN_RIGHT) std::swap(left.relation, right.relation);
  Kind kind = is_left_nullable || is_right_nullable ? Kind::kLeftJoin : Kind::kInnerJoin;
  if (node.jointype() == pg_query::JOIN_FULL) kind = Kind::kFullJoin;
  FromItem result{MakeJoin(kind, left.relation, right.relation, std::move(conditions))};
  if (node.has_quals()) {
    scope.input_variables = GetOutputVariables(*result.relation);
    ASSIGN_OR_RETURN(result.relation->conditions.emplace_back(),
                     BindCondition(node.quals(), {&scope, "JOIN/ON"}));
  }
  if (node.has_alias() && GetViewRecorder() != nullptr) {
    options_.citext_recorder->RecordAliasedJoin(node, join, scope.items,
                                                ReadsItems(*result.relation, lateral->items));
  }
  for (ScopeItem& item : scope.items) {
    item.has_visible_columns = false;
    if (node.has_alias()) item.name.clear();
  }
  // The aliases are positional, and a table of the join may gain or lose columns.
  if (options_.view_recorder != nullptr && !node.alias().colnames().empty()) {
    return MakeUnsupportedError("a join with column aliases in a view");
  }
  if (node.has_alias()) RETURN_IF_ERROR(ApplyAlias(node.alias(), &join));
  result.items = std::move(scope.items);
  result.items.push_back(std::move(join));
  return result;
}

ScopeItem Binder::MakeFunctionItem(const ExpressionPtr& call, VariableId result) {
  const types::Function& function = *call->call.function;
  ScopeItem item{.name = function.name,
                 .is_scalar = function.output_columns.size() <= 1,
                 .relation = MakeRelation({.kind = Kind::kFunction, .function = call})};
  std::vector<types::OutputColumn> columns = function.output_columns;
  if (columns.empty()) columns.push_back({"", call->type.oid});
  for (const types::OutputColumn& column : columns) {
    const VariableId variable =
        result != 0 ? result : context_->AddVariable(column.type, call->arguments);
    item.relation->variables.push_back(variable);
    item.columns.push_back({column.name, context_->MakeReference(variable)});
  }
  item.relation->variables.push_back(context_->AddVariable(oid::kInt8));
  return item;
}

Status Binder::BindTableFunction(const Node& node, Scope* lateral,
                                 std::vector<ScopeItem>* functions) {
  const Clause clause{lateral, "functions in FROM"};
  const pg_query::FuncCall& call = node.func_call();
  const std::string name = GetResultColumnName(node, {}, options_.names);
  const auto overloads = types::FindFunctions(name);
  const bool is_plain_call =
      node.has_func_call() && CheckHandledFields(call, {"funcname", "args", "funcformat"}).ok();
  if (is_plain_call && !overloads.empty() &&
      overloads[0]->kind == types::FunctionKind::kSetReturning) {
    ASSIGN_OR_RETURN(const ExpressionList arguments, BindList(call.args(), clause));
    // unnest(a, b) is ROWS FROM (unnest(a), unnest(b)).
    const bool is_split = name == "unnest" && arguments.size() > 1;
    for (size_t i = 0; i < (is_split ? arguments.size() : 1); ++i) {
      ASSIGN_OR_RETURN(
          const ExpressionPtr function,
          AddLocation(ApplyFunction(name, is_split ? ExpressionList(1, arguments[i]) : arguments),
                      call.location()));
      functions->push_back(MakeFunctionItem(function));
    }
    return {};
  }

  ScopeItem& item = functions->emplace_back(ScopeItem{.name = name, .is_scalar = true});
  if (is_plain_call) {
    ASSIGN_OR_RETURN(ExpressionList arguments, BindArguments(call, clause));
    ASSIGN_OR_RETURN(const SystemFunction* routine, ResolveSystemFunction(call, &arguments));
    ASSIGN_OR_RETURN(const catalog::Function* function,
                     routine == nullptr ? ResolveUserFunction(call, &arguments) : nullptr);
    if (function != nullptr) {
      ASSIGN_OR_RETURN(item, BindUserTableFunction(*function, std::move(arguments), *lateral));
      return {};
    }
    if (routine != nullptr && routine->returns_set && !routine->expression.empty()) {
      // The macro's expression is an array of its rows.
      ASSIGN_OR_RETURN(ExpressionPtr rows, BindSystemExpression(routine->expression, arguments));
      ASSIGN_OR_RETURN(rows, ApplyFunction("unnest", {rows}));
      item = MakeFunctionItem(rows);
      item.name = name;
      item.columns[0].name = routine->result_columns[0].name;
      return {};
    }
    if (routine != nullptr && routine->expression.empty() && routine->host_function.empty()) {
      std::vector<VariableId> results;
      for (const SystemColumn& column : routine->result_columns) {
        results.push_back(context_->AddVariable(column.type));
        item.columns.push_back({column.name, context_->MakeReference(results.back())});
      }
      item.is_scalar = results.size() == 1;
      if (name == "set_config") setting_order_.RecordChange(results[0], arguments[0]);
      item.relation = MakeRoutine(MakeEmptyRow(), *routine, std::move(arguments), results);
      return {};
    }
  }
  ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(node, clause));
  ASSIGN_OR_RETURN(value, ResolveUnknown(value));
  const std::vector<VariableId> variables = {context_->AddVariable(value->type, {value}),
                                             context_->AddVariable(oid::kInt8)};
  item.columns.push_back({"", context_->MakeReference(variables[0])});
  item.relation = MakeRelation({.kind = Kind::kValues,
                                .variables = variables,
                                .rows = {{value, MakeInteger(oid::kInt8, 1)}}});
  return {};
}

// Pads each function's rows with NULL for the others' columns, and groups them all by ordinality.
VariableId Binder::ZipFunctions(const std::vector<ScopeItem>& functions, ScopeItem* result) {
  Relation rows{.kind = Kind::kUnion, .keeps_duplicates = true};
  Relation groups{.kind = Kind::kAggregate};
  for (const ScopeItem& function : functions) {
    std::vector<Definition> padding;
    std::vector<VariableId>& outputs = rows.child_outputs.emplace_back();
    for (const ScopeItem& other : functions) {
      for (const NamedValue& column : other.columns) {
        outputs.push_back(&other == &function
                              ? column.value->id
                              : context_->AddDefinition(MakeNull(column.value->type), &padding));
      }
    }
    outputs.push_back(function.relation->variables.back());
    rows.children.push_back(MakeCompute(function.relation, std::move(padding)));
    for (const NamedValue& column : function.columns) {
      rows.variables.push_back(context_->AddVariable(column.value->type));
      const ExpressionPtr value = MakeExpression(Expression::Kind::kFirstValue, column.value->type,
                                                 {context_->MakeReference(rows.variables.back())});
      result->columns.push_back(
          {column.name.empty() ? function.name : column.name,
           context_->MakeReference(context_->AddDefinition(value, &groups.definitions))});
    }
  }
  const VariableId ordinality = context_->AddVariable(oid::kInt8);
  rows.variables.push_back(ordinality);
  groups.children = {MakeRelation(std::move(rows))};
  groups.keys = {{ordinality, context_->MakeReference(ordinality)}};
  result->relation = MakeRelation(std::move(groups));
  return ordinality;
}

Result<ScopeItem> Binder::BindFunctionItem(const pg_query::RangeFunction& node, Scope* lateral) {
  RETURN_IF_ERROR(
      CheckHandledFields(node, {"lateral", "ordinality", "is_rowsfrom", "functions", "alias"}));
  std::vector<ScopeItem> functions;
  for (const Node& entry : node.functions()) {
    if (!entry.list().items(1).list().items().empty()) {
      return MakeUnsupportedError("a column definition list");
    }
    RETURN_IF_ERROR(BindTableFunction(entry.list().items(0), lateral, &functions));
    RETURN_IF_ERROR(CheckItems(functions, /*is_in_new_view=*/false));
  }
  for (const ScopeItem& function : functions) {
    const bool has_ordinality =
        function.relation->kind == Kind::kFunction || function.relation->kind == Kind::kValues;
    if (!has_ordinality && (node.ordinality() || functions.size() > 1)) {
      return MakeUnsupportedError(function.name + " with ROWS FROM or WITH ORDINALITY");
    }
  }
  ScopeItem item = functions[0];
  VariableId ordinality = node.ordinality() ? item.relation->variables.back() : 0;
  if (functions.size() > 1) {
    item = {.name = functions[0].name};
    ordinality = ZipFunctions(functions, &item);
  } else if (item.columns[0].name.empty()) {
    item.columns[0].name = node.has_alias() ? node.alias().aliasname() : item.name;
  }
  if (node.ordinality()) {
    item.is_scalar = false;
    item.columns.push_back({"ordinality", context_->MakeReference(ordinality)});
  }
  return item;
}

}  // namespace kintsugi::sql
