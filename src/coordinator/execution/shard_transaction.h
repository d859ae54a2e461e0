#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "common/memory_account.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/shard_call.h"
#include "coordinator/execution/shard_client.h"
#include "io/event_loop.h"
#include "io/future.h"
#include "io/task.h"
#include "metadata/snapshot.h"
#include "rpc/operations.h"

namespace kintsugi::coordinator {

class ReadSet;

// The coordinator's record of one transaction on shards. It keeps the participants alive while the
// transaction is busy, and commits them atomically. Destruction before Commit() aborts them.
class ShardTransaction {
 public:
  // The number of writes of each participant. The default precedes every write.
  using Savepoint = std::map<ShardId, uint32_t>;

  // `start_time_us` is the priority in deadlocks. `background_tasks` runs aborts and the commit.
  ShardTransaction(ShardClient& client, TaskScope& background_tasks, int64_t start_time_us);
  ShardTransaction(const ShardTransaction&) = delete;
  ShardTransaction& operator=(const ShardTransaction&) = delete;
  ~ShardTransaction();

  const rpc::TransactionId& id() const { return id_; }

  // See rpc::TransactionReference::Activity. SetBusy(false) means STALLED.
  void SetBusy(bool is_busy);
  void SetIdle();

  // Marks the point that RollBackStatement() returns to, in constant time.
  void BeginStatement() {
    ++statement_number_;
    key_events_.clear();
    keeps_statement_locks_ = false;
  }
  // If a shard has granted the statement's locks for a restart, all its shards keep theirs: see
  // rpc::Snapshot::prefers_restart.
  Task<Status> RollBackStatement(Cancellation* cancellation);
  // The same for a statement together with those of its triggers and global indexes.
  void BeginOuterStatement() { outer_statement_number_ = ++statement_number_; }
  Task<Status> RollBackOuterStatement(Cancellation* cancellation);

  // Makes the READ see this transaction's writes to its shard: with a snapshot, only those before
  // BeginStatement().
  void AttachRead(rpc::Request& request) const;
  // Adds the WRITE to this transaction. Pass its finished call to RecordWrite(): a write that is
  // abandoned, or whose outcome is unknown, makes the transaction fail.
  Status AttachWrite(rpc::Request& request);
  void RecordWrite(ShardCall& call);
  uint32_t GetWriteCount(ShardId shard_id) const;
  // Whether it has written the table, and only under locks of rows or keys.
  bool HasOnlyNarrowWrites(TableId table_id) const;
  // Fixes the deciding shard, which must have a write, so that other shards' last writes can
  // prepare.
  void SetDecidingShard(ShardId shard_id);
  // Returns the shard that Commit() sends the decision to, or zero if none has a write.
  ShardId ChooseDecidingShard() const;

  // The violations of deferred foreign keys that writes have reported, and that the caller must
  // check again before Commit().
  struct PendingCheck {
    ShardId shard_id = 0;
    uint32_t write_count = 0;  // Of the shard, up to the write that reported it.
    rpc::DeferredCheck check;
  };
  const std::vector<PendingCheck>& pending_checks() const { return pending_checks_; }
  // The shards with rpc::Response::has_deferred_locks, which the caller must lock before Commit().
  std::vector<ShardId> ListShardsWithDeferredLocks() const;
  bool HasDeferredWork() const;  // Either of the above.
  // Removes those that are due at the end of the statement: see is_statement_batch in data.proto.
  std::vector<PendingCheck> TakeStatementChecks();
  // Removes and returns those of the writes since BeginStatement().
  std::vector<rpc::KeyEvent> TakeKeyEvents() { return std::exchange(key_events_, {}); }
  // The responses' captured rows form a stack, since statements nest. Undone writes have none.
  size_t GetCaptureCount() const { return captured_rows_.size(); }
  // Removes all but the first `kept_count`, and appends them to `*rows` unless that is null. Fails
  // with 53200.
  Status TakeCapturedRows(size_t kept_count, std::string* rows);

  // Aborts the transaction on these shards alone, which releases their locks. Requires that no
  // savepoint includes a write to them.
  Task<Status> AbortParticipants(std::vector<ShardId> shard_ids, Cancellation* cancellation);

  // Destroys `transaction`. The result is ready once its shards have answered the abort.
  static Future<> Abort(std::unique_ptr<ShardTransaction> transaction);

  // Runs a write whose caller may stop waiting for it. RollBackTo awaits its outcome.
  void SpawnWrite(Task<> write) { spawned_writes_.Spawn(std::move(write)); }

  Savepoint CreateSavepoint() const;
  // Unless it `keeps_locks`, it releases the shards that had no write at `savepoint`.
  Task<Status> RollBackTo(const Savepoint& savepoint, Cancellation* cancellation,
                          bool keeps_locks = false);

  // Makes Commit() validate `read_set`, unless that is null or the transaction has only locked
  // rows.
  void RequireValidation(std::shared_ptr<const ReadSet> read_set);

  // Returns once every participant has committed durably, or with 08007 if that is unknown. Any
  // other error means that none ever will. The protocol continues in the background if the task is
  // destroyed, or if `cancellation` ends the wait.
  static Task<Status> Commit(std::unique_ptr<ShardTransaction> transaction,
                             Cancellation* cancellation);

  // Fails with 40001 if a shard that it has written was split. That has lost the writes, and its
  // children would answer reads without them.
  Status CheckShardsAreRouted(const metadata::Snapshot& snapshot);

 private:
  struct Participant {
    uint32_t write_count = 0;
    uint64_t size_bytes = 0;
    bool was_contacted = false;  // A recorded write was sent.
    bool has_pending_write = false;
    bool is_prepared = false;  // By its last write.
    bool has_deferred_locks = false;
    // The last statement that wrote the shard, and `write_count` before it.
    uint64_t statement_number = 0;
    uint32_t earlier_write_count = 0;
    uint32_t outer_write_count = 0;  // Before the outer statement of that one.
  };
  struct CommitState;

  static Task<> RunCommit(std::unique_ptr<ShardTransaction> transaction,
                          std::shared_ptr<CommitState> state);
  // Prepares the shards of `prepared` and commits the deciding shard. Leaves in `participants_`
  // only the shards that must be aborted.
  Task<Status> Decide(ShardId deciding_shard_id, Savepoint prepared, Cancellation* cancellation);
  Task<Status> SendCommit(const rpc::Request& request, const CallOptions& options);
  Status CheckIntact() const;
  uint32_t CountWritesBeforeStatement(const Participant& participant) const;
  uint32_t CountWritesBeforeOuterStatement(const Participant& participant) const;
  rpc::Request MakeRequest(rpc::Operation operation) const;
  void AbortInBackground(Savepoint shards);
  void SendKeepAlives();
  void DropUndoneChecks();
  void DropChecks(absl::FunctionRef<bool(const PendingCheck&)> is_dropped);

  ShardClient& client_;
  TaskScope& background_tasks_;
  rpc::TransactionId id_;
  ShardId fixed_deciding_shard_id_ = 0;
  std::map<ShardId, Participant> participants_;
  std::map<TableId, bool> written_tables_;  // True if a write has asked for a whole shard.
  std::vector<PendingCheck> pending_checks_;
  size_t pending_check_bytes_ = 0;
  MemoryAccount check_memory_;  // It lags by the writes in flight, whose answers cannot be refused.
  struct CapturedRows {
    ShardId shard_id = 0;
    uint32_t write_count = 0;
    std::string rows;
  };
  std::vector<CapturedRows> captured_rows_;
  int64_t captured_bytes_ = 0;
  MemoryAccount captured_memory_;
  std::vector<rpc::KeyEvent> key_events_;
  std::shared_ptr<const ReadSet> read_set_;  // May be null.
  size_t pending_write_count_ = 0;
  uint64_t statement_number_ = 0;
  uint64_t outer_statement_number_ = 0;
  rpc::Timestamp commit_timestamp_;                       // Set by Decide().
  const Cancellation* statement_cancellation_ = nullptr;  // See CallOptions. Set by Commit().
  // Why the transaction cannot continue, even from a savepoint.
  uint64_t session_id_ = 0;  // The coordinator's, at the first write that is not rolled back.
  Status failure_;

  rpc::TransactionReference::Activity activity_ = rpc::TransactionReference::BUSY;
  bool was_busy_ = true;  // At any time since the last keep-alive.
  uint64_t routed_catalog_version_ = 0;
  // Its COMMIT is unanswered. It has left `participants_`, but still needs keep-alives.
  ShardId committing_shard_id_ = 0;
  std::optional<Promise<>> abort_promise_;  // Set by Abort().
  bool keeps_statement_locks_ = false;
  Timer keep_alive_timer_;
  TaskScope spawned_writes_;
};

}  // namespace kintsugi::coordinator
