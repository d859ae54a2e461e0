#pragma once

#include <array>
#include <cstdint>

namespace kintsugi {

// PostgreSQL's modes, from the weakest to the strongest. The metadata stores these numbers.
enum class TableLockMode : uint8_t {
  kAccessShare,
  kRowShare,
  kRowExclusive,  // No statement that reads or writes rows takes a stronger one.
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive
};

constexpr bool HaveConflict(TableLockMode left, TableLockMode right) {
  // For each mode, a bit for each mode that conflicts with it.
  constexpr std::array<uint8_t, 8> kConflicts = {0b10000000, 0b11000000, 0b11110000, 0b11111000,
                                                 0b11101100, 0b11111100, 0b11111110, 0b11111111};
  return (kConflicts.at(static_cast<uint8_t>(left)) >> static_cast<uint8_t>(right) & 1) != 0;
}

}  // namespace kintsugi
