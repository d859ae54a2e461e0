#include "storage/cache_budget.h"

#include <algorithm>

#include "storage/execution/sqlite_connection.h"

namespace kintsugi::storage {
namespace {

constexpr uint64_t kMinShareBytes = 16 * kPageSize;

}  // namespace

void CacheBudget::AddConnection(SqliteConnection* connection) {
  const std::lock_guard lock(mutex_);
  if (connections_.size() == share_count_) ResizeShares(share_count_ + 1 + share_count_ / 4);
  positions_[connection] = connections_.insert(connections_.end(), connection);
  connection->SetCacheLimit(GetShareBytes());
}

void CacheBudget::RemoveConnection(SqliteConnection* connection) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = positions_.extract(connection)) connections_.erase(entry.mapped());
  if (connections_.size() < share_count_ / 2) ResizeShares(connections_.size() + 1);
}

uint64_t CacheBudget::GetShareBytes() const {
  return std::clamp(total_bytes_ / share_count_, kMinShareBytes, max_share_bytes_);
}

void CacheBudget::ResizeShares(uint64_t share_count) {
  const uint64_t old_share_bytes = GetShareBytes();
  share_count_ = share_count;
  if (GetShareBytes() == old_share_bytes) return;
  for (SqliteConnection* connection : connections_) connection->SetCacheLimit(GetShareBytes());
}

}  // namespace kintsugi::storage
