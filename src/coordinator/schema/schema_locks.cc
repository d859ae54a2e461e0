#include "coordinator/schema/schema_locks.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/probe.h"
#include "coordinator/schema/pending_commit.h"

namespace kintsugi::coordinator {
namespace {

// Each wait lasts between one and two times this, so that one transaction of a cycle ends first.
constexpr int64_t kDeadlockTimeoutUs = 2 * kMicrosecondsPerSecond;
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

Task<Status> WaitForMigration(ShardRunner* runner, ShardId shard_id) {
  // The write that is pending on this shard reports any error.
  (void)co_await ReadConstant(runner, shard_id);
  co_return Status();
}

// A slow migration of the shards of `group_id` is not a deadlock, so it does not count as idle
// time.
Task<> MarkIdleAfterTimeout(SchemaService* service, SessionShards* shards, ColocationId group_id) {
  co_await Sleep(service->loop(), kDeadlockTimeoutUs);
  std::vector<ShardId> shard_ids = service->ListShards(group_id);
  std::erase_if(shard_ids, [shards](ShardId id) { return shards->IsParticipant(id); });
  if (shard_ids.empty()) co_return;
  Task<Status> migrations = service->VisitShards(std::move(shard_ids), [service](ShardId id) {
    return WaitForMigration(&service->shard_runner(), id);
  });
  (void)co_await migrations;
  shards->SetBusy(false);
}

}  // namespace

LockPurpose GetLockPurpose(const metadata::Lock& lock) {
  const TableId last_id = lock.table_ids.empty() ? 0 : lock.table_ids.back();
  if ((last_id & kPseudoTableIdBit) == 0) return LockPurpose::kDefinitions;
  return (last_id & kBarrierBit) != 0 ? LockPurpose::kBarrier : LockPurpose::kRows;
}

bool AreWritesBlocked(const catalog::Catalog& catalog, TableId table_id) {
  for (const catalog::PendingOperation& operation : catalog.data().pending_operations()) {
    const auto& ids = operation.blocked_table_ids();
    if (std::find(ids.begin(), ids.end(), table_id) != ids.end()) return true;
  }
  return false;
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
  if (!missing_ids.empty()) {
    const int64_t deadlock_timeout_us =
        kDeadlockTimeoutUs + service_.loop().GetRandom() % kDeadlockTimeoutUs;
    const bool holds_locks = !handles_.empty() || !shards_.ListParticipants().empty();
    const bool detects_deadlock =
        holds_locks && (timeout_us_ == 0 || deadlock_timeout_us < timeout_us_);
    const int64_t timeout_us = detects_deadlock ? deadlock_timeout_us : timeout_us_;
    Result<metadata::LockHandle> handle =
        co_await service_.metadata().AcquireLocks(metadata::LOCK_SCHEMA, missing_ids, timeout_us);
    if (handle.status().HasCode(sqlstate::kLockNotAvailable)) {
      if (!detects_deadlock) co_return MakeLockTimeoutError();
      co_return MakeError(
          sqlstate::kDeadlockDetected,
          "deadlock suspected: the transaction waited {} ms for a schema lock while "
          "holding another",
          timeout_us / kMicrosecondsPerMillisecond);
    }
    CO_RETURN_IF_ERROR(ConvertStageError(handle.status()));
    handles_.push_back(*std::move(handle));
    table_ids_.insert(missing_ids.begin(), missing_ids.end());
  }
  co_return co_await service_.ResolveOperations(std::move(table_ids), own_operation_id_);
}

Task<Status> SchemaLocks::AcquireExclusive(std::set<TableId> table_ids, LockPurpose purpose) {
  ReleaseExclusive();
  std::vector<TableId> ordered_ids(table_ids.begin(), table_ids.end());
  if (purpose == LockPurpose::kRows) ordered_ids.push_back(DrawPseudoTableId() & ~kBarrierBit);
  if (purpose == LockPurpose::kBarrier) ordered_ids.push_back(DrawPseudoTableId() | kBarrierBit);
  Result<metadata::LockHandle> handle =
      co_await service_.metadata().AcquireLocks(metadata::LOCK_EXCLUSIVE, ordered_ids, timeout_us_);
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
  return WaitWhile([table_id](const auto& catalog) { return AreWritesBlocked(catalog, table_id); });
}

Task<Status> SchemaLocks::WaitForCommits() {
  // The commit's resolver may be waiting for this transaction's row locks.
  shards_.SetBusy(false);
  Task<Status> wait = WaitWhile(HasPendingCommit);
  const Status status = co_await wait;
  shards_.SetBusy(true);
  co_return status;
}

Task<Status> SchemaLocks::WaitWhile(std::function<bool(const catalog::Catalog&)> is_blocked) {
  const int64_t deadline_us = service_.loop().GetMonotonicTimeUs() + timeout_us_;
  while (is_blocked(*service_.metadata().snapshot()->catalog)) {
    const int64_t remaining_us = deadline_us - service_.loop().GetMonotonicTimeUs();
    if (timeout_us_ != 0 && remaining_us <= 0) co_return MakeLockTimeoutError();
    co_await service_.metadata().WaitForChange(timeout_us_ != 0 ? remaining_us
                                                                : kMicrosecondsPerSecond);
  }
  co_return Status();
}

Task<Status> SchemaLocks::FenceGroup(ColocationId group_id, std::set<TableId> table_ids) {
  Task<Status> fence =
      AwaitShardWrites(group_id, service_.FenceGroup(shards_, group_id, table_ids));
  if (timeout_us_ == 0) co_return co_await fence;
  const Promise<Status> result(service_.loop());
  TaskScope scope;
  scope.Spawn(ForwardResult(std::move(fence), result));
  const Future<Status> future = result.GetFuture();
  const std::optional<Status> status = co_await future.WaitFor(timeout_us_);
  co_return status.value_or(MakeLockTimeoutError());
}

Task<Status> SchemaLocks::AwaitShardWrites(ColocationId group_id, Task<Status> writes) {
  if (shards_.ListParticipants().empty()) co_return co_await writes;
  TaskScope scope;
  scope.Spawn(MarkIdleAfterTimeout(&service_, &shards_, group_id));
  const Status status = co_await writes;
  shards_.SetBusy(true);
  co_return status;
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
