#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/memory_account.h"
#include "common/shard_lock.h"
#include "common/shrinkable_limit.h"
#include "common/status.h"
#include "coordinator/execution/call_group.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/execution/row_spool.h"
#include "coordinator/execution/shard_client.h"
#include "coordinator/execution/shard_transaction.h"
#include "io/task.h"
#include "rpc/operations.h"

namespace kintsugi::coordinator {

class ClusterSnapshot;

// Limit on an input that is sent whole to each shard.
inline constexpr uint64_t kMaxShardInputBytes = 256 << 20;
// A statement with more keys than this locks whole shards.
inline const ShrinkableLimit<size_t> kMaxLockedKeyCount("fan_out.max_locked_key_count", 10000, 2);

struct ShardTarget {
  ShardId shard_id = 0;
  absl::InlinedVector<uint64_t, 1> key_hashes;       // Empty for the whole shard.
  size_t partition = 0;                              // Of ShardStatement::partitioned_input.
  RowBatch keys{.column_count = 1};                  // For ShardStatement::key_input_index.
  std::optional<std::vector<ShardLock>> read_locks;  // See rpc::Request.
};

// Whether a write of `targets`, which is not empty, may send its statement with its lock requests.
bool HasFewKeyedTargets(std::span<const ShardTarget> targets);

// One SQLite statement for several shards.
struct ShardStatement {
  // Whether the statement needs only one request, which can then commit by itself.
  bool IsSingleRequest() const;
  // A small write travels with its lock requests, at the risk of being undone after a conflict.
  bool IsSmallWrite() const;
  // Whether some shard gets its input in more than one request.
  bool HasSeveralBatches() const;

  rpc::Statement statement;
  rpc::Write write;                  // The arguments that all its WRITEs share.
  std::vector<ShardTarget> targets;  // Sorted by shard id, without duplicates.
  // If not null, each target's partition replaces the statement's input of that index.
  const RowSpool* partitioned_input = nullptr;
  int partitioned_input_index = 0;
  // A large partition may be sent in several executions of the statement.
  bool splits_input = false;
  bool is_batched_upsert = false;  // See rpc::TransactionState.upsert_batch.
  // It is an INSERT or COPY whose rows do not depend on each other or on existing duplicates.
  bool only_adds_rows = false;
  // A write without results that travels with its lock requests whatever its size, and so waits for
  // its rows in shard order.
  bool waits_in_shard_order = false;
  bool skips_locked_rows = false;  // For a read.
  // The input that each target's `keys` replace.
  std::optional<int> key_input_index;
  const ClusterSnapshot* snapshot = nullptr;  // May be null.
  bool are_targets_locked = false;            // By an earlier FanOut::Lock().
  bool is_whole_transaction = false;          // No write precedes it, and only the commit follows.
  size_t column_count = 0;
  uint32_t lock_timeout_ms = 0;
  CallOptions call_options;
};

// A WRITE that failed, and the position of its first input row in the target's partition.
struct FailedWrite {
  rpc::Request request;
  uint64_t first_row_index = 0;
};

// Runs a ShardStatement with bounded concurrency, and streams its rows into a sink.
class FanOut {
 public:
  // `transaction` and `sink` may be null. A write without a transaction must be a single request.
  FanOut(ShardClient& client, const ShardStatement& statement, ShardTransaction* transaction,
         RowSink* sink);

  Task<Status> Read();
  // Returns the number of changed rows. Waits for locks only in shard order, so that two statements
  // do not deadlock. After an error, the transaction must be rolled back, at least to a savepoint.
  Task<Result<uint64_t>> Write();
  // Takes the locks as Write() does, without running the statement. Returns whether the locked rows
  // may differ from those of the statement's snapshot, if it has one.
  Task<Result<bool>> Lock();
  // The same without waiting. It also returns true after a conflict, and then has only some locks.
  Task<Result<bool>> TryLock();
  // The request whose error Write() returned, if any.
  std::optional<FailedWrite>& failed_write() { return failed_write_; }

 private:
  struct InputPosition {
    size_t next_batch_index = 0;
    uint64_t next_row_index = 0;
  };
  using Indexes = std::vector<size_t>;  // Into statement_.targets, ascending.

  // Runs the statement on every target.
  Task<Status> RunStatement(rpc::Operation operation);
  // Takes the locks of every target, and with `includes_statement` runs the statement too.
  Task<Status> LockTargets(bool includes_statement);
  // Sends one WRITE to each of `indexes`, and returns those that timed out if `is_attempt`.
  Task<Result<Indexes>> RequestLocks(Indexes indexes, bool includes_statement, bool is_attempt);
  // Releases what an attempt locked after its first conflict, or all of it if the attempt may have
  // prepared shards. Returns all that remains to lock.
  Task<Result<Indexes>> ReleaseLocksAfterConflict(Indexes attempted, Indexes conflicts);

  Task<Status> StartCall(CallGroup& group, size_t index, rpc::Operation operation,
                         bool includes_statement, uint32_t lock_timeout_ms);
  // Returns the target's next rows of the partitioned input.
  Task<Result<RowBatch>> ReadInput(size_t index);
  // Reads as many whole partitions as fit in one batch, so that thousands of small ones do not each
  // wait for a background thread.
  Task<Status> PrefetchInputs(size_t first_index);
  Status DeliverResponse(const rpc::Response& response);
  // Returns the call's status, and records a failure.
  Status CheckCall(ShardCall& call);
  size_t FindTarget(ShardId shard_id) const;
  bool HasMoreInput(size_t index) const;
  // The limits that bound the memory of requests, and of responses.
  // Returns how many requests may be in flight.
  Result<size_t> ReserveRequests(NodeMemoryCharge& charge) const;
  size_t GetResponseConcurrency() const;

  ShardClient& client_;
  const ShardStatement& statement_;
  ShardTransaction* const transaction_;
  RowSink* const sink_;

  // By target: the position in its partition, and the response of LockTargets(true).
  std::vector<InputPosition> input_positions_;
  std::vector<rpc::Response> held_responses_;
  std::map<size_t, RowBatch> prefetched_inputs_;  // By target.
  std::string serialized_read_;    // The statement of a read that is the same on every shard.
  ShardId deciding_shard_id_ = 0;  // Not zero while writes may also prepare their shards.
  uint64_t changed_row_count_ = 0;
  bool has_later_changes_ = false;
  size_t response_count_ = 0;
  size_t max_response_bytes_ = 0;
  uint64_t max_input_bytes_ = 0;  // Of the partitions that were sent in one piece.
  MemoryAccount memory_;          // For the largest of them.
  std::optional<FailedWrite> failed_write_;
};

}  // namespace kintsugi::coordinator
