#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/ids.h"
#include "common/shard_lock.h"

namespace kintsugi::storage {

using LockMap = absl::flat_hash_map<uint64_t, LockModes>;  // By tag.

// One value of one unique key, or a row id.
struct LockedValue {
  TableId table_id = 0;
  uint64_t key_hash = 0;  // Of the row's distribution key. Zero in a plain table.
  uint64_t value_hash = 0;
};

// Whether a request for `lock`, or for `modes` on `value`, would wait for one of `held_locks`.
bool HasConflict(const LockMap& held_locks, ShardLock lock);
bool HasConflict(const LockMap& held_locks, const LockedValue& value, LockModes modes);

// The locks of one statement on three levels: tables, their distribution keys, and values. Too many
// locks on one level of a table escalate to the level above.
class RowLockSet {
 public:
  explicit RowLockSet(size_t max_value_count) : max_value_count_(max_value_count) {}

  void LockValue(const LockedValue& value, LockModes modes);
  void LockKey(TableId table_id, uint64_t key_hash, LockModes modes);
  void LockTable(TableId table_id, LockModes modes) { GetTable(table_id).modes |= modes; }

  void AppendLocks(std::vector<ShardLock>* locks) const;

 private:
  struct Table {
    TableId id = 0;
    LockModes modes = 0;
    LockMap key_locks;
    LockMap value_locks;
    bool locks_keys = true;
    bool locks_values = true;
  };

  Table& GetTable(TableId table_id);
  static void AddKeyLock(Table& table, uint64_t key_hash, LockModes modes);

  const size_t max_value_count_;
  std::vector<Table> tables_;
};

}  // namespace kintsugi::storage
