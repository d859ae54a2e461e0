#include <numeric>

#include "types/builtins/builtins.h"

namespace kintsugi::types {
namespace {

using namespace oid;

template <typename T>
int64_t DivideIntegers(int64_t dividend, int64_t divisor) {
  if (divisor == 0) FailDivisionByZero();
  return divisor == -1 ? CheckIntegerRange<T>(-Int128{dividend}) : dividend / divisor;
}

int64_t ComputeRemainder(int64_t dividend, int64_t divisor) {
  if (divisor == 0) FailDivisionByZero();
  return divisor == -1 ? 0 : dividend % divisor;
}

uint64_t GetMagnitude(int64_t value) {
  return value < 0 ? -static_cast<uint64_t>(value) : static_cast<uint64_t>(value);
}

template <typename T>
void AddArithmetic(Registry& registry, Oid left, Oid right, Oid result) {
  registry.Add("+", {left, right}, result,
               [](int64_t a, int64_t b) { return CheckIntegerRange<T>(Int128{a} + b); });
  registry.Add("-", {left, right}, result,
               [](int64_t a, int64_t b) { return CheckIntegerRange<T>(Int128{a} - b); });
  registry.Add("*", {left, right}, result,
               [](int64_t a, int64_t b) { return CheckIntegerRange<T>(Int128{a} * b); });
  registry.Add("/", {left, right}, result, DivideIntegers<T>);
}

template <typename T>
void AddBitwiseOperators(Registry& registry, Oid type) {
  // As on x86-64, where PostgreSQL takes the shift count modulo the width of the promoted type.
  static constexpr int kShiftMask = sizeof(T) == 8 ? 63 : 31;
  registry.Add("&", {type, type}, type, [](int64_t a, int64_t b) { return a & b; });
  registry.Add("|", {type, type}, type, [](int64_t a, int64_t b) { return a | b; });
  registry.Add("#", {type, type}, type, [](int64_t a, int64_t b) { return a ^ b; });
  registry.Add("~", {type}, type, [](int64_t a) { return ~a; });
  registry.Add("<<", {type, kInt4}, type,
               [](int64_t a, int64_t count) { return static_cast<T>(a << (count & kShiftMask)); });
  registry.Add(">>", {type, kInt4}, type,
               [](int64_t a, int64_t count) { return a >> (count & kShiftMask); });
}

RowGenerator GenerateIntegerSeries(const Call& call) {
  const int64_t step = call.size() == 3 ? call[2].integer() : 1;
  if (step == 0) ThrowFailure(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  return [next = Int128{call[0].integer()}, last = call[1].integer(),
          step](std::vector<Value>* row) mutable {
    if (step > 0 ? next > last : next < last) return false;
    row->assign(1, Value::Integer(static_cast<int64_t>(next)));
    next += step;
    return true;
  };
}

template <typename T>
void AddFunctions(Registry& registry, Oid type) {
  const auto compute_absolute = [](int64_t a) { return CheckIntegerRange<T>(GetMagnitude(a)); };
  AddArithmetic<T>(registry, type, type, type);
  AddBitwiseOperators<T>(registry, type);
  registry.Add("%", {type, type}, type, ComputeRemainder);
  registry.Add("mod", {type, type}, type, ComputeRemainder);
  registry.Add("+", {type}, type, [](int64_t a) { return a; });
  registry.Add("-", {type}, type, [](int64_t a) { return CheckIntegerRange<T>(-Int128{a}); });
  registry.Add("@", {type}, type, compute_absolute);
  registry.Add("abs", {type}, type, compute_absolute);
  if (type == kInt2) return;
  registry.Add("gcd", {type, type}, type, [](int64_t a, int64_t b) {
    return CheckIntegerRange<T>(std::gcd(GetMagnitude(a), GetMagnitude(b)));
  });
  registry.Add("lcm", {type, type}, type, [](int64_t a, int64_t b) -> int64_t {
    if (a == 0 || b == 0) return 0;
    const uint64_t divisor = std::gcd(GetMagnitude(a), GetMagnitude(b));
    return CheckIntegerRange<T>(Int128{GetMagnitude(a) / divisor} * GetMagnitude(b));
  });
  registry.Add("to_hex", {type}, kText,
               [](std::make_unsigned_t<T> value) { return fmt::format("{:x}", value); });
  registry.AddSetFunction("generate_series", {type, type}, type, GenerateIntegerSeries);
  registry.AddSetFunction("generate_series", {type, type, type}, type, GenerateIntegerSeries);
}

}  // namespace

void RegisterIntegerFunctions(Registry& registry) {
  AddFunctions<int16_t>(registry, kInt2);
  AddFunctions<int32_t>(registry, kInt4);
  AddFunctions<int64_t>(registry, kInt8);
  AddArithmetic<int32_t>(registry, kInt2, kInt4, kInt4);
  AddArithmetic<int32_t>(registry, kInt4, kInt2, kInt4);
  for (Oid narrow : {kInt2, kInt4}) {
    AddArithmetic<int64_t>(registry, narrow, kInt8, kInt8);
    AddArithmetic<int64_t>(registry, kInt8, narrow, kInt8);
  }
}

}  // namespace kintsugi::types
