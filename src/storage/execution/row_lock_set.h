#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/shard_lock.h"
#include "rpc/data.pb.h"
#include "types/hash.h"

namespace kintsugi::storage {

using LockMap = absl::flat_hash_map<uint64_t, LockModes>;  // By tag.

// The tag of a distribution key is its hash. This one is arbitrary, and PREPARE entries store it.
inline constexpr uint64_t kShardTag = 0x9e3779b97f4a7c15;

// Returns the locks in `mode` on `key_hashes`, or on the whole shard if there are none.
std::vector<ShardLock> MakeKeyLocks(std::span<const uint64_t> key_hashes, LockModes mode);

void SerializeLocks(std::span<const ShardLock> locks, rpc::LockList* list);
std::vector<ShardLock> ParseLocks(const rpc::LockList& list);

// Hashes the value of a unique key, so that equal values agree whatever the order of the columns. A
// PREPARE entry stores the results.
class ValueHasher {
 public:
  explicit ValueHasher(uint32_t index_id = 0) : hash_(index_id) {}

  void AddColumn(uint32_t column_id, types::Oid type, types::ValueView value);
  // Placements may differ in the row ids that SQLite chose, so those rows share one lock.
  void AddRowId(int64_t row_id);
  // A value with a NULL equals no other, and needs no lock.
  std::optional<uint64_t> GetHash() const {
    return has_null_ ? std::nullopt : std::optional(hash_);
  }

 private:
  uint64_t hash_;
  bool has_null_ = false;
};

// One value of one unique key, or a row id.
struct LockedValue {
  TableId table_id = 0;
  uint64_t key_hash = 0;  // Of the row's distribution key. Zero in a plain table.
  uint64_t value_hash = 0;
};

// Whether a request for `lock` would wait for one of `held_locks`.
bool HasConflict(const LockMap& held_locks, ShardLock lock);

// Returns whether a request for the lock would wait.
using ConflictPredicate = std::function<bool(ShardLock)>;
// Whether a request for `modes` on `value` would wait, on any level.
bool IsValueLocked(const ConflictPredicate& is_locked, const LockedValue& value, LockModes modes);

// The locks of one statement on three levels: tables, their distribution keys, and values. Too many
// locks on one level of a table escalate to the level above.
class RowLockSet {
 public:
  // With SIZE_MAX, no lock escalates.
  explicit RowLockSet(size_t max_value_count) : max_value_count_(max_value_count) {}

  void LockValue(const LockedValue& value, LockModes modes);
  // Locks the table's rows under `key_hashes`, or all of them if there are none.
  void LockKeys(TableId table_id, std::span<const uint64_t> key_hashes, LockModes modes);
  // Takes only the intentions that LockValue() would.
  void AddIntentions(TableId table_id, uint64_t key_hash, LockModes modes);

  // An UPDATE that assigns a key first locks each row in kNoKeyUpdate and kAwaitWrite. This adds
  // kUpdate for those that it has not changed yet, since a duplicate shows that their key changes.
  void UpgradeKeyUpdates();

  bool HasEscalated() const;
  void EscalateToTables() {
    for (Table& table : tables_) table.locks_keys = false;
  }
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
  void AddKeyLock(Table& table, uint64_t key_hash, LockModes modes) const;

  const size_t max_value_count_;
  std::vector<Table> tables_;
};

}  // namespace kintsugi::storage
