#include "types/builtins/builtins.h"

namespace kintsugi::types {

Registry::Registry() {
  for (const auto register_group :
       {RegisterAggregates,        RegisterArrayFunctions,        RegisterCasts,
        RegisterComparisons,       RegisterDateTimeFields,        RegisterDateTimeFormatting,
        RegisterDateTimeFunctions, RegisterDateTimeParsing,       RegisterEncodingFunctions,
        RegisterEnumFunctions,     RegisterExtensionFunctions,    RegisterFloatFunctions,
        RegisterIndexFunctions,    RegisterIntegerFunctions,      RegisterInternalFunctions,
        RegisterJsonConstructors,  RegisterJsonFunctions,         RegisterNetworkFunctions,
        RegisterNumberFormatting,  RegisterNumericFunctions,      RegisterOrderedSetAggregates,
        RegisterPatternFunctions,  RegisterStatisticalAggregates, RegisterStringFunctions}) {
    register_group(*this);
  }
  RegisterCCollationVariants(*this);
  RegisterBitFunctions(*this);
  RegisterCitextFunctions(*this);
  RegisterTextSearchFunctions(*this);
  RegisterSearchTokenFunctions(*this);
  RegisterTrigramFunctions(*this);
}

}  // namespace kintsugi::types
