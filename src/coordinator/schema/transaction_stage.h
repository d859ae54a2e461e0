#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/schema/interruption.h"
#include "coordinator/schema/private_state.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "coordinator/schema/session_shards.h"
#include "io/task.h"
#include "sql/ddl/size_query.h"

namespace kintsugi::coordinator {

// The schema job of a transaction that changes both the metadata and rows on shards.
//
// - Its staged tables give shards the transaction's private definitions, so that its statements run
//   as any others do. It locks these tables against all other transactions.
// - To commit, the transaction locks the tables that it wrote, writes a record on one participant,
//   and stores its metadata changes in the job. The commit on shards is the decision. Whoever
//   ends the job publishes those changes if the record exists.
//
// The locks are part of the job, so they outlast a dead coordinator until it is resolved.
class TransactionStage {
 public:
  TransactionStage(SchemaService& service, SchemaLocks& locks, SessionShards& shards,
                   Interruption& interruption)
      : service_(service), locks_(locks), shards_(shards), interruption_(interruption) {}
  TransactionStage(const TransactionStage&) = delete;
  // Rolls the job back in the background, unless its commit has begun.
  ~TransactionStage();

  bool has_begun() const { return has_begun_; }
  // Zero until something is published.
  uint64_t job_id() const { return job_id_; }
  // The tables that the transaction's writes on shards have used.
  const std::set<TableId>& used_table_ids() const { return used_table_ids_; }
  void AddUsedTable(TableId table_id) { used_table_ids_.insert(table_id); }
  // The highest column id of each staged table on shards.
  std::map<TableId, catalog::ColumnId> GetLastColumnIds() const;
  bool HasParticipants() const { return !shards_.ListParticipants().empty(); }
  // Fails with 40001 if the transaction can only be rolled back.
  Status CheckIntact() const;

  // Repeats an interrupted migration of the participants. It must precede their next statement and
  // the commit.
  Task<Status> FinishMigration();

  // Whether a table has no rows on shards for a transaction that has written `written_table_ids`.
  bool IsEmpty(TableId table_id, const std::set<TableId>& written_table_ids) const;
  // Returns the published catalog with the staged tables, less the constraints that their rows are
  // not known to satisfy.
  catalog::CatalogPtr MakeValidatedCatalog(const catalog::Catalog& new_catalog,
                                           const std::set<TableId>& written_table_ids) const;

  // Must precede the calls below. A transaction that holds no lock also takes the schema locks of
  // `table_ids`, since that wait cannot deadlock.
  Task<Status> Begin(std::set<TableId> table_ids);
  // Takes these schema locks. It also replaces the transaction's shared table locks, for which an
  // exclusive lock would wait, with schema locks.
  Task<Status> AcquireSchemaLocks(std::set<TableId> table_ids);
  bool HasLocked(const std::set<TableId>& table_ids, LockPurpose purpose) const;
  // Keeps all other transactions off these published tables until the job ends. After
  // LockPurpose::kRows, a change of their definitions needs another call.
  Task<Status> LockTables(std::set<TableId> table_ids, LockPurpose purpose);
  // LockTables for a transaction that will use the rows. It also awaits the writes that have
  // outlived their table locks, so that only this transaction changes the rows afterwards.
  Task<Status> LockAndFenceTables(std::set<TableId> table_ids,
                                  LockPurpose purpose = LockPurpose::kDefinitions);
  bool HasFenced(const std::set<TableId>& table_ids,
                 LockPurpose purpose = LockPurpose::kDefinitions) const;

  // Makes one step toward publishing `tables`, and reserving the ids of the edits, which must be
  // based on the current catalog. The caller then plans again.
  Task<Status> AdvanceStaging(std::shared_ptr<const EditedCatalog> edited,
                              std::vector<catalog::Table> tables,
                              std::set<TableId> written_table_ids);

  bool has_record() const { return has_record_; }
  // Requires a participant. No shard may become one afterwards.
  Task<Status> WriteRecord();
  // Stores `commit` in the job, which absorbs the job `validation_id`, if any. Returns
  // false, and changes nothing, if `catalog` is no longer current. The command also has the fields
  // of `conditions`.
  Task<Result<bool>> AnnounceCommit(catalog::CatalogPtr catalog, catalog::Definitions new_data,
                                    catalog::PendingCommit commit, uint64_t validation_id,
                                    metadata::SchemaChange conditions);
  // See JobDriver::CommitShards.
  Task<Status> CommitShards();

 private:
  // Adds the job to `data` if necessary.
  catalog::SchemaJob& EditJob(catalog::Definitions* data) const;
  // Replaces `catalog` with `data`. Returns false if `catalog` is no longer current.
  Task<Result<bool>> TryPublish(catalog::CatalogPtr catalog, catalog::Definitions data,
                                metadata::SchemaChange conditions,
                                const rpc::SpaceReservation* reservation = nullptr);
  Task<Status> UpdateJob(std::function<void(catalog::SchemaJob&)> update);
  Task<Status> DrainTables(std::set<TableId> table_ids, LockPurpose purpose);
  // Estimates what shards add when `tables` are staged.
  std::vector<sql::ddl::SizeEstimate> EstimateStaging(
      const catalog::CatalogPtr& catalog, const std::vector<catalog::Table>& tables,
      const std::set<TableId>& written_table_ids) const;
  Task<Status> MigrateParticipants();
  Status Fail(const Status& status);

  SchemaService& service_;
  SchemaLocks& locks_;
  SessionShards& shards_;
  Interruption& interruption_;

  bool has_begun_ = false;
  uint64_t job_id_ = 0;
  std::set<TableId> used_table_ids_;
  std::set<TableId> locked_table_ids_;
  std::set<TableId> alterable_table_ids_;  // Those that are locked for LockPurpose::kDefinitions.
  std::set<TableId> fenced_table_ids_;
  // The ones that nobody had written when they were locked.
  std::set<TableId> unwritten_table_ids_;
  // See MakeValidatedCatalog.
  std::map<TableId, catalog::Table> validated_tables_;
  // Those that were found to fit, for tables that are not staged yet.
  std::vector<sql::ddl::SizeEstimate> checked_estimates_;
  rpc::SpaceReservation space_reservation_;  // Their result.
  ShardId record_shard_id_ = 0;
  bool has_interrupted_migration_ = false;
  bool has_record_ = false;
  bool is_committing_ = false;
  Status failure_;
};

}  // namespace kintsugi::coordinator
