#include "types/index_functions.h"

#include <absl/algorithm/container.h>

#include "types/builtins/builtins.h"
#include "types/values/calendar.h"
#include "types/values/zone_rules.h"

namespace kintsugi::types {
namespace {

constexpr std::string_view kTranscendentalNames[] = {
    "^",   "acos",  "acosh", "asin",  "asinh",  "atan", "atan2", "atanh", "cbrt", "cos", "cosh",
    "cot", "exp",   "ln",    "log",   "log10",  "pow",  "power", "sin",   "sinh", "tan", "tanh",
    "||/", "acosd", "asind", "atand", "atan2d", "cosd", "cotd",  "sind",  "tand"};

template <auto kConvert>
int64_t ConvertWithRules(ValueView rules, int64_t timestamp) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  return kConvert(timestamp, ParseZoneRules(rules.bytes()));
}

}  // namespace

bool IsMachineDependent(const Function& function) {
  return function.result_type == oid::kFloat8 &&
         absl::c_linear_search(kTranscendentalNames, function.name);
}

bool TakesZoneName(const Function& function) {
  return function.name == "timezone" && function.parameter_types[0] == oid::kText;
}

std::optional<std::string> RenderCallWithZoneRules(const Function& function,
                                                   std::string_view zone_name,
                                                   const std::string& timestamp_sql) {
  const std::string rules = FindZoneOrAbbreviation(zone_name).value_or(TimeZone()).GetRules();
  if (rules.empty()) return std::nullopt;
  const std::string arguments[] = {RenderLiteral(ValueView::Blob(rules)), timestamp_sql};
  const bool is_local = function.parameter_types[1] == oid::kTimestamp;
  return RenderCall({&Registry::Get().GetInternal(is_local ? "$to_instant" : "$to_local_time")},
                    arguments);
}

void RegisterIndexFunctions(Registry& registry) {
  using namespace oid;  // NOLINT(google-build-using-namespace)
  registry.Add("$to_instant", {kBytea, kTimestamp}, kTimestamptz,
               ConvertWithRules<ConvertLocalToInstant>);
  registry.Add("$to_local_time", {kBytea, kTimestamptz}, kTimestamp,
               ConvertWithRules<ConvertInstantToLocal>);
}

}  // namespace kintsugi::types
