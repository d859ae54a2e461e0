#pragma once

#include <cstdint>

namespace kintsugi {

// What a statement reads of reference tables, or what a write changes. A write cannot affect a
// statement if their masks are disjoint.
using ColumnMask = uint64_t;

// Which rows exist, with the keys that foreign keys reference. Every reader depends on it.
inline constexpr ColumnMask kRowSetMask = 1;
inline constexpr ColumnMask kAllColumnsMask = ~ColumnMask{0};

// Columns whose ids differ by a multiple of 63 share a bit.
constexpr ColumnMask GetColumnMask(uint32_t column_id) { return ColumnMask{2} << column_id % 63; }

}  // namespace kintsugi
