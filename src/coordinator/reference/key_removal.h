#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "common/memory_account.h"
#include "rpc/data.pb.h"
#include "storage/execution/row_lock_set.h"

namespace kintsugi::coordinator {

// Keys that one statement deleted or changed in a reference table, for one foreign key from shards.
struct KeyRemoval {
  catalog::ObjectId constraint_id = 0;
  bool is_update = false;
  // NO ACTION is checked at the commit, and only for the keys that have not returned by then.
  bool is_deferred = false;
  // The shortest chain of cascading foreign keys from the statement's table to the keys' table.
  std::vector<catalog::ObjectId> cause_ids;
  std::vector<uint64_t> row_ids;
  // Each row is the old key and then the new one, which is NULL for a delete.
  rpc::RowSet keys;
};

// What a reference write statement did.
struct ReferenceEffect {
  std::string change;                // A serialized rpc::ReferenceChange.
  std::set<TableId> table_ids;       // Of its rows.
  std::vector<KeyRemoval> removals;  // In the order in which PostgreSQL starts their actions.
  rpc::StatementContext context;
  rpc::TransactionState constraint_modes;
  std::vector<rpc::DeferredCheck> deferred_checks;  // Between reference tables.
  std::shared_ptr<NodeMemoryCharge> charge;         // For the copies of `change`. May be null.
};

// Removals of one statement, as statements for the shards of one group.
struct RemovalStatements {
  bool is_cascading = false;
  std::set<TableId> table_ids;  // The referencing tables.
  // Reads, to be run in order until one returns a row. That shard then needs `action`. A read
  // raises 23503 if it finds a reference that no earlier cascade can remove.
  std::vector<rpc::Statement> searches;
  // Applies all the actions, or raises 23503. As in PostgreSQL, they precede the checks and actions
  // that they cause.
  rpc::Statement action;
};

catalog::ReferentialAction GetAction(const catalog::Catalog& catalog, const KeyRemoval& removal);
// Whether the referential action changes rows, instead of refusing the removal.
bool IsCascading(const catalog::Catalog& catalog, const KeyRemoval& removal);
// Whether the referential action gives rows keys that are not published yet.
bool WritesNewKeys(const catalog::Catalog& catalog, const KeyRemoval& removal);

// Adds the locks that conflict with those of the writes that may have added or removed a reference
// to the removal's keys.
void LockRemovedKeys(const catalog::Catalog& catalog, const KeyRemoval& removal,
                     storage::RowLockSet* locks);

// `reference_change` holds the uncommitted rows that the statements see.
std::map<ColocationId, RemovalStatements> CompileRemovals(const catalog::Catalog& catalog,
                                                          std::span<const KeyRemoval> removals,
                                                          const std::string& reference_change,
                                                          const rpc::StatementContext& context);

}  // namespace kintsugi::coordinator
