#include "coordinator/execution/reference_visibility.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "coordinator/execution/cluster_snapshot.h"
#include "coordinator/schema/schema_service.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

// Most announcements end sooner than a barrier would, and each barrier reaches every coordinator.
constexpr int64_t kBarrierDelayUs = 10 * kMicrosecondsPerMillisecond;

}  // namespace

bool MayRevealRows(const Status& status) {
  if (status.ok()) return false;
  const std::string& code = status.error().sqlstate;
  return code.starts_with("21") || code.starts_with("22") || code.starts_with("23");
}

ColumnMask GetReferenceColumnMask(std::span<const sql::Step> steps) {
  ColumnMask mask = kRowSetMask;
  for (const sql::Step& step : steps) mask |= step.reference_column_mask;
  return mask;
}

bool MayAffectRead(const metadata::Lock& announcement, std::span<const sql::TableAccess> tables,
                   ColumnMask column_mask) {
  return (announcement.changed_column_mask & column_mask) != 0 &&
         std::ranges::any_of(tables, [&](const sql::TableAccess& access) {
           return std::ranges::binary_search(announcement.table_ids, access.table_id);
         });
}

ReferenceVisibility::LockIds ListAnnouncements(const metadata::Snapshot& snapshot,
                                               std::span<const sql::TableAccess> tables,
                                               ColumnMask column_mask) {
  ReferenceVisibility::LockIds ids;
  for (const auto& lock : snapshot.announcements) {
    if (tables.empty() ? (lock->changed_column_mask & column_mask) != 0
                       : MayAffectRead(*lock, tables, column_mask)) {
      ids.push_back(lock->id);
    }
  }
  return ids;
}

void ReferenceVisibility::OnMetadataChanged() {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  if (snapshot.catalog != catalog_) NoteCatalogChange(snapshot);
  // A commit does not wait for a coordinator without a session, which may have missed its locks.
  if (std::exchange(session_id_, metadata_.session_id()) != metadata_.session_id()) {
    for (const catalog::Table& table : catalog_->data().tables()) {
      metadata::LogIndex& index = unconfirmed_indexes_[table.id()];
      index = std::max(index, catalog_index_);
    }
  }
  const metadata::LockId oldest_id =
      snapshot.announcements.empty() ? 0 : snapshot.announcements.front()->id;
  if (std::exchange(oldest_announcement_id_, oldest_id) != oldest_id) {
    first_barrier_time_us_ = metadata_.loop().GetMonotonicTimeUs() + kBarrierDelayUs;
  }
  std::erase_if(waiters_, [this](const auto& entry) {
    if (!IsAnyAnnounced(entry.second.announcement_ids)) entry.second.finished.Set();
    return entry.second.finished.is_set();
  });
}

bool ReferenceVisibility::IsAnyAnnounced(const LockIds& ids) const {
  return std::ranges::any_of(metadata_.snapshot()->announcements, [&](const auto& lock) {
    return absl::c_linear_search(ids, lock->id);
  });
}

Task<Status> ReferenceVisibility::WaitForAnnouncedWrites(LockIds announcement_ids,
                                                         Cancellation* cancellation) {
  if (!IsAnyAnnounced(announcement_ids)) co_return Status();
  KINTSUGI_PROBE("coordinator.statement_awaits_announced_write");
  const Promise<> finished(metadata_.loop());
  const uint64_t number = ++waiter_count_;
  waiters_.emplace(number, Waiter{std::move(announcement_ids), finished});
  const absl::Cleanup unregister = [this, number] { waiters_.erase(number); };
  if (barrier_task_.empty()) barrier_task_.Spawn(PassBarriers());
  CO_RETURN_IF_ERROR(
      co_await WaitForSignal(finished, cancellation, timeout_ms_ * kMicrosecondsPerMillisecond));
  if (!waiters_.contains(number)) co_return Status();
  co_return MakeError(sqlstate::kSerializationFailure,
                      "could not learn the outcome of a reference write within {} ms", timeout_ms_);
}

Task<> ReferenceVisibility::PassBarriers() {
  while (!waiters_.empty()) {
    co_await Sleep(
        metadata_.loop(),
        std::max<int64_t>(first_barrier_time_us_ - metadata_.loop().GetMonotonicTimeUs(), 0));
    if (waiters_.empty()) break;
    const uint64_t last_number = waiter_count_;
    KINTSUGI_PROBE("coordinator.announcement_barrier_proposed");
    metadata::Command barrier;
    barrier.mutable_session_renewal();  // See SessionKeeper::Submit.
    const Result<metadata::CommandResult> result = co_await metadata_.Propose(std::move(barrier));
    if (!result.ok()) {
      first_barrier_time_us_ = metadata_.loop().GetMonotonicTimeUs() + kBarrierDelayUs;
      continue;
    }
    const bool serves_all = !KINTSUGI_SAFETY_RULE("barrier_follows_statement_start");
    while (!waiters_.empty() && (waiters_.begin()->first <= last_number || serves_all)) {
      waiters_.extract(waiters_.begin()).mapped().finished.Set();
    }
  }
}

void ReferenceVisibility::NoteCatalogChange(const metadata::Snapshot& snapshot) {
  const catalog::CatalogPtr old_catalog = std::exchange(catalog_, snapshot.catalog);
  catalog_index_ = snapshot.index;
  if (old_catalog == nullptr) return;
  for (const catalog::SchemaJob& job : old_catalog->data().schema_jobs()) {
    if (!IsHalfCommitted(job) || catalog::FindJob(catalog_->data(), job.id()) != nullptr) continue;
    for (const TableId id : job.locked_table_ids()) unconfirmed_indexes_[id] = snapshot.index;
    if (job.has_commit()) continue;
    for (const TableId id : job.table_ids()) {
      cascade_end_times_us_[id] = metadata_.loop().GetMonotonicTimeUs();
    }
  }
  for (const catalog::Table& table : catalog_->data().tables()) {
    if (old_catalog->FindTable(table.id()) == nullptr)
      unconfirmed_indexes_[table.id()] = snapshot.index;
  }
  const auto is_dropped = [&](const auto& entry) {
    return catalog_->FindTable(entry.first) == nullptr;
  };
  absl::erase_if(unconfirmed_indexes_, is_dropped);
  absl::erase_if(cascade_end_times_us_, is_dropped);
}

bool ReferenceVisibility::HadUnpublishedCascade(TableId table_id, int64_t duration_us) const {
  const sql::TableAccess access{.table_id = table_id};
  const catalog::Catalog& catalog = *metadata_.snapshot()->catalog;
  if (HasCascade(catalog, {&access, 1}) && HasUnpublishedCommit(catalog, {&access, 1})) return true;
  const auto found = cascade_end_times_us_.find(table_id);
  return found != cascade_end_times_us_.end() &&
         metadata_.loop().GetMonotonicTimeUs() - found->second <= duration_us;
}

metadata::LogIndex ReferenceVisibility::FindUnconfirmedIndex(
    std::span<const sql::TableAccess> tables) const {
  metadata::LogIndex index = 0;
  for (const sql::TableAccess& access : tables) {
    index = std::max(index, FindUnconfirmedIndex(access.table_id));
  }
  return index;
}

metadata::LogIndex ReferenceVisibility::FindUnconfirmedIndex(TableId table_id) const {
  const auto found = unconfirmed_indexes_.find(table_id);
  return found != unconfirmed_indexes_.end() ? found->second : 0;
}

Task<Status> ReferenceVisibility::ConfirmIndex(metadata::LogIndex index,
                                               Cancellation* cancellation) {
  Status status;
  const Promise<> finished(metadata_.loop());
  TaskScope scope;
  scope.Spawn(WaitForCoordinators(index, status, finished));
  if (!finished.is_set()) {
    KINTSUGI_PROBE("coordinator.reference_read_awaits_coordinators");
    CO_RETURN_IF_ERROR(co_await WaitForSignal(finished, cancellation));
  }
  if (status.ok()) co_return status;
  co_return MakeError(sqlstate::kSerializationFailure,
                      "could not read a recently changed table: {}", status.error().message);
}

Task<> ReferenceVisibility::WaitForCoordinators(metadata::LogIndex index, Status& status,
                                                Promise<> finished) {
  status = co_await metadata_.WaitUntilAppliedEverywhere(index);
  if (status.ok()) {
    confirmed_index_ = std::max(confirmed_index_, index);
    absl::erase_if(unconfirmed_indexes_, [&](const auto& entry) { return entry.second <= index; });
  }
  finished.Set();
}

}  // namespace kintsugi::coordinator
