#pragma once

#include "types/registry/registry.h"

// Each of these is defined in the file of the same name.
namespace kintsugi::types {

void RegisterAggregates(Registry& registry);
void RegisterArrayFunctions(Registry& registry);
void RegisterCCollationVariants(Registry& registry);  // After the functions that it varies.
void RegisterCasts(Registry& registry);
void RegisterComparisons(Registry& registry);
void RegisterDateTimeFields(Registry& registry);
void RegisterDateTimeFormatting(Registry& registry);
void RegisterDateTimeFunctions(Registry& registry);
void RegisterDateTimeParsing(Registry& registry);
void RegisterEncodingFunctions(Registry& registry);
void RegisterFloatFunctions(Registry& registry);
void RegisterIndexFunctions(Registry& registry);
void RegisterIntegerFunctions(Registry& registry);
void RegisterInternalFunctions(Registry& registry);
void RegisterJsonConstructors(Registry& registry);
void RegisterJsonFunctions(Registry& registry);
void RegisterNumberFormatting(Registry& registry);
void RegisterNumericFunctions(Registry& registry);
void RegisterOrderedSetAggregates(Registry& registry);
void RegisterPatternFunctions(Registry& registry);
void RegisterStatisticalAggregates(Registry& registry);
void RegisterStringFunctions(Registry& registry);

// Stands for macaddr or tsvector in overloads that only make a call with an untyped literal
// ambiguous, as it is in PostgreSQL. It has their category.
inline constexpr Oid kUnsupportedUserType = oid::kXid;

// Advances the statement's random sequence.
uint64_t DrawRandomBits(EvaluationContext* context);

template <typename T, typename... Arguments>
AccumulatorFactory MakeAccumulatorFactory(Arguments... arguments) {
  return [arguments...]() -> std::unique_ptr<Accumulator> {
    return std::make_unique<T>(arguments...);
  };
}

}  // namespace kintsugi::types
