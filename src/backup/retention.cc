#include "backup/retention.h"

#include <algorithm>

#include "backup/metadata_history.h"
#include "io/event_loop.h"

namespace kintsugi::backup {
namespace {

// The longest pin of version 0.5, which recorded no duration.
constexpr int64_t kLegacyPinDurationUs = 86'400 * kMicrosecondsPerSecond;

}  // namespace

Status Retention::RemoveOldBackups(size_t retained_count, int64_t now_us) {
  RETURN_IF_ERROR(archive_.CheckIdentity());
  RETURN_IF_ERROR(RemoveExpiredPins(now_us));
  RETURN_IF_ERROR(archive_.LockForRemoval().status());
  ASSIGN_OR_RETURN(const MetadataHistory history, MetadataHistory::Load(archive_));
  const auto is_complete = [](const auto& backup) { return backup.completed_at_us != 0; };
  size_t later_count = std::ranges::count_if(history.backups(), is_complete);
  for (const MetadataHistory::Backup& backup : history.backups()) {
    if (is_complete(backup)) --later_count;
    if (later_count < retained_count) break;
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
