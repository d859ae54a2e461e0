#pragma once

#include "coordinator/schema/private_metadata.h"
#include "coordinator/schema/reference_writer.h"

namespace kintsugi::coordinator {

// Locks the tables that a transaction uses after changing them, and gives their stored rows the
// private definitions.
class TableStager {
 public:
  TableStager(TransactionContext& context, PrivateMetadata& metadata, ReferenceWriter& references)
      : context_(context), metadata_(metadata), references_(references) {}

  Task<Status> BeginStage() { return BeginStage({}); }
  // See TransactionStage::Begin.
  Task<Status> BeginStage(std::set<TableId> table_ids);
  // Keeps other transactions from changing the rows of these tables, also through cascades, until
  // this one ends. Ignores tables that are not published.
  Task<Status> ExcludeWriters(std::set<TableId> table_ids,
                              LockPurpose purpose = LockPurpose::kDefinitions);
  // Reserves the ids that the edits have drawn.
  Task<Status> PinIds() { return StageTables({}, {}); }
  Task<Status> StageTables(std::set<TableId> table_ids, std::set<TableId> written_table_ids);
  Task<Status> PrepareReferenceTables(std::set<TableId> table_ids, bool needs_locks);
  // Whether a read finds the table's rows on shards in their private shape.
  bool IsReadable(TableId table_id, const catalog::Catalog& stored_catalog) const;

 private:
  // Drops the draft's work on the table's rows if it has none, since later rows need no such work.
  Task<Status> SkipWorkIfEmpty(TableId table_id);

  TransactionContext& context_;
  PrivateMetadata& metadata_;
  ReferenceWriter& references_;
};

}  // namespace kintsugi::coordinator
