#include "coordinator/execution/table_locks.h"

#include <algorithm>

namespace kintsugi::coordinator {
namespace {

bool Includes(const metadata::Lock& lock, TableId table_id) {
  return std::binary_search(lock.table_ids.begin(), lock.table_ids.end(), table_id);
}

}  // namespace

bool TableLocks::TryAcquire(std::span<const sql::TableAccess> tables, Holder& holder) {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  if (!snapshot.exclusive_locks.empty() || !snapshot.write_blocked_table_ids.empty()) {
    for (const sql::TableAccess& access : tables) {
      if (IsBlocked(access, holder)) return false;
    }
  }
  for (const sql::TableAccess& access : tables) {
    if (std::find(holder.begin(), holder.end(), access.table_id) != holder.end()) continue;
    holder.push_back(access.table_id);
    ++counts_[access.table_id];
  }
  return true;
}

bool TableLocks::IsBlocked(const sql::TableAccess& access, const Holder& holder) const {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  const bool is_write = access.needs_insert || access.needs_update || access.needs_delete;
  if (is_write && snapshot.AreWritesBlocked(access.table_id)) return true;
  for (const auto& lock : snapshot.exclusive_locks) {
    // A lock that waits for this holder has not been acknowledged, so the holder may go first.
    const auto is_included = [&lock](TableId table_id) { return Includes(*lock, table_id); };
    if (is_included(access.table_id) && std::none_of(holder.begin(), holder.end(), is_included)) {
      return true;
    }
  }
  return false;
}

void TableLocks::Release(Holder& holder, size_t retained_count) {
  if (holder.size() <= retained_count) return;
  for (size_t i = retained_count; i < holder.size(); ++i) --counts_[holder[i]];
  holder.resize(retained_count);
  if (!metadata_.snapshot()->exclusive_locks.empty()) AcknowledgeExclusiveLocks();
}

void TableLocks::AcknowledgeExclusiveLocks() {
  const auto& locks = metadata_.snapshot()->exclusive_locks;
  if (locks.empty()) return;
  // Dropping a table takes an exclusive lock, so this bounds the map.
  absl::erase_if(counts_, [](const auto& entry) { return entry.second == 0; });
  const auto is_held = [this](TableId table_id) { return counts_.contains(table_id); };
  for (const auto& lock : locks) {
    if (std::none_of(lock->table_ids.begin(), lock->table_ids.end(), is_held)) {
      metadata_.AcknowledgeLock(lock->id);
    }
  }
}

}  // namespace kintsugi::coordinator
