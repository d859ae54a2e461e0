#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "catalog/catalog.h"

namespace kintsugi::sql::ddl {

// The bytes that a migration adds to a shard's file, by copying a table or building its indexes. A
// migration cannot fail, so the space must be checked before.
struct SizeEstimate {
  bool operator==(const SizeEstimate&) const = default;

  ColocationId colocation_id = 0;
  std::string sql;  // A query for one integer.
  // The result is at most this multiple of the size of the shard's file. Zero if it has no bound.
  int64_t max_growth_factor = 0;
};

// Estimates the pages that `indexes` and, with `includes_table`, the table itself take for the
// relation `rows`, which has the table's columns. With `are_rows_stored`, these are unconverted
// rows that the shards have committed.
SizeEstimate MakeSizeEstimate(const catalog::Table& table, bool includes_table,
                              std::span<const catalog::Index* const> indexes,
                              const std::string& rows, bool are_rows_stored);

// Estimates the indexes, if any, that shards build for the uniqueness triggers of a staged `table`.
std::optional<SizeEstimate> EstimateStagedIndexes(const catalog::Table& stored_table,
                                                  const catalog::Table& table,
                                                  bool are_rows_stored);

}  // namespace kintsugi::sql::ddl
