#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace kintsugi::types {

// Returns a sort key between the two. An empty `lower` or `upper` is no bound. Keys consist of the
// characters '0' to 'z' and never end in '0', so there is always another between two of them.
std::string MakeEnumSortKey(std::string_view lower, std::string_view upper);

// A view of an enum's sort keys and labels, searchable without decoding. SQLite text stores the
// encoding, which must not change. Its numbers are 32 bits, little-endian:
//
//   the number of values, n
//   2n + 1 offsets: of each value's key and label in the order of the keys, and of the end
//   n indexes of values, in the order of their labels
//   the keys and labels
class EnumLabels {
 public:
  struct Entry {
    std::string_view sort_key;
    std::string_view label;
  };

  // Requires `entries` to be in the order of their keys.
  static std::string Encode(std::span<const Entry> entries);

  // Reads within `encoding` even if that is malformed.
  explicit EnumLabels(std::string_view encoding) : encoding_(encoding) {}

  uint32_t size() const { return ReadNumber(0); }
  Entry GetEntry(uint32_t index) const { return {ReadText(2 * index), ReadText(2 * index + 1)}; }
  std::optional<std::string_view> FindLabel(std::string_view sort_key) const;
  std::optional<std::string_view> FindSortKey(std::string_view label) const;

 private:
  uint32_t ReadNumber(uint32_t index) const;
  std::string_view ReadText(uint32_t index) const;

  std::string_view encoding_;
};

}  // namespace kintsugi::types
