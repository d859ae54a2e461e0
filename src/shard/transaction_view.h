#pragma once

#include <memory>
#include <span>

#include "common/memory_account.h"
#include "replication/replay.h"
#include "shard/replication_names.h"

namespace kintsugi::shard {

// A shard as one open transaction sees it, on a private connection that lasts for many statements.
// The entries that others log later are applied over the transaction's writes, with which its locks
// make them commute. Its last few writes lie under a savepoint, so that they are cheap to undo.
//
// One thread may use it at a time. Methods that return a Status block, and a failure makes the view
// unusable. That is no proof of damage.
class TransactionView {
 public:
  // `image` has the entries up to `file_lsn`.
  TransactionView(ShardId shard_id, std::shared_ptr<const storage::ShardSnapshot> image,
                  Lsn file_lsn)
      : shard_id_(shard_id), image_(std::move(image)), applied_lsn_(file_lsn) {}

  Lsn applied_lsn() const { return applied_lsn_; }
  // The highest timestamp of those entries. Requires an earlier ApplyEntries().
  LogicalTime max_timestamp() const { return state_.max_timestamp(); }
  // How many of the transaction's statements it has.
  size_t write_count() const { return write_count_; }
  // Whether the next blocking call must undo a long statement.
  bool NeedsLongUndo() const { return is_savepoint_stale_ && IsSavepointLong(); }

  // Notes that only the first `write_count` statements remain. Returns false if the others cannot
  // be undone.
  bool TruncateWrites(size_t write_count);
  // Applies those of `records` that are at most `last_lsn`. They must follow applied_lsn().
  Status ApplyEntries(std::span<const storage::LogRecord> records, Lsn last_lsn);
  // Applies the statements that it lacks. Requires an earlier ApplyEntries().
  Status ApplyWrites(const StatementList& writes);
  // Requires that ApplyWrites() precedes it. Its changes are undone unless KeepWrite() follows.
  storage::ExecuteResult Execute(const rpc::Statement& statement,
                                 const storage::ExecuteOptions& options);
  // Notes that the last Execute() has become the transaction's statements up to `write_count`.
  void KeepWrite(size_t write_count);

 private:
  Status Open();
  Status ApplyEntry(const storage::LogRecord& record);
  Status ReplayWrites(const StatementList& writes, size_t end_index);
  bool IsSavepointLong() const;
  // Releases the savepoint if its writes are valid and slow to repeat, and else rolls it back.
  Status EndSavepoint();

  const ShardId shard_id_;
  const std::shared_ptr<const storage::ShardSnapshot> image_;
  Lsn applied_lsn_;
  ShardState state_;
  NodeMemoryCharge schema_memory_;
  std::unique_ptr<storage::Database> database_;
  size_t write_count_ = 0;
  size_t released_write_count_ = 0;  // Those outside the savepoint.
  bool has_savepoint_ = false;
  bool is_savepoint_stale_ = false;  // It has a write that the transaction lacks.
  int64_t savepoint_work_ = 0;       // See WorkMeter.
  bool has_applied_writes_ = false;
};

}  // namespace kintsugi::shard
