#pragma once

#include <absl/base/internal/endian.h>

#include <cstddef>
#include <cstdint>

namespace kintsugi::storage {

// The offsets of the 32-bit fields in the first page of a SQLite database.
enum class HeaderField : size_t {
  kPageCount = 28,
  kFirstFreelistTrunk = 32,
  kFreePageCount = 36,
  kSchemaCookie = 40,
};

inline uint32_t GetHeaderField(const char* first_page, HeaderField field) {
  return absl::big_endian::Load32(first_page + static_cast<size_t>(field));
}

inline void SetHeaderField(char* first_page, HeaderField field, uint32_t value) {
  absl::big_endian::Store32(first_page + static_cast<size_t>(field), value);
}

}  // namespace kintsugi::storage
