#include "types/index_functions.h"

#include <mpfr.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "types/builtins/builtins.h"
#include "types/values/calendar.h"
#include "types/values/zone_rules.h"

namespace kintsugi::types {
namespace {

struct TranscendentalFunction {
  std::string_view name;
  int (*unary)(mpfr_ptr, mpfr_srcptr, mpfr_rnd_t) = nullptr;
  int (*binary)(mpfr_ptr, mpfr_srcptr, mpfr_srcptr, mpfr_rnd_t) = nullptr;
};

constexpr TranscendentalFunction kTranscendentalFunctions[] = {{"acos", mpfr_acos},
                                                               {"acosh", mpfr_acosh},
                                                               {"asin", mpfr_asin},
                                                               {"asinh", mpfr_asinh},
                                                               {"atan", mpfr_atan},
                                                               {"atanh", mpfr_atanh},
                                                               {"cbrt", mpfr_cbrt},
                                                               {"||/", mpfr_cbrt},
                                                               {"cos", mpfr_cos},
                                                               {"cosh", mpfr_cosh},
                                                               {"cot", mpfr_cot},
                                                               {"exp", mpfr_exp},
                                                               {"ln", mpfr_log},
                                                               {"log", mpfr_log10},
                                                               {"log10", mpfr_log10},
                                                               {"sin", mpfr_sin},
                                                               {"sinh", mpfr_sinh},
                                                               {"tan", mpfr_tan},
                                                               {"tanh", mpfr_tanh},
                                                               {"atan2", nullptr, mpfr_atan2},
                                                               {"^", nullptr, mpfr_pow},
                                                               {"pow", nullptr, mpfr_pow},
                                                               {"power", nullptr, mpfr_pow}};

const TranscendentalFunction* FindTranscendentalFunction(const Function& function) {
  const auto* entry =
      std::ranges::find(kTranscendentalFunctions, function.name, &TranscendentalFunction::name);
  const bool is_found = entry != std::end(kTranscendentalFunctions);
  return is_found && function.result_type == oid::kFloat8 ? entry : nullptr;
}

// The arguments are the id of a transcendental function, and that function's arguments.
Value EvaluateCorrectlyRounded(const Call& call) {
  const Function* function = Registry::Get().FindById(call[0].integer());
  const TranscendentalFunction* exact = function ? FindTranscendentalFunction(*function) : nullptr;
  if (exact == nullptr || call.size() != function->parameter_types.size() + 1) {
    Fail(sqlstate::kDataCorrupted, "an index calls the unknown function {}", call[0].integer());
  }
  // The C library decides the errors and the special values.
  Value approximation = EvaluateScalar(*function, {call.arguments.subspan(1), {}, call.context});
  if (!std::isnormal(DecodeFloat(approximation))) return approximation;
  MPFR_DECL_INIT(first, std::numeric_limits<double>::digits);
  MPFR_DECL_INIT(last, std::numeric_limits<double>::digits);
  mpfr_set_d(first, DecodeFloat(call[1]), MPFR_RNDN);
  mpfr_set_d(last, DecodeFloat(call.arguments.back()), MPFR_RNDN);
  if (exact->unary != nullptr) {
    exact->unary(first, first, MPFR_RNDN);
  } else {
    exact->binary(first, first, last, MPFR_RNDN);
  }
  return EncodeResult(mpfr_get_d(first, MPFR_RNDN));
}

template <auto kConvert>
int64_t ConvertWithRules(ValueView rules, int64_t timestamp) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  return kConvert(timestamp, ParseZoneRules(rules.bytes()));
}

}  // namespace

bool IsMachineDependent(const Function& function) {
  return FindTranscendentalFunction(function) != nullptr;
}

std::string RenderCorrectlyRoundedCall(const Function& function,
                                       std::span<const std::string> arguments) {
  std::vector<std::string> operands = {std::to_string(function.implementation->id)};
  operands.insert(operands.end(), arguments.begin(), arguments.end());
  return RenderCall({&Registry::Get().GetInternal("$correctly_rounded")}, operands);
}

bool TakesZoneName(const Function& function) {
  return function.name == "timezone" && function.parameter_types[0] == oid::kText;
}

std::optional<std::string> RenderCallWithZoneRules(const Function& function,
                                                   std::string_view zone_name,
                                                   const std::string& timestamp_sql) {
  const std::string rules =
      FindZoneOrAbbreviation(zone_name, /*zone_database_id=*/0).value_or(TimeZone()).GetRules();
  if (rules.empty()) return std::nullopt;
  const std::string arguments[] = {RenderLiteral(ValueView::Blob(rules)), timestamp_sql};
  const bool is_local = function.parameter_types[1] == oid::kTimestamp;
  return RenderCall({&Registry::Get().GetInternal(is_local ? "$to_instant" : "$to_local_time")},
                    arguments);
}

bool TakesJsonPath(const Function& function) {
  return function.implementation->first_path_revision != nullptr;
}

ResolvedCall SelectPathRevision(ResolvedCall call, std::span<const ValueView> path) {
  // A stored array contains the bytes of each element.
  const bool has_two_signs = std::ranges::any_of(
      path, [](ValueView part) { return part.bytes().find("+-") != std::string_view::npos; });
  if (!has_two_signs) call.function = call.function->implementation->first_path_revision;
  return call;
}

ValueView GetNullKey(Oid type) {
  const StorageClass storage_class = GetTypeInfo(type).storage_class;
  const bool is_number =
      storage_class == StorageClass::kInteger || storage_class == StorageClass::kReal;
  return is_number ? ValueView::Blob("") : ValueView::Integer(0);
}

void RegisterIndexFunctions(Registry& registry) {
  registry
      .Add("non-null key", {oid::kAnyElement}, oid::kAnyElement,
           [](const Call& call) { return call[0].is_null() ? GetNullKey(call.types[0]) : call[0]; })
      .SetNonStrict();
  using namespace oid;  // NOLINT(google-build-using-namespace)
  registry.Add("$correctly_rounded", {kInt8, kFloat8}, kFloat8, EvaluateCorrectlyRounded)
      .SetVariadic();
  registry.Add("$to_instant", {kBytea, kTimestamp}, kTimestamptz,
               ConvertWithRules<ConvertLocalToInstant>);
  registry.Add("$to_local_time", {kBytea, kTimestamptz}, kTimestamp,
               ConvertWithRules<ConvertInstantToLocal>);
}

}  // namespace kintsugi::types
