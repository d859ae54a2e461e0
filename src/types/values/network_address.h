#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "types/type.h"

namespace kintsugi::types {

// An inet or cidr value. Its encoding has PostgreSQL's order: the byte 4 or 6, the network's
// address, the prefix length in one byte, and the whole address.
struct NetworkAddress {
  __extension__ using Bits = unsigned __int128;

  // `type` is inet or cidr. These throw PostgreSQL's errors.
  static NetworkAddress Parse(Oid type, std::string_view input);
  static NetworkAddress TakeBinary(Oid type, std::string_view* input);
  static NetworkAddress Decode(std::string_view bytes);

  std::string Encode() const;
  void AppendBinary(Oid type, std::string* output) const;
  std::string FormatHost() const;
  // An inet omits the prefix length of a single host.
  std::string Format(Oid type) const;

  int GetBitCount() const { return is_ipv6 ? 128 : 32; }
  // The bits that follow a prefix of `length` bits.
  Bits GetHostMask(int length) const {
    return length >= GetBitCount() ? 0 : ~Bits{0} >> (128 - GetBitCount() + length);
  }
  Bits GetHostMask() const { return GetHostMask(prefix_length); }
  NetworkAddress GetNetwork() const { return {address & ~GetHostMask(), prefix_length, is_ipv6}; }

  Bits address = 0;
  int prefix_length = 0;
  bool is_ipv6 = false;
};

}  // namespace kintsugi::types
