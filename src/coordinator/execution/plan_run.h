#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "common/memory_account.h"
#include "common/status.h"
#include "coordinator/execution/fan_out.h"
#include "coordinator/execution/lock_set.h"
#include "coordinator/execution/restartable_sink.h"
#include "coordinator/execution/row_partitioner.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/execution/row_spool.h"
#include "coordinator/execution/session_state.h"
#include "io/task.h"
#include "sql/plan.h"
#include "types/value.h"

namespace kintsugi::coordinator {

// Returns the 08007 that stands for `status`, the failure of a statement whose write has committed.
// Any other error would say that the write was not applied.
Status MakeErrorAfterCommit(const Status& status);

// Whether the plan reads at most one row, and writes no other if it does. As a transaction of its
// own, it is then serializable without a snapshot.
bool IsTriviallySerializable(const sql::Plan& plan);

// One execution of an admitted plan whose table locks are held. Writes join the session's shard
// transaction, which the caller commits. Outside a transaction block, a last step that is one
// request and the statement's only write commits by itself instead.
class PlanRun final : private SchemaGuard {
 public:
  // The arguments outlive the run.
  PlanRun(SessionState& session, const sql::Plan& plan, std::span<const types::Value> parameters)
      : session_(session), plan_(plan), parameters_(parameters) {}

  // `sink` may be null.
  Task<Status> RunAllSteps(RowSink* sink);

  // Opens it if necessary. RunAllSteps() calls this itself.
  Task<Status> UseTransactionSnapshot();
  // Supplies RowSource::Kind::kCopyRows to RunAllSteps. The rows outlive the run.
  void set_input_rows(RowBatchView rows) { copy_batch_ = rows; }
  // Declares that only the commit follows the plan's last step.
  void set_precedes_commit() { precedes_commit_ = true; }
  // Declares that only its global indexes' writes and the commit follow, before any answer.
  void set_precedes_entry_writes() { precedes_entry_writes_ = true; }

  // plan_run_copy.cc. For COPY: runs all that precedes the shard write, and keeps the rows until
  // WriteCopyRows().
  Task<Status> SpoolCopyRows(RowBatchView batch);
  // May be called again after the transaction was rolled back.
  Task<Status> WriteCopyRows();
  // After WriteCopyRows() failed with `error`, finds the 0-based index of a row that violates the
  // constraint, by writing halves of the failed batch. The transaction must then be rolled back.
  Task<std::optional<uint64_t>> FindFailedCopyRow(Status error);

  // Whether plans that were compiled against `old_table` are valid for `new_table`.
  static bool HaveSameDefinition(const catalog::Table* old_table, const catalog::Table* new_table);

  // The changed rows of Plan::counted_step.
  uint64_t changed_row_count() const { return changed_row_count_; }
  // The changed rows of UserCode::captured_table_ids. Call it once, with the outcome of
  // the run. After a failure it drops the rows, and returns that `status`.
  Result<std::string> TakeCapturedRows(const Status& status);
  bool has_written() const { return has_written_; }
  // Whether a system routine was called, whose effects a rollback may not undo.
  bool has_called_routine() const { return has_called_routine_; }

 private:
  using HashedKey = std::pair<uint64_t, types::ValueView>;

  // The SQLSTATE with which a step ends the run that only predicts shards.
  static constexpr std::string_view kPredictionEnded = "KS029";
  // The same for a step whose targets the statement's new snapshot does not route to.
  static constexpr std::string_view kTargetsOutdated = "KS036";
  enum class Prediction { kUntried, kRunning, kComplete, kAbandoned };

  struct StepResult {
    StepResult(LoopContext& context, TemporarySpacePtr account)
        : rows(context, std::move(account)) {}

    RowSpool rows;
    std::vector<types::Value> first_row;  // Empty if there is no row.
    Status deferred_error;
  };

  // plan_run.cc.
  Task<Status> RunWithFallback(RowSink* sink);
  Task<Status> RunLeadingSteps(size_t step_count);
  // Returns the deferred error of a step that `step` requires.
  Status FindInheritedError(const sql::Step& step) const;
  Task<Status> RunStep(const sql::Step& step, RowSink* sink);
  // Reserves the memory of the earlier results, and of the step's parameters and constant rows.
  bool ReserveMemory(const sql::Step& step);
  Task<Status> RunLocalStep(const sql::Step& step, RowSink* sink);
  Task<Status> RunReferenceWrite(const sql::Step& step, RowSink* sink);
  Task<Status> RunSequenceStep(const sql::Step& step, RowSink* sink);
  Task<Status> RunRoutineStep(const sql::Step& step, RowSink* sink);
  Task<Result<RowBatch>> CallUserCode(const sql::Step& step,
                                      std::span<const types::ValueView> arguments);
  types::ValueView GetValue(const sql::ValueSource& source) const;
  // Sets everything but the inputs.
  void FillStatement(const sql::Step& step, rpc::Statement& statement) const;
  // Adds the step's inputs, leaving that of `omitted_index` empty.
  Task<Status> AddInputs(const sql::Step& step, rpc::Statement& statement,
                         std::optional<size_t> omitted_index = std::nullopt);
  Task<Result<RowBatch>> LoadInput(const sql::RowSource& source);
  // Returns the rows of `source`, which are in `buffer` unless they are an earlier step's result.
  Task<Result<const RowSpool*>> SpoolInput(const sql::RowSource& source, RowSpool& buffer);
  void CountChangedRows(const sql::Step& step, uint64_t row_count);

  // plan_run_copy.cc.
  Task<Status> RepeatFailedWrite(RowBatchView rows);
  Task<Status> WritePartitionedCopyRows(const sql::Step& step);
  // Partitions the rows again if a split has changed the shards.
  Task<Status> UpdateCopyPartitions(const sql::Step& step);

  // plan_run_isolation.cc.
  Status AdmitToTransactionSnapshot();
  // Sets the targets' `read_locks`. Under a transaction's snapshot, it adds them to its ReadSet.
  void AddReadLocks(const sql::Step& step, std::span<ShardTarget> targets);
  // The same for the one request of `step`, if that can save its leader much work.
  void AddReadLocks(const sql::Step& step, rpc::Request& request);
  bool NeedsSerializableSnapshot() const {
    return session_.settings.is_serializable && !IsTriviallySerializable(plan_);
  }

  // plan_run_key_search.cc.
  bool SearchesKeys(const sql::Step& step) const;
  // Narrows the targets of `statement` to the keys that `step` finds, unless they are too many.
  Task<Status> SearchKeys(const sql::Step& step, ShardStatement& statement);
  Status RestrictToKeys(const sql::Step& step, const std::set<std::string>& encoded_keys,
                        ShardStatement& statement);

  // plan_run_unique_lookup.cc.
  Task<Status> RunUniqueLookup(RowSink* sink);

  // plan_run_row_locks.cc.
  // Makes `write` lock only its rows, unless the schema rules that out. Returns whether it has.
  bool RequestRowLocks(const sql::Step& step, rpc::Write& write) const;
  // Sets the fields of a WRITE that let it share a key or shard, for `steps` and their group.
  void DescribeTableUse(std::span<const sql::Step> steps, rpc::Write& write) const;
  // Whether a step that can neither name nor search for its keys locks rows instead of shards.
  bool LocksRowsWithoutKeys(const sql::Step& step) const;
  // Whether the step takes no lock before it scans, and restarts unless its rows are the
  // snapshot's.
  bool ScansOptimistically(const sql::Step& step, std::span<const ShardTarget> targets) const;
  // Sets the fields of the otherwise complete `statement` that depend on its locks.
  Task<Status> ChooseLocks(const sql::Step& step, ShardStatement& statement);

  // plan_run_prediction.cc.
  bool HasLaterUnknownTargets(const sql::Step& step) const;
  // For a step that needs a snapshot. Returns whether this run only predicts shards instead.
  bool StartPrediction(const sql::Step& step, size_t target_count);
  void AddPredictedTargets(std::span<const ShardTarget> targets);
  // Fails with kPredictionEnded unless the prediction needs the step's rows.
  Status RecordPredictedTargets(const sql::Step& step, std::span<const ShardTarget> targets);
  // Ends the prediction, and so always fails. No row of this run reaches the client.
  Task<Status> PredictLastStep();
  // Fails with kSnapshotLost if the snapshot was narrowed to other shards.
  Status CheckPredictedTargets(std::span<const ShardTarget> targets);

  // plan_run_snapshots.cc.
  bool IsPlanRestartable() const;
  bool HasRunIrreversibleStep() const;
  Task<Status> RunWithRestarts(RowSink* sink);
  bool ReadsReferenceTables() const;
  // Whether the result may show a change that another coordinator does not show yet.
  bool MayShowUnconfirmedWrite() const;
  // ReferenceVisibility::FindUnconfirmedIndex for the tables, and for the catalog if it was read.
  metadata::LogIndex FindUnconfirmedIndex() const;
  Task<Status> ConfirmReferenceReads();
  bool CanRestart() const;
  Task<Status> PrepareRestart();
  // `step` and those after it.
  std::span<const sql::Step> GetRemainingSteps(const sql::Step& step) const;
  // `locks_keys` says that the step keeps all other writers from its keys.
  bool NeedsNewSnapshot(const sql::Step& step, bool is_single_request, bool locks_keys) const;
  bool MayReadPartialCascade(const sql::Step& step) const;
  // What the plan reads of reference tables if it also reads rows of shards, and else zero.
  ColumnMask GetJoinedColumnMask() const;
  // Whether, without a snapshot, the plan could see a shard write but not an earlier reference
  // write.
  bool MayMissAnnouncedWrite() const override;
  // If `step` scans locked rows, locks its keys, and fails with kSnapshotLost unless their rows
  // equal the snapshot's.
  Task<Status> LockScannedKeys(const sql::Step& step, std::span<const ShardTarget> targets);
  Task<Status> OpenStatementSnapshot(const sql::Step& first_step,
                                     std::span<const ShardTarget> first_targets);
  // Whether the steps that have run determine the targets of `step`.
  bool AreTargetsKnown(const sql::Step& step) const;
  // Whether the statement must restart rather than wait for `targets` out of shard order.
  bool MustRestartBeforeWait(std::span<const ShardTarget> targets) const;
  // See FanOut::Lock(), or FanOut::TryLock() without `may_wait`.
  Task<Result<bool>> AcquireLocks(std::span<const ShardTarget> targets, bool may_wait = true);
  // Returns null if the step's requests carry no snapshot.
  const ClusterSnapshot* GetStepSnapshot(const sql::Step& step) const;

  // plan_run_shards.cc.
  // Whether the step is one request without inputs, whatever the parameters are.
  static bool IsSingleShardStep(const sql::Step& step);
  static std::vector<ShardTarget> ListAllTargets(const metadata::Group& group);
  static std::vector<ShardTarget> GroupKeys(std::vector<HashedKey> keys,
                                            const metadata::Group& group, bool locks_keys,
                                            bool sends_keys);
  Task<Status> RunShardStep(const sql::Step& step, RowSink* sink);
  Task<Status> RunSingleShardStep(const sql::Step& step, RowSink* sink);
  Task<Status> RunMultiShardStep(const sql::Step& step, RowSink* sink);
  Task<Status> RouteMultiShardStep(const sql::Step& step, RowSink* sink);
  // RunFanOut, and the checks that the batches of a step that is not splittable leave to its end.
  Task<Status> RunInputBatches(const sql::Step& step, ShardStatement& statement, RowSink* sink);
  Task<Status> RunFanOut(const sql::Step& step, ShardStatement& statement, RowSink* sink);
  bool IsWholeTransaction(const sql::Step& step) const;
  std::vector<ShardTarget> ListTargets(const sql::Step& step, const metadata::Group& group) const;
  bool UsesLatestShardMap(const sql::Step& step) const;
  // Returns it with the shards that the step must use.
  Result<const metadata::Group*> FindGroup(const sql::Step& step);
  CallOptions MakeCallOptions(const sql::Step& step);
  uint32_t GetLockTimeoutMs(const sql::Step& step) const;
  // Returns null if the step's write commits by itself.
  ShardTransaction* ChooseTransaction(const sql::Step& step, bool is_single_request);
  Status CheckSchema() override;
  bool IsRestartCheap() const override;
  bool HandleSplit() override { return has_met_split_ = true; }

  SessionState& session_;
  const sql::Plan& plan_;
  const std::span<const types::Value> parameters_;
  std::vector<std::unique_ptr<StepResult>> results_;  // Of the leading steps.
  TemporarySpacePtr temporary_space_;                 // Null without leading steps.
  MemoryAccount memory_;
  int64_t result_memory_bytes_ = 0;

  // The statement's or the transaction's snapshot. Null until a step needs one.
  const ClusterSnapshot* snapshot_ = nullptr;
  std::unique_ptr<ClusterSnapshot> statement_snapshot_;
  // The locks under which steps scan the latest rows. A restart takes them before its snapshot.
  LockSet scan_locks_;
  RestartableSink output_{nullptr};
  int restart_count_ = 0;
  int changed_key_restart_count_ = 0;  // Those that LockScannedKeys() has caused.
  const bool had_locks_ = session_.shard_transaction != nullptr;
  bool precedes_commit_ = false;
  bool precedes_entry_writes_ = false;
  bool skips_snapshot_ = false;        // See RunUniqueLookup().
  bool needs_shard_locks_ = false;     // No step searches for its keys any more.
  bool has_met_split_ = false;         // Since the last restart.
  bool has_met_announcement_ = false;  // A request has failed with kSnapshotRequired.

  Prediction prediction_ = Prediction::kUntried;
  std::vector<ShardId> predicted_shard_ids_;  // Sorted and distinct.
  // The plan's catalog, if it runs users' code.
  const catalog::CatalogPtr catalog_ = plan_.user_code.is_run ? session_.GetCatalog() : nullptr;
  const size_t outer_capture_count_ =
      had_locks_ ? session_.shard_transaction->GetCaptureCount() : 0;
  CallHistory call_history_;
  std::string captured_reference_rows_;

  RowBatchView copy_batch_;
  std::unique_ptr<RowPartitioner> copy_rows_;
  // The input of a reference table whose rows may reference later ones, so that it needs one write.
  std::string reference_copy_rows_;
  uint64_t copy_row_count_ = 0;
  std::optional<FailedWrite> failed_write_;

  uint64_t changed_row_count_ = 0;
  bool has_written_ = false;
  bool has_called_routine_ = false;
};

}  // namespace kintsugi::coordinator
