#include "storage/partial_images.h"

#include <utility>

#include "storage/pages/checksum_file.h"

namespace kintsugi::storage {

void DiscardImageFiles(PagePool& pool, const std::string& path) {
  pool.DiscardFile(path, nullptr);
  pool.DiscardFile(ChecksumFile::FormatPath(path), nullptr);
}

std::string PartialImages::Acquire(ShardId shard_id, std::string new_path) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[shard_id];
  if (entry.path.empty() || entry.is_acquired) entry = {.path = std::move(new_path)};
  entry.is_acquired = true;
  entry.expiry_time_us.reset();
  return entry.path;
}

void PartialImages::SetSizeBytes(ShardId shard_id, const std::string& path, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(shard_id);
  if (found != entries_.end() && found->second.path == path) found->second.size_bytes = size_bytes;
}

void PartialImages::Release(ShardId shard_id, const std::string& path, bool is_reusable) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(shard_id);
  if (found != entries_.end() && found->second.path == path) {
    found->second.is_acquired = false;
    if (is_reusable) return;
    entries_.erase(found);
  }
  DiscardImageFiles(*pool_, path);
}

bool PartialImages::IsAcquired(ShardId shard_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(shard_id);
  return found != entries_.end() && found->second.is_acquired;
}

uint64_t PartialImages::GetSizeBytes(ShardId shard_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(shard_id);
  return found == entries_.end() ? 0 : found->second.size_bytes;
}

void PartialImages::Discard(ShardId shard_id) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.extract(shard_id);
  if (entry && !entry.mapped().is_acquired) DiscardImageFiles(*pool_, entry.mapped().path);
}

void PartialImages::DiscardExpiredFiles(int64_t now_us) {
  const std::lock_guard lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto current = next++;
    Entry& entry = current->second;
    if (entry.is_acquired) continue;
    if (!entry.expiry_time_us) entry.expiry_time_us = now_us + kExpiryUs;
    if (now_us < *entry.expiry_time_us &&
        std::cmp_less(entry.size_bytes, pool_->disk_budget().GetAvailableBytes())) {
      continue;
    }
    DiscardImageFiles(*pool_, entry.path);
    entries_.erase(current);
  }
}

}  // namespace kintsugi::storage
