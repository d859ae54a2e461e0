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
  std::vector<uint64_t> row_ids;
  // Each row is the old key and then the new one, which is NULL for a delete.
  rpc::RowSet keys;
};

// What a reference write statement did.
struct ReferenceEffect {
  std::string change;           // A serialized rpc::ReferenceChange.
  std::set<TableId> table_ids;  // Of its rows.
  std::vector<KeyRemoval> removals;
};

// A removal as statements for the shards of the referencing table.
struct RemovalStatements {
  ColocationId colocation_id = 0;
  // Whether the referential action changes rows, instead of refusing the removal.
  bool is_cascading = false;
  // Whether it gives rows keys that are not published yet.
  bool writes_new_keys = false;
  // Returns a row if the shard references a removed key.
  rpc::Statement probe;
  // Applies the action, or raises 23503.
  rpc::Statement action;
};

RemovalStatements CompileRemoval(const catalog::Catalog& catalog, const KeyRemoval& removal);

}  // namespace kintsugi::coordinator
