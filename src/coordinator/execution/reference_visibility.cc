#include "coordinator/execution/reference_visibility.h"

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "coordinator/execution/cluster_snapshot.h"
#include "coordinator/schema/schema_service.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kCancellationPollIntervalUs = 50 * kMicrosecondsPerMillisecond;

}  // namespace

bool MayRevealRows(const Status& status) {
  if (status.ok()) return false;
  const std::string& code = status.error().sqlstate;
  return code.starts_with("21") || code.starts_with("22") || code.starts_with("23");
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
  if (snapshot.references == references_) return;
  for (const catalog::Table& table : snapshot.catalog->data().tables()) {
    if (table.kind() != catalog::TABLE_REFERENCE) continue;
    // An empty table may have had rows in a version that this loop has skipped.
    const storage::ReferenceTable* rows = snapshot.references->FindTable(table.id());
    if (rows == nullptr || references_ == nullptr || rows != references_->FindTable(table.id())) {
      unconfirmed_indexes_[table.id()] = snapshot.index;
    }
  }
  references_ = snapshot.references;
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

bool ReferenceVisibility::IsBehindWorkers() const {
  return metadata_.snapshot()->reference_version < shard_client_.worker_reference_version();
}

Task<Status> ReferenceVisibility::CatchUpWithWorkers(int64_t timeout_us,
                                                     Cancellation* cancellation) {
  const uint64_t version = shard_client_.worker_reference_version();
  const int64_t deadline_us = metadata_.loop().GetMonotonicTimeUs() + timeout_us;
  while (metadata_.snapshot()->reference_version < version) {
    CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
    if (metadata_.loop().GetMonotonicTimeUs() >= deadline_us) {
      co_return MakeError(sqlstate::kSerializationFailure,
                          "this coordinator has reference version {}, and a worker has {}",
                          metadata_.snapshot()->reference_version, version);
    }
    co_await metadata_.WaitForChange(kCancellationPollIntervalUs);
  }
  co_return Status();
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
