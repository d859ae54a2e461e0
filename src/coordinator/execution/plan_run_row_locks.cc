// Chooses between row locks, and exclusive locks on keys or shards. See journal/row-locks.md.

#include <algorithm>

#include "coordinator/execution/lock_rule_cache.h"
#include "coordinator/execution/plan_run.h"
#include "rpc/pseudo_tables.h"

namespace kintsugi::coordinator {
namespace {

// A statement whose rows keep changing after its snapshot locks its keys after this many restarts.
constexpr int kMaxOptimisticRestartCount = 2;
// Two transactions that have row locks in one table and key deadlock if both then lock the key.
constexpr int kMaxOptimisticRestartCountWithLocks = 8;

bool MayLockRows(const sql::Step& step, const ShardStatement& statement, bool had_locks,
                 bool has_transaction_snapshot) {
  // It cannot lock its rows before its transaction's snapshot, and so gains nothing from a wider
  // lock.
  if (has_transaction_snapshot && (step.locks_rows || step.route != sql::Route::kPartitionedInput))
    return true;
  if (step.skips_locked_rows) return true;
  // A write of whole shards is long, and would be undone and repeated for each other writer.
  if (statement.targets[0].key_hashes.empty()) {
    return step.route != sql::Route::kPartitionedInput && statement.IsSingleRequest();
  }
  // A large write runs on all its shards at once, so it would wait for rows in no order. The
  // earlier statements of a transaction have had no order either.
  return had_locks || statement.targets.size() == 1 || statement.only_adds_rows ||
         statement.IsSmallWrite();
}

// Two transactions that have rows of one table would deadlock if both then locked its shards. The
// row locks of several batches would escalate anyway.
bool WritesBesideOwnRows(const sql::Step& step, const ShardStatement& statement,
                         const ShardTransaction* transaction) {
  return step.route == sql::Route::kPartitionedInput && transaction != nullptr &&
         transaction->HasOnlyNarrowWrites(step.written_table_id) && !statement.HasSeveralBatches();
}

// Whether a step without locks reads a table whose rows `step` finds and the plan changes. It sees
// the snapshot's version of those rows, so an equal outcome of `step` does not prove them current.
bool IsAlsoReadWithoutLocks(const sql::Plan& plan, const sql::Step& step) {
  return std::ranges::any_of(step.scans, [&](const sql::TableScan& scan) {
    const auto reads_table = [&](const sql::Step& other) {
      return !other.TakesLocks() &&
             std::ranges::count(other.scans, scan.table_id, &sql::TableScan::table_id) != 0;
    };
    return std::ranges::count(plan.steps, scan.table_id, &sql::Step::written_table_id) != 0 &&
           std::ranges::any_of(plan.steps, reads_table);
  });
}

}  // namespace

bool PlanRun::RequestRowLocks(const sql::Step& step, rpc::Write& write) const {
  // The rules do not have the constraints of the transaction's own schema changes.
  if (session_.schema_transaction.GetPrivateCatalog() != nullptr ||
      !session_.context.lock_rule_cache().RequestRowLocks(*session_.context.snapshot(), step,
                                                          write)) {
    DescribeTableUse({&step, 1}, write);
    return false;
  }
  if (session_.is_in_transaction) write.set_defers_reference_locks(true);
  return true;
}

// Two transactions that have written one shard would deadlock if both then locked it. The statement
// may be a mass write, so it restarts only a few times.
bool PlanRun::LocksRowsWithoutKeys(const sql::Step& step) const {
  return had_locks_ && step.route == sql::Route::kAllShards && step.ScansLockedRows() &&
         !SearchesKeys(step) && !step.skips_locked_rows && !session_.UsesTransactionSnapshot() &&
         restart_count_ < kMaxOptimisticRestartCount && IsPlanRestartable();
}

bool PlanRun::ScansOptimistically(const sql::Step& step,
                                  std::span<const ShardTarget> targets) const {
  if (targets.empty()) return false;
  const bool has_keys = had_locks_ ? !targets[0].key_hashes.empty() : HasFewKeyedTargets(targets);
  // A step that can no longer restart fails only if its outcome differs on the snapshot.
  const bool may_restart = had_locks_
                               ? restart_count_ < kMaxOptimisticRestartCountWithLocks
                               : restart_count_ < kMaxOptimisticRestartCount && IsPlanRestartable();
  rpc::Write unused_write;
  const bool has_few_rows =
      has_keys || step.route == sql::Route::kPlainShard || LocksRowsWithoutKeys(step);
  return step.ScansLockedRows() && (step.skips_locked_rows || (has_few_rows && may_restart)) &&
         RequestRowLocks(step, unused_write);
}

void PlanRun::DescribeTableUse(std::span<const sql::Step> steps, rpc::Write& write) const {
  write.set_aborts_idle_blockers(session_.schema_transaction.is_active());
  const auto first_step = std::ranges::find_if(steps, &sql::Step::TakesLocks);
  if (first_step == steps.end() || write.has_table_use()) return;
  const metadata::Group* group = session_.context.snapshot()->FindGroup(first_step->colocation_id);
  if (group == nullptr) return;
  rpc::TableUse& use = *write.mutable_table_use();
  use.set_schema_version(group->schema_version);
  const bool has_row_rules = !write.lock_rules().empty();
  for (const sql::Step& step : steps) {
    if (!has_row_rules && step.IsWrite() && step.RunsOnShards())
      session_.context.lock_rule_cache().AddTableRules(*session_.context.snapshot(), step, write);
    for (const sql::TableScan& scan : step.scans) {
      // FOR UPDATE needs that privilege.
      const auto access =
          std::ranges::find(plan_.tables, scan.table_id, &sql::TableAccess::table_id);
      const bool is_locked = step.TakesLocks() && (access == plan_.tables.end() ||
                                                   access->needs_update || access->needs_delete);
      is_locked ? use.add_locked_table_ids(scan.table_id)
                : use.add_scanned_table_ids(scan.table_id);
    }
  }
}

Task<Status> PlanRun::ChooseLocks(const sql::Step& step, ShardStatement& statement) {
  // A large write returns the rows of one shard before it knows that the others need no restart.
  if (snapshot_ != nullptr && statement.targets.size() > 1 && !statement.IsSmallWrite() &&
      !((had_locks_ || step.skips_locked_rows) && ScansOptimistically(step, statement.targets))) {
    CO_RETURN_IF_ERROR(co_await LockScannedKeys(step, statement.targets));
  }
  statement.are_targets_locked =
      snapshot_ != nullptr && scan_locks_.ContainsTargets(statement.targets);
  if (snapshot_ != nullptr && step.scans_shard_tables && !statement.are_targets_locked) {
    statement.snapshot = snapshot_;
    statement.write.set_needs_snapshot_rows(true);
  }
  // Without a snapshot, only key locks make several requests read one state.
  const bool has_row_rules = RequestRowLocks(step, statement.write);
  const bool locks_rows =
      has_row_rules && !statement.are_targets_locked &&
      (LocksRowsWithoutKeys(step) ||
       (had_locks_ && WritesBesideOwnRows(step, statement, session_.shard_transaction.get())) ||
       MayLockRows(step, statement, had_locks_, session_.UsesTransactionSnapshot())) &&
      !NeedsNewSnapshot(step, statement.IsSingleRequest(), /*locks_keys=*/false);
  // The rules still tell the leader which tables it writes.
  if (!locks_rows) statement.write.clear_lock_rules_version();
  DescribeTableUse({&step, 1}, statement.write);
  // Beside an idle holder, a leader makes a last write that names its tables restart with row
  // locks.
  if (!has_row_rules && (precedes_commit_ || IsWholeTransaction(step)) &&
      (restart_count_ > 0 || !IsPlanRestartable())) {
    statement.write.clear_table_use();
  }
  if (!locks_rows && statement.write.has_table_use() && statement.HasSeveralBatches())
    statement.write.mutable_table_use()->add_scanned_table_ids(rpc::kBulkLoadTableId);
  statement.write.set_compares_outcomes((had_locks_ && !IsAlsoReadWithoutLocks(plan_, step)) ||
                                        step.skips_locked_rows ||
                                        session_.UsesTransactionSnapshot());
  if (session_.UsesTransactionSnapshot() && snapshot_ != nullptr &&
      (locks_rows || step.scans_shard_tables ||
       step.conflict_action != sql::ConflictAction::kNone)) {
    statement.snapshot = snapshot_;
    statement.write.set_refuses_later_writes(true);
    statement.write.set_is_serializable(session_.settings.is_serializable);
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
