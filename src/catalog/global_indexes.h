#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"

// A global index is an ordinary index on each shard, and an *entry table* that maps its keys to
// the rows' distribution values. That table is in the same co-location group, but is distributed
// by the index's first key. Coordinators write it in the transaction that writes the rows.
//
// A shard can enforce uniqueness only within one distribution value, which is the unit of its
// locks. So a unique index that lacks the distribution column gets it as an appended key.
namespace kintsugi::catalog {

// Precedes USING in the definition of an index that has the option "global", which PostgreSQL would
// refuse in a dump.
inline constexpr std::string_view kGlobalIndexComment = "/* kintsugi: global */ ";

// The keys that clients see.
std::span<const IndexKey* const> GetDeclaredKeys(const Index& index);

// Unlike FindPrimaryKey, this also returns a key on which the table is not clustered, because its
// appended key is nullable.
const Index* FindDeclaredPrimaryKey(const Table& table);

// Returns the tables without the entry tables.
std::vector<std::reference_wrapper<const Table>> ListVisibleTables(const CatalogData& data);

bool HasGlobalIndex(const Table& table);

// Returns the global index that `entry_table` stores.
TableIndex FindIndexOfEntryTable(const Catalog& catalog, const Table& entry_table);

}  // namespace kintsugi::catalog
