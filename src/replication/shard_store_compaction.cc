// A compaction pauses its shard, so it runs in rounds of bounded work. Where a round alone is too
// much, it waits until the shard is idle or the disk is short of space.

#include "common/work_meter.h"
#include "replication/shard_store.h"

namespace kintsugi::replication {
namespace {

constexpr int64_t kRoundIntervalUs = 20 * kMicrosecondsPerMillisecond;
constexpr int64_t kMinIdleTimeUs = 5 * kMicrosecondsPerSecond;

}  // namespace

void ShardStore::StartCompaction(bool is_bounded) {
  KINTSUGI_CHECK(applied_lsn_ == file_lsn_);
  due_compaction_ = DueCompaction::kNone;
  compaction_timer_.Cancel();
  is_bounded &= !pool()->disk_budget().IsUnderPressure();
  auto outcome = std::make_shared<Result<bool>>(true);
  auto work = [is_bounded, outcome](Core& core) {
    if (!is_bounded) return core.file.Compact();
    *outcome = core.file.RunCompactionRound();
    return outcome->status();
  };
  RunJob(work, [this, outcome](const Status& status) {
    if (status.HasCode(kWorkBudgetExceededCode)) return ScheduleCompaction(/*is_bounded=*/false);
    if (!status.ok()) return ReportFault(status);
    host_.NoteCommit(shard_id_);
    if (!**outcome) ScheduleCompaction(/*is_bounded=*/true);
  });
}

void ShardStore::ScheduleCompaction(bool is_bounded) {
  is_idle_ = true;
  compaction_timer_.Start(is_bounded ? kRoundIntervalUs : kMinIdleTimeUs, [this, is_bounded] {
    if (!is_bounded && !is_idle_) return ScheduleCompaction(is_bounded);
    due_compaction_ = is_bounded ? DueCompaction::kBounded : DueCompaction::kUnbounded;
    host_.SchedulePoll(shard_id_);
  });
}

}  // namespace kintsugi::replication
