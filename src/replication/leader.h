#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "replication/connection_scheduler.h"
#include "replication/entry_writer.h"
#include "replication/lock_waits.h"
#include "replication/replicator.h"
#include "replication/request.h"
#include "replication/snapshot_reads.h"
#include "replication/statement_batch.h"
#include "replication/transaction_resolver.h"
#include "replication/verifier.h"

namespace kintsugi::replication {

// Serves a shard's requests for one uninterrupted leadership. It executes a write first and logs it
// after, in a SQLite transaction that stays open across many writes; the Replicator holds each
// response until what it reveals is durable. Unprepared transactions exist only here.
//
// leader.cc schedules requests, leader_statements.cc runs READ and WRITE, leader_batches.cc
// moves short ones to other threads, and leader_transactions.cc runs the other operations.
class Leader {
 public:
  Leader(Host& host, ShardStore& store, const rpc::ShardConfig& config);
  // Answers every request with WRONG_LEADER, and reverts what is not committed.
  ~Leader();

  Epoch leader_epoch() const { return leader_epoch_; }
  Replicator& replicator() { return replicator_; }

  void Configure(const rpc::ShardConfig& config);
  // Logs an entry of this epoch before any other, which makes this log the newer one in any later
  // comparison with a former placement's.
  void MarkEpoch() { needs_epoch_mark_ = true; }
  // Lets a repair target gain on the writers.
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }
  // Holds new transactions until the open ones have finished, and then logs nothing more in this
  // epoch. If that takes too long, it aborts them if `is_urgent`, and else tries again later.
  // Call it on every tick until IsDrained().
  void Drain(bool is_urgent);
  bool is_log_final() const { return is_log_final_; }
  // Whether both logs are equal and final, so that the follower can take over as they are.
  bool IsDrained() const;

  void Submit(RequestPointer request);
  void Cancel(ConnectionId connection_id, uint64_t sequence);
  void Continue(ConnectionId connection_id, uint64_t sequence);
  void KeepAlive(const rpc::TransactionId& id);
  void HandleProbe(const rpc::DeadlockProbe& probe);
  // Drops the connection's requests and aborts its unprepared transactions.
  void DropConnection(ConnectionId connection_id);

  // Makes all possible progress.
  NextPoll Poll();

  // Returns the file as of a commit that has the rows of entries up to `min_lsn`, and its LSN.
  // Returns null if the caller must try again after the next poll.
  std::shared_ptr<const storage::ShardSnapshot> TakeImage(Lsn min_lsn, Lsn& lsn);
  bool UsesConnection() const { return scheduler_.has_resident() || writer_.is_busy(); }

 private:
  // What became of a request.
  enum class Step {
    kDone,     // Answered, or handed to a background job.
    kBlocked,  // Waits for locks or metadata, and later requests pass it.
    kStalled,  // Waits for the connection or the log, and so do later requests.
  };
  using RequestQueue = std::deque<RequestPointer>;

  // leader.cc
  bool PrepareState();
  void LoadPreparedTransactions();
  void RunQueue(RequestQueue& queue, bool (Leader::*may_run)() const);
  Step Run(const RequestPointer& request);
  bool MayRunReads() const;
  bool MayRunWrites() const;
  bool MayLog() const;
  void WakeBlockedRequests();
  void AnswerCancelledRequests();
  void AbortIdleTransactions();
  bool HasOpenTransactions() const;
  size_t GetRequestCount() const;
  // Returns the requests that use the connection in the background.
  std::vector<RequestPointer> ListRunningRequests() const;
  Step Answer(const PendingRequest& request, rpc::Response response);
  Step Succeed(const PendingRequest& request);
  Step Fail(const PendingRequest& request, const Status& status);
  Step FailLostTransaction(const PendingRequest& request);

  // leader_statements.cc
  Step RunRead(const RequestPointer& request);
  // Returns the shared empty database if it can answer the read, or null.
  storage::Database* FindEmptyShard(const PendingRequest& request);
  Step ExecuteRead(const RequestPointer& request, storage::Database& database, Lsn visible_lsn);
  Step FinishRead(const RequestPointer& request, storage::ExecuteResult result, Lsn visible_lsn);
  Step RunSnapshotRead(const RequestPointer& request);
  Step RunStatement(const RequestPointer& request);
  Step Execute(const RequestPointer& request, const std::shared_ptr<Transaction>& transaction);
  Step FinishShortStatement(const RequestPointer& request, Transaction* transaction,
                            storage::ExecuteResult result);
  Step WaitForPage(const RequestPointer& request, const storage::ExecuteResult& result);
  Step FinishStatement(PendingRequest& request, Transaction* transaction,
                       storage::ExecuteResult result);
  Step FailStatement(PendingRequest& request, const storage::ExecuteResult& result);
  void RepeatWithUndo(const RequestPointer& request, Transaction& transaction);
  Status AddWrite(Transaction& transaction, rpc::LoggedStatement logged);
  // These return a Step if the request cannot go on.
  std::optional<Step> AnswerRepeatedRequest(const PendingRequest& request);
  std::optional<Step> CheckVersions(PendingRequest& request);
  std::optional<Step> AcquireLocks(PendingRequest& request, Transaction* transaction);
  Step UpgradeSchema(uint64_t version);
  bool CanRunOnOldSchema(const PendingRequest& request) const;

  // leader_batches.cc
  bool ShouldCollectBatch() const;
  bool CanJoinBatch(const PendingRequest& request) const;
  Step AddToBatch(const RequestPointer& request, const storage::ExecuteOptions& options);
  void StartBatch();
  void FinishBatch();

  // leader_transactions.cc
  Step RunCommit(const PendingRequest& request);
  Step RunPrepare(const PendingRequest& request);
  Step RunCommitPrepared(const RequestPointer& request);
  Step LogCommitPrepared(const PendingRequest& request, Transaction& transaction,
                         const Status& replay_status);
  Step RunAbort(const PendingRequest& request);
  Step RunResolve(const PendingRequest& request);
  Step RunForget(const PendingRequest& request);
  Step RunRollbackTo(const PendingRequest& request);
  Step RunVerify(const RequestPointer& request);
  // Returns the request's transaction if it is open and has the expected number of writes.
  std::shared_ptr<Transaction> FindCommittableTransaction(const PendingRequest& request);
  // Whether the READ covers a prepared transaction whose commit an earlier leader may have
  // answered.
  bool MayMissCommit(const PendingRequest& request) const;
  void EndTransaction(Transaction& transaction);

  Host& host_;
  ShardStore& store_;
  const Epoch leader_epoch_;
  const ColocationId colocation_id_;
  Epoch epoch_ = 0;

  Replicator replicator_;
  TransactionTable transactions_;
  LockWaits lock_waits_;
  ConnectionScheduler scheduler_;
  EntryWriter writer_;
  SnapshotReads snapshot_reads_;
  TransactionResolver resolver_;
  std::unique_ptr<Verifier> verifier_;

  RequestQueue reads_;   // Outside transactions.
  RequestQueue writes_;  // All other requests.
  std::vector<RequestPointer> blocked_;
  RequestPointer running_;  // In the background, on the connection.
  // Collects statements during Poll(), and is running in the background at any other time.
  std::shared_ptr<StatementBatch> batch_;
  // Serves short reads while the connection is occupied.
  std::unique_ptr<storage::Database> reader_;
  Lsn reader_lsn_ = 0;

  bool has_loaded_transactions_ = false;
  bool needs_epoch_mark_ = false;
  bool needs_wake_ = false;
  bool has_cancellations_ = false;
  bool is_blocked_by_repair_ = false;
  bool is_throttled_ = false;
  bool is_log_final_ = false;
  int64_t drain_deadline_us_ = 0;
  int64_t next_drain_time_us_ = 0;
  int64_t lease_expiry_us_ = 0;  // Of the previous leader.
  int64_t last_tick_time_us_ = 0;
  uint64_t last_reference_version_ = 0;
  Timer wake_timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::replication
