#pragma once

#include <cstddef>
#include <span>
#include <string>

#include "types/functions.h"

struct sqlite3;

// Groups rows in a hash table of bounded size. SQLite itself groups only by sorting, which remains
// for the groups that do not fit. See journal/hash-aggregation.md.
//
//   SELECT key, sum(value) FROM input WHERE <RenderHashFilter()> GROUP BY key
//   UNION ALL SELECT c1, c2 FROM <RenderHashedGroups()>
namespace kintsugi::types {

// The limit on a hash table's keys and aggregates together.
inline constexpr size_t kMaxHashedColumnCount = 32;

// Whether equal values of `type` have equal encodings.
bool IsHashableGroupKey(Oid type);
// Whether `call` skips NULL arguments, and keeps a state that does not grow with its input.
bool IsHashableAggregate(const ResolvedCall& call);

// Returns a condition that adds the row to the statement's hash table `table_number`, and is true
// only if its group does not fit. Each call has one argument, which for count(*) is NULL in rows
// that do not count.
std::string RenderHashFilter(size_t table_number, std::span<const std::string> keys,
                             std::span<const ResolvedCall> calls,
                             std::span<const std::string> arguments);
// Returns a table-valued function that empties that hash table. Its columns c1, c2, ... are the
// keys and then the aggregates, and its rows are in the order of the keys.
std::string RenderHashedGroups(size_t table_number);

// Returns SQLite's result code.
int InstallHashAggregation(sqlite3* connection, EvaluationContext* context);

}  // namespace kintsugi::types
