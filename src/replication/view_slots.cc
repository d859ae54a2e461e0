#include "replication/view_slots.h"

#include "common/check.h"

namespace kintsugi::replication {

std::shared_ptr<ViewSlots::Slot> ViewSlots::FindOldestSlot() {
  std::shared_ptr<Slot> oldest;
  std::erase_if(slots_, [&oldest](const std::weak_ptr<Slot>& entry) {
    const std::shared_ptr<Slot> slot = entry.lock();
    if (!slot || slot->is_revoked) return true;
    if (!oldest || slot->idle_time_us < oldest->idle_time_us) oldest = slot;
    return false;
  });
  return oldest;
}

bool ViewSlots::CanAcquire(size_t max_count, int64_t now_us) {
  const std::shared_ptr<Slot> oldest = FindOldestSlot();
  return slots_.size() < max_count || oldest->idle_time_us <= now_us;
}

ViewSlots::Grant ViewSlots::Acquire(ShardId shard_id, size_t max_count, int64_t now_us) {
  const std::shared_ptr<Slot> oldest = FindOldestSlot();
  Grant grant{.slot = std::make_shared<Slot>(Slot{.shard_id = shard_id})};
  if (slots_.size() >= max_count) {
    KINTSUGI_CHECK(oldest->idle_time_us <= now_us);
    oldest->is_revoked = true;
    grant.revoked_shard_id = oldest->shard_id;
  }
  slots_.push_back(grant.slot);
  return grant;
}

}  // namespace kintsugi::replication
