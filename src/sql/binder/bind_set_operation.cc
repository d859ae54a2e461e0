#include <algorithm>

#include "sql/binder/binder.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
using pg_query::Node;

// SQLite copies a common table's syntax tree for each reference.
constexpr uint64_t kMaxRepeatedWeight = 200'000;

std::vector<VariableId> GetOutputIds(const BoundQuery& query) {
  std::vector<VariableId> ids;
  for (const NamedValue& output : query.outputs) ids.push_back(output.value->id);
  return ids;
}

std::vector<ExpressionPtr*> GetOutputSlots(BoundQuery* query) {
  std::vector<ExpressionPtr*> slots;
  for (NamedValue& output : query->outputs) slots.push_back(&output.value);
  return slots;
}

Result<std::vector<std::string>> GetColumnNames(const pg_query::CommonTableExpr& node,
                                                const BoundQuery& query) {
  std::vector<std::string> names = GetNames(node.aliascolnames());
  if (names.size() > query.outputs.size()) {
    return MakeError(sqlstate::kInvalidColumnReference,
                     "WITH query \"{}\" has {} columns available but {} columns specified",
                     node.ctename(), query.outputs.size(), names.size());
  }
  while (names.size() < query.outputs.size()) names.push_back(query.outputs[names.size()].name);
  return names;
}

Status MakeRecursionError(const std::string& name, std::string_view position) {
  return MakeError(sqlstate::kInvalidRecursion,
                   "recursive reference to query \"{}\" must not appear {}", name, position);
}

// Whether the work table `id` is below `relation`, other than in a WITH query.
bool ContainsWorkTable(const Relation& relation, VariableId id) {
  if (relation.kind == Kind::kWorkTable) return relation.recursion_id == id;
  return relation.common_table == nullptr &&
         std::ranges::any_of(GetOperands(relation), [&](const Relation* operand) {
           return ContainsWorkTable(*operand, id);
         });
}

// Checks the operators between the recursive term and its work table.
Status CheckRecursiveTerm(const Relation& relation, const std::string& name, VariableId id) {
  const auto is_recursive = [&](const Relation& operand) {
    return GetFreeVariables(operand).contains(id);
  };
  // PostgreSQL's rules do not apply to the references to an inner WITH query.
  const auto refuse = [&](const Relation& operand, std::string_view position) {
    if (ContainsWorkTable(operand, id)) return MakeRecursionError(name, position);
    return MakeUnsupportedError(
        fmt::format("a WITH query that reads the recursive query, {},", position));
  };
  if (!is_recursive(relation)) return {};
  if (relation.common_table != nullptr)
    return CheckRecursiveTerm(*relation.common_table->body, name, id);
  if (relation.kind == Kind::kAggregate && !relation.definitions.empty())
    return MakeUnsupportedError("a recursive term that aggregates a subquery of its reference");
  if (relation.kind == Kind::kFullJoin) return refuse(relation, "within an outer join");
  if (relation.kind == Kind::kLeftJoin && is_recursive(*relation.children[1]))
    return refuse(*relation.children[1], "within an outer join");
  for (const Expression* subquery : GetSubqueries(relation)) {
    if (is_recursive(*subquery->relation)) return refuse(*subquery->relation, "within a subquery");
  }
  for (const RelationPtr& child : relation.children) {
    RETURN_IF_ERROR(CheckRecursiveTerm(*child, name, id));
  }
  return {};
}

}  // namespace

Result<BoundQuery> Binder::BindSetOperation(const pg_query::SelectStmt& node, Scope* outer) {
  if (!node.larg().locking_clause().empty() || !node.rarg().locking_clause().empty()) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "FOR UPDATE is not allowed with UNION/INTERSECT/EXCEPT");
  }
  ASSIGN_OR_RETURN(BoundQuery left, BindSelect(node.larg(), outer));
  ASSIGN_OR_RETURN(BoundQuery right, BindSelect(node.rarg(), outer));
  return CombineQueries(node, std::move(left), std::move(right));
}

Result<BoundQuery> Binder::CombineQueries(const pg_query::SelectStmt& node, BoundQuery left,
                                          BoundQuery right) {
  Relation operation{.kind = Kind::kUnion};
  std::string_view name = "UNION";
  if (node.op() != pg_query::SETOP_UNION) {
    operation.kind = node.op() == pg_query::SETOP_EXCEPT ? Kind::kExcept : Kind::kIntersect;
    name = node.op() == pg_query::SETOP_EXCEPT ? "EXCEPT" : "INTERSECT";
  }
  operation.keeps_duplicates = node.all() && operation.kind == Kind::kUnion;
  if (left.outputs.size() != right.outputs.size()) {
    return MakeError(sqlstate::kSyntaxError, "each {} query must have the same number of columns",
                     name);
  }
  BoundQuery result;
  for (size_t i = 0; i < left.outputs.size(); ++i) {
    ASSIGN_OR_RETURN(const types::Type type,
                     CoerceToCommonType({&left.outputs[i].value, &right.outputs[i].value}, name));
    if (!operation.keeps_duplicates) {
      RETURN_IF_ERROR(CoerceToComparable(left.outputs[i].value, "equality").status());
    }
    operation.variables.push_back(
        context_->AddVariable(type, {left.outputs[i].value, right.outputs[i].value}));
    result.outputs.push_back(
        {left.outputs[i].name, context_->MakeReference(operation.variables.back())});
  }
  // INTERSECT ALL and EXCEPT ALL make duplicates distinct by numbering them.
  const bool numbers_duplicates = node.all() && !operation.keeps_duplicates;
  for (BoundQuery* query : {&left, &right}) {
    MaterializeValues(GetOutputSlots(query), &query->relation);
    std::vector<VariableId>& outputs = operation.child_outputs.emplace_back(GetOutputIds(*query));
    if (numbers_duplicates) {
      ExpressionList values;
      for (const NamedValue& output : query->outputs) values.push_back(output.value);
      query->relation =
          MakeRanking("row_number", query->relation, values, {}, context_, &outputs.emplace_back());
    }
    operation.children.push_back(query->relation);
  }
  if (numbers_duplicates) operation.variables.push_back(context_->AddVariable(types::oid::kInt8));

  const Relation& first = *operation.children[0];
  if (operation.kind == Kind::kUnion && first.kind == Kind::kUnion &&
      first.keeps_duplicates == operation.keeps_duplicates &&
      first.variables == operation.child_outputs[0]) {
    const RelationPtr chain = operation.children[0];
    chain->children.push_back(operation.children[1]);
    chain->child_outputs.push_back(operation.child_outputs[1]);
    chain->variables = operation.variables;
    result.relation = chain;
    return result;
  }
  result.relation = MakeRelation(std::move(operation));
  return result;
}

Result<BoundQuery> Binder::BindRecursiveQuery(const pg_query::CommonTableExpr& node, Scope* scope,
                                              size_t entry_index) {
  const pg_query::SelectStmt& select = node.ctequery().select_stmt();
  CommonTableEntry& entry = scope->common_tables[entry_index];
  if (select.op() != pg_query::SETOP_UNION) {
    entry.error = MakeError(sqlstate::kInvalidRecursion,
                            "recursive query \"{}\" does not have the form non-recursive-term "
                            "UNION [ALL] recursive-term",
                            node.ctename());
    return ResolveOutputs(BindQuery(node.ctequery(), scope));
  }
  if (!CheckHandledFields(select, {"op", "all", "larg", "rarg"}).ok()) {
    entry.error = MakeUnsupportedError("ORDER BY, LIMIT or WITH in a recursive query");
    return ResolveOutputs(BindQuery(node.ctequery(), scope));
  }
  entry.error = MakeRecursionError(node.ctename(), "within its non-recursive term");
  ASSIGN_OR_RETURN(BoundQuery left, BindSelect(select.larg(), scope));
  ASSIGN_OR_RETURN(entry.column_names, GetColumnNames(node, left));
  entry.error = {};
  entry.recursion_id = context_->AddVariable(types::oid::kVoid);
  entry.table = std::make_shared<CommonTable>();
  for (const NamedValue& output : left.outputs) {
    const bool is_unknown = output.value->type.oid == types::oid::kUnknown;
    entry.table->outputs.push_back(
        context_->AddVariable(is_unknown ? types::oid::kText : output.value->type, {output.value}));
  }
  ASSIGN_OR_RETURN(BoundQuery right, BindSelect(select.rarg(), scope));
  if (entry.table->reference_count == 0) {
    return CombineQueries(select, std::move(left), std::move(right));
  }
  if (entry.table->reference_count > 1) return MakeRecursionError(node.ctename(), "more than once");
  RETURN_IF_ERROR(CheckRecursiveTerm(*right.relation, node.ctename(), entry.recursion_id));

  ASSIGN_OR_RETURN(left, ResolveOutputs(std::move(left)));
  // The empty filter keeps a UNION in the non-recursive term from absorbing the recursive term.
  left.relation = MakeRelation({.kind = Kind::kFilter, .children = {left.relation}});
  ASSIGN_OR_RETURN(BoundQuery result, CombineQueries(select, std::move(left), std::move(right)));
  for (size_t i = 0; i < result.outputs.size(); ++i) {
    const types::Type initial_type = context_->GetVariable(entry.table->outputs[i]).type;
    if (initial_type == result.outputs[i].value->type) continue;
    return MakeError(sqlstate::kDatatypeMismatch,
                     "recursive query \"{}\" column {} has type {} in non-recursive term but type "
                     "{} overall",
                     node.ctename(), i + 1, types::FormatType(initial_type),
                     types::FormatType(result.outputs[i].value->type));
  }
  result.relation->kind = Kind::kRecursiveUnion;
  result.relation->recursion_id = entry.recursion_id;
  return result;
}

Status Binder::BindWith(const pg_query::WithClause& node, Scope* scope) {
  RETURN_IF_ERROR(CheckListSize(node.ctes_size(), "WITH queries"));
  std::set<std::string_view> names;
  for (const Node& item : node.ctes()) {
    const std::string& name = item.common_table_expr().ctename();
    if (!names.insert(name).second) {
      return MakeError(sqlstate::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                       name);
    }
    if (!node.recursive()) continue;
    scope->common_tables.push_back(
        {.name = name, .error = MakeUnsupportedError("a reference to a later WITH query")});
  }
  for (int i = 0; i < node.ctes_size(); ++i) {
    const pg_query::CommonTableExpr& definition = node.ctes(i).common_table_expr();
    RETURN_IF_ERROR(CheckHandledFields(
        definition, {"ctename", "aliascolnames", "ctematerialized", "ctequery"}));
    const bool is_write = !definition.ctequery().has_select_stmt();
    if (is_write && &node != top_level_with_) {
      return MakeError(
          sqlstate::kFeatureNotSupported,
          "WITH clause containing a data-modifying statement must be at the top level");
    }
    ASSIGN_OR_RETURN(const BoundQuery query,
                     node.recursive() ? BindRecursiveQuery(definition, scope, i)
                                      : ResolveOutputs(BindQuery(definition.ctequery(), scope)));
    CommonTableEntry entry{.name = definition.ctename()};
    ASSIGN_OR_RETURN(entry.column_names, GetColumnNames(definition, query));
    entry.table = std::make_shared<CommonTable>(CommonTable{query.relation, GetOutputIds(query), 0,
                                                            GetWeight(*query.relation),
                                                            GetDepth(*query.relation)});
    if (definition.ctematerialized() != pg_query::CTEMaterializeDefault) {
      entry.table->is_declared_materialized =
          definition.ctematerialized() == pg_query::CTEMaterializeAlways;
    }
    RETURN_IF_ERROR(CheckTreeDepth(entry.table->depth));
    if (is_write) modifying_tables_.push_back(last_write_);
    if (is_write && query.outputs.empty()) {
      entry.error = MakeError(sqlstate::kFeatureNotSupported,
                              "WITH query \"{}\" does not have a RETURNING clause", entry.name);
    }
    scope->common_tables.resize(std::max<size_t>(scope->common_tables.size(), i + 1));
    scope->common_tables[i] = std::move(entry);
  }
  return {};
}

Result<ScopeItem> Binder::BindCommonTableReference(const CommonTableEntry& entry) {
  RETURN_IF_ERROR(entry.error);
  if (++entry.table->reference_count > 1) repeated_weight_ += entry.table->weight;
  if (repeated_weight_ > kMaxRepeatedWeight) {
    return MakeError(sqlstate::kStatementTooComplex,
                     "repeated references to WITH queries expand to more than {} nodes",
                     kMaxRepeatedWeight);
  }
  Relation reference{.kind = Kind::kWorkTable, .recursion_id = entry.recursion_id};
  if (entry.recursion_id == 0)
    reference = {.kind = Kind::kCommonTable, .common_table = entry.table};
  ScopeItem item{.is_work_table = entry.recursion_id != 0};
  for (size_t i = 0; i < entry.column_names.size(); ++i) {
    reference.variables.push_back(
        context_->AddVariable(context_->GetVariable(entry.table->outputs[i])));
    item.columns.push_back(
        {entry.column_names[i], context_->MakeReference(reference.variables.back())});
  }
  item.relation = MakeRelation(std::move(reference));
  return item;
}

}  // namespace kintsugi::sql
