#include <sstream>

#include "sql/binder/binder.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
using pg_query::Node;
namespace oid = types::oid;

// Returns the definition with the clauses that it inherits. Only the first `visible_count` named
// windows may be referenced.
Result<pg_query::WindowDef> ResolveWindow(const pg_query::WindowDef& node,
                                          const std::string& base_name, const NodeList* windows,
                                          int visible_count) {
  if (base_name.empty()) return node;
  int index = 0;
  while (index < visible_count && windows->Get(index).window_def().name() != base_name) ++index;
  if (index == visible_count) {
    return MakeError(sqlstate::kUndefinedObject, "window \"{}\" does not exist", base_name);
  }
  const pg_query::WindowDef& named = windows->Get(index).window_def();
  ASSIGN_OR_RETURN(const pg_query::WindowDef base,
                   ResolveWindow(named, named.refname(), windows, index));
  if (node.refname().empty()) return base;
  const auto make_error = [&](std::string_view action) {
    return MakeError(sqlstate::kWindowingError, "cannot {} window \"{}\"", action, base_name);
  };
  if (!node.partition_clause().empty()) return make_error("override PARTITION BY clause of");
  if (!node.order_clause().empty() && !base.order_clause().empty()) {
    return make_error("override ORDER BY clause of");
  }
  if ((base.frame_options() & frame_option::kNonDefault) != 0) {
    return make_error("copy the frame clause of");
  }
  pg_query::WindowDef result = node;
  *result.mutable_partition_clause() = base.partition_clause();
  if (node.order_clause().empty()) *result.mutable_order_clause() = base.order_clause();
  return result;
}

// Returns the length of `interval` in microseconds, if it is the same at every value of `key_type`.
Result<int64_t> GetFixedLength(const types::Value& interval, types::Oid key_type) {
  constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;
  int64_t months = 0;
  int64_t days = 0;
  int64_t microseconds = 0;
  std::istringstream(std::string(interval.bytes())) >> months >> days >> microseconds;
  int64_t length = 0;
  if (months != 0 || (days != 0 && key_type == oid::kTimestamptz) ||
      __builtin_mul_overflow(days, kMicrosecondsPerDay, &length) ||
      __builtin_add_overflow(length, microseconds, &length)) {
    return MakeUnsupportedError("a RANGE offset in months, or in days with a time zone,");
  }
  return length;
}

}  // namespace

Result<ExpressionPtr> Binder::BindWindowCall(const pg_query::FuncCall& node, Expression call,
                                             const Clause& clause) {
  if (node.agg_distinct()) return MakeUnsupportedError("DISTINCT in a window function");
  if (!node.agg_order().empty()) return MakeUnsupportedError("ORDER BY in a window function call");
  if (!clause.Allows(Clause::kWindows)) {
    return MakeError(sqlstate::kWindowingError, "window functions are not allowed in {}",
                     clause.name);
  }
  call.kind = Kind::kWindow;
  const pg_query::WindowDef& over = node.over();
  const NodeList* windows = clause.scope->window_clause;
  ASSIGN_OR_RETURN(const pg_query::WindowDef window,
                   ResolveWindow(over, over.name().empty() ? over.refname() : over.name(), windows,
                                 windows == nullptr ? 0 : windows->size()));
  RETURN_IF_ERROR(BindWindow(window, clause.GetWindowArgumentClause(), &call));
  return DeferCall(MakeExpression(std::move(call)), &clause.scope->windows);
}

Status Binder::BindWindow(const pg_query::WindowDef& node, const Clause& clause, Expression* call) {
  RETURN_IF_ERROR(CheckListSize(node.partition_clause_size() + node.order_clause_size(),
                                "items in one window"));
  for (const Node& item : node.partition_clause()) {
    ASSIGN_OR_RETURN(ExpressionPtr key, BindExpression(item, clause));
    ASSIGN_OR_RETURN(call->arguments.emplace_back(),
                     CoerceToComparable(std::move(key), "equality"));
    ++call->clauses.partition_key_count;
  }
  for (const Node& item : node.order_clause()) {
    ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(item.sort_by().node(), clause));
    ASSIGN_OR_RETURN(const OrderKey key, BindOrderKey(item.sort_by(), std::move(value)));
    call->arguments.push_back(key.expression);
    call->clauses.sort_orders.push_back(key.order);
  }
  if ((node.frame_options() & frame_option::kNonDefault) == 0) return {};
  call->clauses.frame_options = node.frame_options();
  const bool is_groups = (node.frame_options() & (frame_option::kRange | frame_option::kRows)) == 0;
  if (is_groups && node.order_clause().empty()) {
    return MakeError(sqlstate::kWindowingError, "GROUPS mode requires an ORDER BY clause");
  }
  if (node.has_start_offset()) {
    ASSIGN_OR_RETURN(call->clauses.start_offset,
                     BindFrameOffset(node.start_offset(), call, "starting", clause));
  }
  if (node.has_end_offset()) {
    ASSIGN_OR_RETURN(call->clauses.end_offset,
                     BindFrameOffset(node.end_offset(), call, "ending", clause));
  }
  return {};
}

Result<int64_t> Binder::BindFrameOffset(const Node& node, Expression* call,
                                        std::string_view bound_name, const Clause& clause) {
  ASSIGN_OR_RETURN(ExpressionPtr offset, BindExpression(node, clause));
  types::Oid key_type = oid::kInt8;
  if ((call->clauses.frame_options & frame_option::kRange) != 0) {
    if (call->clauses.sort_orders.size() != 1) {
      return MakeError(
          sqlstate::kWindowingError,
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    key_type = call->arguments.back()->type.oid;
    if (key_type == oid::kDate) key_type = oid::kTimestamp;
  }
  const bool is_interval = key_type == oid::kTimestamp || key_type == oid::kTimestamptz;
  if (!is_interval && !IsIntegerType(key_type)) {
    return MakeUnsupportedError("RANGE with an offset for type " + types::FormatType(key_type));
  }
  if (offset->type.oid == oid::kUnknown) {
    ASSIGN_OR_RETURN(offset, Coerce(offset, is_interval ? oid::kInterval : key_type));
  }
  if (offset->kind != Kind::kConstant ||
      (is_interval ? offset->type.oid != oid::kInterval : !IsIntegerType(offset->type.oid))) {
    return MakeUnsupportedError("a frame offset that is not an integer or interval constant");
  }
  const types::Value& value = context_->ReadConstant(*offset);
  if (value.is_null()) {
    return MakeError(sqlstate::kNullValueNotAllowed, "frame {} offset must not be null",
                     bound_name);
  }
  ASSIGN_OR_RETURN(const int64_t length,
                   is_interval ? GetFixedLength(value, key_type) : value.integer());
  if (length < 0) {
    return MakeError(sqlstate::kInvalidPrecedingOrFollowingSize,
                     "frame {} offset must not be negative", bound_name);
  }
  return length;
}

}  // namespace kintsugi::sql
