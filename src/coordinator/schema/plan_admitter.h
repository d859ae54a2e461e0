#pragma once

#include "coordinator/schema/key_remover.h"
#include "coordinator/schema/private_metadata.h"
#include "coordinator/schema/table_copier.h"
#include "coordinator/schema/table_stager.h"

namespace kintsugi::coordinator {

// Prepares the tables of a plan, so that it sees and obeys its transaction's private state.
class PlanAdmitter {
 public:
  PlanAdmitter(TransactionContext& context, PrivateMetadata& metadata, TableStager& stager,
               KeyRemover& remover, TableCopier& copier)
      : context_(context),
        metadata_(metadata),
        stager_(stager),
        remover_(remover),
        copier_(copier) {}

  Task<Result<SchemaTransaction::Admission>> Admit(const sql::Plan& plan,
                                                   std::optional<uint64_t> catalog_version,
                                                   bool uses_transaction_snapshot);
  // Must follow a rollback to a savepoint.
  void ForgetWritableTables() { writable_table_ids_.clear(); }

 private:
  // Returns the tables that the transaction has redefined or truncated, and whose rows the plan
  // depends on.
  std::set<TableId> FindTablesToLock(const sql::Plan& plan) const;
  bool UsesTruncatedTable(const sql::Plan& plan) const;
  // A load is a transaction that starts by truncating a table that was never written, and then
  // writes it, as each job of pg_restore does. Loads of co-located tables share their key locks and
  // would deadlock, so they run one at a time. COPY needs no such lock: it is one statement.
  Task<Status> AcquireLoadLock(const sql::Plan& plan);
  // Returns a table that must be copied before the plan runs, or zero.
  TableId FindTableToCopy(const sql::Plan& plan) const;
  std::vector<sql::Plan> ReplaceTruncations();
  // Returns a table that the plan may change and whose global index has no entries yet, or zero.
  TableId FindTableWithPendingIndex(const sql::Plan& plan) const;
  // Returns the plans that add those entries.
  Task<Result<std::vector<sql::Plan>>> ActivateIndexes(TableId table_id);
  // Validates the new CHECK constraints of the locked tables that the plan writes, in place of the
  // commit. Their triggers check later rows, each in the context of its own statement.
  Task<Status> ValidateChecksBeforeWrite(const sql::Plan& plan);
  Status CheckPlan(const sql::Plan& plan) const;
  Task<Status> PrepareShardTables(const sql::Plan& plan, bool uses_transaction_snapshot);
  bool IsKnownWritable(TableId table_id) const;
  Task<Status> PrepareShardWrites(std::set<TableId> table_ids);

  TransactionContext& context_;
  PrivateMetadata& metadata_;
  TableStager& stager_;
  KeyRemover& remover_;
  TableCopier& copier_;
  // The tables that statements of the catalog `writable_version_` can write without more staging.
  std::set<TableId> writable_table_ids_;
  uint64_t writable_version_ = 0;
};

}  // namespace kintsugi::coordinator
