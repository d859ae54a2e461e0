#pragma once

// The optimizations of SQLite 3.40 that connections use. Those that are not listed either have a
// known wrong result, or do nothing for generated SQL: see journal/sqlite-planner.md.
namespace kintsugi::storage::sqlite_optimization {

// The bits of SQLITE_TESTCTRL_OPTIMIZATIONS, as in sqliteInt.h.
inline constexpr unsigned kQueryFlattener = 0x1;
inline constexpr unsigned kWindowInverse = 0x2;
inline constexpr unsigned kGroupByOrder = 0x4;
inline constexpr unsigned kFactorOutConstants = 0x8;
inline constexpr unsigned kCoveringIndexScan = 0x20;
inline constexpr unsigned kOrderByIndexInJoin = 0x40;
inline constexpr unsigned kTransitiveConstraints = 0x80;
inline constexpr unsigned kPushDown = 0x1000;
inline constexpr unsigned kSimplifyLeftJoin = 0x2000;
inline constexpr unsigned kMinMax = 0x10000;
inline constexpr unsigned kFlattenUnionAll = 0x800000;

inline constexpr unsigned kAllowed = kQueryFlattener | kWindowInverse | kGroupByOrder |
                                     kFactorOutConstants | kCoveringIndexScan |
                                     kOrderByIndexInJoin | kTransitiveConstraints | kPushDown |
                                     kSimplifyLeftJoin | kMinMax | kFlattenUnionAll;

// The result of a statement that version 0.3 logged may depend on its plan, or on a planner fault.
inline constexpr unsigned kAllowedInVersion03 = ~0x180000U;

}  // namespace kintsugi::storage::sqlite_optimization
