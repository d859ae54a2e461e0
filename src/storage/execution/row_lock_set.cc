#include "storage/execution/row_lock_set.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "storage/execution/row_change.h"

namespace kintsugi::storage {
namespace {

const ShrinkableLimit<size_t> kMaxKeyCount("row_locks.max_key_count", 10'000, 2);

// A PREPARE entry stores these tags, so they must never change.
uint64_t MakeTag(TableId table_id, uint64_t level, uint64_t hash) {
  return HashStoredValue(level << 32 | table_id,
                         types::ValueView::Integer(static_cast<int64_t>(hash)));
}
uint64_t MakeTableTag(TableId table_id) { return MakeTag(table_id, 1, 0); }
uint64_t MakeKeyTag(TableId table_id, uint64_t key_hash) { return MakeTag(table_id, 2, key_hash); }
uint64_t MakeValueTag(const LockedValue& value) {
  return MakeTag(value.table_id, 3, value.key_hash + value.value_hash);
}

// Adds the mode of each intention in `modes`.
LockModes EscalateModes(LockModes modes) {
  KINTSUGI_PROBE("row_locks.escalated");
  return modes | modes / GetIntention(1);
}

// Sorts by tag, because the iteration order of `source` differs between runs, and the order of
// `locks` determines the bytes of a PREPARE entry and the order of a request's blockers.
void AppendSortedLocks(const LockMap& source, bool escalates, std::vector<ShardLock>* locks) {
  for (const auto& [tag, modes] : source) {
    locks->push_back({tag, escalates ? EscalateModes(modes) : modes});
  }
  std::ranges::sort(locks->end() - std::ssize(source), locks->end(), {}, &ShardLock::tag);
}

}  // namespace

bool HasConflict(const LockMap& held_locks, ShardLock lock) {
  const auto held = held_locks.find(lock.tag);
  return held != held_locks.end() && (held->second & GetConflictingModes(lock.modes)) != 0;
}

bool HasConflict(const LockMap& held_locks, const LockedValue& value, LockModes modes) {
  return HasConflict(held_locks, {MakeValueTag(value), modes}) ||
         HasConflict(held_locks,
                     {MakeKeyTag(value.table_id, value.key_hash), GetIntention(modes)}) ||
         HasConflict(held_locks, {MakeTableTag(value.table_id), GetIntention(modes)});
}

void RowLockSet::LockValue(const LockedValue& value, LockModes modes) {
  Table& table = GetTable(value.table_id);
  table.modes |= GetIntention(modes);
  AddKeyLock(table, value.key_hash, GetIntention(modes));
  if (!table.locks_values) return;
  table.value_locks[MakeValueTag(value)] |= modes;
  table.locks_values = table.value_locks.size() <= max_value_count_;
}

void RowLockSet::LockKey(TableId table_id, uint64_t key_hash, LockModes modes) {
  Table& table = GetTable(table_id);
  table.modes |= GetIntention(modes);
  AddKeyLock(table, key_hash, modes);
}

void RowLockSet::AppendLocks(std::vector<ShardLock>* locks) const {
  for (const Table& table : tables_) {
    locks->push_back(
        {MakeTableTag(table.id), table.locks_keys ? table.modes : EscalateModes(table.modes)});
    if (!table.locks_keys) continue;
    AppendSortedLocks(table.key_locks, /*escalates=*/!table.locks_values, locks);
    if (table.locks_values) AppendSortedLocks(table.value_locks, /*escalates=*/false, locks);
  }
}

RowLockSet::Table& RowLockSet::GetTable(TableId table_id) {
  const auto table = std::ranges::find(tables_, table_id, &Table::id);
  return table != tables_.end() ? *table : tables_.emplace_back(Table{.id = table_id});
}

void RowLockSet::AddKeyLock(Table& table, uint64_t key_hash, LockModes modes) {
  if (!table.locks_keys) return;
  table.key_locks[MakeKeyTag(table.id, key_hash)] |= modes;
  table.locks_keys = table.key_locks.size() <= kMaxKeyCount;
}

}  // namespace kintsugi::storage
