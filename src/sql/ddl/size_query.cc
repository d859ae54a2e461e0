#include "sql/ddl/size_query.h"

#include <fmt/format.h>

#include <vector>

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

}  // namespace

std::string RenderSizeQuery(const catalog::Table& table, bool includes_table,
                            std::span<const catalog::Index* const> indexes,
                            const std::string& rows) {
  std::vector<std::string> sizes;
  if (includes_table) sizes.push_back(RenderCellSize(RenderColumns(GetColumnIds(table))));
  for (const catalog::Index* index : indexes) {
    // An expression counts as its columns, since it may fail on a row outside a partial index.
    std::vector<catalog::ColumnId> ids = GetPrimaryKeyColumnIds(table);
    for (const catalog::IndexKey& key : index->keys()) {
      if (key.column_id() != 0) ids.push_back(key.column_id());
      ids.insert(ids.end(), key.expression().column_ids().begin(),
                 key.expression().column_ids().end());
    }
    sizes.push_back(RenderCellSize(RenderColumns(ids)));
  }
  return fmt::format("SELECT coalesce(sum({}), 0) FROM {}", RenderSum(sizes), rows);
}

}  // namespace kintsugi::sql::ddl
