#include "sql/ddl/size_query.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <vector>

#include "sql/ddl/index_plan.h"
#include "sql/ddl/shard_schema.h"
#include "sql/ddl/sqlite_text.h"

namespace kintsugi::sql::ddl {
namespace {

// See "Cell Payload Overflow Pages" in SQLite's file format. These hold for an index B-tree with
// pages of 4 KiB, and a rowid table needs no more.
constexpr int kPageBytes = 4096;
constexpr int kMaxLocalBytes = 1000;
constexpr int kMinLocalBytes = 480;
// The cell's pointer and header, and a rowid.
constexpr int kCellOverheadBytes = 14;

// A balanced sum stays below SQLite's limit on the depth of expressions.
std::string RenderSum(std::span<const std::string> terms) {
  if (terms.size() <= 1) return terms.empty() ? "0" : terms.front();
  const size_t half = terms.size() / 2;
  return fmt::format("({} + {})", RenderSum(terms.first(half)), RenderSum(terms.subspan(half)));
}

std::string RenderCellSize(const std::vector<std::string>& values) {
  std::vector<std::string> sizes;
  sizes.reserve(values.size());
  for (const std::string& value : values) {
    sizes.push_back(fmt::format("coalesce(length(CAST({} AS BLOB)) + 1, 1)", value));
  }
  return fmt::format(
      "(SELECT {} + iif(n <= {}, n, {} + (n - {} + {}) / {} * {}) FROM (SELECT {} AS n))",
      kCellOverheadBytes, kMaxLocalBytes, kMinLocalBytes, kMaxLocalBytes, kPageBytes - 1,
      kPageBytes, kPageBytes, RenderSum(sizes));
}

// A row of a table or an index is assumed to take at most this multiple of the values' old pages.
constexpr int64_t kMaxCopyGrowthFactor = 4;

}  // namespace

SizeEstimate MakeSizeEstimate(const catalog::Table& table, bool includes_table,
                              std::span<const catalog::Index* const> indexes,
                              const std::string& rows, bool are_rows_stored) {
  std::vector<std::string> sizes;
  if (includes_table) sizes.push_back(RenderCellSize(RenderColumns(GetColumnIds(table))));
  // A file does not hold the initial value of an added column.
  bool is_bounded =
      are_rows_stored && std::ranges::all_of(table.columns(), [](const catalog::Column& column) {
        return column.initial_value().empty();
      });
  int64_t copy_count = 1;
  for (const catalog::Index* index : indexes) {
    Key values = RenderColumns(GetClusteringColumnIds(table));
    std::ranges::move(RenderKeyValues(*index), std::back_inserter(values));
    sizes.push_back(RenderCellSize(values));
    is_bounded = is_bounded && std::ranges::all_of(index->keys(), &catalog::IndexKey::column_id);
    copy_count += index->keys_size();
  }
  return {.colocation_id = table.colocation_id(),
          .sql = fmt::format("SELECT coalesce(sum({}), 0) FROM {}", RenderSum(sizes), rows),
          .max_growth_factor =
              is_bounded ? kMaxCopyGrowthFactor * std::max<int64_t>(copy_count, 2) : 0};
}

std::optional<SizeEstimate> EstimateStagedIndexes(const catalog::Table& stored_table,
                                                  const catalog::Table& table,
                                                  bool are_rows_stored) {
  std::vector<const catalog::Index*> indexes;
  for (const catalog::Index& index : table.indexes()) {
    if (index.has_uniqueness_trigger() && !HasExpressions(index) &&
        catalog::FindIndex(stored_table, index.id()) == nullptr) {
      indexes.push_back(&index);
    }
  }
  if (indexes.empty()) return std::nullopt;
  return MakeSizeEstimate(table, /*includes_table=*/false, indexes,
                          RenderStoredRows(table, stored_table.last_column_id()), are_rows_stored);
}

}  // namespace kintsugi::sql::ddl
