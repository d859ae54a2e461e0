#include "metadata/client.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>

#include "common/probe.h"
#include "consensus/generation.h"
#include "metadata/changed_columns.h"
#include "metadata/generation.h"
#include "metadata/placement.h"
#include "metadata/replica.h"
#include "metadata/service.h"
#include "metadata/shared_state.h"

namespace kintsugi::metadata {
namespace {

// How long an exclusive lock may stop new statements while it waits for running ones. The timeout
// doubles after kShortAttemptCount attempts, because overlapping long transactions would starve it.
// It exceeds kMaxDrainTimeoutUs only while a LOCK_DRAIN takes over half of that.
constexpr int64_t kFirstDrainTimeoutUs = 30 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxDrainTimeoutUs = 1600 * kMicrosecondsPerMillisecond;
constexpr int kShortAttemptCount = 8;
// Fewer attempts suffice if they have taken this long.
constexpr int kMinShortAttemptCount = 2;
constexpr int64_t kMaxShortAttemptsDurationUs = 5 * kMicrosecondsPerSecond;
// An announcement that takes longer is withdrawn until the slow coordinator has answered or lost
// its session, because it makes the readers of its columns pass barriers.
constexpr int64_t kAnnouncementTimeoutUs = 250 * kMicrosecondsPerMillisecond;
constexpr int64_t kNoDeadline = std::numeric_limits<int64_t>::max();
constexpr int64_t kWorkerRetryIntervalUs = 200 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxWaitUs = 60 * kMicrosecondsPerSecond;

Status MakeLockLostError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "this coordinator's session ended while it waited for a lock");
}

Status PlaceNewGroups(const Snapshot& snapshot, const NodeConfig& config, SchemaChange& change) {
  for (const catalog::ColocationGroup& group : change.catalog().groups()) {
    if (snapshot.FindGroup(group.id()) != nullptr) continue;
    ASSIGN_OR_RETURN(*change.add_placements(),
                     PlacementPolicy(snapshot, config)
                         .PlaceGroup(snapshot, group.id(), group.shard_count(),
                                     catalog::GetPlacementCount(group)));
    RETURN_IF_ERROR(CheckPlacementCounts(snapshot, change.placements()));
  }
  return {};
}

}  // namespace

// A lock id is the session id, the loop index and a counter, in 24, 8 and 32 bits.
void LockHandle::Release() {
  if (id_ == 0) return;
  client_->lock_owners_.erase(id_);
  const LockId id = std::exchange(id_, 0);
  if (client_->held_lock_ids_.erase(id) == 0) return;
  Command command;
  command.set_session_id(static_cast<SessionId>(id >> 40));
  command.set_released_lock_id(id);
  client_->service_.PostToReplica(
      [command = std::move(command)](Replica& replica) { replica.Submit(command, nullptr); });
}

AnnouncementDelay::AnnouncementDelay(Client& client)
    : client_(client), entry_(client.delay_indexes_.insert(client.snapshot_->index)) {}

AnnouncementDelay::~AnnouncementDelay() {
  client_.delay_indexes_.erase(entry_);
  if (!client_.snapshot_->announcements.empty()) client_.ReportApplied();
}

Client::Client(Service& service, SharedState& shared_state, EventLoop& loop, size_t loop_index)
    : service_(service),
      shared_state_(shared_state),
      loop_(loop),
      loop_index_(loop_index),
      snapshot_(shared_state.publication.snapshot),
      unavailability_reason_(shared_state.publication.unavailability_reason) {}

void Client::Refresh() {
  SharedState::Publication publication;
  {
    std::lock_guard lock(shared_state_.mutex);
    publication = shared_state_.publication;
  }
  const bool has_applied = publication.snapshot->index != snapshot_->index;
  const bool has_changed = publication.snapshot != snapshot_ ||
                           publication.session_id != session_id_ ||
                           publication.lease_expiry_us != lease_expiry_us_ ||
                           publication.probed_worker_ids != probed_worker_ids_;
  std::swap(snapshot_, publication.snapshot);
  node_id_ = publication.node_id;
  session_id_ = publication.session_id;
  lease_expiry_us_ = publication.lease_expiry_us;
  unavailability_reason_ = std::move(publication.unavailability_reason);
  everywhere_applied_index_ = publication.everywhere_applied_index;
  undrained_lock_ids_ = std::move(publication.undrained_lock_ids);
  probed_worker_ids_ = std::move(publication.probed_worker_ids);
  if (has_changed) {
    for (Callback& listener : listeners_) listener();
  }
  if (has_applied) ReportApplied();
  for (const auto& [id, waiter] : change_waiters_) waiter.Set();
}

std::vector<SnapshotPtr> Client::TakeContentSnapshots() {
  std::vector<SnapshotPtr> snapshots;
  const std::lock_guard lock(shared_state_.mutex);
  for (auto& queue = shared_state_.content_snapshots;
       !queue.empty() && queue.front()->index <= snapshot_->index; queue.pop_front()) {
    snapshots.push_back(std::move(queue.front()));
  }
  return snapshots;
}

void Client::ReportApplied() {
  std::vector<LockId> drained_ids;
  std::vector<LockId> undrained_ids;
  for (const auto& lock : snapshot_->draining_locks) {
    (absl::c_linear_search(acknowledged_lock_ids_, lock->id) ? drained_ids : undrained_ids)
        .push_back(lock->id);
  }
  acknowledged_lock_ids_ = std::move(drained_ids);
  for (const auto& lock : snapshot_->announcements) {
    if (!delay_indexes_.empty() && lock->grant_index > *delay_indexes_.begin())
      undrained_ids.push_back(lock->id);
  }
  SharedState::LoopState& state = shared_state_.loops[loop_index_];
  {
    std::lock_guard lock(state.mutex);
    state.applied_index = snapshot_->index;
    state.undrained_lock_ids = std::move(undrained_ids);
  }
  PostReport();
}

void Client::ReportBackupError(uint64_t backup_id, const std::string& error) {
  const std::lock_guard lock(shared_state_.mutex);
  shared_state_.backup_report.set_backup_id(backup_id);
  shared_state_.backup_report.set_error(error);
}

void Client::ReportReachableWorkers(std::vector<NodeId> worker_ids,
                                    std::vector<NodeId> silent_ids) {
  SharedState::LoopState& state = shared_state_.loops[loop_index_];
  {
    std::lock_guard lock(state.mutex);
    state.reachable_worker_ids = std::move(worker_ids);
    state.silent_worker_ids = std::move(silent_ids);
  }
  PostReport();
}

void Client::PostReport() {
  if (shared_state_.is_report_posted.exchange(true)) return;
  service_.PostToReplica([&is_posted = shared_state_.is_report_posted](Replica& replica) {
    is_posted = false;
    replica.ReportApplied();
  });
}

void Client::AcknowledgeLock(LockId lock_id) {
  if (absl::c_linear_search(acknowledged_lock_ids_, lock_id)) return;
  acknowledged_lock_ids_.push_back(lock_id);
  ReportApplied();
}

Task<> Client::WaitForChange(int64_t timeout_us) {
  const uint64_t id = ++request_count_;
  Future<> future = change_waiters_.emplace(id, Promise<>(loop_)).first->second.GetFuture();
  absl::Cleanup unregister = [this, id] { change_waiters_.erase(id); };
  co_await future.WaitFor(std::clamp<int64_t>(timeout_us, 0, kMaxWaitUs));
}

Task<Status> Client::WaitForLease(int64_t timeout_us) {
  const int64_t deadline_us = loop_.GetMonotonicTimeUs() + timeout_us;
  while (!HasLease()) {
    const int64_t remaining_us = deadline_us - loop_.GetMonotonicTimeUs();
    if (remaining_us <= 0) {
      co_return MakeError(sqlstate::kSerializationFailure, "{} is not serving: {}",
                          service_.config_.name, unavailability_reason_);
    }
    co_await WaitForChange(remaining_us);
  }
  co_return Status();
}

Task<Result<CommandResult>> Client::Submit(Command command, int64_t deadline_us) {
  const uint64_t id = ++request_count_;
  Promise<Result<CommandResult>> promise(loop_);
  pending_results_.emplace(id, promise);
  absl::Cleanup unregister = [this, id] { pending_results_.erase(id); };
  auto deliver = [&service = service_, index = loop_index_, id](Result<CommandResult> result) {
    service.PostToClient(index, [id, result = std::move(result)](Client& client) {
      client.Refresh();
      auto pending = client.pending_results_.find(id);
      if (pending != client.pending_results_.end()) pending->second.Set(result);
    });
  };
  service_.PostToReplica([command = std::move(command), deliver](Replica& replica) mutable {
    replica.Submit(std::move(command), deliver);
  });
  Future<Result<CommandResult>> future = promise.GetFuture();
  std::optional<Result<CommandResult>> result =
      co_await future.WaitFor(std::max<int64_t>(deadline_us - loop_.GetMonotonicTimeUs(), 0));
  if (result) co_return *std::move(result);
  co_return MakeError(sqlstate::kOutcomeUnknown,
                      "no majority of the coordinators confirmed the change in time");
}

Task<Result<CommandResult>> Client::Propose(Command command) {
  const int64_t timeout_us = service_.config_.request_timeout_ms * kMicrosecondsPerMillisecond;
  if (!HasLease()) CO_RETURN_IF_ERROR(co_await WaitForLease(timeout_us));
  command.set_session_id(session_id_);
  if (commit_time_source_ && (command.has_schema_change() || command.has_sequence_reset())) {
    command.set_commit_time_us(commit_time_source_());
  }
  co_return co_await Submit(std::move(command), loop_.GetMonotonicTimeUs() + timeout_us);
}

Task<Result<CommandResult>> Client::ProposeBarrier() {
  Command barrier;
  barrier.set_barrier(true);
  return Propose(std::move(barrier));
}

Task<Status> Client::WaitUntilAppliedEverywhere(LogIndex index) {
  const int64_t deadline_us = loop_.GetMonotonicTimeUs() +
                              service_.config_.request_timeout_ms * kMicrosecondsPerMillisecond;
  while (everywhere_applied_index_ < index || snapshot_->index < index) {
    const int64_t remaining_us = deadline_us - loop_.GetMonotonicTimeUs();
    if (remaining_us <= 0) {
      co_return MakeError(sqlstate::kOutcomeUnknown,
                          "not every coordinator confirmed the change in time");
    }
    co_await WaitForChange(remaining_us);
  }
  co_return Status();
}

Task<Result<LockHandle>> Client::AnnounceReferenceChange(const std::string& reference_change,
                                                         ColumnMask column_mask) {
  LockRequest request;
  request.set_mode(LOCK_ANNOUNCEMENT);
  for (const TableId id : storage::ReferenceChangeView(reference_change).ListTableIds()) {
    if (snapshot_->catalog->FindTable(id) != nullptr) request.add_table_ids(id);
  }
  request.set_changed_column_mask(column_mask);
  if (request.table_ids().empty()) co_return LockHandle();
  const int64_t deadline_us = loop_.GetMonotonicTimeUs() +
                              service_.config_.request_timeout_ms * kMicrosecondsPerMillisecond;
  CO_ASSIGN_OR_RETURN(LockHandle handle, co_await RequestLock(request, kNoDeadline));
  bool is_announced = true;
  if (KINTSUGI_SAFETY_RULE("reference_write_announced")) {
    CO_ASSIGN_OR_RETURN(is_announced,
                        co_await WaitUntilDrained(
                            handle.id(), loop_.GetMonotonicTimeUs() + kAnnouncementTimeoutUs));
  }
  if (!is_announced) {
    KINTSUGI_PROBE("metadata.announcement_withdrawn");
    handle.Release();
    if (const Status status = co_await WaitUntilAppliedEverywhere(snapshot_->index); status.ok()) {
      CO_ASSIGN_OR_RETURN(handle, co_await RequestLock(request, kNoDeadline));
      CO_ASSIGN_OR_RETURN(is_announced, co_await WaitUntilDrained(handle.id(), deadline_us));
    }
  }
  if (!is_announced) {
    co_return MakeError(
        sqlstate::kSerializationFailure,
        "not every coordinator confirmed the announcement of a reference write in time");
  }
  KINTSUGI_PROBE("metadata.reference_write_announced");
  co_return std::move(handle);
}

Task<Status> Client::CommitSchemaChange(SchemaChange change, LockId announcement_id) {
  LockHandle announcement;
  if (change.has_reference_change()) {
    // The writer's schema locks keep the compared rows current.
    change.set_changed_column_mask(
        change.has_catalog()
            ? kRowSetMask
            : FindChangedColumns(*snapshot_->catalog, *snapshot_->references,
                                 storage::ReferenceChangeView(change.reference_change())));
    if (announcement_id == 0 || snapshot_->FindLock(announcement_id) == nullptr) {
      CO_ASSIGN_OR_RETURN(announcement,
                          co_await AnnounceReferenceChange(change.reference_change(),
                                                           change.changed_column_mask()));
      announcement_id = announcement.id();
    }
    if (announcement_id != 0) {
      change.add_required_lock_ids(announcement_id);
      change.add_released_lock_ids(announcement_id);
    }
  }
  if (change.has_catalog() && change.expected_catalog_version() == snapshot_->catalog->version()) {
    CO_RETURN_IF_ERROR(PlaceNewGroups(*snapshot_, service_.config_, change));
  }
  // A new sequence cannot outlive the loss of its first value.
  const bool sets_existing_sequence =
      std::ranges::any_of(change.sequence_resets(), [this](const SequenceReset& reset) {
        return snapshot_->sequences.Find(reset.sequence_id()) != nullptr;
      });
  // A coordinator that lacks these rows has their announcement.
  const bool is_only_announced_rows =
      announcement.id() != 0 && !change.has_catalog() && change.sequence_resets().empty();
  const auto released_lock_ids = change.released_lock_ids();
  Command command;
  *command.mutable_schema_change() = std::move(change);
  CO_ASSIGN_OR_RETURN(CommandResult result, co_await Propose(std::move(command)));
  for (const LockId id : released_lock_ids) held_lock_ids_.erase(id);
  if (is_only_announced_rows) co_return Status();
  if (sets_existing_sequence) {
    CO_RETURN_IF_ERROR(co_await WaitUntilAssignmentStored(result.index()));
  }
  co_return co_await WaitUntilAppliedEverywhere(result.index());
}

Task<Result<LockHandle>> Client::AcquireAdvisoryLock(const AdvisoryLock& lock, bool waits,
                                                     int64_t timeout_us) {
  LockRequest request;
  request.set_mode(LOCK_ADVISORY);
  *request.mutable_advisory() = lock;
  request.set_is_nowait(!waits);
  return RequestLock(std::move(request),
                     timeout_us == 0 ? kNoDeadline : loop_.GetMonotonicTimeUs() + timeout_us);
}

Task<Result<LockHandle>> Client::AcquireExplicitLock(ExplicitLock lock,
                                                     std::vector<TableId> table_ids,
                                                     int64_t timeout_us) {
  const int64_t deadline_us =
      timeout_us == 0 ? kNoDeadline : loop_.GetMonotonicTimeUs() + timeout_us;
  LockRequest request;
  request.set_mode(LOCK_TABLE);
  request.mutable_table_ids()->Add(table_ids.begin(), table_ids.end());
  *request.mutable_explicit_lock() = lock;
  CO_ASSIGN_OR_RETURN(LockHandle handle,
                      co_await RequestLock(std::move(request), deadline_us, lock.process_id()));
  CO_ASSIGN_OR_RETURN(const bool is_drained, co_await WaitUntilDrained(handle.id(), deadline_us));
  if (!is_drained) co_return MakeLockTimeoutError();
  co_return MarkAcquired(std::move(handle));
}

Task<Result<LockHandle>> Client::RequestLocks(LockMode mode, std::vector<TableId> table_ids,
                                              int64_t deadline_us, int32_t process_id) {
  LockRequest request;
  request.set_mode(mode);
  request.mutable_table_ids()->Add(table_ids.begin(), table_ids.end());
  return RequestLock(std::move(request), deadline_us, process_id);
}

Task<Result<LockHandle>> Client::RequestLock(LockRequest request, int64_t deadline_us,
                                             int32_t process_id) {
  const int64_t timeout_us = service_.config_.request_timeout_ms * kMicrosecondsPerMillisecond;
  if (!HasLease()) CO_RETURN_IF_ERROR(co_await WaitForLease(timeout_us));
  LockHandle handle(*this, LockId{session_id_} << 40 | LockId{loop_index_} << 32 | ++lock_count_);
  held_lock_ids_.insert(handle.id());
  if (process_id != 0) lock_owners_[handle.id()].process_id = process_id;
  Command command;
  command.set_session_id(session_id_);
  request.set_lock_id(handle.id());
  *command.mutable_lock_request() = std::move(request);
  Result<CommandResult> result =
      co_await Submit(std::move(command), loop_.GetMonotonicTimeUs() + timeout_us);
  // The handle releases a request whose outcome is unknown.
  if (result.status().HasCode(sqlstate::kOutcomeUnknown)) co_return MakeLockLostError();
  CO_RETURN_IF_ERROR(result.status());
  while (true) {
    const Lock* lock = snapshot_->FindLock(handle.id());
    const int64_t now_us = loop_.GetMonotonicTimeUs();
    if (lock == nullptr || now_us > lease_expiry_us_ + timeout_us) co_return MakeLockLostError();
    if (lock->grant_index != 0) co_return std::move(handle);
    if (now_us >= deadline_us) co_return MakeLockTimeoutError();
    co_await WaitForChange(std::min(deadline_us - now_us, timeout_us));
  }
}

LockHandle Client::MarkAcquired(LockHandle handle) {
  const auto owner = lock_owners_.find(handle.id());
  if (owner != lock_owners_.end()) owner->second.is_acquired = true;
  return handle;
}

Task<Result<bool>> Client::WaitUntilDrained(LockId lock_id, int64_t deadline_us) {
  while (true) {
    const Lock* lock = snapshot_->FindLock(lock_id);
    if (lock == nullptr) co_return MakeLockLostError();
    if (everywhere_applied_index_ >= lock->grant_index &&
        !absl::c_linear_search(undrained_lock_ids_, lock_id)) {
      co_return true;
    }
    const int64_t remaining_us = deadline_us - loop_.GetMonotonicTimeUs();
    const auto owner = lock_owners_.find(lock_id);
    if (remaining_us <= 0 || (owner != lock_owners_.end() && owner->second.must_yield))
      co_return false;
    co_await WaitForChange(remaining_us);
  }
}

void Client::EndLockAttempt(int32_t process_id) {
  for (auto& [lock_id, owner] : lock_owners_) {
    owner.must_yield |= owner.process_id == process_id && owner.can_yield;
  }
  for (const auto& [id, waiter] : change_waiters_) waiter.Set();
}

Task<Status> Client::WaitForRunningStatements(std::vector<TableId> table_ids, int64_t deadline_us,
                                              int32_t process_id) {
  CO_ASSIGN_OR_RETURN(const LockHandle handle,
                      co_await RequestLocks(LOCK_DRAIN, table_ids, deadline_us, process_id));
  CO_ASSIGN_OR_RETURN(const bool is_drained, co_await WaitUntilDrained(handle.id(), deadline_us));
  co_return is_drained ? Status() : MakeLockTimeoutError();
}

Task<Result<LockHandle>> Client::AcquireLocks(LockMode mode, std::vector<TableId> table_ids,
                                              int64_t timeout_us, int32_t process_id) {
  const int64_t deadline_us =
      timeout_us == 0 ? kNoDeadline : loop_.GetMonotonicTimeUs() + timeout_us;
  if (mode == LOCK_SCHEMA) {
    CO_ASSIGN_OR_RETURN(LockHandle handle,
                        co_await RequestLocks(mode, table_ids, deadline_us, process_id));
    KINTSUGI_PROBE("metadata.schema_lock_granted");
    co_return MarkAcquired(std::move(handle));
  }
  int64_t drain_timeout_us = kFirstDrainTimeoutUs;
  int64_t min_wait_us = std::numeric_limits<int64_t>::max();
  const int64_t short_attempts_end_us = loop_.GetMonotonicTimeUs() + kMaxShortAttemptsDurationUs;
  for (int attempt = 0;; ++attempt) {
    const int64_t start_time_us = loop_.GetMonotonicTimeUs();
    // Also waits, without blocking statements, until a silent coordinator's session has expired.
    CO_RETURN_IF_ERROR(co_await WaitForRunningStatements(table_ids, deadline_us, process_id));
    // The exclusive lock waits about as long, so a shorter timeout would block statements in vain.
    const int64_t wait_us = loop_.GetMonotonicTimeUs() - start_time_us;
    min_wait_us = std::min(min_wait_us, wait_us);
    if (attempt >= kShortAttemptCount ||
        (attempt >= kMinShortAttemptCount && start_time_us >= short_attempts_end_us)) {
      drain_timeout_us = std::min(2 * std::max(drain_timeout_us, min_wait_us),
                                  std::max(2 * wait_us, kMaxDrainTimeoutUs));
    } else if (min_wait_us > drain_timeout_us) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(LockHandle handle,
                        co_await RequestLocks(mode, table_ids, deadline_us, process_id));
    KINTSUGI_PROBE("metadata.exclusive_lock_granted");
    if (process_id != 0) lock_owners_[handle.id()].can_yield = true;
    const int64_t grant_time_us = loop_.GetMonotonicTimeUs();
    const int64_t drain_deadline_us = std::min(deadline_us, grant_time_us + drain_timeout_us);
    CO_ASSIGN_OR_RETURN(bool is_drained, co_await WaitUntilDrained(handle.id(), drain_deadline_us));
    if (is_drained) co_return MarkAcquired(std::move(handle));

    KINTSUGI_PROBE("metadata.exclusive_lock_backed_off");
    handle.Release();
    const int64_t blocked_us = std::clamp(loop_.GetMonotonicTimeUs() - grant_time_us,
                                          kFirstDrainTimeoutUs, drain_timeout_us);
    const auto pause_us = blocked_us + static_cast<int64_t>(loop_.GetRandom() % blocked_us);
    const int64_t remaining_us = deadline_us - loop_.GetMonotonicTimeUs();
    if (remaining_us <= 0) co_return MakeLockTimeoutError();
    co_await Sleep(loop_, std::min(pause_us, remaining_us));
  }
}

Task<Result<SequenceBlock>> Client::ReserveSequenceValues(catalog::ObjectId sequence_id,
                                                          uint64_t value_count) {
  Command command;
  command.mutable_sequence_reservation()->set_sequence_id(sequence_id);
  command.mutable_sequence_reservation()->set_value_count(value_count);
  command.mutable_sequence_reservation()->set_yields_to_commit(true);
  const int64_t deadline_us = loop_.GetMonotonicTimeUs() +
                              service_.config_.request_timeout_ms * kMicrosecondsPerMillisecond;
  catalog::CatalogPtr catalog = snapshot_->catalog;
  const bool awaits_workers = snapshot_->AwaitsWorkerPositions();
  Result<CommandResult> result = co_await Propose(command);
  while (result.status().HasCode(sqlstate::kObjectInUse) &&
         loop_.GetMonotonicTimeUs() < deadline_us) {
    if (awaits_workers || snapshot_->AwaitsWorkerPositions()) {
      co_await Sleep(loop_, kWorkerRetryIntervalUs);
      catalog = nullptr;
    }
    // The end of the pending commit replaces the catalog.
    if (std::exchange(catalog, snapshot_->catalog) == snapshot_->catalog) {
      co_await WaitForChange(deadline_us - loop_.GetMonotonicTimeUs());
    } else {
      result = co_await Propose(command);
    }
  }
  // A lost reservation is only a gap in the sequence.
  if (result.status().HasCode(sqlstate::kOutcomeUnknown) ||
      result.status().HasCode(sqlstate::kObjectInUse)) {
    co_return MakeError(sqlstate::kSerializationFailure, "{}", result.status().error().message);
  }
  CO_RETURN_IF_ERROR(result.status());
  const SequenceBlock block{result->value(), result->increment(), result->value_count(),
                            result->reset_count(), result->cycle_count()};
  if (NeedsHistorySync(sequence_id, block)) {
    CO_RETURN_IF_ERROR(
        co_await SyncHistory(result->index(), /*has_new_sync_id=*/false, deadline_us));
    synced_blocks_[sequence_id] = block;
  }
  co_return block;
}

bool Client::NeedsHistorySync(catalog::ObjectId sequence_id, const SequenceBlock& block) const {
  const catalog::Sequence* sequence = snapshot_->catalog->FindSequence(sequence_id);
  if (sequence == nullptr) return false;
  // A generation refuses so short a sequence, and each of its cycles would need a sync.
  const __int128_t length =
      (__int128_t{sequence->maximum()} - sequence->minimum()) / block.increment;
  if (sequence->is_cyclic() && std::max(length, -length) < kSkippedSequenceValueCount) return false;
  const auto synced = synced_blocks_.find(sequence_id);
  __int128_t safe_value = block.increment > 0 ? std::min<int64_t>(sequence->minimum(), 0)
                                              : std::max<int64_t>(sequence->maximum(), 0);
  if (synced != synced_blocks_.end() && synced->second.reset_count == block.reset_count &&
      synced->second.cycle_count == block.cycle_count) {
    safe_value = synced->second.GetLastValue();
  }
  const __int128_t distance = block.GetLastValue() - safe_value;
  return std::max(distance, -distance) >= kSkippedSequenceValueCount;
}

// A change of the primary loses the worker's answer, so the request is repeated.
Task<Status> Client::SyncHistory(LogIndex index, bool has_new_sync_id, int64_t deadline_us) {
  LogIndex sync_index = has_new_sync_id ? index : std::numeric_limits<LogIndex>::max();
  int64_t retry_time_us = has_new_sync_id ? loop_.GetMonotonicTimeUs() + kWorkerRetryIntervalUs : 0;
  while (snapshot_->stored_history_index < sync_index) {
    const int64_t now_us = loop_.GetMonotonicTimeUs();
    if (now_us >= deadline_us) {
      co_return MakeError(sqlstate::kSerializationFailure,
                          "no worker has confirmed the reservation of sequence values in time");
    }
    if (now_us < retry_time_us) {
      co_await WaitForChange(retry_time_us - now_us);
      continue;
    }
    retry_time_us = now_us + kWorkerRetryIntervalUs;
    Command command;
    command.set_history_sync_id(loop_.GetRandom());
    const Result<CommandResult> result = co_await Propose(std::move(command));
    CO_RETURN_IF_ERROR(result.status());
    sync_index = std::min(sync_index, result->index());
  }
  if (consensus::GetGeneration(snapshot_->index) == consensus::GetGeneration(index)) {
    co_return Status();
  }
  co_return MakeError(sqlstate::kSerializationFailure,
                      "the reservation of sequence values may have been lost with metadata");
}

Task<Status> Client::WaitUntilAssignmentStored(LogIndex index) {
  const int64_t deadline_us = loop_.GetMonotonicTimeUs() +
                              service_.config_.request_timeout_ms * kMicrosecondsPerMillisecond;
  const Status status = co_await SyncHistory(index, /*has_new_sync_id=*/true, deadline_us);
  if (status.ok()) co_return status;
  co_return MakeError(sqlstate::kOutcomeUnknown,
                      "no worker has confirmed the new value of a sequence in time");
}

Task<Status> Client::SetSequenceValue(catalog::ObjectId sequence_id, int64_t value,
                                      bool is_called) {
  Command command;
  SequenceReset& reset = *command.mutable_sequence_reset();
  reset.set_sequence_id(sequence_id);
  reset.set_value(value);
  reset.set_is_called(is_called);
  CO_ASSIGN_OR_RETURN(CommandResult result, co_await Propose(std::move(command)));
  CO_RETURN_IF_ERROR(co_await WaitUntilAssignmentStored(result.index()));
  co_return co_await WaitUntilAppliedEverywhere(result.index());
}

void Client::ReportDurablePosition(NodeId node_id, Incarnation incarnation, uint64_t position) {
  SharedState::LoopState& state = shared_state_.loops[loop_index_];
  std::lock_guard lock(state.mutex);
  if (commit_time_source_ && !snapshot_->backup_settings.directory().empty()) {
    state.commit_time_offset_us =
        std::max(state.commit_time_offset_us, commit_time_source_() - loop_.GetMonotonicTimeUs());
  }
  state.positions.Record(node_id, incarnation, position);
}

void Client::WaiveCoordinator(NodeId node_id) {
  service_.PostToReplica([node_id](Replica& replica) { replica.WaiveCoordinator(node_id); });
}

void Client::WithdrawWaiver(NodeId node_id) {
  service_.PostToReplica([node_id](Replica& replica) { replica.WithdrawWaiver(node_id); });
}

}  // namespace kintsugi::metadata
