#include "sql/tree/relation.h"

#include <algorithm>

#include "common/work_meter.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

void AddDefinedVariables(const Relation& relation, VariableSet* variables) {
  variables->insert(relation.variables.begin(), relation.variables.end());
  for (const Definition& key : relation.keys) variables->insert(key.variable);
  for (const Definition& definition : relation.definitions) variables->insert(definition.variable);
}

bool ContainsRelationOnce(const Relation& relation,
                          const std::function<bool(const Relation&)>& predicate, bool enters_steps,
                          std::set<const Relation*>* visited) {
  if (!visited->insert(&relation).second) return false;
  if (predicate(relation)) return true;
  if (relation.IsStep() && !enters_steps) return false;
  for (const Relation* operand : GetOperands(relation)) {
    if (ContainsRelationOnce(*operand, predicate, enters_steps, visited)) return true;
  }
  return false;
}

void AddReadVariables(const Expression& expression, VariableSet* variables) {
  ContainsNode(expression, [&](const Expression& node) {
    if (node.kind == Expression::Kind::kVariable) variables->insert(node.id);
    return false;
  });
}

bool HasVolatileNode(const Expression& expression) {
  return ContainsNode(expression, [](const Expression& node) {
    return GetNodeVolatility(node) == types::Volatility::kVolatile;
  });
}

}  // namespace

RelationPtr MakeRelation(Relation relation) {
  return std::make_shared<Relation>(std::move(relation));
}

RelationPtr MakeEmptyRow() {
  return MakeRelation({.kind = Kind::kValues, .rows = std::vector<ExpressionList>(1)});
}

bool IsEmptyRow(const Relation& relation) {
  return relation.kind == Kind::kValues && relation.variables.empty() && relation.rows.size() == 1;
}

RelationPtr MakeFilter(RelationPtr child, ExpressionList conditions) {
  if (conditions.empty()) return child;
  return MakeRelation(
      {.kind = Kind::kFilter, .children = {std::move(child)}, .conditions = std::move(conditions)});
}

RelationPtr MakeCompute(RelationPtr child, std::vector<Definition> definitions) {
  if (definitions.empty()) return child;
  return MakeRelation({.kind = Kind::kCompute,
                       .children = {std::move(child)},
                       .definitions = std::move(definitions)});
}

RelationPtr MakeJoin(Kind kind, RelationPtr left, RelationPtr right, ExpressionList conditions) {
  return MakeRelation({.kind = kind,
                       .children = {std::move(left), std::move(right)},
                       .conditions = std::move(conditions)});
}

void InsertParent(Kind kind, Relation* relation) {
  RelationPtr child = MakeRelation(std::move(*relation));
  *relation = {.kind = kind, .children = {std::move(child)}};
}

std::vector<ExpressionPtr*> GetExpressionSlots(Relation* relation) {
  std::vector<ExpressionPtr*> slots;
  const auto add = [&](ExpressionPtr& expression) {
    if (expression != nullptr) slots.push_back(&expression);
  };
  for (ExpressionList& row : relation->rows) std::for_each(row.begin(), row.end(), add);
  std::for_each(relation->conditions.begin(), relation->conditions.end(), add);
  for (Definition& key : relation->keys) add(key.expression);
  for (Definition& definition : relation->definitions) add(definition.expression);
  for (OrderKey& key : relation->order_keys) add(key.expression);
  add(relation->function);
  add(relation->limit);
  add(relation->offset);
  if (relation->write && relation->write->conflict) {
    for (auto& assignment : relation->write->conflict->assignments) add(assignment.second);
    add(relation->write->conflict->condition);
  }
  return slots;
}

std::vector<const Expression*> GetExpressions(const Relation& relation) {
  std::vector<const Expression*> expressions;
  for (const ExpressionPtr* slot : GetExpressionSlots(const_cast<Relation*>(&relation))) {
    expressions.push_back(slot->get());
  }
  return expressions;
}

std::vector<const Expression*> GetSubqueries(const Relation& relation) {
  std::vector<const Expression*> subqueries;
  for (const Expression* expression : GetExpressions(relation)) {
    ContainsNode(*expression, [&](const Expression& node) {
      if (node.relation != nullptr) subqueries.push_back(&node);
      return false;
    });
  }
  return subqueries;
}

std::vector<Relation*> GetOperands(const Relation& relation) {
  // Every pass of the planner calls this for each operator.
  constexpr uint64_t kWorkPerVisit = 10;
  CheckWork(kWorkPerVisit);
  std::vector<Relation*> operands;
  for (const RelationPtr& child : relation.children) operands.push_back(child.get());
  if (relation.common_table != nullptr) operands.push_back(relation.common_table->body.get());
  for (const Expression* subquery : GetSubqueries(relation)) {
    operands.push_back(subquery->relation.get());
  }
  return operands;
}

bool ContainsRelation(const Relation& relation,
                      const std::function<bool(const Relation&)>& predicate, bool enters_steps) {
  std::set<const Relation*> visited;
  return ContainsRelationOnce(relation, predicate, enters_steps, &visited);
}

std::vector<Relation*> ListRelations(Relation* root) {
  std::vector<Relation*> relations = {root};
  std::set<const Relation*> listed = {root};
  for (size_t i = 0; i < relations.size(); ++i) {
    for (Relation* operand : GetOperands(*relations[i])) {
      if (listed.insert(operand).second) relations.push_back(operand);
    }
  }
  return relations;
}

VariableSet GetOutputVariables(const Relation& relation) {
  VariableSet variables;
  AddDefinedVariables(relation, &variables);
  switch (relation.kind) {
    case Kind::kAggregate:
    case Kind::kUnion:
    case Kind::kIntersect:
    case Kind::kExcept:
    case Kind::kRecursiveUnion:
    case Kind::kWrite:
      break;
    default:
      for (const RelationPtr& child : relation.children)
        variables.merge(GetOutputVariables(*child));
  }
  return variables;
}

VariableSet GetFreeVariables(const Relation& relation) {
  VariableSet read;
  VariableSet defined;
  ContainsRelation(relation, [&](const Relation& node) {
    if (node.IsStep()) {
      defined.merge(GetOutputVariables(node));
      return false;
    }
    AddDefinedVariables(node, &defined);
    if (node.kind == Kind::kRecursiveUnion) defined.insert(node.recursion_id);
    if (node.kind == Kind::kWorkTable) read.insert(node.recursion_id);
    for (const Expression* expression : GetExpressions(node)) AddReadVariables(*expression, &read);
    return false;
  });
  std::erase_if(read, [&](VariableId variable) { return defined.contains(variable); });
  return read;
}

VariableSet GetFreeVariables(const Expression& expression) {
  VariableSet variables;
  ContainsNode(expression, [&](const Expression& node) {
    if (node.kind == Expression::Kind::kVariable) variables.insert(node.id);
    if (node.relation != nullptr) variables.merge(GetFreeVariables(*node.relation));
    return false;
  });
  return variables;
}

ExpressionPtr MapVariables(const ExpressionPtr& expression,
                           const std::function<ExpressionPtr(const ExpressionPtr&)>& map) {
  // A node that several slots share must stay shared.
  std::map<ExpressionPtr, ExpressionPtr> images;
  const std::function<ExpressionPtr(const ExpressionPtr&)> map_node =
      [&](const ExpressionPtr& node) {
        ExpressionPtr& image = images[node];
        if (image != nullptr) return image;
        return image = node->kind == Expression::Kind::kVariable ? map(node)
                                                                 : MapArguments(node, map_node);
      };
  ContainsNode(*expression, [&](const Expression& node) {
    if (node.relation == nullptr) return false;
    for (Relation* relation : ListRelations(node.relation.get())) {
      for (ExpressionPtr* slot : GetExpressionSlots(relation)) *slot = map_node(*slot);
    }
    return false;
  });
  return map_node(expression);
}

bool ReadsAny(const Expression& expression, const std::vector<Definition>& definitions) {
  const VariableSet variables = GetFreeVariables(expression);
  return std::any_of(definitions.begin(), definitions.end(), [&](const Definition& definition) {
    return variables.contains(definition.variable);
  });
}

const Relation& GetRowsIdentity(const Relation& relation) {
  return relation.kind == Kind::kGather ? GetRowsIdentity(*relation.children[0]) : relation;
}

bool IsCorrelated(const Relation& relation) { return !GetFreeVariables(relation).empty(); }

bool IsVolatile(const Relation& relation) {
  return ContainsRelation(relation, [](const Relation& node) {
    if (node.IsStep()) return false;
    const std::vector<const Expression*> expressions = GetExpressions(node);
    return std::any_of(expressions.begin(), expressions.end(),
                       [](const Expression* expression) { return HasVolatileNode(*expression); });
  });
}

bool IsVolatile(const Expression& expression) {
  return HasVolatileNode(expression) || ContainsNode(expression, [](const Expression& node) {
           return node.relation != nullptr && IsVolatile(*node.relation);
         });
}

bool DependsOnRowOrder(const Relation& relation) {
  const auto is_order_sensitive = [](const Definition& definition) {
    const Expression& call = *definition.expression;
    return call.kind == Expression::Kind::kWindow ||
           (call.kind == Expression::Kind::kAggregate && call.call.function->is_order_sensitive);
  };
  return ContainsRelation(relation, [&](const Relation& node) {
    return node.limit != nullptr || node.offset != nullptr ||
           std::ranges::any_of(node.definitions, is_order_sensitive);
  });
}

bool IsMaterialized(const CommonTable& table) {
  return table.is_declared_materialized.value_or(table.reference_count > 1) ||
         IsVolatile(*table.body) || ContainsRelation(*table.body, &Relation::ends_locking_query);
}

bool HasAtMostOneRow(const Relation& relation) {
  switch (relation.kind) {
    case Kind::kValues:
      return relation.rows.size() == 1;
    case Kind::kAggregate:
      return relation.keys.empty();
    case Kind::kOrder:
      if (const Expression* limit = relation.limit.get();
          limit != nullptr && !relation.keeps_offset_rows && !limit->DependsOnLiteral() &&
          limit->kind == Expression::Kind::kConstant && limit->value == types::Value::Integer(1)) {
        return true;
      }
      [[fallthrough]];
    case Kind::kFilter:
    case Kind::kCompute:
    case Kind::kWindow:
    case Kind::kSequence:
      return HasAtMostOneRow(*relation.children[0]);
    case Kind::kGather: {
      const Location& location = relation.children[0]->location;
      return (location.kind == Location::Kind::kAnywhere || location.IsSingleShard()) &&
             HasAtMostOneRow(*relation.children[0]);
    }
    default:
      return false;
  }
}

uint64_t GetWeight(const Relation& relation) {
  uint64_t weight = relation.common_table == nullptr ? 1 : 1 + relation.common_table->weight;
  for (const Expression* expression : GetExpressions(relation)) weight += expression->weight;
  for (const RelationPtr& child : relation.children) weight += GetWeight(*child);
  return weight;
}

uint32_t GetDepth(const Relation& relation) {
  uint32_t depth = relation.common_table == nullptr ? 0 : relation.common_table->depth;
  for (const Expression* expression : GetExpressions(relation))
    depth = std::max(depth, expression->depth);
  for (const RelationPtr& child : relation.children) depth = std::max(depth, GetDepth(*child));
  return depth + 1;
}

bool Includes(const VariableSet& set, const VariableSet& subset) {
  return std::includes(set.begin(), set.end(), subset.begin(), subset.end());
}

bool Intersects(const VariableSet& left, const VariableSet& right) {
  return std::any_of(left.begin(), left.end(),
                     [&](VariableId variable) { return right.contains(variable); });
}

bool IsDirectValue(const Expression& expression) {
  return expression.kind == Expression::Kind::kConstant ||
         expression.kind == Expression::Kind::kParameter ||
         expression.kind == Expression::Kind::kNextValue;
}

bool IsDirectRowList(const Relation& relation) {
  if (relation.kind != Relation::Kind::kValues || relation.rows.size() < 2 ||
      relation.variables.empty()) {
    return false;
  }
  return std::all_of(relation.rows.begin(), relation.rows.end(), [](const ExpressionList& row) {
    return std::all_of(row.begin(), row.end(),
                       [](const ExpressionPtr& value) { return IsDirectValue(*value); });
  });
}

}  // namespace kintsugi::sql
