#include "types/builtins/builtins.h"

namespace kintsugi::types {

Registry::Registry() {
  for (const auto register_group :
       {RegisterAggregates,        RegisterArrayFunctions,        RegisterCasts,
        RegisterComparisons,       RegisterDateTimeFields,        RegisterDateTimeFormatting,
        RegisterDateTimeFunctions, RegisterDateTimeParsing,       RegisterEncodingFunctions,
        RegisterFloatFunctions,    RegisterIndexFunctions,        RegisterIntegerFunctions,
        RegisterInternalFunctions, RegisterJsonConstructors,      RegisterJsonFunctions,
        RegisterNumberFormatting,  RegisterNumericFunctions,      RegisterOrderedSetAggregates,
        RegisterPatternFunctions,  RegisterStatisticalAggregates, RegisterStringFunctions}) {
    register_group(*this);
  }
  RegisterCCollationVariants(*this);
}

}  // namespace kintsugi::types
