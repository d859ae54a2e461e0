#include "sql/planner/key_search.h"
#include "sql/planner/normalize.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

void MarkExpression(const Expression& expression, VariableSet* read) {
  read->merge(GetFreeVariables(expression));
  ContainsNode(expression, [](const Expression& node) {
    if (node.relation != nullptr) {
      MarkUsedVariables(node.relation.get(), {node.outputs.begin(), node.outputs.end()});
    }
    return false;
  });
}

// Returns the members of `outputs` at the positions of the used variables of `relation`.
VariableSet SelectUsedOutputs(const Relation& relation, const std::vector<VariableId>& outputs) {
  VariableSet used;
  for (size_t i = 0; i < outputs.size(); ++i) {
    if (relation.used_variables.contains(relation.variables[i])) used.insert(outputs[i]);
  }
  return used;
}

}  // namespace

void MarkUsedVariables(Relation* relation, const VariableSet& variables) {
  const size_t previous_count = relation->used_variables.size();
  for (const VariableId variable : GetOutputVariables(*relation)) {
    if (variables.contains(variable)) relation->used_variables.insert(variable);
  }
  if (const VariableId key = FindLockedKey(*relation)) relation->used_variables.insert(key);
  if (relation->is_pruned && relation->used_variables.size() == previous_count) return;
  relation->is_pruned = true;

  if (relation->kind >= Kind::kUnion && relation->kind <= Kind::kRecursiveUnion) {
    if (!relation->keeps_duplicates || relation->kind == Kind::kRecursiveUnion) {
      relation->used_variables.insert(relation->variables.begin(), relation->variables.end());
    }
    for (size_t i = 0; i < relation->children.size(); ++i) {
      MarkUsedVariables(relation->children[i].get(),
                        SelectUsedOutputs(*relation, relation->child_outputs[i]));
    }
    return;
  }
  if (const CommonTable* table = relation->common_table.get()) {
    MarkUsedVariables(table->body.get(), SelectUsedOutputs(*relation, table->outputs));
    return;
  }

  VariableSet read = relation->used_variables;
  std::multiset<const Expression*> unused;
  for (const Definition& definition : relation->definitions) {
    if (!read.contains(definition.variable)) unused.insert(definition.expression.get());
  }
  for (const Expression* expression : GetExpressions(*relation)) {
    if (const auto found = unused.find(expression); found != unused.end()) {
      unused.erase(found);
    } else {
      MarkExpression(*expression, &read);
    }
  }
  for (const std::vector<VariableId>& outputs : relation->child_outputs) {
    read.insert(outputs.begin(), outputs.end());
  }
  if (const std::optional<WriteAction>& write = relation->write) {
    for (const auto& value : write->values) read.insert(value.second);
    for (const size_t index : GetIdentityIndexes(*relation->table)) {
      if (!write->target_variables.empty()) read.insert(write->target_variables[index]);
    }
  }
  for (size_t i = 1; i < relation->children.size(); ++i) {
    read.merge(GetFreeVariables(*relation->children[i]));
  }
  for (const RelationPtr& child : relation->children) MarkUsedVariables(child.get(), read);
}

}  // namespace kintsugi::sql
