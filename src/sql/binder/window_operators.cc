// Turns window calls into operators that SQLite 3.40 evaluates as PostgreSQL does.

#include "sql/binder/window_operators.h"

#include <algorithm>
#include <limits>

#include "sql/parser.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
namespace oid = types::oid;

// At the end of each partition, SQLite counts down the offsets of a ROWS or GROUPS frame that
// starts and ends with FOLLOWING.
constexpr int64_t kMaxCountedOffset = 1000;
constexpr int64_t kMaxCountedOffsetWithExclusion = 1'000'000;

// Infinite timestamps are stored as the extreme integers. As floating-point infinities, they do not
// change when SQLite adds a RANGE offset.
ExpressionPtr ConvertInfinities(const ExpressionPtr& key) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const types::Oid type = key->type.oid;
  return MakeExpression(
      Kind::kSimpleCase, type,
      {key, MakeInteger(type, INT64_MAX), MakeConstant(type, types::Value::Real(kInfinity)),
       MakeInteger(type, INT64_MIN), MakeConstant(type, types::Value::Real(-kInfinity)), key});
}

// SQLite rounds a key minus an offset just below the smallest bigint up to that value. This matters
// if the frame excludes the current row.
ExpressionPtr RefuseSmallestInteger(const ExpressionPtr& key) {
  return MakeExpression(Kind::kSimpleCase, oid::kInt8,
                        {key, MakeInteger(oid::kInt8, INT64_MIN),
                         MakeRaise(oid::kInt8, sqlstate::kFeatureNotSupported,
                                   "this RANGE frame at the smallest bigint is not supported"),
                         key});
}

// Requires a RANGE frame with an offset.
void AdaptRangeKey(Expression* call) {
  ExpressionPtr& key = call->arguments.back();
  if (key->type.oid == oid::kDate) {
    key = MakeCast(key, oid::kTimestamp, types::CoercionContext::kImplicit);
  }
  const int affected_options =
      frame_option::kEndOffsetPreceding |
      (call->clauses.sort_orders[0].is_descending ? frame_option::kStartOffsetFollowing : 0);
  if (!IsIntegerType(key->type.oid)) {
    key = ConvertInfinities(key);
  } else if (key->type.oid == oid::kInt8 && (call->clauses.frame_options & affected_options) != 0) {
    key = RefuseSmallestInteger(key);
  }
}

bool IsPositionCall(const Expression& call) {
  const std::string& name = call.call.function->name;
  return name == "first_value" || name == "last_value" || name == "nth_value";
}

bool IsOffsetCall(const Expression& call) {
  return call.call.function->name == "lag" || call.call.function->name == "lead";
}

// Whether evaluating `value` on a row can fail for that row, or differ from the last time.
bool IsComputedPerRow(const Expression& value) {
  return value.kind != Kind::kVariable && (!GetFreeVariables(value).empty() || IsVolatile(value));
}

bool HaveSameOrdering(const Expression& left, const Expression& right, StatementContext* context) {
  return left.clauses.partition_key_count == right.clauses.partition_key_count &&
         left.clauses.sort_orders == right.clauses.sort_orders &&
         std::equal(left.arguments.begin() + left.clauses.GetPartitionIndex(), left.arguments.end(),
                    right.arguments.begin() + right.clauses.GetPartitionIndex(),
                    [&](const ExpressionPtr& left_key, const ExpressionPtr& right_key) {
                      return context->AreEqual(*left_key, *right_key);
                    });
}

// Returns definitions for the volatile keys of `calls`, and makes the calls and `values` read them.
// Keys with a subquery count too, because SQLite takes no two of those for equal.
std::vector<Definition> ExtractVolatileKeys(std::vector<Definition>* calls,
                                            const std::vector<ExpressionPtr*>& values,
                                            StatementContext* context) {
  std::vector<Definition> keys;
  const auto replace_by_key = [&](ExpressionPtr* value) {
    const auto key = std::ranges::find_if(keys, [&](const Definition& candidate) {
      return context->AreEqual(*candidate.expression, **value);
    });
    if (key != keys.end()) *value = context->MakeReference(key->variable);
    return key != keys.end();
  };
  for (Definition& call : *calls) {
    ExpressionList arguments = call.expression->arguments;
    for (size_t i = call.expression->clauses.GetPartitionIndex(); i < arguments.size(); ++i) {
      if (!IsVolatile(*arguments[i]) && !ContainsSubquery(*arguments[i])) continue;
      if (replace_by_key(&arguments[i])) continue;
      arguments[i] = context->MakeReference(context->AddDefinition(arguments[i], &keys));
    }
    call.expression = ReplaceArguments(call.expression, std::move(arguments));
  }
  for (ExpressionPtr* value : values) replace_by_key(value);
  return keys;
}

// Builds the operators for calls that have the same PARTITION BY and ORDER BY. SQLite sorts once
// for each frame. Its sort is stable, so the calls see peers in one order if no other sort is
// between theirs.
class WindowBuilder {
 public:
  WindowBuilder(RelationPtr rows, StatementContext* context)
      : rows_(std::move(rows)), row_variables_(GetOutputVariables(*rows_)), context_(context) {}

  Status AddCall(const Definition& definition) {
    Expression call = *definition.expression;
    const bool reads_row = IsPositionCall(call) || IsOffsetCall(call);
    if (call.call.function->kind == types::FunctionKind::kAggregate || IsPositionCall(call)) {
      RETURN_IF_ERROR(AdaptFrame(&call));
    } else {
      call.clauses.frame_options = 0;
    }
    if (const ExpressionPtr result = reads_row ? DeferArguments(call) : nullptr) {
      results_.push_back({definition.variable, result});
    } else {
      calls_.push_back({definition.variable, MakeExpression(std::move(call))});
    }
    return {};
  }

  RelationPtr Finish() {
    return MakeCompute(MakeRelation({.kind = Relation::Kind::kWindow,
                                     .children = {rows_},
                                     .definitions = std::move(calls_)}),
                       std::move(results_));
  }

 private:
  Status AdaptFrame(Expression* call) {
    using namespace frame_option;  // NOLINT(google-build-using-namespace)
    CallClauses& clauses = call->clauses;
    const int options = clauses.frame_options;
    if ((options & kRange) != 0) {
      constexpr int kOffsets =
          kStartOffsetPreceding | kStartOffsetFollowing | kEndOffsetPreceding | kEndOffsetFollowing;
      if ((options & kOffsets) != 0) AdaptRangeKey(call);
      return {};
    }
    const int64_t offset = std::max(clauses.start_offset, clauses.end_offset);
    if ((options & kStartOffsetFollowing) == 0 || offset <= kMaxCountedOffset) return {};
    const bool counts_rows = (options & kRows) != 0;
    if (counts_rows && (options & (kExcludeGroup | kExcludeTies)) != 0) {
      if (offset <= kMaxCountedOffsetWithExclusion) return {};
      return MakeUnsupportedError(fmt::format(
          "EXCLUDE GROUP or TIES in a ROWS frame of following rows with an offset over {}",
          kMaxCountedOffsetWithExclusion));
    }
    // The same frame is a RANGE over the number of the row or of its group.
    const auto sort_keys = call->arguments.begin() + clauses.GetSortIndex();
    VariableId& number = counts_rows ? row_number_ : group_number_;
    if (number == 0) {
      std::vector<OrderKey> order_keys;
      for (size_t i = 0; i < clauses.sort_orders.size(); ++i) {
        order_keys.push_back({*(sort_keys + i), clauses.sort_orders[i]});
      }
      const ExpressionList partition_keys(sort_keys - clauses.partition_key_count, sort_keys);
      rows_ = MakeRanking(counts_rows ? "row_number" : "dense_rank", rows_, partition_keys,
                          order_keys, context_, &number);
    }
    call->arguments.erase(sort_keys, call->arguments.end());
    call->arguments.push_back(context_->MakeReference(number));
    clauses.sort_orders = {{.are_nulls_first = true}};
    clauses.frame_options = (options & ~kRows) | kRange;
    return {};
  }

  // Returns `value` in the row that `call` reads, or NULL if there is no such row.
  ExpressionPtr FetchValue(Expression call, const ExpressionPtr& value) {
    call.type = value->type;
    call.arguments[0] = value;
    if (call.clauses.argument_count == 3) call.arguments[2] = MakeNull(value->type);
    return context_->MakeReference(context_->AddDefinition(MakeExpression(call), &calls_));
  }

  // Returns `value` with each variable replaced by its value in the row that `call` reads.
  ExpressionPtr FetchVariables(const Expression& call, const ExpressionPtr& value) {
    std::map<VariableId, ExpressionPtr> fetched;
    return MapVariables(value, [&](const ExpressionPtr& variable) {
      if (!row_variables_.contains(variable->id)) return variable;
      ExpressionPtr& result = fetched[variable->id];
      if (result == nullptr) result = FetchValue(call, variable);
      return result;
    });
  }

  // SQLite evaluates the value and the default of lag and the like for every row, and PostgreSQL
  // only where it returns them. Returns an expression above the window that does the latter, or
  // null if `call` needs none.
  ExpressionPtr DeferArguments(const Expression& call) {
    const size_t count = call.clauses.argument_count;
    const ExpressionPtr& value = call.arguments[0];
    const ExpressionPtr default_value = count == 3 ? call.arguments[2] : MakeNull(call.type);
    if ((!IsComputedPerRow(*value) && !IsComputedPerRow(*default_value)) ||
        (count > 1 && IsVolatile(*call.arguments[1]))) {
      return nullptr;
    }
    return MakeExpression(
        Kind::kCase, call.type,
        {FetchValue(call, MakeBoolean(true)),
         IsComputedPerRow(*value) ? FetchVariables(call, value) : FetchValue(call, value),
         default_value});
  }

  RelationPtr rows_;
  const VariableSet row_variables_;
  StatementContext* const context_;
  std::vector<Definition> calls_;
  std::vector<Definition> results_;  // Computed from the results of calls_.
  VariableId row_number_ = 0;
  VariableId group_number_ = 0;
};

}  // namespace

Result<RelationPtr> BuildWindowOperators(RelationPtr rows, std::vector<Definition> calls,
                                         const std::vector<ExpressionPtr*>& values,
                                         StatementContext* context) {
  rows = MakeCompute(std::move(rows), ExtractVolatileKeys(&calls, values, context));
  while (!calls.empty()) {
    WindowBuilder builder(std::move(rows), context);
    std::vector<Definition> remaining;
    for (const Definition& call : calls) {
      if (HaveSameOrdering(*calls[0].expression, *call.expression, context)) {
        RETURN_IF_ERROR(builder.AddCall(call));
      } else {
        remaining.push_back(call);
      }
    }
    rows = builder.Finish();
    calls = std::move(remaining);
  }
  return rows;
}

}  // namespace kintsugi::sql
