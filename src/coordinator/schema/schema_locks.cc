#include "coordinator/schema/schema_locks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <optional>
#include <utility>

#include "common/probe.h"

namespace kintsugi::coordinator {
namespace {

// An exclusive lock for LockPurpose::kRows or kBarrier has a pseudo table id, which sorts last.
// This bit of it tells them apart.
constexpr TableId kBarrierBit = 1;

// Waits for the shard's migration, but not for row locks. On a participant, it fails if the shard
// has lost the transaction.
Task<Status> ReadConstant(ShardRunner* runner, ShardId shard_id) {
  rpc::Statement statement;
  statement.set_sql("SELECT 1");
  const Result<std::string> rows = co_await runner->Read(shard_id, std::move(statement));
  co_return rows.status();
}

bool BlocksWrites(TableId table_id, const catalog::SchemaJob& job) {
  return std::ranges::count(job.blocked_table_ids(), table_id) != 0;
}

}  // namespace

LockPurpose GetLockPurpose(const metadata::Lock& lock) {
  const TableId last_id = lock.table_ids.empty() ? 0 : lock.table_ids.back();
  if ((last_id & kPseudoTableIdBit) == 0) return LockPurpose::kDefinitions;
  return (last_id & kBarrierBit) != 0 ? LockPurpose::kBarrier : LockPurpose::kRows;
}

bool AreWritesBlocked(const catalog::Catalog& catalog, TableId table_id) {
  return std::ranges::any_of(catalog.data().schema_jobs(), std::bind_front(BlocksWrites, table_id));
}

bool SchemaLocks::Covers(const std::set<TableId>& table_ids) const {
  return std::includes(table_ids_.begin(), table_ids_.end(), table_ids.begin(), table_ids.end());
}

bool SchemaLocks::CoversExclusively(const std::set<TableId>& table_ids) const {
  return std::includes(exclusive_table_ids_.begin(), exclusive_table_ids_.end(), table_ids.begin(),
                       table_ids.end());
}

bool SchemaLocks::HasWaiter() const {
  for (const auto& lock : service_.metadata().snapshot()->locks) {
    if (lock->mode != metadata::LOCK_SCHEMA || lock->grant_index != 0) continue;
    for (TableId id : lock->table_ids) {
      if (table_ids_.contains(id)) return true;
    }
  }
  return false;
}

TableId SchemaLocks::DrawPseudoTableId() const {
  return static_cast<TableId>(service_.loop().GetRandom()) | kPseudoTableIdBit;
}

Task<Status> SchemaLocks::Acquire(std::set<TableId> table_ids) {
  std::vector<TableId> missing_ids;
  std::set_difference(table_ids.begin(), table_ids.end(), table_ids_.begin(), table_ids_.end(),
                      std::back_inserter(missing_ids));
  std::optional<metadata::LockHandle> new_handle;
  if (!missing_ids.empty()) {
    // The holder's commit may need the tables that this transaction has written too.
    shards_.AdmitRowChanges();
    Result<metadata::LockHandle> handle = co_await service_.metadata().AcquireLocks(
        metadata::LOCK_SCHEMA, missing_ids, timeout_us_, shards_.GetProcessId());
    if (handle.status().HasCode(sqlstate::kLockNotAvailable)) co_return MakeLockTimeoutError();
    CO_RETURN_IF_ERROR(ConvertStageError(handle.status()));
    new_handle = *std::move(handle);
  }
  // A failure or an interruption releases the new lock, since its holder may change the tables.
  CO_RETURN_IF_ERROR(
      co_await service_.ResolveJobs(loop_runner(), std::move(table_ids), own_job_id_));
  if (new_handle.has_value()) handles_.push_back(*std::move(new_handle));
  table_ids_.insert(missing_ids.begin(), missing_ids.end());
  co_return Status();
}

Task<Status> SchemaLocks::AcquireExclusive(std::set<TableId> table_ids, LockPurpose purpose) {
  ReleaseExclusive();
  std::vector<TableId> ordered_ids(table_ids.begin(), table_ids.end());
  if (purpose == LockPurpose::kRows) ordered_ids.push_back(DrawPseudoTableId() & ~kBarrierBit);
  if (purpose == LockPurpose::kBarrier) ordered_ids.push_back(DrawPseudoTableId() | kBarrierBit);
  Result<metadata::LockHandle> handle = co_await service_.metadata().AcquireLocks(
      metadata::LOCK_EXCLUSIVE, ordered_ids, timeout_us_, shards_.GetProcessId());
  if (handle.status().HasCode(sqlstate::kLockNotAvailable)) co_return MakeLockTimeoutError();
  CO_RETURN_IF_ERROR(ConvertStageError(handle.status()));
  exclusive_handle_ = *std::move(handle);
  exclusive_table_ids_ = std::move(table_ids);
  co_return Status();
}

Task<Status> SchemaLocks::ExtendRowLocks(std::set<TableId> table_ids) {
  const auto check_participants = [this] {
    return service_.VisitShards(shards_.ListParticipants(),
                                [this](ShardId id) { return ReadConstant(&shards_, id); });
  };
  // The first check keeps a shard that is already unavailable from blocking readers.
  CO_RETURN_IF_ERROR(co_await check_participants());
  // The lock waits for a repair's cutover, which may be waiting for this transaction.
  shards_.SetBusy(false);
  const Status status = co_await AcquireExclusive(std::move(table_ids), LockPurpose::kBarrier);
  shards_.SetBusy(true);
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await check_participants());
  KINTSUGI_PROBE("reference.row_locks_checked");
  co_return Status();
}

Task<Status> SchemaLocks::WaitUntilWritable(TableId table_id) {
  return WaitForJobs(std::bind_front(BlocksWrites, table_id));
}

Task<Status> SchemaLocks::WaitForCommits() {
  // The commit may wait for an unavailable shard, so waiters get this transaction's row locks.
  shards_.SetBusy(false);
  Task<Status> wait = WaitForJobs(&catalog::SchemaJob::has_commit);
  const Status status = co_await wait;
  shards_.SetBusy(true);
  co_return status;
}

Task<Status> SchemaLocks::WaitForJobs(JobFilter filter) {
  shards_.SetAwaitedJobs(filter);
  const absl::Cleanup end_wait = [this] { shards_.SetAwaitedJobs(nullptr); };
  const int64_t deadline_us = service_.loop().GetMonotonicTimeUs() + timeout_us_;
  while (
      std::ranges::any_of(service_.metadata().snapshot()->catalog->data().schema_jobs(), filter)) {
    const int64_t remaining_us = deadline_us - service_.loop().GetMonotonicTimeUs();
    if (timeout_us_ != 0 && remaining_us <= 0) co_return MakeLockTimeoutError();
    co_await service_.metadata().WaitForChange(timeout_us_ != 0 ? remaining_us
                                                                : kMicrosecondsPerSecond);
  }
  co_return Status();
}

Task<Status> SchemaLocks::FenceGroup(ColocationId group_id, std::set<TableId> table_ids,
                                     FenceScope fence_scope, const rpc::LockList* locks) {
  // On a participant, `shards_` would wait for unprepared transactions too.
  ShardRunner& runner = fence_scope == FenceScope::kPrepared ? loop_runner() : shards_;
  co_return co_await RunWithTimeout(
      service_.FenceGroup(runner, group_id, table_ids, fence_scope, locks));
}

Task<Status> SchemaLocks::WaitForCoordinators() {
  metadata::Client& metadata = service_.metadata();
  Task<Status> wait =
      RunWithTimeout(metadata.WaitUntilAppliedEverywhere(metadata.snapshot()->index));
  co_return ConvertStageError(co_await wait);
}

Task<Status> SchemaLocks::RunWithTimeout(Task<Status> task) {
  if (timeout_us_ == 0) co_return co_await task;
  const Promise<Status> result(service_.loop());
  TaskScope scope;
  scope.Spawn(ForwardResult(std::move(task), result));
  const Future<Status> future = result.GetFuture();
  const std::optional<Status> status = co_await future.WaitFor(timeout_us_);
  co_return status.value_or(MakeLockTimeoutError());
}

void SchemaLocks::AddTo(metadata::SchemaChange* change, bool releases) const {
  for (const metadata::LockHandle& handle : handles_) change->add_required_lock_ids(handle.id());
  if (exclusive_handle_.id() != 0) change->add_required_lock_ids(exclusive_handle_.id());
  if (releases) *change->mutable_released_lock_ids() = change->required_lock_ids();
}

void SchemaLocks::ReleaseExclusive() {
  exclusive_handle_.Release();
  exclusive_table_ids_.clear();
}

void SchemaLocks::Release() {
  ReleaseExclusive();
  handles_.clear();
  table_ids_.clear();
}

}  // namespace kintsugi::coordinator
