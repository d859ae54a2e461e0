#pragma once

#include <cstddef>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/reference/workspace.h"
#include "coordinator/schema/schema_edit.h"
#include "coordinator/schema/schema_transaction.h"
#include "sql/ddl/draft.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// A transaction's edits, applied to one published catalog.
struct EditedCatalog {
  // Whether the edits are TRUNCATEs that DELETEs can replace.
  bool HasOnlyTruncations() const;
  // Refuses a plan that would read or write stored rows in a shape that they get only at commit.
  Status CheckAccess(const sql::Plan& plan) const;
  Status CheckTableAccess(TableId table_id) const;
  // The DELETEs of the truncated tables, referencing tables first.
  std::vector<sql::Plan> MakeTruncationPlans() const;

  std::vector<SchemaEdit> edits;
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
  // Whether the commit may change rows on shards through referential actions.
  bool has_cascades = false;
  // The effects applied to the published `base_references`. Both are null without effects.
  ReferenceSnapshotPtr base_references;
  ReferenceSnapshotPtr references;
};

}  // namespace kintsugi::coordinator
