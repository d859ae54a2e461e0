#include "sql/tree/constant.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "types/io.h"

namespace kintsugi::sql {
namespace {

// Differs from the default context in the date, the time of day, the time zone and the
// interpretation of intervals.
types::EvaluationContext MakeProbeContext() {
  constexpr int64_t kProbeTimestamp = 400'000'000'000'001;
  constexpr int kProbeOffsetSeconds = 3601;
  return {.transaction_timestamp = kProbeTimestamp,
          .statement_timestamp = kProbeTimestamp,
          .time_zone = types::TimeZone(kProbeOffsetSeconds),
          .interval_style = types::IntervalStyle::kSqlStandard};
}

Result<types::Value> GetConstantValue(const Expression& constant) { return constant.value; }

}  // namespace

types::Oid GetNumberType(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return types::oid::kNumeric;
  const bool fits =
      value >= std::numeric_limits<int32_t>::min() && value <= std::numeric_limits<int32_t>::max();
  return fits ? types::oid::kInt4 : types::oid::kInt8;
}

Result<types::Value> EvaluateNode(const Expression& node,
                                  const ArgumentEvaluator& evaluate_argument,
                                  const types::EvaluationContext& context) {
  if (node.kind == Expression::Kind::kCast) {
    ASSIGN_OR_RETURN(const types::Value value, evaluate_argument(*node.arguments[0]));
    if (value.is_null()) return value;
    return types::EvaluateCast(value, node.arguments[0]->type, node.type, node.coercion, context);
  }
  std::vector<types::Value> values;
  for (const ExpressionPtr& argument : node.arguments) {
    ASSIGN_OR_RETURN(values.emplace_back(), evaluate_argument(*argument));
  }
  const std::vector<types::ValueView> views(values.begin(), values.end());
  types::EvaluationContext call_context = context;
  return types::EvaluateCall(node.call, views, &call_context);
}

Result<ExpressionPtr> FoldNode(const ExpressionPtr& node,
                               const types::EvaluationContext& evaluation_context,
                               StatementContext* context) {
  Expression constant{.kind = Expression::Kind::kConstant, .type = node->type};
  ASSIGN_OR_RETURN(constant.value, EvaluateNode(*node, GetConstantValue, evaluation_context));
  if (std::none_of(node->arguments.begin(), node->arguments.end(),
                   [](const ExpressionPtr& argument) { return argument->DependsOnLiteral(); })) {
    return MakeExpression(std::move(constant));
  }
  constant.origin = node;
  ExpressionPtr result = MakeExpression(std::move(constant));
  context->AddLiteralCheck(result);
  return result;
}

Result<ExpressionPtr> FoldLiteralCast(const ExpressionPtr& cast, StatementContext* context) {
  if (cast->arguments[0]->value.is_null()) return MakeNull(cast->type);
  if (IsHostNode(*cast)) return cast;
  const Result<ExpressionPtr> folded = FoldNode(cast, {}, context);
  if (!folded.ok()) {
    // At either end of the range of timestamps, the session's time zone decides.
    for (const int offset_hours : {-15, 15}) {
      if (EvaluateNode(*cast, GetConstantValue, {.time_zone = types::TimeZone(offset_hours * 3600)})
              .ok())
        return cast;
    }
    return folded;
  }
  const ExpressionPtr& constant = *folded;
  if (!types::IsInputContextDependent(cast->type.oid)) return constant;
  const Result<types::Value> probe = EvaluateNode(*cast, GetConstantValue, MakeProbeContext());
  return probe.ok() && *probe == constant->value ? constant : cast;
}

}  // namespace kintsugi::sql
