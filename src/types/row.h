#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "types/value.h"

// The row codec. A row is its values, concatenated, and a row set is its rows, concatenated: the
// reader knows the column count. The format is stored in logs and must not change. Each value
// starts with a tag byte:
//
//   0         NULL
//   1..8      integer of that many bytes, little-endian two's complement
//   9         real, 8 bytes, little-endian IEEE 754
//   10, 11    text, blob: 4-byte little-endian size, then the bytes
//   12..63    the integer tag - 12
//   64..95    blob of tag - 64 bytes
//   96..255   text of tag - 96 bytes
namespace kintsugi::types {

static_assert(std::endian::native == std::endian::little);

namespace row_tag {
inline constexpr unsigned kNull = 0;
inline constexpr unsigned kReal = 9;
inline constexpr unsigned kLongText = 10;
inline constexpr unsigned kLongBlob = 11;
inline constexpr unsigned kSmallInteger = 12;
inline constexpr unsigned kShortBlob = 64;
inline constexpr unsigned kShortText = 96;
inline constexpr unsigned kEnd = 256;
}  // namespace row_tag

void AppendValue(ValueView value, std::string* output);
void AppendRow(std::span<const ValueView> values, std::string* output);
void AppendRow(std::span<const Value> values, std::string* output);

// Reads values from untrusted bytes without allocating. The views point into those bytes.
class RowReader {
 public:
  explicit RowReader(std::string_view bytes) : remaining_(bytes) {}

  bool at_end() const { return remaining_.empty(); }
  std::string_view remaining() const { return remaining_; }

  // These return false at the end of the input and for a truncated or malformed value.
  [[nodiscard]] bool ReadValue(ValueView* value);
  [[nodiscard]] bool ReadRow(std::span<ValueView> row) {
    for (ValueView& value : row) {
      if (!ReadValue(&value)) return false;
    }
    return true;
  }
  [[nodiscard]] bool SkipValues(size_t value_count) {
    ValueView ignored;
    for (size_t i = 0; i < value_count; ++i) {
      if (!ReadValue(&ignored)) return false;
    }
    return true;
  }

 private:
  std::string_view remaining_;
};

// Copies every value out of `bytes`. Fails with XX001 if they are malformed.
Result<std::vector<Value>> DecodeValues(std::string_view bytes);

inline bool RowReader::ReadValue(ValueView* value) {
  if (remaining_.empty()) return false;
  const unsigned tag = static_cast<uint8_t>(remaining_[0]);
  const char* payload = remaining_.data() + 1;
  const size_t available = remaining_.size() - 1;
  size_t size = 0;
  if (tag >= row_tag::kShortBlob) {
    const bool is_text = tag >= row_tag::kShortText;
    size = tag - (is_text ? row_tag::kShortText : row_tag::kShortBlob);
    if (size > available) return false;
    *value = is_text ? ValueView::Text({payload, size}) : ValueView::Blob({payload, size});
  } else if (tag >= row_tag::kSmallInteger) {
    *value = ValueView::Integer(tag - row_tag::kSmallInteger);
  } else if (tag == row_tag::kNull) {
    *value = ValueView();
  } else if (tag < row_tag::kReal) {
    size = tag;
    if (size > available) return false;
    uint64_t bits = 0;
    if (available >= sizeof(bits)) {
      std::memcpy(&bits, payload, sizeof(bits));
    } else {
      std::memcpy(&bits, payload, size);
    }
    const unsigned unused_bits = 64 - 8 * tag;
    *value = ValueView::Integer(static_cast<int64_t>(bits << unused_bits) >> unused_bits);
  } else if (tag == row_tag::kReal) {
    double real = 0;
    size = sizeof(real);
    if (size > available) return false;
    std::memcpy(&real, payload, size);
    if (real != real) return false;
    *value = ValueView::Real(real);
  } else {
    uint32_t length = 0;
    if (sizeof(length) > available) return false;
    std::memcpy(&length, payload, sizeof(length));
    size = sizeof(length) + length;
    if (size > available) return false;
    const std::string_view bytes(payload + sizeof(length), length);
    *value = tag == row_tag::kLongText ? ValueView::Text(bytes) : ValueView::Blob(bytes);
  }
  remaining_.remove_prefix(1 + size);
  return true;
}

}  // namespace kintsugi::types
