#pragma once

#include <functional>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "coordinator/schema/edit_memory.h"
#include "coordinator/schema/private_state.h"
#include "coordinator/schema/schema_commit.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "coordinator/schema/schema_transaction.h"
#include "coordinator/schema/transaction_stage.h"

namespace kintsugi::coordinator {

// Lasts for one transaction.
class SchemaTransaction::Implementation {
 public:
  using ConstraintFilter = std::function<bool(catalog::ObjectId)>;

  // Marks the transaction as busy for the duration of one call.
  class Call {
   public:
    explicit Call(Implementation& implementation);
    ~Call();

   private:
    Implementation& implementation_;
  };

  explicit Implementation(SchemaTransaction& owner);

  const TransactionStage& stage() const { return stage_; }

  // schema_transaction.cc.
  Task<Result<DdlResult>> ApplyEdit(SchemaEdit edit, DdlContext context);
  void RollBackTo(Savepoint savepoint);
  bool CommitsShards() const;
  Task<Status> Commit();

  // schema_transaction_admission.cc.
  Task<Result<Admission>> Admit(const sql::Plan& plan, std::optional<uint64_t> catalog_version,
                                bool uses_transaction_snapshot);

  // schema_transaction_references.cc.
  Task<Result<ReferenceWriteResult>> WriteReferenceTable(TableId table_id, rpc::Statement statement,
                                                         ReferenceSnapshotPtr base);
  bool ReadsPrivateReferences(const sql::Step& step) const;
  std::span<const ReferenceEffect> GetEffects() const;
  Task<Status> CheckRemovals();
  Task<Status> CheckConstraints(ConstraintFilter is_checked);

  // schema_transaction_sequences.cc.
  Task<Result<PrivateSequence*>> UseSequence(catalog::ObjectId sequence_id);
  Task<Status> RunInterruptibly(Task<Status> task);

  Interruption interruption;

 private:
  using RemovalFilter = std::function<bool(const KeyRemoval&)>;

  // schema_transaction.cc.
  bool HoldsRowLocks() const;
  // Whether it has only locked shard rows, and written reference rows without removing keys.
  bool CanPublishUnderRowLocks() const;
  Task<Status> PublishUnderRowLocks();
  void StartIdleTimer(int64_t delay_us);
  // The result refers to the current state.
  SchemaCommitRequest MakeCommitRequest();
  // Returns an empty state if the transaction is not active.
  const State& GetState() const;
  void SetState(State state) { owner_.state_ = std::make_shared<const State>(std::move(state)); }
  const catalog::CatalogPtr& GetPublishedCatalog() const;
  catalog::CatalogPtr GetCatalog() const;
  bool IsEmpty(TableId table_id) const;
  sql::ddl::EditContext MakeEditContext(const DdlContext& context) const;
  // Returns the published catalog with no edits.
  EditedCatalog StartEditing() const;
  std::shared_ptr<const EditedCatalog> Seal(EditedCatalog edited);
  void AdjustDraft(std::function<void(sql::ddl::Draft*)> adjustment);
  // Moves the private state onto the published one, as READ COMMITTED requires. Fails if the
  // transaction has lost its locks.
  Status Rebase();
  // Whether reference writes name an object that is a key of `new_ids`.
  bool UsesShiftedIds(const ObjectIdMap& new_ids) const;
  Task<Status> BeginStage() { return BeginStage({}); }
  // See TransactionStage::Begin.
  Task<Status> BeginStage(std::set<TableId> table_ids);
  // Keeps other transactions from changing the rows of these tables, also through cascades, until
  // this one ends. Ignores tables that are not published.
  Task<Status> ExcludeWriters(std::set<TableId> table_ids,
                              LockPurpose purpose = LockPurpose::kDefinitions);

  // schema_transaction_admission.cc.
  // Returns the tables that the transaction has redefined or truncated, and whose rows the plan
  // depends on.
  std::set<TableId> FindTablesToLock(const sql::Plan& plan) const;
  bool UsesTruncatedTable(const sql::Plan& plan) const;
  // A load is a transaction that starts by truncating a table that was never written, and then
  // writes it, as each job of pg_restore does. Loads of co-located tables share their key locks and
  // would deadlock, so they run one at a time. COPY needs no such lock: it is one statement.
  Task<Status> AcquireLoadLock(const sql::Plan& plan);
  std::vector<sql::Plan> ReplaceTruncations();
  // Validates the new CHECK constraints of the locked tables that the plan writes, in place of the
  // commit. Their triggers check later rows, each in the context of its own statement.
  Task<Status> ValidateChecksBeforeWrite(const sql::Plan& plan);
  Status CheckPlan(const sql::Plan& plan) const;
  // Whether a read finds the table's rows on shards in their private shape.
  bool IsReadable(TableId table_id, const catalog::Catalog& stored_catalog) const;
  Task<Status> PrepareShardTables(const sql::Plan& plan, bool uses_transaction_snapshot);
  bool IsKnownWritable(TableId table_id) const;
  // Reserves the ids that the edits have drawn.
  Task<Status> PinIds() { return StageTables({}, {}); }
  Task<Status> StageTables(std::set<TableId> table_ids, std::set<TableId> written_table_ids);
  // Drops the draft's work on the table's rows if it has none, since later rows need no such work.
  Task<Status> SkipWorkIfEmpty(TableId table_id);
  Task<Status> PrepareShardWrites(std::set<TableId> table_ids);

  // schema_transaction_copies.cc.
  bool NeedsCopy(TableId table_id, const catalog::Catalog& stored_catalog) const;
  // Returns a table that must be copied before the plan runs, or zero.
  TableId FindTableToCopy(const sql::Plan& plan) const;
  // Returns a table whose values the commit's migration cannot convert, or zero.
  TableId FindUnmigratableTable() const;
  // Replaces each truncated table that a DELETE cannot empty with a new one.
  Task<Status> RecreateTruncatedTables();
  // Fails with 55006 if a deferred check would be lost when the table's foreign keys get new ids.
  Status CheckDeferredChecksSurvive(TableId table_id) const;
  // `edited` and `stored_catalog` precede the table's renumbering, whose ids must be pinned.
  void RecordReplacedIds(const EditedCatalog& edited, const catalog::Catalog& stored_catalog,
                         TableId table_id);
  Task<Status> CopyTable(TableId table_id);
  // The foreign keys, under their current ids, for which any write has deferred a check.
  std::set<catalog::ObjectId> ListDeferredConstraints() const;
  // Follows an ALTER TABLE of `old_catalog` that rewrites the table or needs a copy of it. Makes
  // that copy, and validates the table's rules. Of the older foreign keys, whose violations may be
  // deferred, it validates only `recreated_ids`.
  Task<Status> CopyAndValidateTable(std::string table_name, catalog::CatalogPtr old_catalog,
                                    std::set<catalog::ObjectId> recreated_ids);
  Task<Status> CopyShardRows(ColocationId source_group_id, catalog::Table target,
                             std::string query);
  Status AddReferenceRows(const catalog::Table& table, std::string_view rows);

  // schema_transaction_references.cc.
  void RebaseReferences();
  Task<Status> PrepareReferenceTables(std::set<TableId> table_ids, bool needs_locks);
  Task<Status> LockReferenceTables(std::set<TableId> table_ids);
  bool NeedsPadding(const catalog::Table& table) const;
  ReferenceSnapshotPtr GetReferences();
  // `change` upserts all rows of the table, with a value for each column id.
  Status AddPaddedRows(const catalog::Table& table, std::string change);
  Task<Result<ReferenceWorkspace::Outcome>> RunInWorkspace(TableId table_id,
                                                           rpc::Statement statement,
                                                           ReferenceSnapshotPtr references);
  Status AddEffect(ReferenceEffect effect, State state);
  // Considers the effects from `first_index` on, and only foreign keys that still exist.
  bool HasRemoval(size_t first_index, const RemovalFilter& filter) const;
  // The foreign keys for which reference writes have deferred a check.
  std::set<catalog::ObjectId> ListDeferredReferenceConstraints() const;
  bool MayBeReferenced(const KeyRemoval& removal) const;
  // Runs the pending referential actions, but not the deferred checks, in the shard transaction.
  Task<Status> ApplyRemovals();
  // `filter` must select either deferred removals or others.
  Task<Status> RunRemovals(size_t first_index, RemovalFilter filter);
  // Locks and stages the foreign key's table, and returns whether it may have rows.
  Task<Result<bool>> PrepareRemoval(catalog::ObjectId constraint_id);
  Task<Status> RunRemovalsInGroup(ColocationId group_id, const RemovalStatements& statements);
  Task<Status> RunWorkspaceChecks(ConstraintFilter is_checked);

  // schema_transaction_sequences.cc.
  // `draft` is one edit ahead of GetCatalog(), and has only that edit's restarts and configured
  // sequences. Fills in the sequence ids of `result`.
  Status StartCounters(const sql::ddl::Draft& draft, PrivateSequences* counters,
                       DdlResult* result) const;

  SchemaTransaction& owner_;
  SchemaService& service_;
  SchemaLocks locks_;
  // See AcquireLoadLock. It protects no data, so an idle transaction loses it without failing.
  SchemaLocks load_lock_;
  TransactionStage stage_;
  EditMemory edit_memory_;
  // Those beyond State::effect_count were rolled back.
  std::vector<ReferenceEffect> effects_;
  // The tables that statements of the catalog `writable_version_` can write without more staging.
  std::set<TableId> writable_table_ids_;
  uint64_t writable_version_ = 0;
  int dry_run_count_ = 0;  // Of referential actions.
  bool has_lost_locks_ = false;
  Timer idle_timer_;
};

}  // namespace kintsugi::coordinator
