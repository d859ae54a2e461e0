#pragma once

#include "common/function.h"
#include "replication/shard_connection.h"
#include "replication/shard_log.h"

namespace kintsugi::replication {

// Makes the commits of a placement's file durable in background steps, and then lets the log drop
// their entries. It needs no connection. worker::CheckpointScheduler decides when a step runs.
class Checkpointer {
 public:
  // `file_lsn` is the owner's variable for the file's last commit.
  Checkpointer(Host& host, const ShardConnection& connection, ShardLog& log, const Lsn& file_lsn,
               Function<void(Status)> on_fault)
      : host_(host),
        connection_(connection),
        log_(log),
        file_lsn_(file_lsn),
        on_fault_(std::move(on_fault)) {}

  // Whether a step is running.
  bool is_running() const { return is_running_; }
  // The commits that are not durable in the file.
  struct Backlog {
    bool IsEmpty() const {
      return entry_count == 0 && size_bytes == 0 && file_excess != storage::FileExcess::kReleasable;
    }

    uint64_t entry_count;
    uint64_t size_bytes;
    int64_t first_commit_time_us;
    int64_t last_commit_time_us;
    bool holds_descriptor;  // The connection is closed, but the file stays open for these commits.
    storage::FileExcess file_excess;
    storage::EvictionSizes eviction;
  };
  Backlog GetBacklog() const;
  // Begins or continues to make them durable, by about `size_bytes` in the background. After the
  // last step the log may drop their entries. `done` also runs if this is destroyed.
  void RunStep(int64_t size_bytes, Function<void(bool is_finished)> done);
  // Runs PageStore::EvictPages in the background. `done` also runs if this is destroyed.
  void EvictPages(Function<void(uint64_t size_bytes)> done);
  // Runs one step of ShardFile::BackfillChecksums. `done` also runs if this is destroyed.
  void BackfillChecksums(Function<void(Status)> done);

  // Call it before `file_lsn` rises.
  void NoteCommit();
  // Forgets the unfinished checkpoint, because the file is replaced.
  void Abandon();

 private:
  // Returns whether the checkpoint has ended.
  bool FinishStep(const Result<bool>& is_finished);

  Host& host_;
  const ShardConnection& connection_;
  ShardLog& log_;
  const Lsn& file_lsn_;
  Function<void(Status)> on_fault_;

  bool is_running_ = false;
  Lsn checkpointing_lsn_ = 0;  // What the unfinished checkpoint covers, or zero.
  int64_t first_commit_time_us_ = 0;
  int64_t last_commit_time_us_ = 0;
  Lifetime lifetime_;
  Lifetime checkpoint_lifetime_;
};

}  // namespace kintsugi::replication
