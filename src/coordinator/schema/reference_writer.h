#pragma once

#include "coordinator/schema/private_metadata.h"

namespace kintsugi::coordinator {

// Runs a transaction's writes of reference tables, and records their effects.
class ReferenceWriter {
 public:
  ReferenceWriter(TransactionContext& context, PrivateMetadata& metadata)
      : context_(context), metadata_(metadata) {}

  Task<Result<ReferenceWriteResult>> WriteReferenceTable(TableId table_id, rpc::Statement statement,
                                                         ReferenceSnapshotPtr base);
  Task<Status> LockReferenceTables(std::set<TableId> table_ids);
  bool NeedsPadding(const catalog::Table& table) const;
  // `change` upserts all rows of the table, with a value for each column id.
  Status AddPaddedRows(const catalog::Table& table, std::string change);
  Status AddReferenceRows(const catalog::Table& table, std::string_view rows);
  Task<Status> RunWorkspaceChecks(ConstraintFilter is_checked);

 private:
  Task<Result<ReferenceWorkspace::Outcome>> RunInWorkspace(TableId table_id,
                                                           rpc::Statement statement,
                                                           ReferenceSnapshotPtr references);

  TransactionContext& context_;
  PrivateMetadata& metadata_;
};

}  // namespace kintsugi::coordinator
