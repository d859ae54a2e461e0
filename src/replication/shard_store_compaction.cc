// How a ShardStore returns space. It lists the pages of dropped trees on snapshots, frees them in
// one short job, and then compacts the file. A compaction pauses the shard, so it runs in rounds,
// which other work interrupts unless the disk is short of space.

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "io/long_job_group.h"
#include "replication/paced_job.h"
#include "replication/shard_store.h"
#include "storage/pages/tree_scan.h"

namespace kintsugi::replication {
namespace {

const ShrinkableLimit<uint64_t> kPagesPerScanStep("compaction.pages_per_scan_step", 256, 2);
const ShrinkableLimit<uint64_t> kMinMoveCount("compaction.moves_per_round", 1024, 2);
// Each round reads all interior pages, so rounds double while no work waits for them.
constexpr uint64_t kMaxMoveCount = 32768;
constexpr int64_t kMaxPauseUs = 20 * kMicrosecondsPerMillisecond;
// The interval doubles after each interrupted round.
constexpr int64_t kMinRoundIntervalUs = 20 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxRoundIntervalUs = 60 * kMicrosecondsPerSecond;

}  // namespace

struct ShardStore::Reclamation {
  explicit Reclamation(EventLoop& loop) : timer(loop) {}

  Timer timer;
  // Non-null from the start of a scan until its pages are freed. Its jobs share it.
  std::shared_ptr<std::unique_ptr<storage::TreeScan>> scan;
  // Non-null while a round runs.
  std::shared_ptr<std::atomic<bool>> is_round_cancelled;
  uint64_t move_count = kMinMoveCount;
  int64_t round_interval_us = kMinRoundIntervalUs;
  Lifetime lifetime;
};

void ShardStore::PlanReclamation() {
  const storage::ShardFile& file = core().file;
  const bool is_planned = reclamation_ && (reclamation_->scan || !file.has_dropped_trees());
  if (is_planned || !(file.has_dropped_trees() || file.needs_compaction())) return;
  EndReclamation();
  reclamation_ = std::make_shared<Reclamation>(host_.loop());
  if (!file.has_dropped_trees()) return ScheduleReclamationJob(/*delay_us=*/0);
  reclamation_->scan = std::make_shared<std::unique_ptr<storage::TreeScan>>();
  reclamation_->timer.Start(0, [this] { ScanDroppedTrees(); });
}

void ShardStore::EndReclamation() {
  reclamation_ = nullptr;
  is_reclamation_job_due_ = false;
}

void ShardStore::ScanDroppedTrees() {
  auto snapshot = CreateSnapshot();
  if (!snapshot) {
    return reclamation_->timer.Start(kMinRoundIntervalUs, [this] { ScanDroppedTrees(); });
  }
  auto status = std::make_shared<Status>();
  RunPacedJob(
      host_, WorkClass::kMaintenance, long_job_group::kTreeScan,
      [snapshot = std::move(snapshot), scan = reclamation_->scan, status] {
        *status = snapshot->ScanDroppedTrees(*scan, kPagesPerScanStep);
      },
      reclamation_->lifetime.Guard([this, status] {
        // The scan is not repeated, so a last placement goes on serving its other pages.
        if (!status->ok()) return ReportFault(*status);
        (*reclamation_->scan)->is_complete() ? ScheduleReclamationJob(/*delay_us=*/0)
                                             : ScanDroppedTrees();
      }));
}

void ShardStore::ScheduleReclamationJob(int64_t delay_us) {
  reclamation_->timer.Start(delay_us, [this] {
    is_reclamation_job_due_ = true;
    host_.SchedulePoll(shard_id_);
  });
}

void ShardStore::StartReclamationJob() {
  KINTSUGI_CHECK(applied_lsn_ == file_lsn_);
  is_reclamation_job_due_ = false;
  if (!reclamation_->scan) return StartCompactionRound();
  connection_.RunJob(
      [scan = reclamation_->scan](Core& core) { return core.file.FreeDroppedTrees(**scan); },
      [this](const Status& status) {
        EndReclamation();
        if (!status.ok()) return ReportFault(status);
        KINTSUGI_PROBE("placement.dropped_trees_freed");
        host_.NoteCommit(shard_id_);
        PlanReclamation();
      });
}

void ShardStore::StartCompactionRound() {
  reclamation_->is_round_cancelled = std::make_shared<std::atomic<bool>>();
  auto has_ended = std::make_shared<Result<bool>>(true);
  auto work = [is_urgent = pool()->disk_budget().IsUnderPressure(), has_ended,
               move_count = reclamation_->move_count,
               is_cancelled = reclamation_->is_round_cancelled](Core& core) {
    if (is_urgent) return core.file.Compact();
    *has_ended = core.file.RunCompactionRound(move_count, *is_cancelled);
    return has_ended->status();
  };
  connection_.RunJob(work, [this, has_ended](const Status& status) {
    Reclamation& reclamation = *reclamation_;
    const bool has_delayed_work =
        *std::exchange(reclamation.is_round_cancelled, nullptr) || reclamation.timer.is_pending();
    reclamation.move_count =
        has_delayed_work ? kMinMoveCount : std::min(2 * reclamation.move_count, kMaxMoveCount);
    if (status.HasCode(sqlstate::kQueryCanceled)) {
      reclamation.round_interval_us =
          std::min(2 * reclamation.round_interval_us, kMaxRoundIntervalUs);
      return ScheduleReclamationJob(reclamation.round_interval_us);
    }
    reclamation.round_interval_us = kMinRoundIntervalUs;
    status.ok() && !**has_ended ? ScheduleReclamationJob(kMinRoundIntervalUs) : EndReclamation();
    status.ok() ? host_.NoteCommit(shard_id_) : ReportFault(status);
  });
}

void ShardStore::NoteWaitingWork() {
  if (!reclamation_ || !reclamation_->is_round_cancelled || reclamation_->timer.is_pending())
    return;
  reclamation_->timer.Start(
      kMaxPauseUs, [is_cancelled = reclamation_->is_round_cancelled] { *is_cancelled = true; });
}

}  // namespace kintsugi::replication
