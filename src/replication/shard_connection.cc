#include "replication/shard_connection.h"

namespace kintsugi::replication {
namespace {

// Work that asked for a connection may wait for admission before it asks again.
constexpr int64_t kFirstUseTimeoutUs = 2 * kMicrosecondsPerSecond;
// While the process has no free descriptor. The waiting request may hold the others itself.
constexpr int kMaxOpenRetryCount = 50;
constexpr int64_t kOpenRetryIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kDescriptorShortageDurationUs = 3 * kOpenRetryIntervalUs;

}  // namespace

Status ShardConnection::Core::Reload(Function<Status(storage::ShardFile&)> change) {
  file.Close();
  state = ShardState();
  if (change) RETURN_IF_ERROR(change(file));
  RETURN_IF_ERROR(file.Open());
  Result<ShardState> parsed = ShardState::Parse(file.state());
  const Status status =
      parsed.ok() ? parsed->ReadPreparedTables(file.database(), file.pool()) : parsed.status();
  file.Close();
  RETURN_IF_ERROR(status);
  state = *std::move(parsed);
  return {};
}

Status ShardConnection::Core::Reopen(Lsn expected_lsn) {
  RETURN_IF_ERROR(file.Open());
  ASSIGN_OR_RETURN(const ShardState stored, ShardState::Parse(file.state()));
  if (stored.applied_lsn() == expected_lsn) return {};
  return MakeError(sqlstate::kDataCorrupted, "the file of shard {} ends at LSN {}, expected {}",
                   file.shard_id(), stored.applied_lsn(), expected_lsn);
}

Status ShardConnection::Core::Commit() {
  RETURN_IF_ERROR(state.WritePreparedTables(file.database()));
  ASSIGN_OR_RETURN(std::string record, state.Serialize());
  return file.Commit(std::move(record));
}

void ShardConnection::Acquire(ConnectionOwner owner) {
  KINTSUGI_CHECK(owner_ == ConnectionOwner::kEventLoop);
  owner_ = owner;
  schema_version_before_job_ = core_->state.schema_version();
}

void ShardConnection::Release(ConnectionOwner owner) {
  KINTSUGI_CHECK(owner_ == owner);
  owner_ = ConnectionOwner::kEventLoop;
}

void ShardConnection::RunJob(Function<Status(Core&)> work, Function<void(Status)> done,
                             ConnectionOwner owner, std::optional<uint64_t> long_job_group_id,
                             bool is_short) {
  Acquire(owner);
  auto status = std::make_shared<Status>();
  auto run = [core = core_, status, work = std::move(work)]() mutable { *status = work(*core); };
  auto finish = lifetime_.Guard([this, owner, status, done = std::move(done)]() mutable {
    Release(owner);
    host_.SchedulePoll(shard_id_);
    done(*status);
  });
  if (long_job_group_id) {
    return host_.loop().RunLongJob(*long_job_group_id, std::move(run), std::move(finish));
  }
  // Followers' replay can occupy every thread of Lane::kGeneral on an overloaded worker.
  const Lane lane =
      is_short || owner != ConnectionOwner::kStoreJob ? Lane::kStatements : Lane::kGeneral;
  host_.loop().RunInBackground(lane, std::move(run), std::move(finish));
}

void ShardConnection::RunReloadJob(Function<Status(storage::ShardFile&)> change,
                                   Function<void(Status)> done) {
  auto change_status = std::make_shared<Status>();
  auto reload = [change_status, change = std::move(change)](Core& core) mutable {
    return core.Reload([&](storage::ShardFile& file) {
      if (change) *change_status = change(file);
      return *change_status;
    });
  };
  RunJob(std::move(reload),
         [this, change_status, done = std::move(done)](const Status& status) mutable {
           if (!change_status->ok() || !PostponeOpen(status)) return done(status);
           Acquire(ConnectionOwner::kStoreJob);
           postponed_reload_done_ = std::move(done);
         });
}

void ShardConnection::StartOpen(Lsn expected_lsn, Function<void(Status)> done) {
  const bool was_resumed = std::exchange(was_resumed_, false);
  if (!was_resumed && !directory_->descriptor_shortage().memory_waiters.empty()) {
    return WaitForMemory(/*keeps_position=*/false);
  }
  const auto is_reserved = std::make_shared<bool>();
  auto open = [expected_lsn, is_reserved, directory = directory_](Core& core) {
    *is_reserved = directory->ReserveOpenShard();
    return *is_reserved ? core.Reopen(expected_lsn) : Status();
  };
  RunJob(std::move(open),
         [this, is_reserved, was_resumed, done = std::move(done)](const Status& status) mutable {
           if (!*is_reserved) return WaitForMemory(/*keeps_position=*/was_resumed);
           if (PostponeOpen(status)) return;
           if (status.ok()) {
             is_open_ = true;
             first_use_deadline_us_ = host_.GetRunningTimeUs() + kFirstUseTimeoutUs;
           }
           done(status);
         });
}

void ShardConnection::WaitForMemory(bool keeps_position) {
  is_open_postponed_ = true;
  auto& waiters = directory_->descriptor_shortage().memory_waiters;
  waiters.emplace(keeps_position ? waiters.begin() : waiters.end(), lifetime_.Guard([this] {
    is_open_postponed_ = false;
    was_resumed_ = true;
    host_.SchedulePoll(shard_id_);
  }));
}

bool ShardConnection::TryClose(bool has_uncommitted_entries) {
  if (host_.GetRunningTimeUs() < first_use_deadline_us_) return false;
  if (std::exchange(was_used_, false) || is_busy() || has_uncommitted_entries) return false;
  core_->file.Close();
  is_open_ = false;
  return true;
}

bool ShardConnection::PostponeOpen(const Status& status) {
  auto& shortage = directory_->descriptor_shortage();
  if (!status.HasCode(sqlstate::kInsufficientResources)) {
    if (std::exchange(open_retry_count_, 0) != 0) ++shortage.successful_retry_count;
    return false;
  }
  // While other shards get descriptors, this one waits for its turn.
  const uint64_t count = shortage.successful_retry_count;
  if (std::exchange(seen_successful_retry_count_, count) != count) open_retry_count_ = 0;
  ++open_retry_count_;
  shortage.end_time_us = host_.GetRunningTimeUs() + kDescriptorShortageDurationUs;
  is_open_postponed_ = true;
  open_timer_.Start(kOpenRetryIntervalUs, [this] {
    is_open_postponed_ = false;
    if (!postponed_reload_done_) return host_.SchedulePoll(shard_id_);
    Release(ConnectionOwner::kStoreJob);
    RunReloadJob({}, std::exchange(postponed_reload_done_, {}));
  });
  return true;
}

bool ShardConnection::IsShortOfDescriptors() const {
  const auto& shortage = directory_->descriptor_shortage();
  return host_.GetRunningTimeUs() < shortage.end_time_us || !shortage.memory_waiters.empty();
}

bool ShardConnection::TakeOpenTimeout() {
  if (open_retry_count_ < kMaxOpenRetryCount) return false;
  open_retry_count_ = 0;
  return true;
}

}  // namespace kintsugi::replication
