#include "shard/table_scope.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>

#include "common/probe.h"
#include "rpc/table_names.h"

namespace kintsugi::shard {
namespace {

// About the time to undo and repeat the change of one row.
constexpr int64_t kRepeatCostPerRowUs = 10;

// Tells which transactions hold or have announced a lock that conflicts with `locks`.
class ConflictFinder {
 public:
  ConflictFinder(std::vector<ShardLock> locks, const Transaction* requester,
                 const TransactionTable& transactions)
      : locks_(std::move(locks)) {
    for (const Transaction* holder : transactions.FindBlockers(requester, locks_))
      holders_.insert(holder);
  }

  bool HasConflict(const Transaction& transaction) const {
    if (holders_.contains(&transaction)) return true;
    if (transaction.is_idle || transaction.announced_locks.empty()) return false;
    const auto is_announced = [&](ShardLock lock) {
      return storage::HasConflict(transaction.announced_locks, lock);
    };
    return std::ranges::any_of(locks_, is_announced) &&
           KINTSUGI_SAFETY_RULE("announced_tables_conflict");
  }

 private:
  const std::vector<ShardLock> locks_;
  absl::flat_hash_set<const Transaction*> holders_;
};

bool AreTablesKnown(const Transaction& transaction) {
  return !transaction.has_exclusive_locks ||
         (!transaction.has_unlisted_tables && !transaction.has_unannounced_tables);
}

// A writer would evict the transaction. It waits at most for as long as that costs, unless the
// transaction's next write arrives first.
bool KeepsConnection(const Transaction& transaction, int64_t now_us) {
  return transaction.is_long && transaction.has_exclusive_locks &&
         now_us - transaction.last_statement_time_us <
             static_cast<int64_t>(transaction.changed_row_count) * kRepeatCostPerRowUs;
}

// An exclusive request does not ask whether a prepared transaction has committed, so it must not
// pass one that has added a row which it may reference.
std::vector<ShardLock> AddParentReads(std::vector<ShardLock> locks) {
  using namespace lock_mode;  // NOLINT(google-build-using-namespace)
  for (ShardLock& lock : locks) {
    if ((lock.modes & kKeyShare) != 0) lock.modes |= kRead;
    if ((lock.modes & GetIntention(kKeyShare)) != 0) lock.modes |= GetIntention(kRead);
  }
  return locks;
}

// Those with `has_untracked_writes` may be missing.
absl::flat_hash_set<const Transaction*> FindWriters(std::span<const TableId> table_ids,
                                                    const TransactionTable& transactions,
                                                    bool is_prepared_only) {
  storage::RowLockSet table_reads(/*max_value_count=*/0);
  for (const TableId id : table_ids) table_reads.LockKeys(id, {}, lock_mode::kRead);
  std::vector<ShardLock> locks;
  table_reads.AppendLocks(&locks);
  const std::vector<Transaction*> writers =
      transactions.FindBlockers(nullptr, locks, is_prepared_only);
  return {writers.begin(), writers.end()};
}

bool AreWritesKnown(const Transaction& transaction) {
  return !transaction.has_untracked_writes && !transaction.has_unlisted_tables;
}

void PassBlockersOfExclusiveRequest(const PendingRequest& request, const Transaction* transaction,
                                    const TransactionTable& transactions,
                                    std::vector<Transaction*>& blockers) {
  if (!request.NamesItsTables()) return;
  const std::vector<ShardLock> locks = request.ListTableLocks(/*includes_scans=*/true);
  const ConflictFinder open_conflicts(locks, transaction, transactions);
  const ConflictFinder prepared_conflicts(AddParentReads(locks), transaction, transactions);
  std::erase_if(blockers, [&](const Transaction* blocker) {
    return AreTablesKnown(*blocker) &&
           !(blocker->is_prepared ? prepared_conflicts : open_conflicts).HasConflict(*blocker);
  });
}

// Before its first execution the request has no row locks, and so passes. It is checked again
// afterwards.
void PassBlockersOfRowRequest(PendingRequest& request, const Transaction* transaction,
                              const TransactionTable& transactions,
                              absl::FunctionRef<bool(const Transaction&)> keeps_connection,
                              std::vector<Transaction*>& blockers) {
  if (request.request.write().locks_deferred_references() ||
      std::ranges::none_of(blockers, &Transaction::has_exclusive_locks)) {
    return;
  }
  const ConflictFinder row_conflicts(ListTableAndRowLocks(request), transaction, transactions);
  std::optional<ConflictFinder> table_conflicts;
  std::erase_if(blockers, [&](const Transaction* blocker) {
    if (!blocker->has_exclusive_locks || !AreTablesKnown(*blocker)) return false;
    if (row_conflicts.HasConflict(*blocker) && KINTSUGI_SAFETY_RULE("rows_conflict_with_tables"))
      return false;
    if (!request.request.statement().sql().empty() && !keeps_connection(*blocker)) return true;
    if (!table_conflicts)
      table_conflicts.emplace(request.ListTableLocks(), transaction, transactions);
    return !table_conflicts->HasConflict(*blocker);
  });
}

}  // namespace

std::vector<ShardLock> ListTableAndRowLocks(PendingRequest& request) {
  if (!request.LocksRows()) {
    if (!request.NamesItsTables()) return {};
    return request.ListTableLocks(/*includes_scans=*/true);
  }
  const size_t key_lock_count =
      request.request.write().locks_deferred_references() ? 0 : 1 + request.key_hashes().size();
  const std::span<const ShardLock> locks = request.GetLocks().subspan(key_lock_count);
  return {locks.begin(), locks.end()};
}

std::vector<ShardLock> ListScopedLocks(PendingRequest& request) {
  if (request.LocksRows() || !request.NamesItsTables())
    return {request.GetLocks().begin(), request.GetLocks().end()};
  std::vector<ShardLock> locks = MakeKeyLocks(request.key_hashes(), lock_mode::kAccess);
  std::ranges::copy(request.ListTableLocks(/*includes_scans=*/true), std::back_inserter(locks));
  return locks;
}

void AnnounceTables(const PendingRequest& request, Transaction& transaction) {
  const bool is_exclusive = !request.LocksRows();
  // A request for rows without a statement only fixes the order in which statements get the shards.
  if (!is_exclusive && !request.request.statement().sql().empty()) return;
  if (!request.NamesItsTables()) {
    transaction.has_unannounced_tables |= is_exclusive;
    return;
  }
  for (const ShardLock lock : request.ListTableLocks(/*includes_scans=*/is_exclusive))
    transaction.announced_locks[lock.tag] |= lock.modes;
}

bool PassOtherTables(PendingRequest& request, const Transaction* transaction,
                     const TransactionTable& transactions, int64_t now_us,
                     std::vector<Transaction*>& blockers, const Transaction* running) {
  if (blockers.empty() || request.IsFence()) return false;
  const auto keeps_connection = [&](const Transaction& blocker) {
    return &blocker == running || KeepsConnection(blocker, now_us);
  };
  const auto count_keepers = [&] {
    return std::ranges::count_if(blockers, [&](auto* entry) { return keeps_connection(*entry); });
  };
  const ptrdiff_t keeper_count = count_keepers();
  if (request.LocksRows()) {
    PassBlockersOfRowRequest(request, transaction, transactions, keeps_connection, blockers);
  } else {
    PassBlockersOfExclusiveRequest(request, transaction, transactions, blockers);
  }
  return keeper_count != 0 && count_keepers() != keeper_count &&
         !request.request.statement().sql().empty();
}

void IgnoreWritersOfOtherTables(const PendingRequest& request, const TransactionTable& transactions,
                                std::vector<Transaction*>& holders) {
  if (holders.empty()) return;
  std::vector<TableId> table_ids = rpc::ListNamedTables(request.request.statement().sql());
  rpc::LockRules rules;
  if (table_ids.empty() || !rules.ParseFromString(request.request.write().lock_rules())) return;
  // A write's triggers also read the children of a removed row, whose changes conflict with it.
  for (const rpc::LockRules::Table& table : rules.tables()) {
    table_ids.push_back(table.id());
    for (const auto& key : table.foreign_keys()) table_ids.push_back(key.parent_table_id());
  }
  const auto writers = FindWriters(table_ids, transactions, /*is_prepared_only=*/true);
  std::erase_if(holders, [&](const Transaction* holder) {
    return AreWritesKnown(*holder) && !writers.contains(holder);
  });
}

std::vector<std::shared_ptr<Transaction>> ListFencedTransactions(
    const rpc::TransactionState& state, const TransactionTable& transactions) {
  const auto& table_ids = state.fenced_table_ids();
  const auto writers = FindWriters({table_ids.data(), static_cast<size_t>(table_ids.size())},
                                   transactions, state.fences_only_prepared());
  const std::vector<Transaction*> holder_list =
      transactions.FindBlockers(nullptr, storage::ParseLocks(state.fenced_locks()));
  const absl::flat_hash_set<const Transaction*> holders(holder_list.begin(), holder_list.end());
  std::vector<std::shared_ptr<Transaction>> fenced_transactions;
  for (const auto& [key, open] : transactions.transactions()) {
    if (state.fences_only_prepared() && !open->is_prepared) continue;
    // An earlier version may have prepared it, without locks on reference keys.
    const bool may_use_keys =
        !state.has_fenced_locks() || open->is_prepared || holders.contains(open.get());
    if (table_ids.empty() || !AreWritesKnown(*open) ||
        (writers.contains(open.get()) && may_use_keys &&
         KINTSUGI_SAFETY_RULE("fence_awaits_table_writers"))) {
      fenced_transactions.push_back(open);
    }
  }
  return fenced_transactions;
}

}  // namespace kintsugi::shard
