#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "types/type.h"
#include "types/user_types.h"

// Positions of a table's columns among the variables of a scan or a write.
namespace kintsugi::sql {

inline types::Type GetColumnType(const catalog::Column& column) {
  types::Type type(column.type_oid(), column.type_modifier());
  if (column.domain_id() != 0) type.domain = types::GetDomainOid(column.domain_id());
  return type;
}

// Requires that the table has the column.
inline size_t GetColumnIndex(const catalog::Table& table, uint32_t column_id) {
  int index = 0;
  while (table.columns(index).id() != column_id) ++index;
  return index;
}

inline size_t GetRowIdIndex(const catalog::Table& table) { return table.columns_size(); }

inline std::string GetPhysicalName(const catalog::Table& table, size_t index) {
  if (index == GetRowIdIndex(table)) return "rowid";
  return catalog::GetPhysicalColumnName(table.columns(static_cast<int>(index)).id());
}

inline std::string RenderIndexKey(const catalog::IndexKey& key) {
  if (key.column_id() != 0) return catalog::GetPhysicalColumnName(key.column_id());
  return fmt::format("({})", key.expression().sql());
}

// kintsugi_rows(number), or the wide form if `column_count` needs it. See
// storage/execution/database.h.
std::string RenderRowSet(const auto& number, size_t column_count) {
  constexpr size_t kMaxNarrowColumnCount = 64;
  return fmt::format("kintsugi_{}rows({})", column_count > kMaxNarrowColumnCount ? "wide_" : "",
                     number);
}

// The positions whose values identify a row across all shards.
inline std::vector<size_t> GetIdentityIndexes(const catalog::Table& table) {
  std::vector<size_t> indexes;
  if (const catalog::Index* primary_key = catalog::FindPrimaryKey(table)) {
    for (const catalog::IndexKey& key : primary_key->keys()) {
      indexes.push_back(GetColumnIndex(table, key.column_id()));
    }
    return indexes;
  }
  if (table.kind() == catalog::TABLE_DISTRIBUTED) {
    indexes.push_back(GetColumnIndex(table, table.distribution_column_id()));
  }
  indexes.push_back(GetRowIdIndex(table));
  return indexes;
}

inline bool IsNullable(const catalog::Table& table, size_t index) {
  return index != GetRowIdIndex(table) && !table.columns(static_cast<int>(index)).is_not_null();
}

}  // namespace kintsugi::sql
