#pragma once

#include "common/status.h"
#include "sql/ddl/draft.h"

// Derives global indexes and their entry tables from the rest of a catalog.
namespace kintsugi::sql::ddl {

// Call it after each edit. It creates, replaces, truncates and drops entry tables as their indexes
// require, and fails with 0A000 if some write could not maintain them.
Status UpdateGlobalIndexes(Draft* draft);

bool HasPendingIndex(const catalog::Table& table);

// For the commit, whose ChangePlan fills each entry table that the shards do not have yet.
void MarkPendingIndexesValid(catalog::Definitions* catalog);

// For a transaction that fills the entry tables of `table_id` itself. They get new ids, so that
// those of the pending indexes are still unknown to the shards after a rollback to a savepoint.
void ActivatePendingIndexes(TableId table_id, Draft* draft);

// The edits of a build beside writes. The first requires a pending index, and the others one that
// is building. Otherwise they have no effect.
void BeginIndexBuild(TableId table_id, const std::string& index_name, Draft* draft);
void FinishIndexBuild(TableId entry_table_id, Draft* draft);
void AbandonIndexBuild(TableId entry_table_id, Draft* draft);

}  // namespace kintsugi::sql::ddl
