#pragma once

#include <vector>

#include "shard/request.h"
#include "shard/transaction_table.h"

// Limits a kExclusive lock to the tables that its request names, so that requests for other tables
// share its keys or the shard. See "Locks" in README.md.
namespace kintsugi::shard {

// Returns the row locks of the request's last execution, or the table locks of an exclusive request
// that names its tables.
std::vector<ShardLock> ListTableAndRowLocks(PendingRequest& request);
// Returns the locks of `request`. If it names its tables, their locks and kAccess replace
// kExclusive.
std::vector<ShardLock> ListScopedLocks(PendingRequest& request);

// Adds the tables of `request` to `transaction.announced_locks`. Call it when its locks are
// granted.
void AnnounceTables(const PendingRequest& request, Transaction& transaction);

// Removes the blockers that share only keys or the shard with `request`. `transaction` is its own,
// and `running` is that of a running statement. Either may be null. Returns whether `request` must
// still leave the connection to one of the removed blockers, whose writes are expensive to repeat.
bool PassOtherTables(PendingRequest& request, const Transaction* transaction,
                     const TransactionTable& transactions, int64_t now_us,
                     std::vector<Transaction*>& blockers, const Transaction* running = nullptr);

// Removes the prepared transactions that have changed no table that `request` may read.
void IgnoreWritersOfOtherTables(const PendingRequest& request, const TransactionTable& transactions,
                                std::vector<Transaction*>& holders);

// Returns the transactions that a fence with `state` waits for.
std::vector<std::shared_ptr<Transaction>> ListFencedTransactions(
    const rpc::TransactionState& state, const TransactionTable& transactions);

}  // namespace kintsugi::shard
