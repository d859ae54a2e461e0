// Gets a last placement past a log that it cannot replay.
#include "common/log.h"
#include "replication/shard_store.h"

namespace kintsugi::replication {
namespace {

constexpr int64_t kRetryIntervalUs = kMicrosecondsPerSecond;

Status CheckpointFile(storage::ShardFile& file) { return file.Checkpoint(); }

}  // namespace

bool ShardStore::Salvage(Epoch epoch) {
  if (salvaged_epoch_ == epoch) return true;
  if (is_busy() || checkpointer_.is_running() ||
      host_.GetRunningTimeUs() < salvage_retry_time_us_) {
    return false;
  }
  if (!std::exchange(is_salvaging_, true)) {
    health_.ClearFailedLsn();
    skipped_lsn_ = 0;
  }
  if (!health_.fault().ok()) {
    const Lsn failed_lsn = health_.failed_lsn();
    const bool is_caused_by_entry =
        failed_lsn != 0 && !health_.HasTransientFault() && !core().file.NeedsPageRecovery();
    if (is_caused_by_entry && std::exchange(skipped_lsn_, failed_lsn) == failed_lsn) {
      LOG_ERROR("discarding the end of a log", "shard_id", shard_id_, "first_lsn", failed_lsn,
                "last_lsn", last_lsn(), "reason", health_.fault().ToString());
      ReplaceFile(
          CheckpointFile, [](const Status& /*status*/) {}, failed_lsn - 1);
      return false;
    }
    if (is_caused_by_entry) {
      LOG_ERROR("skipping a log entry", "shard_id", shard_id_, "lsn", failed_lsn, "reason",
                health_.fault().ToString());
    }
    health_.ClearFailedLsn();
    ClearFault();
  } else if (log_.last_epoch() != epoch && !needs_revert_) {
    // No other placement has this entry, and it is discarded too. So none continues from its own
    // file, which may hold the effect of a skipped entry.
    rpc::LogEntry entry;
    entry.set_epoch(epoch);
    log_.Append(epoch, entry.SerializeAsString());
  } else if (!is_state_current()) {
    Replay(last_lsn(), last_lsn());
  } else if (file_lsn_ < applied_lsn_) {
    Commit();
  } else {
    ReplaceFile(CheckpointFile, [this, epoch](const Status& status) {
      if (status.ok()) {
        salvaged_epoch_ = epoch;
      } else {
        salvage_retry_time_us_ = host_.GetRunningTimeUs() + kRetryIntervalUs;
      }
    });
  }
  return false;
}

}  // namespace kintsugi::replication
