#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "coordinator/execution/loop_context.h"
#include "io/task.h"

namespace kintsugi::coordinator {

// Shards keep the SQLite text with which an index, a check or a trigger was created. On the
// primary, this replaces the text that no longer means what its definition says: that of an index
// with the former rules of a time zone, and that of earlier versions. It also repairs the sequence
// counters of version 0.3, and drops the global indexes whose builders have failed.
class DefinitionRefresher {
 public:
  explicit DefinitionRefresher(LoopContext& context);

 private:
  // The expressions of one table that now compile to other text.
  struct StaleExpressions {
    std::set<catalog::ColumnId> column_ids;  // One of each expression.
    std::string new_sql;
  };
  struct Attempt {
    std::string new_sql;
    int64_t retry_time_us = 0;
    bool is_violated = false;  // By the table's rows.
  };

  StaleExpressions FindStaleExpressions(const catalog::Table& table);

  Task<> WatchCatalog();
  Task<Status> RefreshTriggers();
  Task<Status> AdvanceSequences();
  Task<> DropUnfinishedIndexes();
  // Changes only the catalog, unless `table` has changed or a schema change is in progress.
  Task<Status> ReplaceTable(const catalog::Table& table, const catalog::Table& edited);
  Task<Status> InvalidateCheck(const catalog::Table& table, std::string check_name);
  // Makes the writes that wait for the table's unique indexes fail.
  Task<Status> MarkUnbuildableIndexes(const catalog::Table& table);
  // Ends early if the time zone rules are no longer those of `zone_database_id`.
  Task<> WaitForNextPass(uint64_t zone_database_id);
  Task<> RefreshExpressions(TableId table_id);

  LoopContext& context_;
  std::map<TableId, Attempt> attempts_;
  std::set<TableId> building_entry_table_ids_;  // At the last pass.
  TaskScope tasks_;
};

}  // namespace kintsugi::coordinator
