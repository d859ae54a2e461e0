// The SQLite text of literals and calls; see registry/descriptor.h.

#include <absl/strings/str_join.h>

#include <algorithm>

#include "types/io.h"
#include "types/registry/descriptor.h"
#include "types/registry/registry.h"
#include "types/user_types.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using Operands = std::span<const std::string>;

// SQLite allows 127 arguments.
constexpr size_t kMaxChainLength = 60;
// SQLite loads a call's constant arguments only once, but reserves their registers only if one of
// the first 32 arguments is constant. So the descriptor, which is last, must be among those.
constexpr size_t kMaxDirectArguments = 31;

std::string JoinOperands(Operands operands) { return absl::StrJoin(operands, ", "); }

Descriptor Describe(const ResolvedCall& call, bool is_distinct = false) {
  Descriptor descriptor{.function = call.function, .is_distinct = is_distinct};
  if (call.function->implementation->needs_argument_types || is_distinct) {
    descriptor.types.assign(call.argument_types.begin(), call.argument_types.end());
  }
  return descriptor;
}

std::string RenderDispatch(std::string_view dispatcher, Operands arguments,
                           const Descriptor& descriptor) {
  return fmt::format("{}({}{}{})", dispatcher, JoinOperands(arguments),
                     arguments.empty() ? "" : ", ", descriptor.Render());
}

std::string RenderInternalCall(std::string_view name, Operands arguments) {
  return RenderCall({&Registry::Get().GetInternal(name)}, arguments);
}

// An explicit COLLATE leaks out of function arguments in SQLite, and the leftmost one wins. So the
// operand gets its type's collation even if that is BINARY, whenever `others` or it mention one.
std::string ApplyCollation(const std::string& operand, Oid type, std::string_view others = "") {
  const TypeInfo& info = GetTypeInfo(type);
  if (!info.collation.empty()) return fmt::format("{} COLLATE {}", operand, info.collation);
  const bool may_inherit =
      info.storage_class == StorageClass::kText &&
      (operand.find("COLLATE") != std::string::npos || others.find("COLLATE") != std::string::npos);
  return may_inherit ? operand + " COLLATE BINARY" : operand;
}

// Packs long argument lists in groups, to stay within SQLite's limit.
std::string RenderLongCall(const ResolvedCall& call, Operands arguments) {
  std::vector<std::string> groups = {Describe(call).Render()};
  while (!arguments.empty()) {
    const size_t count = std::min(arguments.size(), kMaxDirectArguments);
    groups.push_back(RenderInternalCall("$pack_values", arguments.first(count)));
    arguments = arguments.subspan(count);
  }
  return RenderInternalCall("$apply_packed", groups);
}

std::string RenderNativeAggregate(const ResolvedCall& call, Operands arguments, bool is_distinct) {
  const std::string_view name = call.function->implementation->sqlite_name;
  if (call.function->kind == FunctionKind::kWindow) {
    std::vector<std::string> checked(arguments.begin(), arguments.end());
    for (size_t i = 0; i < checked.size(); ++i) {
      if (call.function->parameter_types[i] != oid::kInt4) continue;
      const std::string operands[] = {checked[i], fmt::format("'{}'", name)};
      checked[i] = RenderInternalCall("$window_argument", operands);
    }
    return fmt::format("{}({})", name, JoinOperands(checked));
  }
  if (arguments.empty()) return fmt::format("{}(*)", name);
  // SQLite's DISTINCT uses a B-tree. See storage/execution/distinct_counter.h.
  if (is_distinct && name == "count") {
    return fmt::format("kintsugi_count_distinct({}, {})", arguments[0], call.argument_types[0]);
  }
  return fmt::format("{}({}{})", name, is_distinct ? "DISTINCT " : "",
                     ApplyCollation(arguments[0], call.argument_types[0]));
}

bool HasMovingFrame(const AggregateClauses& clauses) {
  return clauses.window && !clauses.is_cumulative;
}

// SQLite 3.40 loses the min or max of a moving frame of several pages, and ignores its FILTER. Of
// equal values it keeps the first, and PostgreSQL the last, which shows for 1.0 and 1.00.
bool CanUseNativeExtreme(const ResolvedCall& call, const AggregateClauses& clauses) {
  const Oid type = call.argument_types[0];
  const bool has_one_encoding =
      GetTypeInfo(type).storage_class == StorageClass::kInteger || type == oid::kText;
  const bool has_order = clauses.window || !clauses.order_by.empty();
  return !HasMovingFrame(clauses) && (has_one_encoding || !has_order);
}

std::string RenderHexLiteral(std::string_view bytes) {
  std::string literal = "x'";
  AppendHex(bytes, &literal);
  return literal + "'";
}

std::string RenderTextLiteral(std::string_view text) {
  if (!ValidateUtf8(text).ok()) return fmt::format("CAST({} AS TEXT)", RenderHexLiteral(text));
  std::string literal = "'";
  for (char c : text) literal.append(c == '\'' ? 2 : 1, c);
  return literal + "'";
}

}  // namespace

std::string RenderColumnDefault(ValueView value) {
  switch (value.storage_class()) {
    case StorageClass::kInteger:
      return value.integer() < 0 ? fmt::format("({})", value.integer())
                                 : std::to_string(value.integer());
    case StorageClass::kReal:
      if (std::isinf(value.real())) return value.real() < 0 ? "(-9e999)" : "9e999";
      // The bytes of "-0". A text loses its sign in old rows, and a negation in new ones.
      if (value == ValueView::Real(-0.0)) return "(CAST(x'2d30' AS REAL))";
      // Without the cast SQLite would read a whole number as an integer.
      return fmt::format("(CAST('{:.17e}' AS REAL))", value.real());
    case StorageClass::kText: {
      const std::string literal = RenderTextLiteral(value.bytes());
      return literal.starts_with('\'') ? literal : "(" + literal + ")";
    }
    case StorageClass::kBlob:
      return RenderHexLiteral(value.bytes());
    default:
      return "NULL";
  }
}

std::string RenderLiteral(ValueView value) {
  if (value.storage_class() != StorageClass::kReal) return RenderColumnDefault(value);
  // SQLite's decimal conversion is not correctly rounded.
  const std::string bits = std::to_string(std::bit_cast<int64_t>(value.real()));
  return RenderInternalCall("$real_from_bits", {&bits, 1});
}

std::string RenderCast(std::string sql, Type source, Type target, CoercionContext coercion,
                       bool is_in_index) {
  const std::optional<Cast> cast = FindCast(source.oid, target.oid);
  if (source == target || (cast && cast->is_identity && target.typmod < 0)) return sql;
  std::vector<std::string> arguments = {std::move(sql), std::to_string(source.oid),
                                        std::to_string(target.oid), std::to_string(target.typmod),
                                        coercion == CoercionContext::kExplicit ? "1" : "0"};
  if (const Oid type = IsEnumOrEnumArray(source.oid) ? source.oid : target.oid;
      IsEnumOrEnumArray(type)) {
    // Only the error for an invalid label needs the name.
    arguments.push_back(
        RenderTextLiteral(type == source.oid ? "" : FormatType(GetEnumOid(GetUserTypeId(type)))));
    arguments.push_back(RenderHexLiteral(FindEnumLabels(type).value_or("")));
    return RenderInternalCall("$enum_cast", arguments);
  }
  const bool uses_float_digits = !is_in_index && PrintsFloat(source.oid, target.oid);
  return RenderInternalCall(uses_float_digits ? "$cast_with_float_digits" : "$cast", arguments);
}

std::string RenderCall(const ResolvedCall& call, Operands arguments) {
  const Function& function = *call.function;
  if (function.kind == FunctionKind::kSetReturning) {
    return fmt::format("{}({}, {})", kSetDispatcher, Describe(call).Render(),
                       JoinOperands(arguments));
  }
  if (!function.comparison.empty()) {
    return fmt::format("({} {} {})",
                       ApplyCollation(arguments[0], call.argument_types[0], arguments[1]),
                       function.comparison, arguments[1]);
  }
  if (arguments.size() > kMaxDirectArguments) return RenderLongCall(call, arguments);
  return RenderDispatch(
      function.volatility == Volatility::kVolatile ? kVolatileDispatcher : kCallDispatcher,
      arguments, Describe(call));
}

std::string RenderCallChain(std::span<const ResolvedCall> calls, Operands operands) {
  if (calls.size() == 1) return RenderCall(calls[0], operands);
  std::string sql = operands[0];
  for (size_t start = 0; start < calls.size(); start += kMaxChainLength) {
    sql = fmt::format("{}({}", kChainDispatcher, sql);
    for (size_t i = start; i < std::min(start + kMaxChainLength, calls.size()); ++i) {
      sql += fmt::format(", {}, {}", Describe(calls[i]).Render(), operands[i + 1]);
    }
    sql += ")";
  }
  return sql;
}

std::string RenderHostCall(std::string_view name, Operands arguments) {
  std::vector<std::string> all_arguments = {RenderTextLiteral(name)};
  all_arguments.insert(all_arguments.end(), arguments.begin(), arguments.end());
  return RenderInternalCall("$host", all_arguments);
}

ResolvedCall ResolvePackRows() {
  return {&Registry::Get().GetInternal("$pack_rows"), {}, oid::kBytea};
}

ResolvedCall ResolveUnpackRows() {
  return {&Registry::Get().GetInternal("$unpack_rows"), {oid::kBytea}, oid::kRecord};
}

std::string RenderPackRows(Operands columns) {
  return RenderDispatch(kAggregateDispatcher, columns, {ResolvePackRows().function});
}

std::string RenderUnpackRows(const std::string& packed) {
  return RenderCall(ResolveUnpackRows(), {&packed, 1});
}

std::string RenderElementComparison(const ResolvedCall& comparison, bool is_any,
                                    Operands operands) {
  const std::string arguments[] = {operands[0], operands[1], is_any ? "1" : "0",
                                   Describe(comparison).Render()};
  return RenderInternalCall("$compare_elements", arguments);
}

std::string RenderAggregate(const ResolvedCall& call, Operands arguments,
                            const AggregateClauses& clauses) {
  const Function& function = *call.function;
  if ((function.name == "min" || function.name == "max") && !CanUseNativeExtreme(call, clauses)) {
    ResolvedCall own_call = call;
    own_call.function = &Registry::Get().GetInternal(
        fmt::format("${}{}", HasMovingFrame(clauses) ? "moving_" : "", function.name));
    return RenderAggregate(own_call, arguments, clauses);
  }
  std::string sql;
  if (!function.implementation->sqlite_name.empty()) {
    sql = RenderNativeAggregate(call, arguments, clauses.is_distinct);
  } else {
    Descriptor descriptor = Describe(call, clauses.is_distinct);
    std::vector<std::string> all_arguments(arguments.begin(), arguments.end());
    for (const SortKey& key : clauses.order_by) {
      descriptor.keys.push_back({key.type, key.is_descending, key.are_nulls_first});
      all_arguments.push_back(key.sql);
    }
    sql = RenderDispatch(clauses.window ? kWindowDispatcher : kAggregateDispatcher, all_arguments,
                         descriptor);
  }
  if (!clauses.filter.empty()) sql += fmt::format(" FILTER (WHERE {})", clauses.filter);
  if (clauses.window) sql += fmt::format(" OVER ({})", *clauses.window);
  return function.name == "$sum_counts" ? fmt::format("coalesce({}, 0)", sql) : "(" + sql + ")";
}

}  // namespace kintsugi::types
