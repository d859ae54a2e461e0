#include "storage/execution/row_lock_set.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "storage/execution/row_change.h"
#include "storage/execution/row_identity.h"

namespace kintsugi::storage {
namespace {

const ShrinkableLimit<size_t> kMaxKeyCount("row_locks.max_key_count", 10'000, 2);
// A higher limit of values raises that of keys in this ratio.
constexpr size_t kValuesPerKey = 3;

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

std::vector<ShardLock> MakeKeyLocks(std::span<const uint64_t> key_hashes, LockModes mode) {
  std::vector<ShardLock> locks;
  locks.reserve(1 + key_hashes.size());
  locks.push_back({kShardTag, key_hashes.empty() ? mode : GetIntention(mode)});
  for (const uint64_t key_hash : key_hashes) locks.push_back({key_hash, mode});
  return locks;
}

void SerializeLocks(std::span<const ShardLock> locks, rpc::LockList* list) {
  for (const ShardLock& lock : locks) {
    list->add_tags(lock.tag);
    list->add_modes(lock.modes);
  }
}

std::vector<ShardLock> ParseLocks(const rpc::LockList& list) {
  std::vector<ShardLock> locks(std::min(list.tags_size(), list.modes_size()));
  for (int index = 0; index < std::ssize(locks); ++index) {
    locks[index] = {list.tags(index), list.modes(index)};
  }
  return locks;
}

void ValueHasher::AddColumn(uint32_t column_id, types::Oid type, types::ValueView value) {
  has_null_ |= value.is_null();
  hash_ += HashStoredValue(
      column_id, types::ValueView::Integer(static_cast<int64_t>(types::HashValue(type, value))));
}

void ValueHasher::AddRowId(int64_t row_id) {
  AddColumn(0, types::oid::kInt8,
            types::ValueView::Integer(std::max(row_id, kFirstReplicatedRowId - 1)));
}

bool HasConflict(const LockMap& held_locks, ShardLock lock) {
  const auto held = held_locks.find(lock.tag);
  return held != held_locks.end() && (held->second & GetConflictingModes(lock.modes)) != 0;
}

bool IsValueLocked(const ConflictPredicate& is_locked, const LockedValue& value, LockModes modes) {
  return is_locked({MakeValueTag(value), modes}) ||
         is_locked({MakeKeyTag(value.table_id, value.key_hash), GetIntention(modes)}) ||
         is_locked({MakeTableTag(value.table_id), GetIntention(modes)});
}

void RowLockSet::LockValue(const LockedValue& value, LockModes modes) {
  AddIntentions(value.table_id, value.key_hash, modes);
  Table& table = GetTable(value.table_id);
  if (!table.locks_values) return;
  table.value_locks[MakeValueTag(value)] |= modes;
  table.locks_values = table.value_locks.size() <= max_value_count_;
}

void RowLockSet::LockKeys(TableId table_id, std::span<const uint64_t> key_hashes, LockModes modes) {
  Table& table = GetTable(table_id);
  table.modes |= key_hashes.empty() ? modes : GetIntention(modes);
  for (const uint64_t key_hash : key_hashes) AddKeyLock(table, key_hash, modes);
}

void RowLockSet::AddIntentions(TableId table_id, uint64_t key_hash, LockModes modes) {
  Table& table = GetTable(table_id);
  table.modes |= GetIntention(modes);
  AddKeyLock(table, key_hash, GetIntention(modes));
}

void RowLockSet::UpgradeKeyUpdates() {
  constexpr LockModes kMarker = lock_mode::kNoKeyUpdate | lock_mode::kAwaitWrite;
  const auto upgrade_intention = [](LockModes& modes) {
    if ((modes & GetIntention(kMarker)) == GetIntention(kMarker))
      modes |= GetIntention(lock_mode::kUpdate);
  };
  for (Table& table : tables_) {
    upgrade_intention(table.modes);
    for (auto& [tag, modes] : table.key_locks) upgrade_intention(modes);
    for (auto& [tag, modes] : table.value_locks) {
      if ((modes & (kMarker | lock_mode::kWrite)) == kMarker) modes |= lock_mode::kUpdate;
    }
  }
}

bool RowLockSet::HasEscalated() const {
  return std::ranges::any_of(
      tables_, [](const Table& table) { return !table.locks_keys || !table.locks_values; });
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
  if (table != tables_.end()) return *table;
  return tables_.emplace_back(Table{.id = table_id});
}

void RowLockSet::AddKeyLock(Table& table, uint64_t key_hash, LockModes modes) const {
  if (!table.locks_keys) return;
  table.key_locks[MakeKeyTag(table.id, key_hash)] |= modes;
  table.locks_keys =
      table.key_locks.size() <= std::max(kMaxKeyCount.value(), max_value_count_ / kValuesPerKey);
}

}  // namespace kintsugi::storage
