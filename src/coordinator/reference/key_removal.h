#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "rpc/data.pb.h"

namespace kintsugi::coordinator {

// Keys that one statement deleted or changed in a reference table, for one foreign key from shards.
struct KeyRemoval {
  catalog::ObjectId constraint_id = 0;
  bool is_update = false;
  // NO ACTION is checked at the commit, and only for the keys that have not returned by then.
  bool is_deferred = false;
  std::vector<uint64_t> row_ids;
  // Each row is the old key and then the new one, which is NULL for a delete.
  rpc::RowSet keys;
};

// What a reference write statement did.
struct ReferenceEffect {
  std::string change;           // A serialized rpc::ReferenceChange.
  std::set<TableId> table_ids;  // Of its rows.
  std::vector<KeyRemoval> removals;
  std::vector<rpc::DeferredCheck> deferred_checks;  // Between reference tables.
};

// A removal as statements for the shards of the referencing table.
struct RemovalStatements {
  ColocationId colocation_id = 0;
  bool is_cascading = false;
  // Whether it gives rows keys that are not published yet.
  bool writes_new_keys = false;
  // Returns a row if the shard references a removed key.
  rpc::Statement probe;
  // Applies the action, or raises 23503.
  rpc::Statement action;
};

catalog::ReferentialAction GetAction(const catalog::Catalog& catalog, const KeyRemoval& removal);
// Whether the referential action changes rows, instead of refusing the removal.
bool IsCascading(const catalog::Catalog& catalog, const KeyRemoval& removal);

// `reference_change` holds the uncommitted rows that the statements see.
RemovalStatements CompileRemoval(const catalog::Catalog& catalog, const KeyRemoval& removal,
                                 const std::string& reference_change);

}  // namespace kintsugi::coordinator
