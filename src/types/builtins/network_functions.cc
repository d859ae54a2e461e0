// The functions, operators and casts of inet and cidr.

#include "types/builtins/builtins.h"
#include "types/values/network_address.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using Address = NetworkAddress;
using Bits = NetworkAddress::Bits;

// Whether one of the two networks contains the other.
bool Overlaps(const Address& left, const Address& right) {
  return left.is_ipv6 == right.is_ipv6 &&
         ((left.address ^ right.address) & ~(left.GetHostMask() | right.GetHostMask())) == 0;
}

template <typename Comparison>
bool CompareNetworks(const Address& left, const Address& right) {
  return Comparison()(left.prefix_length, right.prefix_length) && Overlaps(left, right);
}

template <bool kIsAnd>
Address CombineBits(const Address& left, const Address& right) {
  if (left.is_ipv6 != right.is_ipv6)
    Fail(sqlstate::kInvalidParameterValue, "cannot {} inet values of different sizes",
         kIsAnd ? "AND" : "OR");
  return {kIsAnd ? left.address & right.address : left.address | right.address,
          std::max(left.prefix_length, right.prefix_length), left.is_ipv6};
}

[[noreturn]] void FailResultOutOfRange() {
  ThrowFailure(sqlstate::kNumericValueOutOfRange, "result is out of range");
}

Address AddOffset(Address value, Int128 offset) {
  if (__builtin_add_overflow(value.address, offset, &value.address) ||
      value.address > value.GetHostMask(0))
    FailResultOutOfRange();
  return value;
}

int64_t SubtractAddresses(const Address& left, const Address& right) {
  if (left.is_ipv6 != right.is_ipv6)
    ThrowFailure(sqlstate::kInvalidParameterValue,
                 "cannot subtract inet values of different sizes");
  // As in PostgreSQL, the difference of two IPv6 addresses wraps around.
  const auto difference = static_cast<Int128>(left.address - right.address);
  if (difference < INT64_MIN || difference > INT64_MAX) FailResultOutOfRange();
  return static_cast<int64_t>(difference);
}

Address SetPrefixLength(Address value, int length) {
  if (length < -1 || length > value.GetBitCount())
    Fail(sqlstate::kInvalidParameterValue, "invalid mask length: {}", length);
  value.prefix_length = length == -1 ? value.GetBitCount() : length;
  return value;
}

Address MergeNetworks(Address left, const Address& right) {
  if (left.is_ipv6 != right.is_ipv6)
    ThrowFailure(sqlstate::kInvalidParameterValue,
                 "cannot merge addresses from different families");
  left.prefix_length = std::min(left.prefix_length, right.prefix_length);
  while (!Overlaps(left, right)) --left.prefix_length;
  return left.GetNetwork();
}

std::string FormatWithPrefix(const Address& value) { return value.Format(kCidr); }
Address GetNetwork(const Address& value) { return value.GetNetwork(); }

void AddOperators(Registry& registry) {
  registry.Add("&&", {kInet, kInet}, kBool, Overlaps);
  registry.Add("<<", {kInet, kInet}, kBool, CompareNetworks<std::greater<>>);
  registry.Add("<<=", {kInet, kInet}, kBool, CompareNetworks<std::greater_equal<>>);
  registry.Add(">>", {kInet, kInet}, kBool, CompareNetworks<std::less<>>);
  registry.Add(">>=", {kInet, kInet}, kBool, CompareNetworks<std::less_equal<>>);
  registry.Add("&", {kInet, kInet}, kInet, CombineBits<true>);
  registry.Add("|", {kInet, kInet}, kInet, CombineBits<false>);
  registry.Add("~", {kInet}, kInet, [](Address value) {
    value.address ^= value.GetHostMask(0);
    return value;
  });
  registry.Add("+", {kInet, kInt8}, kInet,
               [](Address value, int64_t offset) { return AddOffset(value, offset); });
  registry.Add("+", {kInt8, kInet}, kInet,
               [](int64_t offset, Address value) { return AddOffset(value, offset); });
  registry.Add("-", {kInet, kInt8}, kInet,
               [](Address value, int64_t offset) { return AddOffset(value, -Int128{offset}); });
  registry.Add("-", {kInet, kInet}, kInt8, SubtractAddresses);
}

}  // namespace

void RegisterNetworkFunctions(Registry& registry) {
  AddOperators(registry);
  registry.AddIdentityCast(kCidr, kInet, CoercionContext::kImplicit);
  registry.AddCast(kInet, kCidr, CoercionContext::kAssignment, GetNetwork);
  for (const Oid target : {kText, kVarchar, kBpchar, kCitext}) {
    for (const Oid source : {kInet, kCidr})
      registry.AddCast(source, target, CoercionContext::kAssignment, FormatWithPrefix);
  }
  registry.Add("abbrev", {kInet}, kText, [](Address value) { return value.Format(kInet); });
  registry.Declare("abbrev", {kCidr}, kText);
  registry.Add("host", {kInet}, kText, [](Address value) { return value.FormatHost(); });
  registry.Add("family", {kInet}, kInt4, [](Address value) { return value.is_ipv6 ? 6 : 4; });
  registry.Add("masklen", {kInet}, kInt4, [](Address value) { return value.prefix_length; });
  registry.Add("network", {kInet}, kCidr, GetNetwork);
  registry.Add("broadcast", {kInet}, kInet, [](Address value) {
    value.address |= value.GetHostMask();
    return value;
  });
  registry.Add("hostmask", {kInet}, kInet, [](Address value) {
    return Address{value.GetHostMask(), value.GetBitCount(), value.is_ipv6};
  });
  registry.Add("netmask", {kInet}, kInet, [](Address value) {
    return Address{value.GetHostMask(0) ^ value.GetHostMask(), value.GetBitCount(), value.is_ipv6};
  });
  registry.Add("set_masklen", {kInet, kInt4}, kInet, SetPrefixLength);
  registry.Add("set_masklen", {kCidr, kInt4}, kCidr, [](Address value, int length) {
    return SetPrefixLength(value, length).GetNetwork();
  });
  registry.Add("inet_merge", {kInet, kInet}, kCidr, MergeNetworks);
  registry.Add("inet_same_family", {kInet, kInet}, kBool,
               [](Address left, Address right) { return left.is_ipv6 == right.is_ipv6; });
}

}  // namespace kintsugi::types
