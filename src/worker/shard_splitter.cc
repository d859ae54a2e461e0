#include "worker/shard_splitter.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "io/long_job_group.h"
#include "replication/paced_job.h"

namespace kintsugi::worker {
namespace {

// The parent's writes may wait for one such batch.
const ShrinkableLimit<uint64_t> kReplayBatchBytes("split.replay_batch_bytes", 64 << 10, 256);
constexpr int64_t kMaxThrottleUs = 20 * kMicrosecondsPerMillisecond;
// Routing and importing this many entries takes a few milliseconds.
const ShrinkableLimit<uint64_t> kMaxCutoverBacklog("split.max_cutover_backlog", 128, 4);
// A mass write takes few entries, and the cutover waits until the children have it. But the writes
// of open transactions cannot be held, so it goes ahead once they have logged this many.
constexpr int kMaxUnheldEntryCount = 3;

}  // namespace

ShardSplitter::ShardSplitter(replication::Host& host, shard::Placement& parent,
                             PlacementFinder find_placement, ImportHandler& on_import)
    : host_(host),
      parent_(parent),
      find_placement_(std::move(find_placement)),
      on_import_(on_import) {}

ShardSplitter::~ShardSplitter() {
  if (stop_time_us_) {
    LOG_INFO("the cutover of a split ended", "shard_id", store_.shard_id(), "wait_us",
             host_.loop().GetMonotonicTimeUs() - *stop_time_us_);
  }
  if (parent_.leader() != nullptr) ReleaseWrites();
  if (!router_) return;
  router_->Cancel();
  // Freeing the private connection's pages takes too long for the event loop.
  host_.loop().RunInBackground(
      Lane::kBulk, [router = std::move(router_)]() mutable { router.reset(); }, [] {});
}

void ShardSplitter::Poll() {
  if (parent_.leader() == nullptr) return;
  shard::Leader& leader = *parent_.leader();
  if (parent_.protocol().has_proposed() || parent_.IsHandingOver()) return ReleaseWrites();
  FindChildren();
  if (children_.empty()) return ReleaseWrites();
  if (const Status status = CheckHealth(); !status.ok()) return ProposeOutcome(status);
  if (!PinParent()) return;

  const auto is_importing = [](shard::Leader* child) { return child->split().has_work(); };
  if (std::ranges::none_of(children_, is_importing)) {
    imported_lsn_ = imports_.empty() ? routed_lsn_ : started_lsn_;
    started_lsn_ = routed_lsn_;
    has_imported_copy_ = has_started_last_copy_ || (has_copied_ && imports_.empty());
    has_started_last_copy_ = has_copied_;
    for (size_t index = 0; shard::RowImport & import : std::exchange(imports_, {})) {
      if (import.change_count != 0) {
        ++import_counts_[index];
        children_[index]->split().StartImport(order_.schema_version(), std::move(import));
      }
      ++index;
    }
  }
  const bool may_start_job = router_ && !is_job_running_ && imports_.empty();
  TrackLargeEntries();
  if (may_start_job && router_->is_copying()) return StartCopy();
  if (router_ && !has_copied_) return;

  const uint64_t backlog = store_.last_lsn() - imported_lsn_;
  const bool is_archived = ReportImports(backlog);
  const bool awaits_large_entry =
      !large_lsns_.empty() && unheld_entry_count_ < kMaxUnheldEntryCount;
  if (((backlog <= kMaxCutoverBacklog || awaits_large_entry) && is_archived) ||
      leader.holds_transactions())
    leader.DrainForSplit(imported_lsn_, awaits_large_entry);
  leader.split().HoldLongWrites(large_lsns_.size() > max_large_entry_count_ ||
                                (large_lsns_.empty() && is_archived && leader.is_drain_imminent()));
  if (leader.split().has_final_log() && !stop_time_us_)
    stop_time_us_ = host_.loop().GetMonotonicTimeUs();
  if (may_start_job) AdjustThrottle(store_.last_lsn() - routed_lsn_);
  if (is_throttling_ && host_.loop().GetMonotonicTimeUs() >= throttle_end_time_us_)
    SetThrottling(false);
  if (may_start_job && store_.applied_lsn() > routed_lsn_) return StartReplay();
  if (leader.split().has_final_log() &&
      (IsDurableEverywhere() || !KINTSUGI_SAFETY_RULE("split_awaits_children"))) {
    leader.split().Stop();
    ProposeOutcome({});
  }
}

void ShardSplitter::FindChildren() {
  children_.clear();
  for (int index = 0; index <= order_.boundaries_size(); ++index) {
    shard::Placement* child = find_placement_(order_.first_child_shard_id() + index);
    if (child == nullptr || child->leader() == nullptr) return children_.clear();
    children_.push_back(child->leader());
  }
}

// A split stops at twice min_free_disk_bytes, so that it makes no write fail.
Status ShardSplitter::CheckHealth() const {
  RETURN_IF_ERROR(failure_);
  RETURN_IF_ERROR(parent_.leader()->split().failure());
  for (size_t index = 0; index < children_.size(); ++index) {
    const shard::SplitParticipant& child = children_[index]->split();
    RETURN_IF_ERROR(child.failure());
    if (!child.has_work() && child.logged_import_count() != import_counts_[index]) {
      return MakeError(sqlstate::kSerializationFailure, "a child's placement had a fault");
    }
  }
  const int64_t reserve_bytes = host_.config().min_free_disk_bytes;
  if (std::min(store_.pool()->disk_budget().GetAvailableBytes(),
               parent_.leader()->replicator().GetFollowerAvailableDiskBytes()) >= reserve_bytes) {
    return {};
  }
  return MakeError(sqlstate::kDiskFull,
                   "it would leave a worker less than twice min_free_disk_bytes ({})",
                   reserve_bytes);
}

bool ShardSplitter::PinParent() {
  if (router_) return true;
  if (!store_.is_state_current()) return false;
  // A write logs the schema first, so the children of an unwritten shard need no file.
  if (store_.state().schema_version() == 0) {
    routed_lsn_ = store_.last_lsn();
    return true;
  }
  shard::Leader& leader = *parent_.leader();
  leader.CancelDrain();  // It may have been unwritten until now.
  routed_lsn_ = started_lsn_ = imported_lsn_ = 0;
  if (store_.state().schema_version() != order_.schema_version()) {
    leader.split().RequireSchemaVersion(order_.schema_version());
    return false;
  }
  if (!min_image_lsn_) min_image_lsn_ = store_.last_lsn();
  if (leader.TakeImage(*min_image_lsn_, routed_lsn_) == nullptr) return false;
  commit_ = store_.PinLastCommit();
  KINTSUGI_CHECK(commit_ != nullptr && commit_->file_lsn == routed_lsn_);
  router_ = std::make_shared<shard::RowRouter>(store_.shard_id(), order_, commit_->image);
  has_copied_ = !router_->is_copying();
  return true;
}

void ShardSplitter::StartCopy() {
  is_job_running_ = true;
  auto imports = std::make_shared<Result<Imports>>(Imports());
  auto run = [this, imports] {
    replication::RunPacedJob(
        host_, WorkClass::kMaintenance, long_job_group::kSplitCopy,
        [router = router_, imports] { *imports = router->CopyRows(); },
        lifetime_.Guard([this, imports] { FinishJob(std::move(*imports)); }));
  };
  host_.resources().Admit(WorkClass::kMaintenance, {.operation_count = 1, .size_bytes = 256 << 10},
                          lifetime_.Guard(std::move(run)));
}

void ShardSplitter::StartReplay() {
  is_job_running_ = true;
  struct Job {
    Lsn last_lsn;
    Result<Imports> imports = Imports();
  };
  auto job = std::make_shared<Job>(Job{store_.applied_lsn()});
  auto replay = [router = router_, job,
                 read = host_.log().PrepareRead(store_.shard_id(), routed_lsn_ + 1,
                                                kReplayBatchBytes)]() -> Result<Imports> {
    ASSIGN_OR_RETURN(std::vector<storage::LogRecord> records, read());
    std::erase_if(records, [&](const auto& record) { return record.lsn > job->last_lsn; });
    if (records.empty()) return MakeError(sqlstate::kSerializationFailure, "its log was trimmed");
    job->last_lsn = records.back().lsn;
    return router->ReplayEntries(records);
  };
  auto work = [job, replay = std::move(replay)] { job->imports = replay(); };
  auto done = lifetime_.Guard([this, job] {
    KINTSUGI_PROBE("split.entries_routed");
    routed_lsn_ = job->last_lsn;
    FinishJob(std::move(job->imports));
  });
  // Commits and followers' replay need the threads of Lane::kGeneral.
  if (last_large_lsn_ > routed_lsn_)
    return host_.loop().RunLongJob(long_job_group::kSplitRouting, std::move(work), std::move(done));
  host_.loop().RunInBackground(Lane::kGeneral, std::move(work), std::move(done));
}

void ShardSplitter::FinishJob(Result<Imports> imports) {
  is_job_running_ = false;
  failure_ = imports.status();
  if (imports.ok()) imports_ = *std::move(imports);
  has_copied_ = !router_->is_copying();
  host_.SchedulePoll(store_.shard_id());
}

// After the cutover, a lost child is restored from its own archive, and not from the parent's.
bool ShardSplitter::ReportImports(uint64_t backlog) {
  if (!router_) return true;
  has_caught_up_ |= has_imported_copy_ && backlog <= kMaxCutoverBacklog;
  if (!has_caught_up_) return false;
  bool is_archived = true;
  for (size_t index = 0; index < children_.size(); ++index) {
    is_archived &= on_import_(order_.first_child_shard_id() + index, imported_lsn_);
  }
  return is_archived;
}

// After each large entry, the next long write waits until the children have imported two. So the
// backlog shrinks however fast mass writes arrive, and none waits for all of it.
void ShardSplitter::TrackLargeEntries() {
  const shard::SplitParticipant& parent = parent_.leader()->split();
  const Lsn lsn = parent.GetLastLargeLsn();
  if (std::exchange(last_large_lsn_, lsn) != lsn && lsn > imported_lsn_) {
    if (parent.holds_long_writes()) ++unheld_entry_count_;
    max_large_entry_count_ = std::max<size_t>(large_lsns_.size(), 1) - 1;
    large_lsns_.push_back(lsn);
  }
  while (!large_lsns_.empty() && large_lsns_.front() <= imported_lsn_) large_lsns_.pop_front();
  if (large_lsns_.empty()) max_large_entry_count_ = 0;
}

void ShardSplitter::ReleaseWrites() {
  SetThrottling(false);
  parent_.leader()->split().HoldLongWrites(false);
}

// The parent's writes pause during each batch that follows one without a gain.
void ShardSplitter::AdjustThrottle(uint64_t backlog) {
  const bool has_gained = backlog < std::exchange(previous_backlog_, backlog);
  throttle_end_time_us_ = host_.loop().GetMonotonicTimeUs() + kMaxThrottleUs;
  SetThrottling(!has_gained && 2 * backlog > kMaxCutoverBacklog);
}

void ShardSplitter::SetThrottling(bool should_throttle) {
  parent_.leader()->set_throttled(should_throttle);
  if (std::exchange(is_throttling_, should_throttle) && !should_throttle)
    host_.SchedulePoll(store_.shard_id());
}

bool ShardSplitter::IsDurableEverywhere() const {
  return routed_lsn_ == store_.last_lsn() && imports_.empty() &&
         parent_.leader()->IsLogCommitted() &&
         std::ranges::all_of(children_, [](shard::Leader* child) {
           return !child->split().has_work() && child->IsLogCommitted();
         });
}

void ShardSplitter::ProposeOutcome(const Status& status) {
  KINTSUGI_PROBE("split.outcome_proposed");
  rpc::ShardProposal proposal =
      parent_.protocol().MakeProposal(parent_.members(), "its split ended");
  rpc::SplitOutcome& outcome = *proposal.mutable_split_outcome();
  outcome.set_first_child_shard_id(order_.first_child_shard_id());
  outcome.set_commit_time_us(host_.snapshots().commit_time_us());
  if (!status.ok()) {
    outcome.set_sqlstate(status.error().sqlstate);
    outcome.set_message(status.error().message);
  }
  parent_.Propose(std::move(proposal));
}

}  // namespace kintsugi::worker
