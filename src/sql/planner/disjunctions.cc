#include "sql/planner/disjunctions.h"

#include <algorithm>

namespace kintsugi::sql {
namespace {

// Bounds the comparisons of conjuncts to a multiple of the condition's size.
constexpr size_t kMaxFactorCount = 32;

// Whether `condition` may be evaluated on more rows, and more often, than the query says.
bool CanEvaluateEarly(const Expression& condition) {
  return !ContainsSubquery(condition) && !IsVolatile(condition) && OnlyComparesVariables(condition);
}

std::vector<ExpressionList> SplitOperands(const Expression& disjunction) {
  std::vector<ExpressionList> operands;
  for (const ExpressionPtr& operand : disjunction.arguments) {
    if (operand->kind == Expression::Kind::kOr) {
      std::ranges::move(SplitOperands(*operand), std::back_inserter(operands));
    } else {
      AppendConjuncts(operand, &operands.emplace_back());
    }
  }
  return operands;
}

}  // namespace

bool OnlyComparesVariables(const Expression& condition) {
  return !ContainsNode(condition, [](const Expression& node) {
    if (node.kind == Expression::Kind::kCast && node.type.typmod < 0) {
      const auto cast = types::FindCast(node.arguments[0]->type.oid, node.type.oid);
      if (cast && cast->is_identity && types::GetCollation(node.arguments[0]->type.oid).empty())
        return false;
    }
    const bool computes = node.kind == Expression::Kind::kCast || IsHostNode(node) ||
                          (node.call.function != nullptr && node.call.function->comparison.empty());
    return computes && !GetFreeVariables(node).empty();
  });
}

ExpressionPtr FactorDisjunctions(const ExpressionPtr& condition, StatementContext* context) {
  if (condition->kind == Expression::Kind::kAnd) {
    return MapArguments(condition, [&](const ExpressionPtr& conjunct) {
      return FactorDisjunctions(conjunct, context);
    });
  }
  if (condition->kind != Expression::Kind::kOr) return condition;
  std::vector<ExpressionList> operands = SplitOperands(*condition);
  ExpressionList candidates = operands[0];
  candidates.resize(std::min(candidates.size(), kMaxFactorCount));
  ExpressionList factors;
  for (const ExpressionPtr& candidate : candidates) {
    // Factoring `column = literal` would need a template for each pattern of equal literals.
    if (GetFreeVariables(*candidate).size() < 2 || !CanEvaluateEarly(*candidate)) continue;
    const auto is_candidate = [&](const ExpressionPtr& conjunct) {
      return context->AreEqual(*candidate, *conjunct) ||
             (IsNativeEquality(*candidate) && IsNativeEquality(*conjunct) &&
              context->AreEqual(*candidate->arguments[0], *conjunct->arguments[1]) &&
              context->AreEqual(*candidate->arguments[1], *conjunct->arguments[0]));
    };
    const auto has_candidate = [&](const ExpressionList& conjuncts) {
      return std::ranges::any_of(conjuncts, is_candidate);
    };
    if (!std::ranges::all_of(operands, has_candidate)) continue;
    factors.push_back(candidate);
    for (ExpressionList& conjuncts : operands) std::erase_if(conjuncts, is_candidate);
  }
  if (factors.empty()) return condition;
  ExpressionList remainders;
  for (ExpressionList& conjuncts : operands) {
    if (conjuncts.empty()) return MakeAnd(std::move(factors));
    remainders.push_back(MakeAnd(std::move(conjuncts)));
  }
  factors.push_back(MakeOr(std::move(remainders)));
  return MakeAnd(std::move(factors));
}

ExpressionPtr DeriveRestriction(const Expression& condition, const VariableSet& variables) {
  if (condition.kind != Expression::Kind::kOr || Includes(variables, GetFreeVariables(condition))) {
    return nullptr;
  }
  ExpressionList restrictions;
  for (ExpressionList& conjuncts : SplitOperands(condition)) {
    std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
      const VariableSet read_variables = GetFreeVariables(*conjunct);
      return read_variables.empty() || !Includes(variables, read_variables) ||
             !CanEvaluateEarly(*conjunct);
    });
    if (conjuncts.empty()) return nullptr;
    restrictions.push_back(MakeAnd(std::move(conjuncts)));
  }
  return MakeOr(std::move(restrictions));
}

}  // namespace kintsugi::sql
