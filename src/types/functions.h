#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "types/context.h"
#include "types/type.h"
#include "types/value.h"

// The immutable registry of functions, operators and casts: overload resolution by PostgreSQL's
// rules, direct evaluation, and the SQLite text of a call. All of it is thread-safe.
//
// SQL syntax that the parser does not turn into a function call resolves under these names:
//   GREATEST, LEAST        "greatest", "least"
//   ARRAY[a, b]            "array" (coerce the arguments to one type first; ARRAY[] is a constant)
//   a[i], a[i:j]           "array_subscript"(a, i), "array_slice"(a, i, j); for an omitted bound
//                          pass the int32 limit
//   CURRENT_DATE, ...      "current_date", "current_timestamp", "localtime", "localtimestamp"
//   f(a) WITHIN GROUP      "f within group"(a, x), rendered with the ORDER BY x of the call
//   LIKE, ILIKE, ~         the operators "~~", "~~*", "~" and their negations
//   date < timestamp, ...  "comparable timestamp"(date), "comparable timestamptz"(either)
// COALESCE, NULLIF, CASE, IN, BETWEEN, IS and the logical operators are SQLite's own.
namespace kintsugi::types {

enum class FunctionKind : uint8_t { kScalar, kAggregate, kWindow, kSetReturning };

// kStable results depend on the EvaluationContext; kVolatile ones also differ from call to call.
enum class Volatility : uint8_t { kImmutable, kStable, kVolatile };

struct OutputColumn {
  std::string name;
  Oid type;
};

struct Implementation;

struct Function {
  std::string name;  // "lower", or an operator's symbol.
  bool is_operator = false;
  FunctionKind kind = FunctionKind::kScalar;
  std::vector<Oid> parameter_types;  // May be polymorphic.
  bool is_variadic = false;          // The last parameter occurs one or more times.
  Oid result_type = oid::kInvalid;   // May be polymorphic.
  Volatility volatility = Volatility::kImmutable;
  bool is_strict = true;  // Any NULL argument gives NULL, no rows, or skips the aggregated row.

  // For a comparison that SQLite evaluates natively: "=", "<>", "<", "<=", ">" or ">=".
  std::string_view comparison;
  // For a set-returning function with named output parameters; otherwise it has one column.
  std::vector<OutputColumn> output_columns;
  // For an aggregate whose result can depend on the order of its input rows.
  bool is_order_sensitive = false;
  // Replaces a function that depends on letter case or character classes under the "C" collation.
  const Function* c_collation_variant = nullptr;

  const Implementation* implementation = nullptr;
};

// A function with its polymorphic types resolved.
struct ResolvedCall {
  const Function* function = nullptr;
  std::vector<Oid> argument_types;  // The caller casts each argument to its type here.
  Oid result_type = oid::kInvalid;
};

// Choose an overload. Pass kUnknown for a string literal, NULL or untyped parameter; count(*) has
// no arguments; a prefix operator has one. Fail with 42883, 42725 or 42804 as PostgreSQL does, and
// with 0A000 for a PostgreSQL function or operator that is not supported.
Result<ResolvedCall> ResolveFunction(std::string_view name, std::span<const Oid> argument_types);
Result<ResolvedCall> ResolveOperator(std::string_view symbol, std::span<const Oid> argument_types);

// The overloads of a function name or operator symbol; empty if there are none.
std::span<const Function* const> FindFunctions(std::string_view name);

// Every function and operator that a name resolves to and that is not refused.
std::vector<const Function*> ListSupportedFunctions();

// The result type of UNION, CASE, COALESCE, VALUES and the like; all-unknown input gives text.
// `construct` names the construct in the 42804 error.
Result<Oid> SelectCommonType(std::span<const Oid> types, std::string_view construct);

// Casts.

// In increasing order of permissiveness.
enum class CoercionContext : uint8_t { kImplicit, kAssignment, kExplicit };

struct Cast {
  CoercionContext context;  // The least permissive context that allows it.
  Volatility volatility;
  bool is_identity;  // It never fails and leaves the encoded value unchanged.
};

// Covers equal types, unknown to any type, arrays and conversions through text.
std::optional<Cast> FindCast(Oid source, Oid target);
// Covers only the casts that pg_cast lists.
std::optional<Cast> FindDeclaredCast(Oid source, Oid target);
bool CanCoerce(Oid source, Oid target, CoercionContext context);
// Whether the cast follows extra_float_digits although it is immutable, as it is in PostgreSQL.
bool PrintsFloat(Oid source, Oid target);

// These convert to `target.oid` and then apply `target.typmod`, unless the source already has it.
// Only an explicit cast truncates strings silently. They require that FindCast succeeds.
Result<Value> EvaluateCast(ValueView value, Type source, Type target, CoercionContext coercion,
                           const EvaluationContext& context);
// Returns `sql` itself if there is nothing to do. An index's keys ignore extra_float_digits.
std::string RenderCast(std::string sql, Type source, Type target, CoercionContext coercion,
                       bool is_in_index = false);

// Evaluation without SQLite.

// Evaluates a scalar function or operator, comparisons included.
Result<Value> EvaluateCall(const ResolvedCall& call, std::span<const ValueView> arguments,
                           EvaluationContext* context);

// SQLite text. Each argument is the text of an operand (a name, call, literal or parenthesized
// expression) and is emitted exactly once. Each result is again an operand. The text may be stored
// in schemas and logs: it stays valid in later versions.

// A scalar function or operator. A comparison is SQLite's operator with the COLLATE that it needs.
//
// For a set-returning function the result is a table-valued function for a FROM clause, whose
// arguments may refer to preceding tables. Its columns are c1, c2, ... and `ordinality` (from 1).
// Never use `*` or NATURAL with it.
std::string RenderCall(const ResolvedCall& call, std::span<const std::string> arguments);

// SQLite's parser overflows at about 30 nested calls. This renders the left-deep chain
// ((operands[0] calls[0] operands[1]) calls[1] operands[2]) ... with one level for every 60 calls.
// Requires binary scalar calls, and operands.size() == calls.size() + 1.
std::string RenderCallChain(std::span<const ResolvedCall> calls,
                            std::span<const std::string> operands);

// A call of EvaluationContext::host_functions. NULL arguments are passed through.
std::string RenderHostCall(std::string_view name, std::span<const std::string> arguments);

// An aggregate that packs its rows, in order, into one value, and the table-valued function that
// yields them again as c1, c2, ... and `ordinality`. NULL, the packed form of no rows, yields none.
inline constexpr size_t kMaxPackedColumns = 64;
std::string RenderPackRows(std::span<const std::string> columns);
std::string RenderUnpackRows(const std::string& packed);
// The same two functions for RenderAggregate and RenderCall. The first has no argument types yet.
ResolvedCall ResolvePackRows();
ResolvedCall ResolveUnpackRows();

// operands[0] `comparison` ANY or ALL of the array operands[1], as one call without a subquery.
std::string RenderElementComparison(const ResolvedCall& comparison, bool is_any,
                                    std::span<const std::string> operands);

struct SortKey {
  std::string sql;
  Oid type;
  bool is_descending = false;
  bool are_nulls_first = false;
};

struct AggregateClauses {
  bool is_distinct = false;
  std::vector<SortKey> order_by;      // The ORDER BY inside the call. Not with `window`.
  std::string filter;                 // The FILTER condition, or empty.
  std::optional<std::string> window;  // The text between the parentheses of OVER.
  bool is_cumulative = false;         // The frame starts at UNBOUNDED PRECEDING.
};

// An aggregate or window function with all its clauses. DISTINCT and ORDER BY work for every
// aggregate; except for count, min and max they buffer a group's rows in memory.
std::string RenderAggregate(const ResolvedCall& call, std::span<const std::string> arguments,
                            const AggregateClauses& clauses);

// Two aggregates that together equal one. Each shard computes `partial` over the original
// arguments, with the original FILTER, and `combine` aggregates those single values.
struct AggregateSplit {
  ResolvedCall partial;
  ResolvedCall combine;
};

// Returns nullopt if the aggregate cannot be split. Not valid with DISTINCT or ORDER BY.
std::optional<AggregateSplit> SplitAggregate(const ResolvedCall& call);

}  // namespace kintsugi::types
