// The functions, operators and casts of bit and varbit.

#include "types/builtins/builtins.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using std::string_view;

template <typename Operation>
void AddBitwiseOperator(Registry& registry, string_view symbol, string_view name) {
  registry.Add(symbol, {kBit, kBit}, kBit, [name](const Call& call) {
    std::string digits(call[0].bytes());
    const string_view other = call[1].bytes();
    if (digits.size() != other.size())
      Fail(sqlstate::kStringDataLengthMismatch, "cannot {} bit strings of different sizes", name);
    for (size_t i = 0; i < digits.size(); ++i)
      digits[i] = static_cast<char>('0' | Operation()(digits[i], other[i]));
    return Value::Text(std::move(digits));
  });
}

std::string InvertBits(string_view digits) {
  std::string result(digits);
  for (char& digit : result) digit ^= 1;
  return result;
}

std::string ShiftLeft(string_view digits, int64_t distance) {
  const size_t count = std::min<size_t>(std::abs(distance), digits.size());
  if (distance >= 0) return std::string(digits.substr(count)).append(count, '0');
  return std::string(count, '0').append(digits.substr(0, digits.size() - count));
}

size_t CheckBitIndex(string_view digits, int64_t index) {
  if (index >= 0 && index < std::ssize(digits)) return index;
  Fail(sqlstate::kArraySubscriptError, "bit index {} out of valid range (0..{})", index,
       std::ssize(digits) - 1);
}

std::string SetBit(string_view digits, int64_t index, int64_t bit) {
  std::string result(digits);
  result[CheckBitIndex(digits, index)] = bit == 0 ? '0' : '1';
  if (bit != 0 && bit != 1)
    ThrowFailure(sqlstate::kInvalidParameterValue, "new bit must be 0 or 1");
  return result;
}

// Adds the function of bit strings that equals the one of text on their digits.
void AddTextEquivalent(Registry& registry, string_view name, Registry::Parameters parameters,
                       Oid result_type) {
  std::vector<Oid> text_parameters = parameters;
  std::ranges::replace_if(
      text_parameters, [](Oid type) { return type != kInt4; }, kText);
  registry.Add(name, parameters, result_type,
               registry.GetOverload(name, text_parameters).implementation->evaluate);
}

}  // namespace

void RegisterBitFunctions(Registry& registry) {
  registry.AddIdentityCast(kBit, kVarbit, CoercionContext::kImplicit);
  registry.AddIdentityCast(kVarbit, kBit, CoercionContext::kImplicit);
  for (const Oid type : {kInt4, kInt8}) {
    // The second argument is the length of the target.
    registry.AddCast(type, kBit, CoercionContext::kExplicit, [](int64_t value, int64_t length) {
      std::string digits(std::max<int64_t>(length, 1), '0');
      for (auto digit = digits.rbegin(); digit != digits.rend(); ++digit, value >>= 1)
        *digit = (value & 1) != 0 ? '1' : '0';
      return digits;
    });
    registry.AddCast(kBit, type, CoercionContext::kExplicit, [type](const Call& call) {
      if (std::ssize(call[0].bytes()) > (type == kInt4 ? 32 : 64)) FailOutOfRange(FormatType(type));
      uint64_t bits = 0;
      for (const char digit : call[0].bytes()) bits = bits << 1 | (digit & 1);
      return Value::Integer(type == kInt4 ? static_cast<int32_t>(bits)
                                          : static_cast<int64_t>(bits));
    });
  }
  AddBitwiseOperator<std::bit_and<>>(registry, "&", "AND");
  AddBitwiseOperator<std::bit_or<>>(registry, "|", "OR");
  AddBitwiseOperator<std::bit_xor<>>(registry, "#", "XOR");
  registry.Add("~", {kBit}, kBit, InvertBits);
  registry.Add("<<", {kBit, kInt4}, kBit, ShiftLeft);
  registry.Add(">>", {kBit, kInt4}, kBit,
               [](string_view digits, int64_t distance) { return ShiftLeft(digits, -distance); });
  registry.Add("get_bit", {kBit, kInt4}, kInt4, [](string_view digits, int64_t index) {
    return digits[CheckBitIndex(digits, index)] & 1;
  });
  registry.Add("set_bit", {kBit, kInt4, kInt4}, kBit, SetBit);
  registry.Add("bit_count", {kBit}, kInt8,
               [](string_view digits) { return std::ranges::count(digits, '1'); });
  registry.Declare("get_bit", {kBytea, kInt8}, kInt4);
  registry.Declare("set_bit", {kBytea, kInt8, kInt4}, kBytea);
  registry.Declare("bit_count", {kBytea}, kInt8);
  for (const char* name : {"length", "bit_length"})
    registry.Add(name, {kBit}, kInt4, [](string_view digits) { return digits.size(); });
  registry.Add("octet_length", {kBit}, kInt4,
               [](string_view digits) { return (digits.size() + 7) / 8; });
  AddTextEquivalent(registry, "||", {kVarbit, kVarbit}, kVarbit);
  AddTextEquivalent(registry, "substring", {kBit, kInt4}, kBit);
  AddTextEquivalent(registry, "substring", {kBit, kInt4, kInt4}, kBit);
  registry.Declare("position", {kBit, kBit}, kInt4);
  registry.Declare("overlay", {kBit, kBit, kInt4}, kBit);
  registry.Declare("overlay", {kBit, kBit, kInt4, kInt4}, kBit);
  for (const char* name : {"bit_and", "bit_or", "bit_xor"}) {
    if (!registry.FindOverloads(name).empty())
      registry.Declare(name, {kBit}, kBit, FunctionKind::kAggregate);
  }
}

}  // namespace kintsugi::types
