#include "sql/tree/locked_keys.h"

#include <algorithm>

#include "sql/tree/table_layout.h"

namespace kintsugi::sql {

ColumnIds ListKeyColumns(const catalog::Index& index) {
  ColumnIds ids;
  for (const catalog::IndexKey& key : index.keys()) ids.insert(key.column_id());
  return index.is_unique() && !index.has_predicate() && !ids.contains(0) ? ids : ColumnIds();
}

bool HasKeyColumn(const catalog::Table& table, const ColumnIds& column_ids) {
  return std::ranges::any_of(table.indexes(), [&](const catalog::Index& index) {
    return std::ranges::any_of(ListKeyColumns(index),
                               [&](catalog::ColumnId id) { return column_ids.contains(id); });
  });
}

std::set<ColumnIds> ListLockedKeys(const catalog::Table& table, bool has_all_keys) {
  std::set<ColumnIds> keys;
  const catalog::Index* clustering_key = catalog::FindClusteringKey(table);
  if (clustering_key == nullptr) keys.insert(ColumnIds{0});
  for (const catalog::Index& index : table.indexes()) {
    if (&index == clustering_key || has_all_keys) keys.insert(ListKeyColumns(index));
  }
  keys.erase(ColumnIds());
  return keys;
}

}  // namespace kintsugi::sql
