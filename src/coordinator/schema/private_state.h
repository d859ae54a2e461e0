#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/reference/workspace.h"
#include "coordinator/schema/private_sequence.h"
#include "coordinator/schema/schema_edit.h"
#include "coordinator/schema/schema_transaction.h"
#include "sql/ddl/draft.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// A transaction's edits, applied to one published catalog.
struct EditedCatalog {
  // Whether the edits are TRUNCATEs that DELETEs can replace.
  bool HasOnlyTruncations() const;
  // The DELETEs of the truncated tables, referencing tables first.
  std::vector<sql::Plan> MakeTruncationPlans() const;
  bool AreIdsPinned() const;
  // Makes every later replay of the edits draw the same ids.
  void PinIds() const;

  std::vector<SchemaEdit> edits;
  std::vector<AllocatedIds> allocated_ids;  // One for each edit.
  rpc::StatementContext statement_context;  // Of the last edit.
  catalog::CatalogPtr base;
  sql::ddl::Draft draft;
  catalog::CatalogPtr result;  // With a private version.
};

struct SchemaTransaction::State {
  std::shared_ptr<const EditedCatalog> edited_catalog;  // Null without edits.

  // The reference writes are this many of the transaction's effects.
  size_t effect_count = 0;
  size_t effect_bytes = 0;
  std::set<TableId> written_table_ids;
  // The reference tables whose rows have been extended with initial values, up to these columns.
  std::map<TableId, catalog::ColumnId> padded_column_ids;
  // The referential actions of this many effects have been applied on shards.
  size_t applied_effect_count = 0;
  // The effects applied to the published `base_references`. Both are null without effects.
  ReferenceSnapshotPtr base_references;
  ReferenceSnapshotPtr references;

  // The tables on shards that statements have written since the transaction became active.
  std::set<TableId> written_shard_table_ids;
  PrivateSequences sequences;
};

}  // namespace kintsugi::coordinator
