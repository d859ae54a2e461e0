// The lock table. A request gets its whole set or waits, and it waits only for holders and for
// earlier requests, so waits cannot form a cycle and nothing starves. Table locks are in
// State::locks. A repair's locks follow from its stage and from the catalog.
#include <algorithm>
#include <array>
#include <span>

#include "metadata/advisory_locks.h"
#include "metadata/explicit_locks.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {
namespace {

constexpr size_t kMaxLockCount = 16384;
// Applications cannot fill the table, so schema changes always find room.
constexpr size_t kMaxAdvisoryLockCount = 8192;

Status CheckAdvisoryRequest(const State& state, const Lock& request, bool is_nowait) {
  if (state.locks.size() >= kMaxAdvisoryLockCount) {
    return MakeError(sqlstate::kOutOfMemory, "a cluster can have at most {} advisory locks",
                     kMaxAdvisoryLockCount);
  }
  if (!AdvisoryLockQueues::IsKeyInUse(state.locks, request)) return {};
  const AdvisoryLockQueues queues(state.locks, &request);
  if (!queues.MustWait(request)) return {};
  if (is_nowait) return MakeError(sqlstate::kLockNotAvailable, "could not obtain advisory lock");
  if (!queues.CausesDeadlock(request)) return {};
  return MakeError(sqlstate::kDeadlockDetected, "deadlock detected");
}

bool ContainsAny(const std::set<TableId>& set, std::span<const TableId> ids) {
  return std::any_of(ids.begin(), ids.end(), [&](TableId id) { return set.contains(id); });
}

void InsertAll(std::set<TableId>& set, std::span<const TableId> ids) {
  set.insert(ids.begin(), ids.end());
}

}  // namespace

Status StateMachine::RequestLock(SessionId session_id, const LockRequest& request) {
  if (session_id == 0 || !LockMode_IsValid(request.mode()) ||
      request.explicit_lock().mode() > static_cast<uint32_t>(TableLockMode::kAccessExclusive)) {
    return MakeError(sqlstate::kInternalError, "lock request {} is malformed", request.lock_id());
  }
  if (state_.locks.size() >= kMaxLockCount) {
    return MakeError(sqlstate::kOutOfMemory, "the lock table is full ({} requests)", kMaxLockCount);
  }
  std::set<TableId> table_ids(request.table_ids().begin(), request.table_ids().end());
  Lock lock{.id = request.lock_id(),
            .session_id = session_id,
            .mode = request.mode(),
            .table_ids = {table_ids.begin(), table_ids.end()},
            .request_index = state_.index,
            .advisory = request.advisory(),
            .explicit_lock = request.explicit_lock(),
            .changed_column_mask = request.changed_column_mask()};
  if (lock.mode == LOCK_ADVISORY) {
    RETURN_IF_ERROR(CheckAdvisoryRequest(state_, lock, request.is_nowait()));
  }
  state_.locks.push_back(std::make_shared<const Lock>(std::move(lock)));
  are_locks_changed_ = true;
  return {};
}

void StateMachine::ReleaseLock(LockId id) {
  if (std::erase_if(state_.locks, [&](const auto& lock) { return lock->id == id; }) > 0) {
    are_locks_changed_ = true;
  }
}

void StateMachine::RecordIndexBuildProgress(const IndexBuildProgress& progress) {
  for (auto& lock : state_.locks) {
    if (lock->id != progress.lock_id()) continue;
    auto updated = std::make_shared<Lock>(*lock);
    updated->index_build = progress;
    lock = std::move(updated);
  }
}

std::vector<TableId> StateMachine::ListRepairTables(ColocationId id) const {
  std::span<const TableId> referenced_ids = state_.catalog->GetReferencedReferenceTables(id);
  std::vector<TableId> ids(referenced_ids.begin(), referenced_ids.end());
  for (const catalog::Table* table : state_.catalog->GetGroupTables(id)) ids.push_back(table->id());
  return ids;
}

void StateMachine::GrantLocks() {
  if (!state_.locks.empty()) GrantTableLocks();
  GrantRepairLocks();
  IndexLocks();
  are_locks_changed_ = false;
}

void StateMachine::GrantTableLocks() {
  std::array<std::set<TableId>, LockMode_ARRAYSIZE> unavailable_ids;  // By mode.
  for (const auto& lock : state_.locks) {
    if (lock->grant_index != 0) InsertAll(unavailable_ids[lock->mode], lock->table_ids);
  }
  for (const auto& [group_id, count] : cutover_lock_counts_) {
    InsertAll(unavailable_ids[LOCK_EXCLUSIVE], ListRepairTables(group_id));
  }
  for (const auto& [group_id, count] : write_block_counts_) {
    InsertAll(unavailable_ids[LOCK_EXCLUSIVE], ListRepairTables(group_id));
    InsertAll(unavailable_ids[LOCK_SCHEMA], state_.catalog->GetReferencedReferenceTables(group_id));
  }
  const AdvisoryLockQueues advisory_queues(state_.locks);
  auto waiting_repair = waiting_repairs_.begin();
  for (auto& lock : state_.locks) {
    if (lock->grant_index != 0) continue;
    for (; waiting_repair != waiting_repairs_.end() && waiting_repair->first < lock->request_index;
         ++waiting_repair) {
      InsertAll(unavailable_ids[LOCK_EXCLUSIVE],
                ListRepairTables(state_.repairs.Find(waiting_repair->second)->colocation_id));
    }
    const auto is_blocker = [&](const auto& other) { return IsExplicitBlocker(*other, *lock); };
    const bool must_wait = lock->mode == LOCK_ADVISORY ? advisory_queues.MustWait(*lock)
                           : lock->mode == LOCK_TABLE
                               ? std::ranges::any_of(state_.locks, is_blocker)
                               : ContainsAny(unavailable_ids[lock->mode], lock->table_ids);
    if (!must_wait || lock->mode == LOCK_ANNOUNCEMENT) {
      auto granted = std::make_shared<Lock>(*lock);
      granted->grant_index = state_.index;
      granted->acquired_at_us = wall_time_us_;
      lock = std::move(granted);
    }
    InsertAll(unavailable_ids[lock->mode], lock->table_ids);
  }
}

void StateMachine::GrantRepairLocks() {
  auto conflicts_with_exclusive_lock = [&](const Repair& repair) {
    std::set<TableId> locked_ids;
    for (const auto& lock : state_.locks) {
      if (lock->mode == LOCK_EXCLUSIVE &&
          (lock->grant_index != 0 || lock->request_index <= repair.stage_index)) {
        InsertAll(locked_ids, lock->table_ids);
      }
    }
    return !locked_ids.empty() && ContainsAny(locked_ids, ListRepairTables(repair.colocation_id));
  };
  auto conflicts_with_write_block = [&](const Repair& repair) {
    std::set<TableId> locked_ids;
    for (const auto& [group_id, count] : write_block_counts_) {
      InsertAll(locked_ids, state_.catalog->GetReferencedReferenceTables(group_id));
    }
    return ContainsAny(locked_ids,
                       state_.catalog->GetReferencedReferenceTables(repair.colocation_id));
  };
  for (auto next = waiting_repairs_.begin(); next != waiting_repairs_.end();) {
    const Repair& repair = *state_.repairs.Find((next++)->second);
    // The modes `repair` and `shared` conflict with no table lock. A repair that blocks writes
    // already excludes all that its cutover does.
    if (repair.stage == Repair::Stage::kAwaitingCopyLock) {
      if (repair.blocks_writes &&
          (conflicts_with_exclusive_lock(repair) || conflicts_with_write_block(repair))) {
        continue;
      }
      SetRepairStage(repair.id, Repair::Stage::kCopying).started_at_us = wall_time_us_;
    } else if (repair.blocks_writes || !conflicts_with_exclusive_lock(repair)) {
      SetRepairStage(repair.id, Repair::Stage::kCutoverLocked).cutover_at_us = wall_time_us_;
    }
  }
}

void StateMachine::IndexLocks() {
  state_.draining_locks.clear();
  state_.announcements.clear();
  for (const auto& lock : state_.locks) {
    if (lock->mode == LOCK_ANNOUNCEMENT) {
      state_.announcements.push_back(lock);
    } else if (lock->mode != LOCK_SCHEMA && lock->mode != LOCK_ADVISORY && lock->grant_index != 0) {
      state_.draining_locks.push_back(lock);
    }
  }
  // A write to a referencing table needs a shared lock on the referenced one.
  std::set<TableId> blocked_ids;
  for (const auto& [group_id, count] : write_block_counts_) {
    for (TableId id : state_.catalog->GetReferencedReferenceTables(group_id)) {
      blocked_ids.insert(id);
      for (const catalog::TableConstraint& key : state_.catalog->GetReferencingConstraints(id)) {
        blocked_ids.insert(key.table->id());
      }
    }
  }
  state_.write_blocked_table_ids.assign(blocked_ids.begin(), blocked_ids.end());
}

}  // namespace kintsugi::metadata
