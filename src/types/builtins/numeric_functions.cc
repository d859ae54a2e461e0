#include <algorithm>

#include "types/builtins/builtins.h"
#include "types/values/numeric_text.h"

namespace kintsugi::types {
namespace {

using namespace oid;

// The largest number whose factorial fits the numeric type.
constexpr int64_t kMaxFactorialArgument = 32177;

template <Rounding kRounding>
Numeric RoundToScale(const Call& call, const Numeric& value) {
  const int64_t scale = call.size() == 2 ? call[1].integer() : 0;
  return value.Round(std::clamp<int64_t>(scale, -kMaxNumericIntegerDigits - 1, kMaxNumericScale),
                     kRounding);
}

std::optional<int> GetScale(const Numeric& value) {
  return value.is_finite() ? std::optional(value.scale()) : std::nullopt;
}

// `combine` is mpz_gcd or mpz_lcm.
Numeric CombineFactors(const Numeric& a, const Numeric& b,
                       void (*combine)(mpz_ptr, mpz_srcptr, mpz_srcptr)) {
  if (!a.is_finite() || !b.is_finite()) return Numeric::Nan();
  const int scale = std::max(a.scale(), b.scale());
  mpz_class result;
  combine(result.get_mpz_t(), a.Round(scale).coefficient().get_mpz_t(),
          b.Round(scale).coefficient().get_mpz_t());
  return {std::move(result), scale};
}

Numeric ComputeFactorial(int64_t value) {
  if (value < 0) {
    ThrowFailure(sqlstate::kNumericValueOutOfRange, "factorial of a negative number is undefined");
  }
  if (value > kMaxFactorialArgument) FailNumericOverflow();
  return {mpz_class::factorial(value), 0};
}

int64_t FindBucket(const Numeric& value, const Numeric& first, const Numeric& last,
                   int64_t bucket_count) {
  const int direction = Compare(last, first);
  if (bucket_count <= 0 || value.is_nan() || !first.is_finite() || !last.is_finite() ||
      direction == 0) {
    ThrowFailure(sqlstate::kInvalidArgumentForWidthBucket,
                 "width_bucket needs a positive count, distinct finite bounds and no NaN");
  }
  if (direction * Compare(value, first) < 0) return 0;
  if (direction * Compare(value, last) >= 0) return CheckIntegerRange<int32_t>(bucket_count + 1);
  const Numeric position = (value - first) * Numeric(bucket_count) / (last - first);
  return CheckIntegerRange<int32_t>(position.Round(0, Rounding::kFloor).coefficient().get_si() + 1);
}

RowGenerator GenerateNumericSeries(const Call& call) {
  const Numeric first = Numeric::Decode(call[0].bytes());
  const Numeric last = Numeric::Decode(call[1].bytes());
  const Numeric step = call.size() == 3 ? Numeric::Decode(call[2].bytes()) : Numeric(1);
  if (!first.is_finite() || !last.is_finite() || !step.is_finite()) {
    ThrowFailure(sqlstate::kInvalidParameterValue, "start, stop and step must be finite");
  }
  if (step.is_zero()) ThrowFailure(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  return [next = first, last, step](std::vector<Value>* row) mutable {
    if (step.sign() * Compare(next, last) > 0) return false;
    row->assign(1, EncodeResult(next));
    next += step;
    return true;
  };
}

using Operand = const Numeric&;

constexpr std::pair<std::string_view, Numeric (*)(Operand, Operand)> kBinaryFunctions[] = {
    {"+", [](Operand a, Operand b) { return a + b; }},
    {"-", [](Operand a, Operand b) { return a - b; }},
    {"*", [](Operand a, Operand b) { return a * b; }},
    {"/", [](Operand a, Operand b) { return a / b; }},
    {"%", [](Operand a, Operand b) { return a % b; }},
    {"mod", [](Operand a, Operand b) { return a % b; }},
    {"div", [](Operand a, Operand b) { return Divide(a, b, 0, Rounding::kTowardZero); }},
    {"gcd", [](Operand a, Operand b) { return CombineFactors(a, b, mpz_gcd); }},
    {"lcm", [](Operand a, Operand b) { return CombineFactors(a, b, mpz_lcm); }},
};

constexpr std::pair<std::string_view, Numeric (*)(Operand)> kUnaryFunctions[] = {
    {"+", [](Operand a) { return a; }},
    {"-", [](Operand a) { return -a; }},
    {"@", [](Operand a) { return a.Abs(); }},
    {"abs", [](Operand a) { return a.Abs(); }},
    {"sign", [](Operand a) { return a.is_nan() ? a : Numeric(a.sign()); }},
    {"ceil", [](Operand a) { return a.Round(0, Rounding::kCeiling); }},
    {"ceiling", [](Operand a) { return a.Round(0, Rounding::kCeiling); }},
    {"floor", [](Operand a) { return a.Round(0, Rounding::kFloor); }},
    {"sqrt", [](Operand a) { return ComputeSquareRoot(a); }},
};

// `compute` gets the first and the last argument.
void AddInexactFunction(Registry& registry, std::string_view name, Registry::Parameters parameters,
                        Numeric (*compute)(Operand, Operand, LastDigit)) {
  const auto create_body = [compute](LastDigit last_digit) {
    return [compute, last_digit](const Call& call) {
      return EncodeResult(compute(Numeric::Decode(call[0].bytes()),
                                  Numeric::Decode(call.arguments.back().bytes()), last_digit));
    };
  };
  registry
      .AddRevision(
          "series",
          registry.Add(name, parameters, kNumeric, create_body(LastDigit::kCorrectlyRounded))
              .function)
      .implementation.evaluate = create_body(LastDigit::kAsPostgres);
}

void AddInexactFunctions(Registry& registry) {
  for (const std::string_view name : {"^", "pow", "power"}) {
    AddInexactFunction(registry, name, {kNumeric, kNumeric}, ComputePower);
  }
  AddInexactFunction(registry, "log", {kNumeric, kNumeric}, ComputeLogarithm);
  for (const std::string_view name : {"log", "log10"}) {
    AddInexactFunction(registry, name, {kNumeric}, [](Operand a, Operand, LastDigit last_digit) {
      return ComputeLogarithm(Numeric(10), a, last_digit);
    });
  }
  AddInexactFunction(registry, "ln", {kNumeric}, [](Operand a, Operand, LastDigit last_digit) {
    return ComputeNaturalLogarithm(a, last_digit);
  });
  AddInexactFunction(registry, "exp", {kNumeric}, [](Operand a, Operand, LastDigit last_digit) {
    return ComputeExponential(a, last_digit);
  });
}

}  // namespace

void RegisterNumericFunctions(Registry& registry) {
  for (const auto& [name, function] : kBinaryFunctions) {
    registry.Add(name, {kNumeric, kNumeric}, kNumeric, function);
  }
  for (const auto& [name, function] : kUnaryFunctions) {
    registry.Add(name, {kNumeric}, kNumeric, function);
  }
  AddInexactFunctions(registry);
  registry.Add("round", {kNumeric}, kNumeric, RoundToScale<Rounding::kHalfAwayFromZero>);
  registry.Add("round", {kNumeric, kInt4}, kNumeric, RoundToScale<Rounding::kHalfAwayFromZero>);
  registry.Add("trunc", {kNumeric}, kNumeric, RoundToScale<Rounding::kTowardZero>);
  registry.Add("trunc", {kNumeric, kInt4}, kNumeric, RoundToScale<Rounding::kTowardZero>);
  registry.Add("scale", {kNumeric}, kInt4, GetScale);
  registry.Add("min_scale", {kNumeric}, kInt4, [](std::string_view stored) {
    return GetScale(Numeric::Decode(TrimNumericScale(stored)));
  });
  registry.Add("trim_scale", {kNumeric}, kNumeric, TrimNumericScale);
  registry.Add("factorial", {kInt8}, kNumeric, ComputeFactorial);
  registry.Add("width_bucket", {kNumeric, kNumeric, kNumeric, kInt4}, kInt4, FindBucket);
  registry.Declare("width_bucket", {kAnyCompatible, kAnyCompatibleArray}, kInt4);
  registry.AddSetFunction("generate_series", {kNumeric, kNumeric}, kNumeric, GenerateNumericSeries);
  registry.AddSetFunction("generate_series", {kNumeric, kNumeric, kNumeric}, kNumeric,
                          GenerateNumericSeries);
}

}  // namespace kintsugi::types
