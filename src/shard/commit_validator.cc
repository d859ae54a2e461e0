#include "shard/commit_validator.h"

#include <algorithm>

#include "common/probe.h"

namespace kintsugi::shard {
namespace {

std::vector<ShardLock> ListReadLocks(const PendingRequest& request, const Transaction& transaction,
                                     const TransactionTable& transactions) {
  std::vector<ShardLock> locks = storage::ParseLocks(request.request.read_locks());
  if (KINTSUGI_SAFETY_RULE("lock_found_duplicates")) {
    std::ranges::copy(SelectDuplicateReads(transactions.ListLocks(transaction)),
                      std::back_inserter(locks));
  }
  return locks;
}

bool AreReadsCurrent(const PendingRequest& request, const Transaction& transaction,
                     const TransactionTable& transactions, const ShardHistory& history) {
  const std::vector<ShardLock> locks = ListReadLocks(request, transaction, transactions);
  if (history.MayConflictWithLaterWrites(request.GetSnapshotTimestamp(), locks) &&
      KINTSUGI_SAFETY_RULE("reads_conflict_with_later_writes")) {
    return false;
  }
  return std::ranges::none_of(
             transactions.FindBlockers(&transaction, locks, /*is_prepared_only=*/true),
             &Transaction::has_prepared_writes) ||
         !KINTSUGI_SAFETY_RULE("reads_conflict_with_prepared_writes");
}

}  // namespace

CommitVerdict ValidateCommit(const PendingRequest& request, const Transaction& transaction,
                             const TransactionTable& transactions, const ShardHistory& history) {
  const bool is_serializable = request.request.has_read_locks();
  if (is_serializable && !AreReadsCurrent(request, transaction, transactions, history)) {
    return CommitVerdict::kAbort;
  }
  CommitVerdict verdict = CommitVerdict::kProceed;
  if (!transactions.has_readers()) return verdict;
  const std::vector<ShardLock> write_locks =
      SelectWriteLocks(transactions.ListLocks(transaction), transaction.has_untracked_writes);
  for (const Transaction* reader : transactions.FindBlockers(&transaction, write_locks)) {
    if (!reader->has_read_locks) continue;
    if (is_serializable && IsYounger(transaction.id, reader->id)) return CommitVerdict::kAbort;
    verdict = CommitVerdict::kWait;
  }
  return verdict;
}

void LockReads(const PendingRequest& request, Transaction& transaction,
               TransactionTable& transactions) {
  if (!request.request.has_read_locks() || !KINTSUGI_SAFETY_RULE("lock_validated_reads")) return;
  transactions.AddLocks(transaction, ListReadLocks(request, transaction, transactions));
  transactions.MarkReader(transaction);
  transaction.has_row_locks = true;
}

}  // namespace kintsugi::shard
