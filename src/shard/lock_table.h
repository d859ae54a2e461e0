#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "common/shard_lock.h"

namespace kintsugi::shard {

struct Transaction;

// The holders of each tag. Nearly every transaction holds the tags of its shard and tables, so no
// operation takes time in proportion to the holders that it does not return.
//
// Only the event loop may use it, except for IsLockedByOthers().
class LockTable {
 public:
  // Returns false to end the iteration.
  using Visitor = absl::FunctionRef<bool(Transaction*)>;

  bool empty() const { return holders_.empty(); }
  // Returns zero if `transaction` does not hold `tag`.
  LockModes GetModes(const Transaction& transaction, uint64_t tag) const;
  // Keeps those of the transaction's modes on `tag` that are in `kept_modes`, adds `added_modes`,
  // and records Transaction::is_prepared. Returns whether it did not hold `tag`.
  bool UpdateModes(Transaction& transaction, uint64_t tag, LockModes kept_modes,
                   LockModes added_modes);
  // Requires that `transaction` holds `tag`.
  void RemoveHolder(const Transaction& transaction, uint64_t tag);

  // Visits the transactions whose locks conflict with `lock`, in a deterministic order.
  void VisitBlockers(ShardLock lock, Visitor visit, bool is_prepared_only = false) const;
  // Whether a transaction other than `requester`, which may be null, conflicts with `lock`.
  bool HasConflict(const Transaction* requester, ShardLock lock) const;
  // The same, from any thread. It only compares the address of `requester`.
  bool IsLockedByOthers(const Transaction* requester, ShardLock lock) const;

 private:
  struct Holder {
    Transaction* transaction = nullptr;
    LockModes modes = 0;
  };
  // By their modes, and then by Transaction::number. No group is empty.
  using HolderGroups = std::map<LockModes, absl::btree_map<uint64_t, Transaction*>>;

  // Returns the transaction's former modes, if it was there.
  static std::optional<LockModes> RemoveFromGroups(HolderGroups& groups,
                                                   const Transaction& transaction);

  // Held for each change, and by other threads.
  mutable std::mutex mutex_;
  // By tag. An empty list stands for an entry of `grouped_holders_`.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Holder, 1>> holders_;
  // The tags that have had many holders since they last had none.
  absl::flat_hash_map<uint64_t, HolderGroups> grouped_holders_;
};

}  // namespace kintsugi::shard
