#include "coordinator/execution/table_locks.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "coordinator/schema/schema_locks.h"

namespace kintsugi::coordinator {
namespace {

bool Includes(const metadata::Lock& lock, TableId table_id) {
  return std::binary_search(lock.table_ids.begin(), lock.table_ids.end(), table_id);
}

bool WaitsFor(const metadata::Lock& lock, bool uses_snapshot) {
  const LockPurpose purpose = GetLockPurpose(lock);
  return purpose == LockPurpose::kDefinitions || (purpose == LockPurpose::kRows && !uses_snapshot);
}

bool WaitsFor(const catalog::SchemaJob& job, const TableLocks::Holder& holder) {
  return std::ranges::any_of(holder, [&](TableLocks::HeldTable held) {
    return absl::c_linear_search(job.draining_table_ids(), held.table_id);
  });
}

bool IsReservedBy(const catalog::SchemaJob& job, std::span<const sql::TableAccess> tables,
                  const TableLocks::Holder& holder) {
  return std::ranges::any_of(tables, [&](const sql::TableAccess& access) {
    // Only a lock for LockPurpose::kRows is acquired while a REPEATABLE READ transaction holds the
    // table.
    const auto is_in_snapshot = [&](TableLocks::HeldTable held) {
      return held.table_id == access.table_id && held.is_repeatable_read;
    };
    if (std::ranges::any_of(holder, is_in_snapshot)) return false;
    return absl::c_linear_search(job.locked_table_ids(), access.table_id) ||
           (absl::c_linear_search(job.draining_table_ids(), access.table_id) &&
            !WaitsFor(job, holder));
  });
}

bool IsBlockedBy(const metadata::Lock& lock, TableId table_id, const TableLocks::Holder& holder) {
  // A lock that waits for this holder has not been acknowledged, so the holder may go first.
  const auto is_awaited = [&lock](TableLocks::HeldTable held) {
    return Includes(lock, held.table_id) && WaitsFor(lock, held.uses_snapshot);
  };
  return lock.mode == metadata::LOCK_EXCLUSIVE && Includes(lock, table_id) &&
         std::ranges::none_of(holder, is_awaited);
}

}  // namespace

bool TableLocks::TryAcquire(std::span<const sql::TableAccess> tables, Holder& holder,
                            uint64_t own_job_id, bool uses_snapshot) {
  if (IsReserved(tables, holder, own_job_id)) return false;
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  if (!snapshot.draining_locks.empty() || !snapshot.write_blocked_table_ids.empty()) {
    for (const sql::TableAccess& access : tables) {
      if (IsBlocked(access, holder)) return false;
    }
  }
  for (const sql::TableAccess& access : tables) {
    const auto is_same = [&](HeldTable held) {
      return held.table_id == access.table_id && held.uses_snapshot == uses_snapshot;
    };
    if (std::ranges::any_of(holder, is_same)) continue;
    holder.push_back(
        {access.table_id, generation_, uses_snapshot, /*is_repeatable_read=*/uses_snapshot});
    Counts& counts = counts_[access.table_id];
    ++counts.total;
    if (uses_snapshot) ++counts.with_snapshot;
  }
  return true;
}

bool TableLocks::IsReserved(std::span<const sql::TableAccess> tables, const Holder& holder,
                            uint64_t own_job_id) const {
  for (const auto& job : metadata_.snapshot()->catalog->data().schema_jobs()) {
    if (job.id() != own_job_id && IsReservedBy(job, tables, holder)) return true;
  }
  return false;
}

std::vector<metadata::LockId> TableLocks::ListBlockingLocks(
    std::span<const sql::TableAccess> tables, const Holder& holder, uint64_t own_job_id) const {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  std::vector<metadata::LockId> lock_ids =
      ListJobLocks(snapshot, [&](const catalog::SchemaJob& job) {
        return job.id() != own_job_id && IsReservedBy(job, tables, holder);
      });
  for (const auto& lock : snapshot.draining_locks) {
    const auto is_blocked = [&](const sql::TableAccess& access) {
      return IsBlockedBy(*lock, access.table_id, holder);
    };
    if (std::ranges::any_of(tables, is_blocked)) lock_ids.push_back(lock->id);
  }
  return lock_ids;
}

std::vector<metadata::LockId> TableLocks::ListWaitingDrains(const Holder& holder) const {
  std::vector<metadata::LockId> lock_ids;
  for (const auto& lock : metadata_.snapshot()->draining_locks) {
    if (std::ranges::any_of(holder, [&](HeldTable held) { return IsCounted(*lock, held); })) {
      lock_ids.push_back(lock->id);
    }
  }
  return lock_ids;
}

bool TableLocks::IsBlocked(const sql::TableAccess& access, const Holder& holder) const {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  const bool is_write = access.needs_insert || access.needs_update || access.needs_delete;
  if (is_write && snapshot.AreWritesBlocked(access.table_id)) return true;
  return std::ranges::any_of(snapshot.draining_locks, [&](const auto& lock) {
    return IsBlockedBy(*lock, access.table_id, holder);
  });
}

bool TableLocks::IsCounted(const metadata::Lock& lock, HeldTable held) const {
  const auto drain = drains_.find(lock.id);
  return drain != drains_.end() && held.generation < drain->second.generation &&
         WaitsFor(lock, held.uses_snapshot) && Includes(lock, held.table_id);
}

void TableLocks::AdmitRowChanges(Holder& holder, size_t count) {
  const auto& locks = metadata_.snapshot()->draining_locks;
  for (HeldTable& held : std::span(holder).first(count)) {
    if (held.uses_snapshot) continue;
    for (const auto& lock : locks) {
      if (GetLockPurpose(*lock) == LockPurpose::kRows && IsCounted(*lock, held)) {
        --drains_.at(lock->id).remaining_count;
      }
    }
    held.uses_snapshot = true;
    ++counts_[held.table_id].with_snapshot;
  }
  if (!locks.empty()) AcknowledgeExclusiveLocks();
}

void TableLocks::Release(Holder& holder, size_t retained_count) {
  if (holder.size() <= retained_count) return;
  const auto& locks = metadata_.snapshot()->draining_locks;
  for (const HeldTable held : std::span(holder).subspan(retained_count)) {
    Counts& counts = counts_[held.table_id];
    --counts.total;
    if (held.uses_snapshot) --counts.with_snapshot;
    for (const auto& lock : locks) {
      if (IsCounted(*lock, held)) --drains_.at(lock->id).remaining_count;
    }
  }
  holder.resize(retained_count);
  if (!locks.empty()) AcknowledgeExclusiveLocks();
}

void TableLocks::AcknowledgeExclusiveLocks() {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  absl::erase_if(drains_, [&](const auto& entry) { return !snapshot.FindLock(entry.first); });
  if (snapshot.draining_locks.empty()) return;
  // Dropping a table takes an exclusive lock, so this bounds the map.
  absl::erase_if(counts_, [](const auto& entry) { return entry.second.total == 0; });
  for (const auto& lock : snapshot.draining_locks) {
    uint32_t held_count = 0;
    for (const TableId table_id : lock->table_ids) {
      if (const auto count = counts_.find(table_id); count != counts_.end()) {
        const Counts& counts = count->second;
        if (WaitsFor(*lock, /*uses_snapshot=*/true)) held_count += counts.with_snapshot;
        if (WaitsFor(*lock, /*uses_snapshot=*/false)) {
          held_count += counts.total - counts.with_snapshot;
        }
      }
    }
    if (lock->mode == metadata::LOCK_DRAIN) {
      if (!drains_.contains(lock->id)) drains_[lock->id] = {++generation_, held_count};
      held_count = drains_[lock->id].remaining_count;
    }
    if (held_count != 0) continue;
    if (lock->mode == metadata::LOCK_DRAIN || !WaitsFor(*lock, /*uses_snapshot=*/false) ||
        !shard_client_.HasUnfencedWrite()) {
      metadata_.AcknowledgeLock(lock->id);
    } else if (!std::exchange(is_fencing_, true)) {
      tasks_.Spawn(FenceAbandonedWrites());
    }
  }
}

// After a failure, the next change of the metadata starts it again.
Task<> TableLocks::FenceAbandonedWrites() {
  metadata::Command command;
  command.set_raises_fencing_token(true);
  std::ignore = co_await metadata_.Propose(std::move(command));
  is_fencing_ = false;
}

}  // namespace kintsugi::coordinator
