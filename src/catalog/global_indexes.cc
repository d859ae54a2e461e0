#include "catalog/global_indexes.h"

#include <algorithm>

namespace kintsugi::catalog {

std::span<const IndexKey* const> GetDeclaredKeys(const Index& index) {
  const int count = index.keys_size() - (index.global().has_appended_key() ? 1 : 0);
  return {index.keys().data(), static_cast<size_t>(count)};
}

const Index* FindDeclaredPrimaryKey(const Table& table) {
  const auto key =
      std::ranges::find(table.constraints(), CONSTRAINT_PRIMARY_KEY, &Constraint::kind);
  return key != table.constraints().end() ? FindIndex(table, key->index_id()) : nullptr;
}

std::vector<std::reference_wrapper<const Table>> ListVisibleTables(const CatalogData& data) {
  std::vector<std::reference_wrapper<const Table>> tables;
  for (const Table& table : data.tables()) {
    if (!table.is_entry_table()) tables.emplace_back(table);
  }
  return tables;
}

bool HasGlobalIndex(const Table& table) {
  return std::ranges::any_of(table.indexes(), &Index::has_global);
}

TableIndex FindIndexOfEntryTable(const Catalog& catalog, const Table& entry_table) {
  for (const Table* table : catalog.GetGroupTables(entry_table.colocation_id())) {
    for (const Index& index : table->indexes()) {
      if (index.global().entry_table_id() == entry_table.id()) return {table, &index};
    }
  }
  return {};
}

}  // namespace kintsugi::catalog
