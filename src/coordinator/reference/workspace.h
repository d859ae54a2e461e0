#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/reference/key_removal.h"
#include "sql/ddl/triggers.h"
#include "storage/execution/database.h"
#include "storage/reference/reference_snapshot.h"

namespace kintsugi::coordinator {

using ReferenceSnapshotPtr = std::shared_ptr<const storage::ReferenceSnapshot>;

// The reference tables that foreign keys connect to the table, itself included. A write to one of
// them may read or change any other.
std::set<TableId> FindConnectedReferenceTables(const catalog::Catalog& catalog, TableId table_id);

// A scratch SQLite database that holds connected reference tables as real tables, with their
// indexes and triggers, and reports what a statement does to them. Its calls block, so make them on
// a background thread, one at a time.
class ReferenceWorkspace {
 public:
  struct Outcome {
    storage::ExecuteResult result;
    ReferenceEffect effect;
    ReferenceSnapshotPtr references;  // With the effect applied.
  };

  // Runs a write to `table_id` as of `references`. It first compares the tables that have changed
  // since the previous call row by row, and writes the differences to the database.
  Result<Outcome> Execute(const catalog::Catalog& catalog, TableId table_id,
                          ReferenceSnapshotPtr references, const rpc::Statement& statement);

 private:
  struct Schema {
    std::string tables_sql;
    std::string create_triggers_sql;
    std::string drop_triggers_sql;
  };

  static Schema GenerateSchema(const catalog::Catalog& catalog, const std::set<TableId>& table_ids);
  Status Synchronize(const catalog::Catalog& catalog, const std::set<TableId>& table_ids,
                     const ReferenceSnapshotPtr& references);
  Status SynchronizeTable(const catalog::Table& table,
                          const storage::ReferenceSnapshot& references);
  Status CollectChanges(const catalog::Table& table, std::string* change);
  // Adds each removal under the sequence number of its first key.
  Status CollectRemovals(const catalog::Constraint& constraint,
                         std::map<int64_t, KeyRemoval>* removals);
  Result<Outcome> ExecuteAndCollect(const catalog::Catalog& catalog,
                                    const std::set<TableId>& table_ids,
                                    const rpc::Statement& statement);
  storage::ExecuteResult Run(const std::string& sql, rpc::RowSet input = {});

  std::unique_ptr<storage::Database> database_;
  Schema schema_;
  ReferenceSnapshotPtr content_;  // What the database holds. Null after a failure.
  CacheMemoryCharge charge_;
};

}  // namespace kintsugi::coordinator
