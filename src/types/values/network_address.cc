#include "types/values/network_address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "types/values/scalar.h"

namespace kintsugi::types {
namespace {

using Bits = NetworkAddress::Bits;

// The address families of the binary format.
constexpr int kIpv4Family = 2;
constexpr int kIpv6Family = 3;

Bits ReadBits(std::string_view bytes) {
  Bits bits = 0;
  for (const char byte : bytes) bits = bits << 8 | static_cast<uint8_t>(byte);
  return bits;
}

void AppendBits(Bits bits, bool is_ipv6, std::string* output) {
  if (!is_ipv6) return AppendBigEndian(static_cast<uint32_t>(bits), output);
  AppendBigEndian(static_cast<uint64_t>(bits >> 64), output);
  AppendBigEndian(static_cast<uint64_t>(bits), output);
}

std::optional<int> ParseByte(std::string_view digits) {
  uint8_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  return error == std::errc() && end == digits.end() ? std::optional<int>(value) : std::nullopt;
}

// The prefix length of a cidr that has none: that of its address class, or of all its octets.
int InferPrefixLength(int first_octet, int octet_count) {
  if (first_octet == 224 && octet_count == 1) return 4;
  const int class_length = first_octet >= 240   ? 32
                           : first_octet >= 224 ? 8
                           : first_octet >= 192 ? 24
                           : first_octet >= 128 ? 16
                                                : 8;
  return std::max(class_length, 8 * octet_count);
}

// Trailing octets may be omitted.
std::optional<NetworkAddress> ParseIpv4(Oid type, std::string_view text,
                                        std::optional<int> prefix_length) {
  Bits address = 0;
  int octet_count = 0;
  if (type == oid::kInet && text.ends_with('.')) text.remove_suffix(1);
  for (size_t start = 0; start <= text.size(); ++octet_count) {
    const size_t end = std::min(text.find('.', start), text.size());
    const std::optional<int> octet = ParseByte(text.substr(start, end - start));
    if (!octet || octet_count == 4) return std::nullopt;
    address |= static_cast<Bits>(*octet) << (24 - 8 * octet_count);
    start = end + 1;
  }
  const int length = prefix_length.value_or(
      type == oid::kInet ? 32 : InferPrefixLength(static_cast<int>(address >> 24), octet_count));
  if (type == oid::kInet && length / 8 > octet_count) return std::nullopt;
  return NetworkAddress{address, length};
}

std::optional<NetworkAddress> ParseAddress(Oid type, std::string_view input) {
  const std::string_view host = input.substr(0, input.find('/'));
  std::optional<int> prefix_length;
  if (host.size() < input.size()) {
    prefix_length = ParseByte(input.substr(host.size() + 1));
    if (!prefix_length) return std::nullopt;
  }
  if (host.find(':') == std::string_view::npos) return ParseIpv4(type, host, prefix_length);
  char bytes[sizeof(Bits)];
  if (inet_pton(AF_INET6, std::string(host).c_str(), bytes) != 1) return std::nullopt;
  return NetworkAddress{ReadBits({bytes, sizeof(bytes)}), prefix_length.value_or(128), true};
}

}  // namespace

NetworkAddress NetworkAddress::Parse(Oid type, std::string_view input) {
  if (type == oid::kCidr && (input.starts_with("0x") || input.starts_with("0X")))
    FailUnsupported("a hexadecimal cidr value");
  const std::optional<NetworkAddress> value = ParseAddress(type, input);
  if (!value || value->prefix_length > value->GetBitCount())
    FailInvalidInput(GetTypeInfo(type).name, input);
  if (type == oid::kCidr && (value->address & value->GetHostMask()) != 0) {
    ThrowFailure(sqlstate::kInvalidTextRepresentation,
                 fmt::format("invalid cidr value: \"{}\"", input),
                 "Value has bits set to right of mask.");
  }
  return *value;
}

NetworkAddress NetworkAddress::TakeBinary(Oid type, std::string_view* input) {
  const int family = TakeBigEndian<uint8_t>(input);
  NetworkAddress value{.prefix_length = TakeBigEndian<uint8_t>(input),
                       .is_ipv6 = family == kIpv6Family};
  TakeBytes(input, 1);  // Whether the sender's type was cidr.
  const int size_bytes = TakeBigEndian<uint8_t>(input);
  value.address = ReadBits(TakeBytes(input, size_bytes));
  if ((family != kIpv4Family && !value.is_ipv6) || value.prefix_length > value.GetBitCount() ||
      8 * size_bytes != value.GetBitCount() ||
      (type == oid::kCidr && (value.address & value.GetHostMask()) != 0)) {
    Fail(sqlstate::kInvalidBinaryRepresentation, "invalid external \"{}\" value",
         GetTypeInfo(type).name);
  }
  return value;
}

NetworkAddress NetworkAddress::Decode(std::string_view bytes) {
  if (bytes.empty()) return {};
  const size_t length_index = bytes.size() / 2;
  return {ReadBits(bytes.substr(length_index + 1)), static_cast<uint8_t>(bytes[length_index]),
          bytes[0] == 6};
}

std::string NetworkAddress::Encode() const {
  std::string bytes(1, is_ipv6 ? 6 : 4);
  AppendBits(GetNetwork().address, is_ipv6, &bytes);
  bytes.push_back(static_cast<char>(prefix_length));
  AppendBits(address, is_ipv6, &bytes);
  return bytes;
}

void NetworkAddress::AppendBinary(Oid type, std::string* output) const {
  for (const int byte : {is_ipv6 ? kIpv6Family : kIpv4Family, prefix_length,
                         type == oid::kCidr ? 1 : 0, GetBitCount() / 8}) {
    output->push_back(static_cast<char>(byte));
  }
  AppendBits(address, is_ipv6, output);
}

std::string NetworkAddress::FormatHost() const {
  std::string bytes;
  AppendBits(address, is_ipv6, &bytes);
  char text[INET6_ADDRSTRLEN];
  if (is_ipv6) return inet_ntop(AF_INET6, bytes.data(), text, sizeof(text));
  char* end = text;
  for (const char byte : bytes) {
    end = std::to_chars(end, std::end(text) - 1, static_cast<uint8_t>(byte)).ptr;
    *end++ = '.';
  }
  return {text, end - 1};
}

std::string NetworkAddress::Format(Oid type) const {
  if (type == oid::kInet && prefix_length == GetBitCount()) return FormatHost();
  return FormatHost() + '/' + std::to_string(prefix_length);
}

}  // namespace kintsugi::types
