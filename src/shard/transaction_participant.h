#pragma once

#include <memory>
#include <optional>

#include "shard/handover.h"
#include "shard/leader_context.h"
#include "shard/lock_waits.h"
#include "shard/transaction_resolver.h"

namespace kintsugi::shard {

// A shard's part in transactions: it begins and ends them, grants their locks, and runs the
// operations of two-phase commit. Unprepared transactions exist only on the leader.
class TransactionParticipant {
 public:
  explicit TransactionParticipant(LeaderContext& context);

  // Takes over the transactions that earlier leaders prepared. Call it once, before any request.
  void LoadPreparedTransactions();

  // These return a Step if the statement cannot go on.

  // Undoes the last attempt of a transaction's WRITE: see rpc::Write::write_count.
  std::optional<Step> UndoEarlierAttempt(const PendingRequest& request);
  // Sets `transaction` to that of `request`, which may begin it.
  std::optional<Step> JoinTransaction(PendingRequest& request,
                                      std::shared_ptr<Transaction>& transaction);
  // These check the locks of PendingRequest::GetLocks(), and the second also takes them.
  // `transaction` is null for a request outside one.
  std::optional<Step> AwaitLocks(PendingRequest& request, Transaction* transaction);
  std::optional<Step> AcquireLocks(PendingRequest& request, Transaction* transaction);

  // Whether the request must execute before its locks are known.
  bool NeedsRowLocks(const PendingRequest& request, const Transaction* transaction) const;
  std::unique_ptr<storage::LockCollector> MakeLockCollector(const PendingRequest& request,
                                                            const Transaction* transaction) const;

  // Only `request_bytes`, the size of the statement as it was sent, counts against the limit.
  Status AddWrite(Transaction& transaction, storage::LoggedWrite write, uint64_t request_bytes);
  // See TransactionTable::Abort().
  void AbortTransaction(Transaction& transaction, std::string_view cause);

  Step RunCommit(PendingRequest& request);
  Step RunPrepare(const PendingRequest& request);
  // Prepares the resident `transaction`, and answers `request` with `result`.
  Step LogPrepare(const PendingRequest& request, Transaction& transaction,
                  ShardId deciding_shard_id, WriteResult result);
  Step RunCommitPrepared(const RequestPointer& request);
  Step RunAbort(const PendingRequest& request);
  Step RunResolve(const PendingRequest& request);
  Step RunGetUnresolved(const PendingRequest& request);
  Step RunForget(const PendingRequest& request);
  Step RunRollbackTo(const PendingRequest& request);

  // See ShardState::HasUnsafePreparedTransaction().
  bool HasUnsafePreparedTransaction();
  bool HasOpenTransactions() const;
  void MarkTransactions();
  // Whether a transaction that was open at the last MarkTransactions() still is.
  bool HasMarkedTransactions() const;
  void SetAdmission(Handover::Admission admission);

  // Queues a request whose answer nobody receives.
  void SubmitOwnRequest(rpc::Request message);
  void KeepAlive(const rpc::TransactionId& id,
                 rpc::TransactionReference::Activity activity = rpc::TransactionReference::BUSY);
  void HandleProbe(const rpc::DeadlockProbe& probe);
  // Aborts the connection's unprepared transactions.
  void DropConnection(ConnectionId connection_id);
  // Aborts the unprepared transactions whose client is idle or whose coordinator is silent.
  void AbortIdleTransactions();
  // See LockWaits::ExpireWaitsBehind().
  bool ExpireStalledLockWaits();
  // See TransactionResolver::Poll().
  bool PollResolver() { return resolver_.Poll(); }

 private:
  void MarkPrepared(Transaction& transaction, ShardId deciding_shard_id, bool has_writes);
  // Returns a Step unless ValidateCommit() lets the transaction prepare or commit.
  std::optional<Step> AdmitCommit(const PendingRequest& request, Transaction& transaction);
  void StampCommit(rpc::LogEntry& entry, LogicalTime timestamp, const Transaction& transaction);
  void EndTransaction(Transaction& transaction);
  // Undoes all but the first `write_count` WRITEs. A failure aborts the transaction.
  Status RollBackWrites(Transaction& transaction, size_t write_count);
  Step LogCommitPrepared(const PendingRequest& request, Transaction& transaction,
                         const Status& replay_status);
  // Returns the request's transaction if it is open and has the expected number of writes.
  std::shared_ptr<Transaction> FindCommittableTransaction(const PendingRequest& request,
                                                          uint32_t write_count);

  Host& host_;
  ShardStore& store_;
  TransactionTable& transactions_;
  ConnectionScheduler& scheduler_;
  ShardHistory& history_;
  EntryWriter& writer_;
  RequestQueues& queues_;
  Responder& responder_;
  LockWaits lock_waits_;
  TransactionResolver resolver_;
  // A transaction with a later start_time_us waits before it begins on this shard.
  int64_t max_start_time_us_ = INT64_MAX;
  int64_t next_idle_check_time_us_ = 0;
  bool may_have_unsafe_prepared_ = true;  // No current leader prepares such a transaction.
  Timer wake_timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
