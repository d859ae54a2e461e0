#include <cmath>
#include <numbers>

#include "types/builtins/builtins.h"

namespace kintsugi::types {
namespace {

using namespace oid;

constexpr double kRadiansPerDegree = 0.0174532925199432957692;

template <typename T>
double AddFloats(double a, double b) {
  return CheckFloat(static_cast<T>(a) + static_cast<T>(b), std::isinf(a) || std::isinf(b), true);
}

template <typename T>
double MultiplyFloats(double a, double b) {
  return CheckFloat(static_cast<T>(a) * static_cast<T>(b), std::isinf(a) || std::isinf(b),
                    a == 0 || b == 0);
}

template <typename T>
double DivideFloats(double a, double b) {
  if (b == 0 && !std::isnan(a)) FailDivisionByZero();
  return CheckFloat(static_cast<T>(a) / static_cast<T>(b), std::isinf(a), a == 0 || std::isinf(b));
}

template <typename T>
void AddArithmetic(Registry& registry, Oid left, Oid right, Oid result) {
  registry.Add("+", {left, right}, result, AddFloats<T>);
  registry.Add("-", {left, right}, result, [](double a, double b) { return AddFloats<T>(a, -b); });
  registry.Add("*", {left, right}, result, MultiplyFloats<T>);
  registry.Add("/", {left, right}, result, DivideFloats<T>);
}

double RaiseFloat(double base, double exponent) {
  if (base == 0 && exponent < 0) FailZeroToNegativePower();
  if (base < 0 && !std::isnan(exponent) && std::floor(exponent) != exponent) FailComplexPower();
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return CheckFloat(std::pow(base, exponent), has_infinity, has_infinity || base == 0);
}

double ComputeFloatSquareRoot(double value) {
  if (value < 0) FailNegativeSquareRoot();
  return std::sqrt(value);
}

double CheckLogarithmArgument(double value) {
  if (value <= 0) FailLogarithm(value == 0);
  return value;
}

// `is_outside` is false for NaN.
double CheckDomain(double value, bool is_outside) {
  if (is_outside) ThrowFailure(sqlstate::kNumericValueOutOfRange, "input is out of range");
  return value;
}

double CheckAngle(double value) { return CheckDomain(value, std::isinf(value)); }
double CheckUnitRange(double value) { return CheckDomain(value, std::fabs(value) > 1); }

int64_t FindBucket(double value, double first, double last, int64_t bucket_count) {
  if (bucket_count <= 0 || std::isnan(value) || !std::isfinite(first) || !std::isfinite(last) ||
      first == last) {
    ThrowFailure(sqlstate::kInvalidArgumentForWidthBucket,
                 "width_bucket needs a positive count, distinct finite bounds and no NaN");
  }
  if (first < last ? value < first : value > first) return 0;
  if (first < last ? value >= last : value <= last) {
    return CheckIntegerRange<int32_t>(bucket_count + 1);
  }
  const double bucket = static_cast<double>(bucket_count) * (value - first) / (last - first) + 1;
  if (!(bucket < 0x1p31)) FailUnsupported("width_bucket with bounds this far apart");
  return static_cast<int64_t>(bucket);
}

using UnaryFunction = double (*)(double);

constexpr std::pair<std::string_view, UnaryFunction> kUnaryFunctions[] = {
    {"sqrt", ComputeFloatSquareRoot},
    {"|/", ComputeFloatSquareRoot},
    {"cbrt", std::cbrt},
    {"||/", std::cbrt},
    {"ceil", std::ceil},
    {"ceiling", std::ceil},
    {"floor", std::floor},
    {"round", std::rint},
    {"trunc", std::trunc},
    {"sign", [](double x) { return x > 0 ? 1.0 : (x < 0 ? -1.0 : 0.0); }},
    {"exp", [](double x) { return CheckFloat(std::exp(x), std::isinf(x), std::isinf(x)); }},
    {"ln", [](double x) { return std::log(CheckLogarithmArgument(x)); }},
    {"log", [](double x) { return std::log10(CheckLogarithmArgument(x)); }},
    {"log10", [](double x) { return std::log10(CheckLogarithmArgument(x)); }},
    {"degrees", [](double x) { return DivideFloats<double>(x, kRadiansPerDegree); }},
    {"radians", [](double x) { return MultiplyFloats<double>(x, kRadiansPerDegree); }},
    {"sin", [](double x) { return std::sin(CheckAngle(x)); }},
    {"cos", [](double x) { return std::cos(CheckAngle(x)); }},
    {"tan", [](double x) { return std::tan(CheckAngle(x)); }},
    {"cot", [](double x) { return 1 / std::tan(CheckAngle(x)); }},
    {"asin", [](double x) { return std::asin(CheckUnitRange(x)); }},
    {"acos", [](double x) { return std::acos(CheckUnitRange(x)); }},
    {"atan", std::atan},
    {"sinh", std::sinh},
    {"cosh", std::cosh},
    {"tanh", std::tanh},
    {"asinh", std::asinh},
    {"acosh", [](double x) { return std::acosh(CheckDomain(x, x < 1)); }},
    {"atanh", [](double x) { return std::atanh(CheckUnitRange(x)); }},
};

}  // namespace

// SplitMix64. Replay depends on this exact sequence.
uint64_t DrawRandomBits(EvaluationContext* context) {
  uint64_t bits = context->random_state += 0x9E3779B97F4A7C15;
  bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
  bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
  return bits ^ (bits >> 31);
}

void RegisterFloatFunctions(Registry& registry) {
  AddArithmetic<float>(registry, kFloat4, kFloat4, kFloat4);
  AddArithmetic<double>(registry, kFloat4, kFloat8, kFloat8);
  AddArithmetic<double>(registry, kFloat8, kFloat4, kFloat8);
  AddArithmetic<double>(registry, kFloat8, kFloat8, kFloat8);
  for (Oid type : {kFloat4, kFloat8}) {
    registry.Add("+", {type}, type, [](double x) { return x; });
    registry.Add("-", {type}, type, [](double x) { return -x; });
    registry.Add("@", {type}, type, [](double x) { return std::fabs(x); });
    registry.Add("abs", {type}, type, [](double x) { return std::fabs(x); });
  }
  for (const auto& [name, function] : kUnaryFunctions) {
    registry.Add(name, {kFloat8}, kFloat8, function);
  }
  for (const char* name : {"^", "pow", "power"}) {
    registry.Add(name, {kFloat8, kFloat8}, kFloat8, RaiseFloat);
  }
  registry.Add("atan2", {kFloat8, kFloat8}, kFloat8,
               [](double y, double x) { return std::atan2(y, x); });
  registry.Declare("trunc", {kUnsupportedUserType}, kUnsupportedUserType);
  registry.Add("pi", {}, kFloat8, [] { return std::numbers::pi; });
  registry.Add("width_bucket", {kFloat8, kFloat8, kFloat8, kInt4}, kInt4, FindBucket);
  registry
      .Add("random", {}, kFloat8,
           [](const Call& call) {
             return static_cast<double>(DrawRandomBits(call.context) >> 12) * 0x1p-52;
           })
      .SetVolatile();
}

}  // namespace kintsugi::types
