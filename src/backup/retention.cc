#include "backup/retention.h"

#include <algorithm>

#include "backup/inventory.h"
#include "backup/metadata_history.h"
#include "io/event_loop.h"

namespace kintsugi::backup {
namespace {

// The longest pin of version 0.5, which recorded no duration.
constexpr int64_t kLegacyPinDurationUs = 86'400 * kMicrosecondsPerSecond;

bool IsComplete(const MetadataHistory::Backup& backup) { return backup.completed_at_us != 0; }

// Returns the latest complete backup that has all its images and log segments, or zero.
Result<BackupId> FindLastIntactBackup(const Archive& archive, const MetadataHistory& history) {
  for (auto backup = history.backups().rbegin(); backup != history.backups().rend(); ++backup) {
    if (!IsComplete(*backup)) continue;
    const Status status = InventoryChecker(archive).CheckShardFiles({backup->id});
    if (status.ok()) return backup->id;
    if (!status.HasCode(sqlstate::kDataCorrupted)) return status;
  }
  return BackupId{0};
}

}  // namespace

Status Retention::RemoveOldBackups(size_t retained_count, int64_t now_us) {
  RETURN_IF_ERROR(archive_.CheckIdentity());
  RETURN_IF_ERROR(archive_.PrepareRemoval());
  RETURN_IF_ERROR(RemoveExpiredPins(now_us));
  RETURN_IF_ERROR(archive_.LockForRemoval().status());
  ASSIGN_OR_RETURN(const MetadataHistory history, MetadataHistory::Load(archive_));
  ASSIGN_OR_RETURN(const BackupId last_intact_id, FindLastIntactBackup(archive_, history));
  size_t later_count = std::ranges::count_if(history.backups(), IsComplete);
  for (const MetadataHistory::Backup& backup : history.backups()) {
    if (IsComplete(backup)) --later_count;
    if (later_count < retained_count || backup.id == last_intact_id) break;
    RETURN_IF_ERROR(archive_.RemoveBackupsThrough(backup.id));
  }
  return {};
}

Status Retention::RemoveExpiredPins(int64_t now_us) {
  ASSIGN_OR_RETURN(const auto pins, archive_.ListPins());
  auto previous_times_us = std::exchange(first_seen_times_us_, {});
  for (const auto& [pin_id, pin] : pins) {
    const auto seen = previous_times_us.try_emplace({pin_id, pin.expiry_time_us()}, now_us).first;
    first_seen_times_us_.insert(*seen);
    const int64_t duration_us = pin.duration_us() != 0 ? pin.duration_us() : kLegacyPinDurationUs;
    if (now_us - seen->second >= duration_us) archive_.Unpin(pin_id);
  }
  return {};
}

}  // namespace kintsugi::backup
