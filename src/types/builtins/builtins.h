#pragma once

#include "types/registry/registry.h"

// Each of these is defined in the file of the same name.
namespace kintsugi::types {

void RegisterAggregates(Registry& registry);
void RegisterArrayFunctions(Registry& registry);
void RegisterCCollationVariants(Registry& registry);  // After the functions that it varies.
// These two follow the functions of text that they use.
void RegisterBitFunctions(Registry& registry);
void RegisterCitextFunctions(Registry& registry);
void RegisterCasts(Registry& registry);
void RegisterComparisons(Registry& registry);
void RegisterDateTimeFields(Registry& registry);
void RegisterDateTimeFormatting(Registry& registry);
void RegisterDateTimeFunctions(Registry& registry);
void RegisterDateTimeParsing(Registry& registry);
void RegisterEncodingFunctions(Registry& registry);
void RegisterEnumFunctions(Registry& registry);
void RegisterExtensionFunctions(Registry& registry);
void RegisterFloatFunctions(Registry& registry);
void RegisterIndexFunctions(Registry& registry);
void RegisterIntegerFunctions(Registry& registry);
void RegisterInternalFunctions(Registry& registry);
void RegisterJsonConstructors(Registry& registry);
void RegisterJsonFunctions(Registry& registry);
void RegisterNetworkFunctions(Registry& registry);
void RegisterNumberFormatting(Registry& registry);
void RegisterNumericFunctions(Registry& registry);
void RegisterOrderedSetAggregates(Registry& registry);
void RegisterPatternFunctions(Registry& registry);
void RegisterStatisticalAggregates(Registry& registry);
void RegisterStringFunctions(Registry& registry);
void RegisterSearchTokenFunctions(Registry& registry);
void RegisterTextSearchFunctions(Registry& registry);
void RegisterTrigramFunctions(Registry& registry);

// Stands for macaddr in overloads that only make a call with an untyped literal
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
