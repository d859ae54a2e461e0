// Chooses between row locks, and exclusive locks on keys or shards. See journal/row-locks.md.

#include <algorithm>

#include "coordinator/execution/lock_rule_cache.h"
#include "coordinator/execution/plan_run.h"

namespace kintsugi::coordinator {
namespace {

// A statement whose rows keep changing after its snapshot locks its keys after this many restarts.
constexpr int kMaxOptimisticRestartCount = 2;
// Two transactions that have row locks on one key deadlock if both then lock the key.
constexpr int kMaxOptimisticRestartCountWithLocks = 8;

bool MayLockRows(const sql::Step& step, const ShardStatement& statement) {
  // A write of whole shards is long, and would be undone and repeated for each other writer.
  if (statement.targets[0].key_hashes.empty()) {
    return step.route != sql::Route::kPartitionedInput && statement.IsSingleRequest();
  }
  // A large write runs on all its shards at once, so it would wait for rows in no order.
  const bool only_adds_rows = step.route == sql::Route::kPartitionedInput && step.is_splittable &&
                              step.conflict_action == sql::ConflictAction::kNone;
  return statement.targets.size() == 1 || only_adds_rows || statement.IsSmallWrite();
}

}  // namespace

bool PlanRun::RequestRowLocks(const sql::Step& step, rpc::Write& write) const {
  const metadata::Snapshot& metadata = *session_.context.snapshot();
  const metadata::Group* group = metadata.FindGroup(step.colocation_id);
  // The rules do not have the constraints of the transaction's own schema changes.
  if (group == nullptr || session_.schema_transaction.GetPrivateCatalog() != nullptr) return false;
  const auto add_rules = [&](TableId table_id) {
    const auto& rules = session_.context.lock_rule_cache().GetRules(*metadata.catalog, table_id);
    if (rules) write.mutable_lock_rules()->append(*rules);
    return rules.has_value();
  };
  if (step.IsWrite() && !(add_rules(step.written_table_id) &&
                          std::ranges::all_of(step.cascade_table_ids, add_rules))) {
    write.clear_lock_rules();
    return false;
  }
  write.set_lock_rules_version(group->schema_version);
  write.set_skips_duplicates(step.conflict_action == sql::ConflictAction::kDoNothing);
  write.set_skips_locked_rows(step.skips_locked_rows);
  return true;
}

bool PlanRun::ScansOptimistically(const sql::Step& step,
                                  std::span<const ShardTarget> targets) const {
  const bool has_few_rows = step.route == sql::Route::kPlainShard || HasFewKeyedTargets(targets);
  rpc::Write unused_write;
  return step.ScansLockedRows() && has_few_rows && IsPlanRestartable() &&
         restart_count_ <
             (had_locks_ ? kMaxOptimisticRestartCountWithLocks : kMaxOptimisticRestartCount) &&
         RequestRowLocks(step, unused_write);
}

Task<Status> PlanRun::ChooseLocks(const sql::Step& step, ShardStatement& statement) {
  // A large write returns the rows of one shard before it knows that the others need no restart.
  if (snapshot_ != nullptr && statement.targets.size() > 1 && !statement.IsSmallWrite()) {
    CO_RETURN_IF_ERROR(co_await LockScannedKeys(step, statement.targets));
  }
  statement.are_targets_locked =
      snapshot_ != nullptr && scan_locks_.ContainsTargets(statement.targets);
  if (snapshot_ != nullptr && step.scans_shard_tables && !statement.are_targets_locked) {
    statement.snapshot = snapshot_;
    statement.write.set_needs_snapshot_rows(true);
  }
  // Without a snapshot, only key locks make several requests read one state.
  if (!statement.are_targets_locked && MayLockRows(step, statement) &&
      !NeedsNewSnapshot(step, statement.IsSingleRequest(), /*locks_keys=*/false)) {
    RequestRowLocks(step, statement.write);
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
