#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <string>

#include "catalog/catalog.h"
#include "metadata/snapshot.h"
#include "rpc/data.pb.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Tells leaders what a WRITE locks, from one event loop's rules for the latest catalog.
class LockRuleCache {
 public:
  // Makes `write` lock only the rows of `step`. Returns false if the rules cannot cover those.
  bool RequestRowLocks(const metadata::Snapshot& metadata, const sql::Step& step,
                       rpc::Write& write);
  // Adds the tables that `step` may change to an exclusive `write`.
  void AddTableRules(const metadata::Snapshot& metadata, const sql::Step& step, rpc::Write& write);
  // Makes `write` lock `table_ids` and the tables that they cascade to, in the group of `shard_id`.
  // With `locks_rows` it locks only their changed rows, if the rules cover those.
  void RequestLocks(const metadata::Snapshot& metadata, ShardId shard_id,
                    std::set<TableId> table_ids, bool locks_rows, rpc::Write& write);
  // Adapts the locks of a WRITE to its schema version, if they were described under another one. A
  // leader would otherwise lock its keys in all tables.
  void RenewLocks(const metadata::Snapshot& metadata, rpc::Request& request);

 private:
  struct Rules {
    std::optional<std::string> row_rules;  // See sql::CompileLockRules.
    std::string table_rules;               // Empty until they are needed.
  };

  // These results are valid until the next call.
  Rules& GetRules(const catalog::CatalogPtr& catalog, TableId table_id);
  const std::string& GetTableRules(const catalog::CatalogPtr& catalog, TableId table_id);
  const catalog::Catalog& GetStoredCatalog(const catalog::CatalogPtr& catalog);
  void DiscardOldRules(const catalog::Catalog& catalog);
  bool AddRowRules(const catalog::CatalogPtr& catalog, TableId table_id, rpc::Write& write);

  uint64_t catalog_version_ = 0;
  catalog::CatalogPtr stored_catalog_;  // Null until it is needed.
  absl::flat_hash_map<TableId, Rules> rules_;
};

}  // namespace kintsugi::coordinator
