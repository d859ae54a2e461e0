#pragma once

#include <set>

#include "catalog/catalog.h"

namespace kintsugi::sql {

using ColumnIds = std::set<catalog::ColumnId>;  // Id 0 stands for the row id.

// Returns no columns unless a foreign key could reference the index.
ColumnIds ListKeyColumns(const catalog::Index& index);

// Whether a foreign key could reference one of the columns `column_ids`.
bool HasKeyColumn(const catalog::Table& table, const ColumnIds& column_ids);

// Returns the keys by whose values a row is locked. A lock that conflicts with FOR KEY SHARE needs
// `has_all_keys`, because a referencing row may have locked any unique key.
std::set<ColumnIds> ListLockedKeys(const catalog::Table& table, bool has_all_keys);

}  // namespace kintsugi::sql
