#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "types/functions.h"
#include "types/type.h"
#include "types/value.h"

// Typed scalar expressions. They are immutable and may be shared.
namespace kintsugi::sql {

// Names one column of one relation of the statement. Ids are unique in the statement, so an
// expression keeps its meaning wherever the planner moves it.
using VariableId = uint32_t;
using VariableSet = std::set<VariableId>;

struct Expression;
struct Relation;
using ExpressionPtr = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPtr>;
using RelationPtr = std::shared_ptr<Relation>;

struct SortOrder {
  bool is_descending = false;
  bool are_nulls_first = false;
  friend bool operator==(SortOrder, SortOrder) = default;
};

// The bits of WindowDef.frame_options in the syntax tree.
namespace frame_option {
inline constexpr int kNonDefault = 0x1;
inline constexpr int kRange = 0x2;
inline constexpr int kRows = 0x4;
inline constexpr int kStartUnboundedPreceding = 0x20;
inline constexpr int kEndUnboundedFollowing = 0x100;
inline constexpr int kStartOffsetPreceding = 0x800;
inline constexpr int kEndOffsetPreceding = 0x1000;
inline constexpr int kStartOffsetFollowing = 0x2000;
inline constexpr int kEndOffsetFollowing = 0x4000;
inline constexpr int kExcludeCurrentRow = 0x8000;
inline constexpr int kExcludeGroup = 0x10000;
inline constexpr int kExcludeTies = 0x20000;
}  // namespace frame_option

// Describes the arguments of an aggregate or window call, which are in this order: the function's
// arguments, the FILTER condition, the PARTITION BY keys and the ORDER BY keys.
struct CallClauses {
  size_t argument_count = 0;
  bool is_distinct = false;
  bool has_filter = false;
  size_t partition_key_count = 0;
  std::vector<SortOrder> sort_orders;
  int frame_options = 0;
  int64_t start_offset = 0;
  int64_t end_offset = 0;

  size_t GetPartitionIndex() const { return argument_count + (has_filter ? 1 : 0); }
  size_t GetSortIndex() const { return GetPartitionIndex() + partition_key_count; }
  friend bool operator==(const CallClauses&, const CallClauses&) = default;
};

struct Expression {
  enum class Kind {
    kConstant,   // `value`.
    kParameter,  // Client parameter `id` (0-based).
    kVariable,   // Variable `id`.
    kCall,       // `call` on the arguments.
    // The argument, converted to `type` under `coercion`. If `id` is 1, `type` is a domain, and the
    // argument is a kCase that checks its constraints on the value in the default branch.
    kCast,
    // The coordinator's function `text` on the arguments. In a table's expression, it is the user
    // function with that stored name, and `guard` is its body if that can be inlined.
    kHostCall,
    kAnd,
    kOr,
    kNot,
    kIsNull,
    // The next four compare with the native equality of their arguments' common type.
    kNotDistinct,  // IS NOT DISTINCT FROM.
    kIn,           // The first argument IN (the others).
    kNullIf,
    kSimpleCase,  // Operand, (value, result)..., default.
    kCase,        // (condition, result)..., default.
    kCoalesce,
    kAnyElement,  // `call`(first argument, element) for any element of the second argument.
    kAllElements,
    // The variable outputs[0] of the only row of `relation`. Further outputs are all the fields of
    // that row, if other nodes return some of them and must get the same row.
    kScalarSubquery,
    kExists,
    kInSubquery,  // (arguments) IN (SELECT outputs FROM relation).
    kAggregate,   // `call` with `clauses`. Only as a definition of an aggregation.
    kWindow,      // `call` with `clauses`. Only as a definition of a window relation.
    kFirstValue,  // An aggregate: the only value of the argument that is not NULL.
    kNextValue,   // The next value of sequence `id`, drawn once per statement if `guard` holds.
    kOnce,        // The argument, evaluated once per statement on the coordinator.
    // The SQLite text `text`, which names no column. With arguments it is a query that takes them
    // as parameters, and runs for its error.
    kStoredSql,
    kRaise,       // Fails with the SQLSTATE and message that are its two arguments.
    kSqliteCall,  // The shard's SQLite function `text` on the arguments. Only after all rewrites.
  };

  Kind kind = Kind::kConstant;
  types::Type type;
  ExpressionList arguments;
  uint32_t id = 0;
  types::Value value;
  std::string text;
  types::ResolvedCall call;
  CallClauses clauses;
  types::CoercionContext coercion = types::CoercionContext::kImplicit;
  RelationPtr relation;
  std::vector<VariableId> outputs;
  // Not an argument, because a rewritten copy of a kNextValue node would draw another value.
  ExpressionPtr guard;
  bool is_volatile = false;  // For kHostCall.

  // In a statement template, a constant is either literal number `literal_index`, or computed by
  // `origin` from such literals, or the same in every instance of the template.
  int literal_index = -1;
  bool is_negated_literal = false;
  ExpressionPtr origin;

  // The number of nodes, counting a shared node each time that it occurs. Saturates.
  uint32_t weight = 1;
  uint32_t depth = 1;  // Includes the operators of subqueries.

  bool DependsOnLiteral() const { return literal_index >= 0 || origin != nullptr; }
};

ExpressionPtr MakeExpression(Expression expression);
ExpressionPtr MakeExpression(Expression::Kind kind, types::Type type, ExpressionList arguments);
ExpressionPtr MakeConstant(types::Type type, types::Value value);
ExpressionPtr MakeNull(types::Type type);
ExpressionPtr MakeBoolean(bool value);
ExpressionPtr MakeInteger(types::Oid type, int64_t value);
ExpressionPtr MakeText(std::string_view text);
ExpressionPtr MakeVariable(VariableId id, types::Type type);
ExpressionPtr MakeCall(const types::ResolvedCall& call, ExpressionList arguments);
ExpressionPtr MakeCast(ExpressionPtr argument, types::Type type, types::CoercionContext coercion);
ExpressionPtr MakeNot(ExpressionPtr argument);
ExpressionPtr MakeIsNull(ExpressionPtr argument);
ExpressionPtr MakeNotDistinct(ExpressionPtr left, ExpressionPtr right);
// These return the only argument itself.
ExpressionPtr MakeAnd(ExpressionList arguments);
ExpressionPtr MakeOr(ExpressionList arguments);
ExpressionPtr MakeRaise(types::Type type, std::string_view sqlstate, std::string_view message);

// These require an overload for the arguments' types, and cast the arguments to its types.
ExpressionPtr MakeOperatorCall(std::string_view symbol, ExpressionPtr left, ExpressionPtr right);
ExpressionPtr MakeFunctionCall(std::string_view name, ExpressionList arguments);
ExpressionPtr MakeAggregateCall(std::string_view name, ExpressionList arguments);

// Returns `expression` itself if `arguments` are its own.
ExpressionPtr ReplaceArguments(const ExpressionPtr& expression, ExpressionList arguments);
// Returns `expression` with each argument replaced by its image under `map`.
ExpressionPtr MapArguments(const ExpressionPtr& expression,
                           const std::function<ExpressionPtr(const ExpressionPtr&)>& map);

// Whether `predicate` holds for `expression` or a node below it, outside its subqueries.
bool ContainsNode(const Expression& expression,
                  const std::function<bool(const Expression&)>& predicate);
bool ContainsSubquery(const Expression& expression);

// Appends the operands of a tree of AND, or `condition` itself.
void AppendConjuncts(const ExpressionPtr& condition, ExpressionList* conjuncts);

bool IsIntegerType(types::Oid type);
// Whether `expression` is a call of "=" that SQLite evaluates natively.
bool IsNativeEquality(const Expression& expression);
// Whether `type` is regclass or the like, or an array of such a type.
bool NamesCatalogObject(types::Oid type);
// Whether this node, apart from its arguments, can be evaluated only on a coordinator.
bool IsHostNode(const Expression& expression);
// The volatility of this node apart from its arguments.
types::Volatility GetNodeVolatility(const Expression& expression);

// Whether values of the two types can stand for each other as distribution keys.
bool AreKeyTypesCompatible(types::Oid left, types::Oid right);
// Returns the expression below the casts that keep the distribution hash.
const ExpressionPtr& StripHashPreservingCasts(const ExpressionPtr& expression);
// If `expression` has the distribution hash of a variable, returns that variable, or else 0.
VariableId GetHashedVariable(const ExpressionPtr& expression);

}  // namespace kintsugi::sql
