#include "coordinator/execution/table_locks.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "coordinator/execution/lock_modes.h"
#include "coordinator/schema/schema_locks.h"
#include "metadata/explicit_locks.h"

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
    return !held.is_indirect && absl::c_linear_search(job.draining_table_ids(), held.table_id);
  });
}

bool IsWrite(const sql::TableAccess& access) {
  return access.needs_insert || access.needs_update || access.needs_delete;
}

bool IsReservedBy(const catalog::SchemaJob& job, std::span<const sql::TableAccess> tables,
                  const TableLocks::Holder& holder) {
  return std::ranges::any_of(tables, [&](const sql::TableAccess& access) {
    // Only a lock for LockPurpose::kRows is acquired while a REPEATABLE READ transaction holds the
    // table.
    const auto is_in_snapshot = [&](TableLocks::HeldTable held) {
      return held.table_id == access.table_id && held.is_repeatable_read;
    };
    if (std::ranges::any_of(holder, is_in_snapshot) && std::ranges::none_of(tables, IsWrite))
      return false;
    return absl::c_linear_search(job.locked_table_ids(), access.table_id) ||
           (absl::c_linear_search(job.draining_table_ids(), access.table_id) &&
            !WaitsFor(job, holder));
  });
}

TableLockMode GetMode(const sql::Plan* plan, const sql::TableAccess& access) {
  return plan != nullptr ? GetTableLockMode(*plan, access) : TableLockMode::kRowExclusive;
}

// Visits the tables that `plan`, which may be null, uses only through foreign keys.
void VisitIndirectTables(const sql::Plan* plan, const auto& visit) {
  if (plan == nullptr) return;
  const auto visit_table = [&](TableId id) {
    if (std::ranges::count(plan->tables, id, &sql::TableAccess::table_id) == 0)
      visit(sql::TableAccess{.table_id = id});
  };
  for (const sql::RowChange& change : plan->row_changes) visit_table(change.table_id);
  for (const sql::LockedScan& scan : plan->locked_scans) visit_table(scan.table_id);
}

// Returns how many of the tables of `holder` an exclusive or explicit `lock` conflicts with.
uint32_t CountConflicts(const metadata::Lock& lock, const TableLocks::Holder& holder) {
  return static_cast<uint32_t>(std::ranges::count_if(holder, [&lock](TableLocks::HeldTable held) {
    return Includes(lock, held.table_id) &&
           (lock.mode == metadata::LOCK_TABLE
                ? HaveConflict(GetExplicitMode(lock), held.mode)
                : !held.is_indirect && WaitsFor(lock, held.uses_snapshot));
  }));
}

}  // namespace

bool TableLocks::TryAcquire(std::span<const sql::TableAccess> tables, Holder& holder,
                            uint64_t own_job_id, bool uses_snapshot, const sql::Plan* plan) {
  if (IsReserved(tables, holder, own_job_id)) return false;
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  if (!snapshot.draining_locks.empty() || !snapshot.write_blocked_table_ids.empty()) {
    for (const sql::TableAccess& access : tables) {
      if (IsBlocked(access, holder, plan)) return false;
    }
    for (const auto& lock : snapshot.draining_locks) {
      if (AreIndirectTablesBlockedBy(*lock, holder, plan)) return false;
    }
  }
  for (const sql::TableAccess& access : tables) {
    const TableLockMode mode = GetMode(plan, access);
    const auto is_same = [&](HeldTable held) {
      return held.table_id == access.table_id && held.uses_snapshot == uses_snapshot &&
             held.mode >= mode && !held.is_indirect;
    };
    if (std::ranges::any_of(holder, is_same)) continue;
    holder.push_back(
        {access.table_id, generation_, uses_snapshot, /*is_repeatable_read=*/uses_snapshot, mode});
    Counts& counts = counts_[access.table_id];
    ++counts.total;
    ++counts.by_mode.at(static_cast<size_t>(mode));
    if (uses_snapshot) ++counts.with_snapshot;
  }
  VisitIndirectTables(plan, [&](const sql::TableAccess& access) {
    const TableLockMode mode = GetMode(plan, access);
    const auto is_same = [&](HeldTable held) {
      return held.table_id == access.table_id && held.mode >= mode && held.is_indirect;
    };
    if (std::ranges::any_of(holder, is_same)) return;
    holder.push_back({.table_id = access.table_id, .mode = mode, .is_indirect = true});
    ++counts_[access.table_id].by_mode.at(static_cast<size_t>(mode));
  });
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
    std::span<const sql::TableAccess> tables, const Holder& holder, uint64_t own_job_id,
    const sql::Plan* plan) const {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  std::vector<metadata::LockId> lock_ids =
      ListJobLocks(snapshot, [&](const catalog::SchemaJob& job) {
        return job.id() != own_job_id && IsReservedBy(job, tables, holder);
      });
  for (const auto& lock : snapshot.draining_locks) {
    const auto is_blocked = [&](const sql::TableAccess& access) {
      return IsBlockedBy(*lock, access, holder, plan);
    };
    if (std::ranges::any_of(tables, is_blocked) || AreIndirectTablesBlockedBy(*lock, holder, plan))
      lock_ids.push_back(lock->id);
  }
  return lock_ids;
}

std::vector<metadata::LockId> TableLocks::ListWaitingDrains(const Holder& holder) const {
  std::vector<metadata::LockId> lock_ids;
  for (const auto& lock : metadata_.snapshot()->draining_locks) {
    if (lock->mode == metadata::LOCK_TABLE
            ? FindOwner(*lock) != &holder && CountConflicts(*lock, holder) != 0
            : std::ranges::any_of(holder, [&](HeldTable held) { return IsCounted(*lock, held); })) {
      lock_ids.push_back(lock->id);
    }
  }
  return lock_ids;
}

void TableLocks::SetExplicitOwner(int32_t process_id, const Holder* holder) {
  explicit_owners_.erase(process_id);
  if (holder != nullptr) explicit_owners_[process_id] = holder;
}

const TableLocks::Holder* TableLocks::FindOwner(const metadata::Lock& lock) const {
  const auto owner = explicit_owners_.find(lock.explicit_lock.process_id());
  return owner != explicit_owners_.end() ? owner->second : nullptr;
}

bool TableLocks::IsBlockedBy(const metadata::Lock& lock, const sql::TableAccess& access,
                             const Holder& holder, const sql::Plan* plan) const {
  const bool has_conflict =
      lock.mode == metadata::LOCK_TABLE
          ? FindOwner(lock) != &holder && HaveConflict(GetExplicitMode(lock), GetMode(plan, access))
          : lock.mode == metadata::LOCK_EXCLUSIVE;
  // A lock that waits for this holder has not been acknowledged, so the holder may go first.
  return has_conflict && Includes(lock, access.table_id) && CountConflicts(lock, holder) == 0;
}

bool TableLocks::AreIndirectTablesBlockedBy(const metadata::Lock& lock, const Holder& holder,
                                            const sql::Plan* plan) const {
  bool is_blocked = false;
  VisitIndirectTables(plan, [&](const sql::TableAccess& access) {
    is_blocked |= lock.mode == metadata::LOCK_TABLE && IsBlockedBy(lock, access, holder, plan);
  });
  return is_blocked;
}

bool TableLocks::IsBlocked(const sql::TableAccess& access, const Holder& holder,
                           const sql::Plan* plan) const {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  if (IsWrite(access) && snapshot.AreWritesBlocked(access.table_id)) return true;
  return std::ranges::any_of(snapshot.draining_locks, [&](const auto& lock) {
    return IsBlockedBy(*lock, access, holder, plan);
  });
}

bool TableLocks::IsCounted(const metadata::Lock& lock, HeldTable held) const {
  const auto drain = drains_.find(lock.id);
  return !held.is_indirect && drain != drains_.end() &&
         held.generation < drain->second.generation && WaitsFor(lock, held.uses_snapshot) &&
         Includes(lock, held.table_id);
}

void TableLocks::AdmitRowChanges(Holder& holder, size_t count) {
  const auto& locks = metadata_.snapshot()->draining_locks;
  for (HeldTable& held : std::span(holder).first(count)) {
    if (held.uses_snapshot || held.is_indirect) continue;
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
    if (!held.is_indirect) --counts.total;
    --counts.by_mode.at(static_cast<size_t>(held.mode));
    if (held.uses_snapshot) --counts.with_snapshot;
    for (const auto& lock : locks) {
      if (IsCounted(*lock, held)) --drains_.at(lock->id).remaining_count;
    }
  }
  holder.resize(retained_count);
  if (!locks.empty()) AcknowledgeExclusiveLocks();
}

void TableLocks::ReleaseDirectTables(Holder& holder) {
  const auto is_indirect = [](HeldTable held) { return held.is_indirect; };
  Release(holder, std::partition(holder.begin(), holder.end(), is_indirect) - holder.begin());
}

uint32_t TableLocks::CountAwaitedTables(const metadata::Lock& lock) const {
  uint32_t held_count = 0;
  for (const TableId table_id : lock.table_ids) {
    const auto entry = counts_.find(table_id);
    if (entry == counts_.end()) continue;
    const Counts& counts = entry->second;
    if (lock.mode == metadata::LOCK_TABLE) {
      for (size_t mode = 0; mode < counts.by_mode.size(); ++mode) {
        if (HaveConflict(GetExplicitMode(lock), static_cast<TableLockMode>(mode)))
          held_count += counts.by_mode[mode];
      }
      continue;
    }
    if (WaitsFor(lock, /*uses_snapshot=*/true)) held_count += counts.with_snapshot;
    if (WaitsFor(lock, /*uses_snapshot=*/false)) held_count += counts.total - counts.with_snapshot;
  }
  const Holder* owner = FindOwner(lock);
  return held_count - (owner != nullptr ? CountConflicts(lock, *owner) : 0);
}

void TableLocks::AcknowledgeExclusiveLocks() {
  const metadata::Snapshot& snapshot = *metadata_.snapshot();
  absl::erase_if(drains_, [&](const auto& entry) { return !snapshot.FindLock(entry.first); });
  if (snapshot.draining_locks.empty()) return;
  // Dropping a table takes an exclusive lock, so this bounds the map.
  absl::erase_if(counts_,
                 [](const auto& entry) { return std::ranges::max(entry.second.by_mode) == 0; });
  for (const auto& lock : snapshot.draining_locks) {
    uint32_t held_count = CountAwaitedTables(*lock);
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
