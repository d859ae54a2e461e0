#include "backup/restore_pinner.h"

#include <mutex>
#include <optional>

#include "backup/archive_job.h"
#include "backup/progress.h"
#include "io/future.h"

namespace kintsugi::backup {
namespace {

constexpr int64_t kPollIntervalUs = 500 * kMicrosecondsPerMillisecond;
// A restore that rebuilds no shard for this long no longer delays retention.
constexpr int64_t kStallTimeoutUs = 86'400 * kMicrosecondsPerSecond;
constexpr int64_t kRenewalIntervalUs = 60 * kMicrosecondsPerSecond;

// Longer than the interval of a running cluster's points, also through an election.
constexpr int64_t kActivityProbeDurationUs = 3 * kMicrosecondsPerSecond;

// Returns the sizes of the latest backup's metadata segments, by path.
Result<std::map<std::string, uint64_t>> ListSegmentSizes(const Archive& archive) {
  std::map<std::string, uint64_t> sizes;
  ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, archive.ListBackups());
  if (backup_ids.empty()) return sizes;
  ASSIGN_OR_RETURN(const auto paths,
                   archive.ListFiles(backup_ids.back(), Archive::Section::kMetadata));
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const auto file, archive.file_system().Open(path, OpenMode::kReadOnly));
    ASSIGN_OR_RETURN(sizes[path], file->GetSize());
  }
  return sizes;
}

Task<Result<bool>> IsBeingWritten(EventLoop& loop, Archive archive) {
  const auto list = [archive] { return ListSegmentSizes(archive); };
  const auto first_listing = RunInBackground(loop, Lane::kArchive, list);
  CO_ASSIGN_OR_RETURN(const auto first_sizes, co_await first_listing);
  co_await Sleep(loop, kActivityProbeDurationUs);
  const auto second_listing = RunInBackground(loop, Lane::kArchive, list);
  CO_ASSIGN_OR_RETURN(const auto second_sizes, co_await second_listing);
  co_return first_sizes != second_sizes;
}

uint64_t CountRestoringShards(const metadata::Snapshot& snapshot) {
  if (snapshot.restore_order.directory().empty()) return 0;
  return CombineReports(snapshot).restoring_shard_count;
}

// Unlike a CountRestoringShards() of 0, this is final: no failure makes a shard restore again.
bool HasRestoreFinished(const metadata::Snapshot& snapshot) {
  bool has_finished = true;
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    has_finished &= !shard.IsRestoring() && !shard.is_rebuildable;
  });
  return has_finished;
}

}  // namespace

// Only background jobs use the mutex, and they may run in any order.
struct ArchiveHold::State {
  const Archive archive;
  const uint64_t pin_id;
  std::mutex mutex;
  std::unique_ptr<File> lock;
  bool is_released = false;
  Status pin_status;
};

ArchiveHold::ArchiveHold(EventLoop& loop, Archive archive, uint64_t pin_id)
    : loop_(loop), state_(new State{.archive = std::move(archive), .pin_id = pin_id}) {}

ArchiveHold::~ArchiveHold() { ReleaseInBackground(loop_, std::move(state_)); }

Future<Status> ArchiveHold::Renew(int64_t pin_duration_us) {
  auto renew = [state = state_, pin_duration_us, now_us = loop_.GetWallTimeUs()]() mutable {
    const std::shared_ptr<State> hold = std::move(state);
    const std::lock_guard guard(hold->mutex);
    Status status = hold->archive.CheckIdentity();
    if (!status.ok() || hold->is_released) return status;
    if (!hold->lock) {
      if (auto lock = hold->archive.LockForRestore(); lock.ok()) hold->lock = *std::move(lock);
    }
    if (pin_duration_us == 0) return status;
    RestorePin pin;
    pin.set_expiry_time_us(now_us + pin_duration_us);
    pin.set_duration_us(pin_duration_us);
    hold->pin_status = hold->archive.Pin(hold->pin_id, pin);
    if (!hold->pin_status.ok()) {
      LOG_WARNING("cannot pin the backup against retention", "error", hold->pin_status.ToString(),
                  "has_lock", hold->lock != nullptr);
    }
    return status;
  };
  return RunInBackground(loop_, Lane::kArchive, std::move(renew));
}

Task<Result<std::string>> ArchiveHold::DescribeRetentionRisk() {
  struct Protection {
    Status pin_status;
    bool has_lock = false;
    bool is_effective = false;
  };
  auto inspect = [state = state_]() mutable -> Result<Protection> {
    const std::shared_ptr<State> hold = std::move(state);
    const std::lock_guard guard(hold->mutex);
    Protection protection{hold->pin_status, hold->lock != nullptr, hold->pin_status.ok()};
    if (!protection.is_effective && protection.has_lock) {
      ASSIGN_OR_RETURN(protection.is_effective, hold->archive.IsWriterLockVisible());
    }
    return protection;
  };
  const auto inspection = RunInBackground(loop_, Lane::kArchive, std::move(inspect));
  CO_ASSIGN_OR_RETURN(const Protection protection, co_await inspection);
  if (protection.is_effective) co_return std::string();
  if (protection.has_lock) {
    CO_ASSIGN_OR_RETURN(const bool is_written, co_await IsBeingWritten(loop_, state_->archive));
    if (!is_written) co_return std::string();
  }
  co_return fmt::format(
      "the restore can neither pin the backup ({}) nor share a lock with the original cluster, "
      "whose retention may then delete it. Make {} writable. Otherwise call kintsugi.stop_backup() "
      "there, and pass confirm_retention => true",
      protection.pin_status.error().message, state_->archive.directory());
}

void ArchiveHold::Release() {
  auto release = [state = state_] {
    const std::lock_guard guard(state->mutex);
    state->is_released = true;
    state->archive.Unpin(state->pin_id);
    state->lock = nullptr;
  };
  loop_.RunInBackground(Lane::kArchive, std::move(release), [] {});
}

RestorePinner::RestorePinner(metadata::Client& metadata, FileSystem& file_system)
    : metadata_(metadata), file_system_(file_system) {
  // A small restore can finish between two polls.
  metadata_.AddListener(lifetime_.Guard([this] { RecordOrder(); }));
  tasks_.Spawn(WatchRestores());
}

void RestorePinner::RecordOrder() {
  const metadata::SnapshotPtr snapshot = metadata_.snapshot();
  const uint64_t pin_id = snapshot->restore_order.pin_id();
  if (pin_id == 0 || std::exchange(recorded_pin_id_, pin_id) == pin_id) return;
  if (!HasRestoreFinished(*snapshot)) pinned_order_ = snapshot->restore_order;
}

Task<> RestorePinner::RemoveStalePins() {
  const metadata::SnapshotPtr snapshot = metadata_.snapshot();
  if (!pinned_order_ || !HasRestoreFinished(*snapshot)) co_return;
  const rpc::RestoreOrder order = *std::exchange(pinned_order_, std::nullopt);
  // A later restore reuses the primary's pin id, so only the task that would write it removes it.
  const bool is_primary = snapshot->primary_node_id == metadata_.node_id();
  auto unpin = [archive = Archive(file_system_, order.directory(), order.cluster_id()),
                call_pin_id = order.pin_id(), primary_pin_id = snapshot->cluster_id, is_primary] {
    archive.Unpin(call_pin_id);
    if (is_primary) archive.Unpin(primary_pin_id);
    return Status();
  };
  const auto removal = RunInBackground(metadata_.loop(), Lane::kArchive, std::move(unpin));
  [[maybe_unused]] const Status status = co_await removal;
}

Task<> RestorePinner::WatchRestores() {
  while (true) {
    co_await Sleep(metadata_.loop(), kPollIntervalUs);
    // Without a session, this coordinator may be replaying old entries.
    if (metadata_.session_id() == 0) continue;
    if (CountRestoringShards(*metadata_.snapshot()) != 0) co_await HoldArchive();
    co_await RemoveStalePins();
  }
}

Task<> RestorePinner::HoldArchive() {
  EventLoop& loop = metadata_.loop();
  const rpc::RestoreOrder order = metadata_.snapshot()->restore_order;
  const Archive archive(file_system_, order.directory(), order.cluster_id());
  std::optional<ArchiveHold> hold;
  uint64_t previous_count = 0;
  int64_t deadline_us = 0;
  int64_t renewal_time_us = 0;
  for (bool was_primary = false;; co_await Sleep(loop, kPollIntervalUs)) {
    const metadata::SnapshotPtr snapshot = metadata_.snapshot();
    const uint64_t count = CountRestoringShards(*snapshot);
    if (count == 0 || snapshot->restore_order.directory() != order.directory()) break;
    const int64_t now_us = loop.GetMonotonicTimeUs();
    if (std::exchange(previous_count, count) != count) deadline_us = now_us + kStallTimeoutUs;
    if (now_us >= deadline_us) {
      hold.reset();
      continue;
    }
    const bool is_primary = snapshot->primary_node_id == metadata_.node_id();
    if (std::exchange(was_primary, is_primary) == is_primary && now_us < renewal_time_us) continue;
    renewal_time_us = now_us + kRenewalIntervalUs;
    if (!hold) hold.emplace(loop, archive, /*pin_id=*/snapshot->cluster_id);
    const Future<Status> renewed = hold->Renew(is_primary ? deadline_us - now_us : 0);
    const Status status = co_await renewed;
    if (!status.ok()) renewal_time_us = 0;
  }
  if (hold) hold->Release();
}

}  // namespace kintsugi::backup
