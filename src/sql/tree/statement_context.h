#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "sql/plan.h"
#include "sql/tree/expression.h"
#include "sql/tree/relation.h"

namespace kintsugi::catalog {
class Expression;
}  // namespace kintsugi::catalog

namespace kintsugi::sql {

struct Variable {
  types::Type type;
  // The table column that the variable scans, or zeros.
  TableId table_id = 0;
  uint32_t column_id = 0;
  std::optional<bool> has_c_collation;  // If absent, the collation is that of the type.
  // The column of the outermost view that returns the variable, or zeros.
  TableId view_id = 0;
  uint32_t view_column_id = 0;
};

struct SubquerySyntax {
  ExpressionPtr first;  // The first subquery of the same scope that has the same syntax.
  std::vector<size_t> literal_indexes;  // Of a statement template, ascending.
};

// The state that all passes over one statement share.
class StatementContext {
 public:
  // Keeps the statement's types::UserTypeScope for the passes that follow the binder.
  std::shared_ptr<const void>& type_scope() { return type_scope_; }

  VariableId AddVariable(Variable variable) {
    variables_.push_back(variable);
    return static_cast<VariableId>(variables_.size() - 1);
  }
  VariableId AddVariable(types::Type type) { return AddVariable(Variable{.type = type}); }
  // Adds a variable whose collation derives from `inputs`.
  VariableId AddVariable(types::Type type, const ExpressionList& inputs);
  const Variable& GetVariable(VariableId id) const { return variables_[id]; }
  void SetViewColumn(VariableId id, TableId view_id, uint32_t column_id) {
    variables_[id].view_id = view_id;
    variables_[id].view_column_id = column_id;
  }
  ExpressionPtr MakeReference(VariableId id) const { return MakeVariable(id, variables_[id].type); }
  // Appends a definition of a new variable as `expression`, and returns the variable.
  VariableId AddDefinition(ExpressionPtr expression, std::vector<Definition>* definitions);

  // A plan for a statement template must be right for every instance that satisfies the recorded
  // constraints. So a pass may branch on a constant's value only through these two functions.
  const types::Value& ReadConstant(const Expression& constant);
  bool AreEqual(const Expression& left, const Expression& right);

  // Subqueries with the same syntax are equal until ClearSubqueries(), which must precede planning.
  void AddSubquery(const ExpressionPtr& value, SubquerySyntax syntax) {
    subqueries_[value.get()] = {value, std::move(syntax)};
  }
  void ClearSubqueries() { subqueries_.clear(); }

  // Records a conversion that can fail for other literals, even if the plan does not use it.
  void AddLiteralCheck(ExpressionPtr constant) { literal_checks_.push_back(std::move(constant)); }

  const std::set<size_t>& fixed_literals() const { return fixed_literals_; }
  const std::set<std::pair<size_t, size_t>>& equal_literals() const { return equal_literals_; }
  const ExpressionList& literal_checks() const { return literal_checks_; }

  UserCode user_code;
  // See Plan::fallback.
  bool needs_fallback = false;
  bool is_fallback = false;
  bool limits_after_effects = false;  // A step that limits rows writes, or cannot be run again.
  // The keys and predicates of global indexes, over the scan that has this first variable.
  std::map<std::pair<VariableId, const catalog::Expression*>, ExpressionPtr> index_expressions;

 private:
  using ConstantPairs = std::vector<std::pair<const Expression*, const Expression*>>;

  // Whether the expressions are equal apart from the values of the constants in `*pairs`.
  bool Match(const Expression& left, const Expression& right, ConstantPairs* pairs);
  bool MatchSubqueries(const Expression& left, const Expression& right);
  void RequireEqualConstants(const Expression& left, const Expression& right);

  std::vector<Variable> variables_{1};  // No variable has id 0.
  std::map<const Expression*, std::pair<ExpressionPtr, SubquerySyntax>> subqueries_;
  std::set<size_t> fixed_literals_;
  std::set<std::pair<size_t, size_t>> equal_literals_;
  ExpressionList literal_checks_;
  std::shared_ptr<const void> type_scope_;
};

// Keeps the first row, in the order of `order_keys`, for each value of `distinct_keys`.
RelationPtr MakeDistinctOn(RelationPtr child, const ExpressionList& distinct_keys,
                           const std::vector<OrderKey>& order_keys, StatementContext* context);
// Adds the variable `*result`: the function row_number or rank over the given window.
RelationPtr MakeRanking(std::string_view function_name, RelationPtr child,
                        const ExpressionList& partition_keys,
                        const std::vector<OrderKey>& order_keys, StatementContext* context,
                        VariableId* result);
// Returns `value`, which reads no variable, as the result of a step that runs once.
ExpressionPtr MakeSingleEvaluation(ExpressionPtr value, StatementContext* context);
// Returns the scalar subquery (SELECT `aggregate` FROM `child`).
ExpressionPtr MakeAggregateSubquery(RelationPtr child, ExpressionPtr aggregate,
                                    StatementContext* context);

}  // namespace kintsugi::sql
