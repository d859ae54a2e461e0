#include "replication/checkpointer.h"

namespace kintsugi::replication {

Checkpointer::Backlog Checkpointer::GetBacklog() const {
  const storage::ShardFile& file = connection_.core().file;
  return {.entry_count = file_lsn_ - log_.checkpointed_lsn(),
          .size_bytes = file.GetUncheckpointedBytes(),
          .first_commit_time_us = first_commit_time_us_,
          .last_commit_time_us = last_commit_time_us_,
          .holds_descriptor = !connection_.is_open() && log_.checkpointed_lsn() != 0,
          .file_excess = file.GetFileExcess(),
          .eviction = file.GetEvictionSizes()};
}

void Checkpointer::RunStep(int64_t size_bytes, Function<void(bool is_finished)> done) {
  is_running_ = true;
  const bool is_first = checkpointing_lsn_ == 0;
  if (is_first) checkpointing_lsn_ = file_lsn_;
  auto is_finished = std::make_shared<Result<bool>>(false);
  auto finish_step = [this, is_finished, checkpoint = checkpoint_lifetime_.GetToken()] {
    is_running_ = false;
    host_.SchedulePoll(connection_.core().file.shard_id());
    return checkpoint.expired() || FinishStep(*is_finished);
  };
  host_.loop().RunInBackground(
      Lane::kBulk,
      [=, file = connection_.ShareFile()] {
        *is_finished = file->RunCheckpointStep(size_bytes, is_first);
      },
      [finish_step, owner = lifetime_.GetToken(), done = std::move(done)]() mutable {
        done(owner.expired() || finish_step());
      });
}

bool Checkpointer::FinishStep(const Result<bool>& is_finished) {
  if (is_finished.ok() && !*is_finished) return false;
  first_commit_time_us_ = host_.GetRunningTimeUs();
  if (is_finished.ok()) {
    log_.set_checkpointed_lsn(checkpointing_lsn_);
    log_.UpdateTrimLsn();
  } else if (!is_finished.status().HasCode(storage::kCheckpointPostponedCode) &&
             !is_finished.status().HasCode(sqlstate::kInsufficientResources)) {
    on_fault_(is_finished.status());
  }
  checkpointing_lsn_ = 0;
  return true;
}

void Checkpointer::EvictPages(Function<void(uint64_t size_bytes)> done) {
  auto size_bytes = std::make_shared<uint64_t>();
  host_.loop().RunInBackground(
      Lane::kBulk,
      [size_bytes, file = connection_.ShareFile()] { *size_bytes = file->EvictPages(); },
      [size_bytes, done = std::move(done)]() mutable { done(*size_bytes); });
}

void Checkpointer::BackfillChecksums(Function<void(Status)> done) {
  constexpr int64_t kStepSizeBytes = 1 << 20;
  auto status = std::make_shared<Status>();
  host_.resources().RunSlice(
      WorkClass::kMaintenance, {1, kStepSizeBytes},
      [status, file = connection_.ShareFile()] {
        *status = file->BackfillChecksums(kStepSizeBytes);
      },
      [status, done = std::move(done)]() mutable { done(*status); });
}

void Checkpointer::NoteCommit() {
  last_commit_time_us_ = host_.GetRunningTimeUs();
  if (log_.checkpointed_lsn() == file_lsn_) first_commit_time_us_ = last_commit_time_us_;
}

void Checkpointer::Abandon() {
  checkpoint_lifetime_.Reset();
  checkpointing_lsn_ = 0;
}

}  // namespace kintsugi::replication
