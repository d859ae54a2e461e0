// Comparison operators and conditional functions.

#include <algorithm>

#include "types/builtins/builtins.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;

struct Comparison {
  std::string_view symbol;
  bool results[3];  // For less, equal and greater.
};

constexpr Comparison kComparisons[] = {{"=", {false, true, false}}, {"<>", {true, false, true}},
                                       {"<", {true, false, false}}, {"<=", {true, true, false}},
                                       {">", {false, false, true}}, {">=", {false, true, true}}};

void AddComparison(Registry& registry, std::string_view symbol, const Comparison& comparison,
                   Oid left, Oid right) {
  const auto compare = [left, &comparison](const Call& call) {
    const int order = CompareValues(left == kAnyArray ? kTextArray : left, call[0], call[1]);
    return Value::Boolean(comparison.results[1 + CompareThreeWay(order, 0)]);
  };
  registry.Add(symbol, {left, right}, kBool, compare).function.comparison = comparison.symbol;
}

// Registers every comparison between any two of `types`, which must share one encoding.
void AddComparisons(Registry& registry, std::initializer_list<Oid> types) {
  for (Oid left : types) {
    for (Oid right : types) {
      for (const Comparison& comparison : kComparisons) {
        AddComparison(registry, comparison.symbol, comparison, left, right);
      }
    }
  }
}

template <int kDirection>
ValueView SelectExtreme(const Call& call) {
  ValueView extreme;
  for (ValueView value : call.arguments) {
    if (value.is_null()) continue;
    if (extreme.is_null() || kDirection * CompareValues(call.types[0], value, extreme) > 0) {
      extreme = value;
    }
  }
  return extreme;
}

// Casts a date or timestamp. A value outside the target's range sorts between it and infinity.
void AddComparableCast(Registry& registry, Oid source, Oid target) {
  const auto convert = [source, target](const Call& call) {
    Result<Value> result =
        EvaluateCast(call[0], source, target, CoercionContext::kImplicit, *call.context);
    if (result.ok()) return *std::move(result);
    return Value::Integer(call[0].integer() > 0 ? INT64_MAX - 1 : INT64_MIN + 1);
  };
  Entry& entry = registry.Add("comparable " + GetTypeInfo(target).name, {source}, target, convert);
  if (target == kTimestamptz) entry.SetStable();
}

int64_t CountNulls(const Call& call) {
  return std::count(call.arguments.begin(), call.arguments.end(), ValueView());
}

}  // namespace

void RegisterComparisons(Registry& registry) {
  AddComparisons(registry, {kInt2, kInt4, kInt8});
  AddComparisons(registry, {kFloat4, kFloat8});
  AddComparisons(registry, {kText, kName});
  for (Oid type : {kBool,     kBytea,   kChar,      kOid,         kXid,      kBpchar, kNumeric,
                   kDate,     kTime,    kTimestamp, kTimestamptz, kInterval, kUuid,   kJsonb,
                   kAnyArray, kAnyEnum, kInet,      kBit,         kVarbit,   kCitext, kTsvector}) {
    AddComparisons(registry, {type});
  }
  AddComparableCast(registry, kDate, kTimestamp);
  AddComparableCast(registry, kDate, kTimestamptz);
  AddComparableCast(registry, kTimestamp, kTimestamptz);
  registry.Declare("=", {kXid, kInt4}, kBool);
  registry.Declare("<>", {kXid, kInt4}, kBool);
  // These compare bytes, as the C.UTF-8 collation does anyway.
  for (const Comparison& comparison : std::span(kComparisons).subspan(2)) {
    for (Oid type : {kText, kBpchar}) {
      AddComparison(registry, fmt::format("~{}~", comparison.symbol), comparison, type, type);
    }
  }
  registry.Add("greatest", {kAnyCompatible}, kAnyCompatible, SelectExtreme<1>)
      .SetVariadic()
      .SetNonStrict();
  registry.Add("least", {kAnyCompatible}, kAnyCompatible, SelectExtreme<-1>)
      .SetVariadic()
      .SetNonStrict();
  registry.Add("num_nulls", {kAny}, kInt4, CountNulls).SetVariadic().SetNonStrict();
  registry
      .Add("num_nonnulls", {kAny}, kInt4,
           [](const Call& call) { return std::ssize(call) - CountNulls(call); })
      .SetVariadic()
      .SetNonStrict();
}

}  // namespace kintsugi::types
