#pragma once

#include <optional>
#include <set>
#include <string>

#include "catalog/catalog.h"

namespace kintsugi::sql {

// Returns the serialized rpc::LockRules of a distributed or plain table. Returns nothing if row
// locks cannot enforce its constraints, so that its writers need exclusive locks.
std::optional<std::string> CompileLockRules(const catalog::Catalog& catalog,
                                            const catalog::Table& table);

// Returns rules without columns, which tell only what an exclusive write of the table uses: its
// rows, its parents, and the other tables of its pending constraints. `stored_catalog` describes
// the shards, and need not have the table.
std::string CompileTableRules(const catalog::Catalog& stored_catalog, TableId table_id);

// Returns `table_ids`, and the tables that their referential actions may change.
std::set<TableId> FindCascadeTargets(const catalog::Catalog& catalog, std::set<TableId> table_ids);

}  // namespace kintsugi::sql
