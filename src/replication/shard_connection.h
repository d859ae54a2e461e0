#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "common/function.h"
#include "replication/host.h"
#include "replication/shard_state.h"
#include "storage/shard_file.h"

namespace kintsugi::replication {

// Who has a placement's SQLite connection. Every other owner takes it from kEventLoop, and returns
// it there. src/shard/README.md says what may run under each.
enum class ConnectionOwner {
  kEventLoop,
  kEntryWriter,  // The connection holds the changes of an entry that is only partly logged.
  // Background jobs:
  kStatementBatch,
  kLongStatement,
  kStoreJob,  // Load, replay, commit, revert or erasure. It owns the state and the file too.
};

// A placement's file and replicated state, and who may use them: the event loop, or one background
// job while is_busy(). A job that ends schedules a poll of the placement.
class ShardConnection {
 public:
  // Shared with background jobs.
  struct Core {
    Core(std::shared_ptr<storage::ShardDirectory> directory, ShardId shard_id)
        : file(std::move(directory), shard_id) {}
    // Closes the connection, runs `change`, and reads the state of the file's last commit.
    Status Reload(Function<Status(storage::ShardFile&)> change);
    // Opens the connection. Fails with XX001 if the file was removed or replaced while closed.
    Status Reopen(Lsn expected_lsn);
    Status Commit();

    storage::ShardFile file;
    ShardState state;
    std::atomic<int64_t> last_row_id = 0;
  };

  ShardConnection(Host& host, std::shared_ptr<storage::ShardDirectory> directory, ShardId shard_id)
      : host_(host),
        directory_(std::move(directory)),
        shard_id_(shard_id),
        core_(std::make_shared<Core>(directory_, shard_id)) {}

  storage::ShardDirectory& directory() const { return *directory_; }
  Core& core() const { return *core_; }
  // For background work that needs no connection. It keeps the file alive.
  std::shared_ptr<storage::ShardFile> ShareFile() const { return {core_, &core_->file}; }

  ConnectionOwner owner() const { return owner_; }
  // Whether a background job has the connection.
  bool is_busy() const { return owner_ > ConnectionOwner::kEntryWriter; }
  // Jobs call these by themselves.
  void Acquire(ConnectionOwner owner);
  void Release(ConnectionOwner owner);
  // That of the state, or of the state before the job that owns it.
  uint64_t GetSchemaVersion() const {
    return owner_ == ConnectionOwner::kStoreJob ? schema_version_before_job_
                                                : core_->state.schema_version();
  }

  // Unbounded work needs a group for EventLoop::RunLongJob().
  void RunJob(Function<Status(Core&)> work, Function<void(Status)> done,
              ConnectionOwner owner = ConnectionOwner::kStoreJob,
              std::optional<uint64_t> long_job_group_id = {}, bool is_short = false);
  // Runs Core::Reload. It stays busy while the file waits for a descriptor after `change`.
  void RunReloadJob(Function<Status(storage::ShardFile&)> change, Function<void(Status)> done);

  bool is_open() const { return is_open_; }
  // Runs Core::Reopen. A shortage of descriptors or memory skips `done`.
  void StartOpen(Lsn expected_lsn, Function<void(Status)> done);
  // Call it before a job that runs Core::Reload.
  void MarkClosed() { is_open_ = false; }
  void MarkUsed() {
    was_used_ = true;
    first_use_deadline_us_ = 0;
  }
  // Closes it unless it is in use, or was used since the last call. Requires is_open().
  bool TryClose(bool has_uncommitted_entries);

  // Returns whether `status` is a shortage of descriptors, which is no fault. The placement is then
  // polled again after a delay.
  bool PostponeOpen(const Status& status);
  bool is_open_postponed() const { return is_open_postponed_; }
  // Whether some shard of the worker has just failed to open its file for lack of a descriptor, or
  // waits for memory.
  bool IsShortOfDescriptors() const;
  // Returns true once for every few seconds in which this shard and all that wait have failed.
  bool TakeOpenTimeout();

 private:
  // Postpones the opening until the worker has closed another shard.
  void WaitForMemory(bool keeps_position);

  Host& host_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  const ShardId shard_id_;
  const std::shared_ptr<Core> core_;
  ConnectionOwner owner_ = ConnectionOwner::kEventLoop;
  uint64_t schema_version_before_job_ = 0;

  bool is_open_ = false;
  bool was_used_ = false;
  int64_t first_use_deadline_us_ = 0;  // Until then, a new and unused connection stays open.

  int open_retry_count_ = 0;
  uint64_t seen_successful_retry_count_ = 0;
  bool is_open_postponed_ = false;
  bool was_resumed_ = false;  // Its wait for memory has ended, so it passes the other waiters.
  Function<void(Status)> postponed_reload_done_;
  Timer open_timer_{host_.loop()};
  Lifetime lifetime_;
};

}  // namespace kintsugi::replication
