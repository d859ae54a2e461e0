#include "sql/tree/implication.h"

#include <algorithm>

#include "common/work_meter.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;

// Whether `value` is computed from parameters alone.
bool IsParameterValue(const Expression& value) {
  return ContainsNode(value,
                      [](const Expression& node) { return node.kind == Kind::kParameter; }) &&
         !ContainsNode(value, [](const Expression& node) {
           return node.kind == Kind::kVariable || node.relation != nullptr ||
                  GetNodeVolatility(node) == types::Volatility::kVolatile;
         });
}

// `operand` `symbol` `bound`, where the bound is a constant or a parameter's value.
struct Comparison {
  ExpressionPtr operand;
  std::string symbol;
  ExpressionPtr bound;
};

std::optional<Comparison> FindComparison(const ExpressionPtr& condition) {
  const ExpressionList& arguments = condition->arguments;
  if (condition->kind == Kind::kVariable) return Comparison{condition, "=", MakeBoolean(true)};
  if (condition->kind == Kind::kNot && arguments[0]->kind == Kind::kVariable)
    return Comparison{arguments[0], "=", MakeBoolean(false)};
  if (condition->kind != Kind::kCall || condition->call.function->comparison.empty())
    return std::nullopt;
  const auto is_bound = [](const ExpressionPtr& value) {
    return value->kind == Kind::kConstant || IsParameterValue(*value);
  };
  std::string symbol(condition->call.function->comparison);
  if (is_bound(arguments[1])) return Comparison{arguments[0], symbol, arguments[1]};
  if (!is_bound(arguments[0])) return std::nullopt;
  if (symbol != "=" && symbol != "<>") symbol[0] = symbol[0] == '<' ? '>' : '<';
  return Comparison{arguments[1], symbol, arguments[0]};
}

// Returns the operator by which a must compare with b for `x given a` to imply `x needed b`, or "".
std::string FindBoundOperator(const std::string& given, const std::string& needed) {
  if (given == "=") return needed;
  if (given == "<>") return needed == "<>" ? "=" : "";
  if (needed != "<>" && needed[0] != given[0]) return "";
  const bool includes_bound = given.size() == 1 || needed == given;
  return given.substr(0, 1) + (includes_bound ? "=" : "");
}

bool HasOperator(std::string_view symbol, const Expression& left, const Expression& right) {
  const types::Oid oids[] = {left.type.oid, right.type.oid};
  return !symbol.empty() && types::ResolveOperator(symbol, oids).ok();
}

// Returns the operands of OR or the equalities of IN, or nothing for any other condition.
ExpressionList ListAlternatives(const Expression& condition) {
  if (condition.kind == Kind::kOr) return condition.arguments;
  ExpressionList equalities;
  for (size_t i = 1; condition.kind == Kind::kIn && i < condition.arguments.size(); ++i) {
    if (!HasOperator("=", *condition.arguments[0], *condition.arguments[i])) return {};
    equalities.push_back(MakeOperatorCall("=", condition.arguments[0], condition.arguments[i]));
  }
  return equalities;
}

class Prover {
 public:
  explicit Prover(StatementContext* context) : context_(context) {}

  // These two return the condition on parameters under which the claim holds, or null.
  ExpressionPtr Match(const ExpressionPtr& value, const ExpressionPtr& stored) {
    if (context_->AreEqual(*value, *stored)) return true_;
    if (stored->kind == Kind::kConstant) {
      const bool is_comparable = value->type.oid == stored->type.oid && IsParameterValue(*value);
      return is_comparable ? MakeNotDistinct(value, stored) : nullptr;
    }
    const ExpressionList& arguments = stored->arguments;
    if (value->arguments.size() != arguments.size() ||
        !context_->AreEqual(*ReplaceArguments(value, arguments), *stored)) {
      return nullptr;
    }
    ExpressionList proofs;
    for (size_t i = 0; i < arguments.size(); ++i)
      proofs.push_back(Match(value->arguments[i], arguments[i]));
    return RequireAll(std::move(proofs));
  }

  ExpressionPtr Prove(const ExpressionPtr& condition, const ExpressionPtr& predicate) {
    constexpr uint64_t kWorkPerProof = 50;
    CheckWork(kWorkPerProof);
    const auto prove_each = [&](const ExpressionList& parts, bool are_predicates) {
      ExpressionList proofs;
      for (const ExpressionPtr& part : parts)
        proofs.push_back(are_predicates ? Prove(condition, part) : Prove(part, predicate));
      return proofs;
    };
    if (context_->AreEqual(*condition, *predicate)) return true_;
    if (predicate->kind == Kind::kAnd) return RequireAll(prove_each(predicate->arguments, true));
    if (const ExpressionList cases = ListAlternatives(*condition); !cases.empty())
      return RequireAll(prove_each(cases, false));
    ExpressionList proofs = prove_each(ListAlternatives(*predicate), true);
    if (condition->kind == Kind::kAnd) {
      proofs.push_back(RequireAny(prove_each(condition->arguments, false)));
    } else {
      proofs.push_back(ProveSimpleCondition(condition, predicate));
    }
    return RequireAny(std::move(proofs));
  }

  bool AddRequirement(const ExpressionPtr& proof, ExpressionList* requirements) const {
    if (proof != nullptr && proof != true_) requirements->push_back(proof);
    return proof != nullptr;
  }

 private:
  ExpressionPtr RequireAll(ExpressionList proofs) const {
    if (std::ranges::count(proofs, nullptr) > 0) return nullptr;
    std::erase(proofs, true_);
    return proofs.empty() ? true_ : MakeAnd(std::move(proofs));
  }

  ExpressionPtr RequireAny(ExpressionList proofs) const {
    if (std::ranges::count(proofs, true_) > 0) return true_;
    std::erase(proofs, nullptr);
    return proofs.empty() ? nullptr : MakeOr(std::move(proofs));
  }

  // Whether `value` is NULL if `operand` is.
  bool IsStrictIn(const Expression& value, const Expression& operand) {
    const bool is_strict = value.kind == Kind::kCast || value.kind == Kind::kNot ||
                           (value.kind == Kind::kCall && value.call.function->is_strict);
    return context_->AreEqual(value, operand) ||
           (is_strict && std::ranges::any_of(value.arguments, [&](const ExpressionPtr& argument) {
              return IsStrictIn(*argument, operand);
            }));
  }

  ExpressionPtr ProveSimpleCondition(const ExpressionPtr& condition,
                                     const ExpressionPtr& predicate) {
    if (predicate->kind == Kind::kNot && predicate->arguments[0]->kind == Kind::kIsNull &&
        IsStrictIn(*condition, *predicate->arguments[0]->arguments[0])) {
      return true_;
    }
    const std::optional<Comparison> given = FindComparison(condition);
    const std::optional<Comparison> needed = FindComparison(predicate);
    if (!given || !needed || !context_->AreEqual(*given->operand, *needed->operand))
      return Match(condition, predicate);
    const std::string symbol = FindBoundOperator(given->symbol, needed->symbol);
    if (!HasOperator(symbol, *given->bound, *needed->bound)) return nullptr;
    const ExpressionPtr test = MakeOperatorCall(symbol, given->bound, needed->bound);
    if (given->bound->kind != Kind::kConstant) return test;
    const types::ValueView bounds[] = {context_->ReadConstant(*given->bound),
                                       context_->ReadConstant(*needed->bound)};
    types::EvaluationContext evaluation;
    const Result<types::Value> holds = types::EvaluateCall(test->call, bounds, &evaluation);
    return holds.ok() && *holds == types::Value::Boolean(true) ? true_ : nullptr;
  }

  StatementContext* const context_;
  const ExpressionPtr true_ = MakeBoolean(true);
};

}  // namespace

bool MatchExpression(const ExpressionPtr& value, const ExpressionPtr& stored,
                     StatementContext* context, ExpressionList* requirements) {
  Prover prover(context);
  return prover.AddRequirement(prover.Match(value, stored), requirements);
}

bool ImpliesCondition(const ExpressionPtr& condition, const ExpressionPtr& predicate,
                      StatementContext* context, ExpressionList* requirements) {
  Prover prover(context);
  return prover.AddRequirement(prover.Prove(condition, predicate), requirements);
}

}  // namespace kintsugi::sql
