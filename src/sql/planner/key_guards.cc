#include "sql/planner/key_guards.h"

#include <algorithm>

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;

// Bounds the size of a guard. A key with a larger one is always evaluated.
constexpr uint64_t kMaxGuardWeight = 1000;

ExpressionPtr MakeIsNot(const ExpressionPtr& condition, bool value) {
  return MakeNot(MakeNotDistinct(condition, MakeBoolean(value)));
}

// Collects, for each occurrence of the key, the one-time conditions under which it is evaluated.
class GuardFinder {
 public:
  GuardFinder(const ShardKey& key, StatementContext* context) : key_(key), context_(context) {}

  // Returns null if the key may be evaluated in any case.
  ExpressionPtr FindGuard(const Relation& root) {
    VisitRelation(root);
    return is_unguarded_ || guards_.empty() ? nullptr : MakeOr(guards_);
  }

 private:
  void VisitRelation(const Relation& relation) {
    if (is_unguarded_) return;
    const size_t outer_count = path_.size();
    // An outer join returns the rows of its preserved sides whatever its conditions are.
    const bool filters_rows =
        relation.kind == Relation::Kind::kFilter || relation.kind == Relation::Kind::kInnerJoin;
    for (const ExpressionPtr& condition : relation.conditions) {
      if (!IsOneTimeCondition(*condition)) continue;
      VisitExpression(*condition);
      path_.push_back(condition);
    }
    for (const ExpressionPtr& condition : relation.conditions) {
      if (!IsOneTimeCondition(*condition)) VisitExpression(*condition);
    }
    if (relation.kind == Relation::Kind::kLeftJoin) VisitChild(*relation.children[1]);
    if (!filters_rows) path_.resize(outer_count);
    for (const Expression* expression : GetExpressions(relation)) {
      const auto is_same = [&](const ExpressionPtr& other) { return other.get() == expression; };
      if (std::ranges::none_of(relation.conditions, is_same)) VisitExpression(*expression);
    }
    for (const RelationPtr& child : relation.children) {
      VisitChild(*child);
      if (relation.kind == Relation::Kind::kLeftJoin) break;
    }
    if (relation.common_table != nullptr) VisitChild(*relation.common_table->body);
    path_.resize(outer_count);
  }

  void VisitChild(const Relation& child) {
    if (!child.IsStep()) return VisitRelation(child);
    if (key_.rows != nullptr && &GetRowsIdentity(child) == &GetRowsIdentity(*key_.rows))
      AddOccurrence();
  }

  void VisitExpression(const Expression& expression) {
    if (is_unguarded_) return;
    if (key_.rows == nullptr && context_->AreEqual(expression, *key_.value)) return AddOccurrence();
    if (expression.relation != nullptr) VisitChild(*expression.relation);
    if (expression.kind == Kind::kOnce) return;
    const size_t outer_count = path_.size();
    const ExpressionList& arguments = expression.arguments;
    for (size_t i = 0; i < arguments.size(); ++i) {
      const ExpressionPtr& argument = arguments[i];
      VisitExpression(*argument);
      const bool is_when = expression.kind == Kind::kCase && i + 1 < arguments.size();
      const bool is_logical = expression.kind == Kind::kAnd || expression.kind == Kind::kOr;
      if (!is_when && !is_logical && expression.kind != Kind::kCoalesce) continue;
      const bool is_one_time = IsOneTimeCondition(*argument);
      if (is_when) {
        if (is_one_time) path_.push_back(argument);
        VisitExpression(*arguments[++i]);
        if (is_one_time) path_.back() = MakeIsNot(argument, true);
      } else if (is_one_time) {
        path_.push_back(is_logical ? MakeIsNot(argument, expression.kind == Kind::kOr)
                                   : MakeIsNull(argument));
      }
    }
    path_.resize(outer_count);
  }

  void AddOccurrence() {
    if (!path_.empty()) weight_ += guards_.emplace_back(MakeAnd(path_))->weight;
    is_unguarded_ = path_.empty() || weight_ > kMaxGuardWeight;
  }

  const ShardKey& key_;
  StatementContext* const context_;
  ExpressionList path_;  // The conditions under which the visited node is evaluated.
  ExpressionList guards_;
  uint64_t weight_ = 0;
  bool is_unguarded_ = false;
};

ExpressionPtr MakeIf(const ExpressionPtr& guard, const ExpressionPtr& value) {
  return MakeExpression(Kind::kCase, value->type, {guard, value, MakeNull(value->type)});
}

ExpressionPtr GuardOneTimeValues(const ExpressionPtr& value, const ExpressionPtr& guard) {
  if (value->arguments.empty()) return value;
  if (IsOneTimeCondition(*value)) return MakeIf(guard, value);
  return MapArguments(
      value, [&](const ExpressionPtr& argument) { return GuardOneTimeValues(argument, guard); });
}

}  // namespace

bool IsOneTimeCondition(const Expression& condition) {
  return !ContainsNode(condition, [](const Expression& node) {
    return node.kind == Kind::kVariable || node.relation != nullptr ||
           GetNodeVolatility(node) == types::Volatility::kVolatile;
  });
}

void GuardJoinConditions(Relation* join) {
  ExpressionList conjuncts;
  for (const ExpressionPtr& condition : join->conditions) AppendConjuncts(condition, &conjuncts);
  ExpressionList guards = conjuncts;
  std::erase_if(guards, [](const ExpressionPtr& item) { return !IsOneTimeCondition(*item); });
  if (guards.empty() || MakeAnd(guards)->weight > kMaxGuardWeight) return;
  for (ExpressionPtr& conjunct : conjuncts) {
    if (!IsOneTimeCondition(*conjunct)) conjunct = GuardOneTimeValues(conjunct, MakeAnd(guards));
  }
  join->conditions = std::move(conjuncts);
}

ExpressionPtr MakeGuardedKey(const Relation& relation, const ShardKey& key,
                             StatementContext* context) {
  ExpressionPtr value = key.value;
  if (key.rows != nullptr) {
    value = MakeAggregateSubquery(key.rows, MakeAggregateCall("array_agg", {value}), context);
  } else if (value->arguments.empty() || value->kind == Kind::kOnce) {
    return value;
  }
  const ExpressionPtr guard = GuardFinder(key, context).FindGuard(relation);
  return guard == nullptr ? value : MakeIf(guard, value);
}

}  // namespace kintsugi::sql
