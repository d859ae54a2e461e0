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
#include "sql/ddl/draft.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Returns the catalog that the edits of the transaction with the job `job_id` apply to.
catalog::Definitions MakeEditBase(const catalog::Catalog& published_catalog, uint64_t job_id);

// A transaction's edits, applied to one published catalog.
struct EditedCatalog {
  // Whether the edits are TRUNCATEs, which change no definition.
  bool HasOnlyTruncations() const;
  // Whether the table is new, dropped, or differs from `base` in more than its comments, privileges
  // and non-unique indexes.
  bool IsRedefined(TableId table_id) const;
  // Whether PostgreSQL would keep other transactions from writing the table by now: also after a
  // change of its indexes, or of the foreign keys that reference it.
  bool NeedsLock(TableId table_id) const;
  // Whether a DELETE has the effect of the table's TRUNCATE. Unlike that, it obeys the constraints
  // that later edits add, and in a cycle of foreign keys it finds referencing rows.
  bool CanTruncateByDelete(TableId table_id) const;
  // The DELETEs of the truncated tables, referencing tables first.
  std::vector<sql::Plan> MakeTruncationPlans() const;
  bool AreIdsPinned() const;
  // Makes every later replay of the edits draw the same ids.
  void PinIds() const;

  std::vector<SchemaEdit> edits;
  std::vector<AllocatedIds> allocated_ids;  // One for each edit.
  catalog::CatalogPtr base;
  sql::ddl::Draft draft;
  catalog::CatalogPtr result;  // With a private version.
};

// An immutable version of what a transaction has changed. A savepoint keeps one.
struct PrivateState {
  // See the methods of SchemaTransaction.
  catalog::CatalogPtr GetPrivateCatalog() const;
  bool IsPrivateSequence(catalog::ObjectId sequence_id) const;
  bool IsBasedOn(const catalog::Catalog& published_catalog) const {
    return edited_catalog == nullptr ||
           edited_catalog->base->version() == published_catalog.version();
  }

  std::shared_ptr<const EditedCatalog> edited_catalog;  // Null without edits.

  // The reference writes are this many of the transaction's effects.
  size_t effect_count = 0;
  size_t effect_bytes = 0;
  std::set<TableId> written_table_ids;
  // The reference tables whose rows have been extended with initial values, up to these columns.
  std::map<TableId, catalog::ColumnId> padded_column_ids;
  // The referential actions of this many effects have been applied on shards.
  size_t applied_effect_count = 0;
  // CheckRemovals has covered this many.
  size_t checked_effect_count = 0;
  // The effects applied to the published `base_references`. Both are null without effects.
  ReferenceSnapshotPtr base_references;
  ReferenceSnapshotPtr references;

  // The tables on shards that statements have written since the transaction became active.
  std::set<TableId> written_shard_table_ids;
  PrivateSequences sequences;
  // The ids that copies have replaced: of tables on shards, and of their foreign keys whose
  // deferred checks apply to the copy.
  std::map<catalog::ObjectId, catalog::ObjectId> replaced_ids;
};

}  // namespace kintsugi::coordinator
