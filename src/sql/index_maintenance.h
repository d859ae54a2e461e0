#pragma once

#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/plan.h"
#include "sql/tree/relation.h"

// Plans that write the entry tables of global indexes.
namespace kintsugi::sql {

// How a statement's changed rows become changes of one index.
struct IndexMaintenance {
  TableId table_id = 0;
  uint32_t index_id = 0;
  TableId entry_table_id = 0;
  // The values of each changed row that the shards return, and that the plans below take as
  // RowSource::Kind::kCopyRows.
  std::vector<catalog::ColumnId> column_ids;
  // Those values are an entry, unless one but the last is NULL.
  bool has_entry_values = false;
  // The statement's ON CONFLICT clause covers the index.
  bool is_arbiter = false;
  // It has handled the conflicts with the entries that existed when the statement began.
  bool are_conflicts_resolved = false;
  bool updates_conflicts = false;  // DO UPDATE.
  Plan removal;
  Plan insertion;
  Plan duplicate_search;  // For an arbiter. Returns a row if two have the same key.
};

// Adds the indexes that `write` or its cascades may change to `plan`, with their entry tables.
Status AddIndexMaintenance(const Relation& write, const catalog::Catalog& catalog, Plan* plan);

// Returns a plan for a DELETE of `table`, whose one step lacks its SQL, input and key column. It
// also lacks its route if the DELETE changes no entry.
Result<Plan> MakeDeletionPlan(const catalog::Catalog& catalog, const catalog::Table& table);

// Entries follow the plan's last step, so no user's code may run between a write and that.
Status CheckMaintenanceOrder(const Plan& plan);

// Returns a plan that adds the entries of all rows to an empty entry table.
Plan MakeEntryLoadPlan(const catalog::Catalog& catalog, const catalog::Table& table,
                       const catalog::Index& index);

// Returns a query for the expected entries, each preceded by 1, and the stored ones, by -1.
Plan MakeEntryComparisonPlan(const catalog::Catalog& catalog, const catalog::Table& table,
                             const catalog::Index& index);

// Adds the entries of an index that is GlobalIndex::BUILDING, for some rows at a time.
struct EntryBackfill {
  // Queries of one shard, to which the reader appends a LIMIT. A row is the distribution value and
  // then `key_count` values: the parameters of `next_read_sql`.
  std::string first_read_sql;
  std::string next_read_sql;
  size_t key_count = 0;
  Plan plan;  // Takes those rows as RowSource::Kind::kCopyRows.
};

EntryBackfill MakeEntryBackfill(const catalog::Catalog& catalog, const catalog::Table& table,
                                const catalog::Index& index);

}  // namespace kintsugi::sql
