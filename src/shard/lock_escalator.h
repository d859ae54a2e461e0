#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <vector>

#include "shard/request.h"

namespace kintsugi::shard {

// Counts each large transaction's locks on one shard by table, so that a transaction which exceeds
// the limit of LockTotals escalates only in the tables where it has many locks.
class LockEscalator {
 public:
  LockEscalator(const replication::LockTotals& totals, const TransactionTable& transactions)
      : totals_(totals), transactions_(transactions) {}

  // Whether `request` must lock the shard instead of its distribution keys.
  bool MustEscalateKeys(const PendingRequest& request, const Transaction& transaction) const;
  // Call it once `request` has succeeded.
  void CountKeys(const PendingRequest& request, const Transaction& transaction);

  // Escalates the tables in `request.locks` that must be, which `collector` has appended. Returns
  // the locks of all its whole tables for CountRowLocks(), or none if the transaction is small.
  std::vector<ShardLock> EscalateTables(PendingRequest& request, const Transaction& transaction,
                                        storage::LockCollector& collector) const;
  // Counts those of `request.locks` that are in `transaction.lock_tags` from `first_new_index` on.
  void CountRowLocks(const PendingRequest& request, const Transaction& transaction,
                     std::span<const ShardLock> table_locks, size_t first_new_index);

 private:
  struct Counts {
    std::map<TableId, size_t> key_counts;        // By the written table, or 0.
    std::map<uint64_t, size_t> row_lock_counts;  // By the tag of the table.
  };

  bool ExceedsTotal(const PendingRequest& request, const Transaction& transaction) const;
  const Counts& FindCounts(const Transaction& transaction) const;
  Counts& GetOrAddCounts(const Transaction& transaction);

  const replication::LockTotals& totals_;
  const TransactionTable& transactions_;
  std::map<TransactionKey, Counts> counts_;
};

}  // namespace kintsugi::shard
