#include "worker/checkpoint_scheduler.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "common/shrinkable_limit.h"

namespace kintsugi::worker {
namespace {

// A checkpoint is due at these values, and runs at full speed at kOverdueFactor times them. That
// bounds the replay after a crash to a few seconds for each shard.
constexpr double kDueEntryCount = 250'000;
constexpr double kDueAgeUs = 300 * kMicrosecondsPerSecond;
constexpr double kOverdueFactor = 1.5;
// The same for the log's size, as a multiple of log_retention_bytes.
constexpr double kOverdueLogFactor = 1.1;
// Shards that were loaded together reach that age together. One poll takes one in this many
// changed shards for their age, so that hundreds of syncs do not compete with the log's.
constexpr size_t kAgedShardDivisor = 512;
// A shard that has gone quiet after large changes gains nothing by waiting.
const ShrinkableLimit<int64_t> kQuietDurationUs("checkpoint.quiet_duration_us",
                                                2 * kMicrosecondsPerSecond,
                                                100 * kMicrosecondsPerMillisecond);
const ShrinkableLimit<uint64_t> kMinQuietSizeBytes("checkpoint.min_quiet_size_bytes", 4 << 20, 1);
// Shares of the page pool: checkpoints aim for the first, start at the second, and run at full
// speed at the third.
constexpr double kLowPoolShare = 0.55;
constexpr double kHighPoolShare = 0.6;
constexpr double kOverduePoolShare = 0.8;
// The same for one shard's eviction file, whose current pages its checkpoint loads into the pool.
// Shards grow alike, so the range is wide: all of them must take their turn within it.
constexpr double kDueEvictionFileShare = 0.05;
constexpr double kOverdueEvictionFileShare = 0.35;
// Obsolete versions in that file take only disk space, so its size counts less.
constexpr uint64_t kEvictionFileSizeDivisor = 4;
// Each commit and eviction pays for comparing this many shards, however many have changes.
constexpr size_t kComparedShardsPerEvent = 64;
// On a nearly full disk, the log gives way to data.
constexpr int64_t kMinLogRetentionBytes = 1 << 20;
constexpr int64_t kAvailableBytesPerLogByte = 4;
// A relocation holds its records in memory. It writes at most a share of the log and of the free
// space, so that it frees more than it takes.
const ShrinkableLimit<uint64_t> kMaxRelocationBytes("checkpoint.max_relocation_bytes", 256 << 20,
                                                    256);
constexpr uint64_t kRelocationDivisor = 2;
// While writers wait for a trim. After the timeout they continue until the disk is full.
constexpr int64_t kAwaitedTrimIntervalUs = 10 * kMicrosecondsPerMillisecond;
constexpr int64_t kAwaitedTrimTimeoutUs = 5 * kMicrosecondsPerSecond;

}  // namespace

void CheckpointScheduler::NoteCommit(ShardId shard_id) {
  dirty_shards_[shard_id].reset();
  if (unevictable_shard_ids_.empty() || running_step_count_ == 0) RelievePool();
  ScheduleAwaitedTrim();
  RequestSteps();
}

void CheckpointScheduler::Poll() {
  directory_->partial_images().DiscardExpiredFiles(host_.GetRunningTimeUs());
  directory_->replaced_files().DiscardExpiredFiles(host_.GetRunningTimeUs());
  const int64_t retention_bytes = ChooseLogRetentionBytes();
  const bool needs_disk_space = directory_->pool()->disk_budget().IsUnderPressure();
  const std::vector<ShardId> pinning_shard_ids = TrimLog(retention_bytes);
  ScheduleAwaitedTrim();
  RelocateIdleRecords(pinning_shard_ids);
  due_shard_ids_.assign(pinning_shard_ids.begin(), pinning_shard_ids.end());
  comparison_credit_ = dirty_shards_.size();
  RelievePool();
  backlog_urgency_ = {};
  if (needs_disk_space || trim_timer_.is_pending()) backlog_urgency_.SetMaximum();
  if (!pinning_shard_ids.empty()) {
    backlog_urgency_.Raise(static_cast<double>(host_.log().GetActiveSizeBytes()) / retention_bytes,
                           1, kOverdueLogFactor);
  }
  const int64_t now_us = host_.GetRunningTimeUs();
  std::vector<std::pair<int64_t, ShardId>> aged_shards;
  std::pair<uint64_t, ShardId> largest_eviction_file;
  // A closed shard with changes holds its file and its checksum file.
  constexpr int64_t kDescriptorsPerShard = 2;
  int64_t descriptor_quota = host_.config().max_open_shard_count;
  absl::erase_if(dirty_shards_, [&](auto& entry) {
    auto& [shard_id, small_backlog_time_us] = entry;
    const replication::ShardStore* store = find_store_(shard_id);
    if (store == nullptr) return true;
    if (small_backlog_time_us && now_us - *small_backlog_time_us < kDueAgeUs && !needs_disk_space &&
        store->connection().is_open()) {
      return false;
    }
    small_backlog_time_us.reset();
    const replication::Checkpointer::Backlog backlog = store->checkpointer().GetBacklog();
    if (backlog.IsEmpty()) return backlog.file_excess == storage::FileExcess::kNone;
    const uint64_t eviction_bytes = std::max(
        backlog.eviction.evicted_bytes, backlog.eviction.file_bytes / kEvictionFileSizeDivisor);
    largest_eviction_file = std::max(largest_eviction_file, {eviction_bytes, shard_id});
    const bool frees_space =
        needs_disk_space || backlog.file_excess == storage::FileExcess::kReleasable;
    const bool is_quiet = backlog.size_bytes >= kMinQuietSizeBytes &&
                          now_us - backlog.last_commit_time_us >= kQuietDurationUs &&
                          (backlog.eviction.file_bytes == 0 || IsIdle());
    const bool exceeds_descriptors =
        backlog.holds_descriptor && (descriptor_quota -= kDescriptorsPerShard) < 0;
    const auto age_us = static_cast<double>(now_us - backlog.first_commit_time_us);
    backlog_urgency_.Raise(std::max(backlog.entry_count / kDueEntryCount, age_us / kDueAgeUs), 1,
                           kOverdueFactor);
    if (exceeds_descriptors) {
      // The checkpoints that create a file may fail until this one has run.
      backlog_urgency_.SetMaximum();
      due_shard_ids_.push_front(shard_id);
    } else if (is_quiet || frees_space || backlog.entry_count >= kDueEntryCount) {
      due_shard_ids_.push_back(shard_id);
    } else if (age_us >= kDueAgeUs) {
      aged_shards.emplace_back(backlog.first_commit_time_us, shard_id);
    } else if (backlog.size_bytes < kMinQuietSizeBytes && eviction_bytes == 0 &&
               backlog.file_excess == storage::FileExcess::kNone) {
      small_backlog_time_us = backlog.first_commit_time_us;
    }
    return false;
  });
  const double file_share =
      static_cast<double>(largest_eviction_file.first) / directory_->GetPoolLimitBytes();
  backlog_urgency_.Raise(file_share, kDueEvictionFileShare, kOverdueEvictionFileShare);
  if (file_share >= kDueEvictionFileShare) due_shard_ids_.push_back(largest_eviction_file.second);
  std::sort(aged_shards.begin(), aged_shards.end());
  aged_shards.resize(std::min(aged_shards.size(), 1 + dirty_shards_.size() / kAgedShardDivisor));
  for (const auto& [time_us, shard_id] : aged_shards) due_shard_ids_.push_back(shard_id);
  RequestSteps();
}

std::vector<ShardId> CheckpointScheduler::TrimLog(int64_t retention_bytes) {
  storage::DiskBudget& disk_budget = directory_->pool()->disk_budget();
  const uint64_t old_size_bytes = host_.log().GetActiveSizeBytes();
  host_.log().SetRetentionBytes(retention_bytes);
  std::vector<ShardId> pinning_shard_ids = host_.log().Trim();
  const uint64_t size_bytes = host_.log().GetActiveSizeBytes();
  disk_budget.SetLogExcessBytes(
      pinning_shard_ids.empty() ? 0 : static_cast<int64_t>(size_bytes) - retention_bytes);
  if (size_bytes < old_size_bytes) disk_budget.set_may_await_trim(true);
  return pinning_shard_ids;
}

void CheckpointScheduler::ScheduleAwaitedTrim() {
  if (trim_timer_.is_pending() || !directory_->pool()->disk_budget().ShouldAwaitTrim()) return;
  trim_timer_.Start(0, [this, deadline_us = host_.GetRunningTimeUs() + kAwaitedTrimTimeoutUs] {
    ContinueAwaitedTrim(deadline_us);
  });
}

void CheckpointScheduler::ContinueAwaitedTrim(int64_t deadline_us) {
  storage::DiskBudget& disk_budget = directory_->pool()->disk_budget();
  disk_budget.Refresh();
  bool can_checkpoint = false;
  for (const ShardId shard_id : TrimLog(ChooseLogRetentionBytes())) {
    const replication::ShardStore* store = find_store_(shard_id);
    if (store == nullptr || store->log().checkpointed_lsn() >= store->last_lsn()) continue;
    can_checkpoint = true;
    if (std::ranges::count(due_shard_ids_, shard_id) == 0) due_shard_ids_.push_front(shard_id);
  }
  if (!disk_budget.ShouldAwaitTrim()) return;
  if (!can_checkpoint || host_.GetRunningTimeUs() > deadline_us) {
    return disk_budget.set_may_await_trim(false);
  }
  backlog_urgency_.SetMaximum();
  RequestSteps();
  trim_timer_.Start(kAwaitedTrimIntervalUs,
                    [this, deadline_us] { ContinueAwaitedTrim(deadline_us); });
}

int64_t CheckpointScheduler::ChooseLogRetentionBytes() {
  const int64_t room_bytes = directory_->pool()->disk_budget().GetAvailableBytes() +
                             static_cast<int64_t>(host_.log().GetActiveSizeBytes());
  return std::min(host_.config().log_retention_bytes,
                  std::max(room_bytes / kAvailableBytesPerLogByte, kMinLogRetentionBytes));
}

// No checkpoint frees the entries of a placement without a role. They may be uncommitted, so they
// cannot be replayed, and they may be the last copy, so they cannot be dropped.
void CheckpointScheduler::RelocateIdleRecords(const std::vector<ShardId>& pinning_shard_ids) {
  const std::map<ShardId, Lsn> previous_lsns = std::exchange(pinning_lsns_, {});
  std::vector<ShardId> idle_shard_ids;
  for (const ShardId shard_id : pinning_shard_ids) {
    const replication::ShardStore* store = find_store_(shard_id);
    if (store == nullptr || !store->is_loaded()) continue;
    pinning_lsns_[shard_id] = store->last_lsn();
    const auto previous = previous_lsns.find(shard_id);
    if (previous != previous_lsns.end() && previous->second == store->last_lsn() &&
        store->checkpointer().GetBacklog().IsEmpty()) {
      idle_shard_ids.push_back(shard_id);
    }
  }
  const auto free_bytes = static_cast<uint64_t>(directory_->pool()->disk_budget().GetFreeBytes());
  host_.log().RelocateRecords(
      idle_shard_ids,
      std::min(kMaxRelocationBytes.value(),
               std::min(host_.log().GetSizeBytes(), free_bytes) / kRelocationDivisor));
}

void CheckpointScheduler::RelievePool() {
  if (directory_->GetPoolUsedBytes() < kHighPoolShare * directory_->GetPoolLimitBytes()) return;
  comparison_credit_ += kComparedShardsPerEvent;
  if (comparison_credit_ >= dirty_shards_.size()) ChooseShardsToRelieve();
  for (; !is_evicting_ && !eviction_queue_.empty(); eviction_queue_.pop_front()) {
    replication::ShardStore* store = find_store_(eviction_queue_.front());
    if (store != nullptr && !checkpointing_shard_ids_.contains(store->shard_id())) {
      StartEviction(*store);
    }
  }
}

void CheckpointScheduler::ChooseShardsToRelieve() {
  comparison_credit_ = 0;
  eviction_queue_.clear();
  std::vector<std::pair<uint64_t, ShardId>> sizes;
  for (const auto& [shard_id, small_backlog_time_us] : dirty_shards_) {
    const replication::ShardStore* store = find_store_(shard_id);
    if (store == nullptr) continue;
    const replication::Checkpointer::Backlog backlog = store->checkpointer().GetBacklog();
    sizes.emplace_back(
        backlog.eviction.file_bytes == 0 ? backlog.size_bytes : backlog.eviction.evictable_bytes,
        shard_id);
  }
  std::sort(sizes.rbegin(), sizes.rend());
  const bool needs_disk_space = directory_->pool()->disk_budget().IsUnderPressure();
  const absl::flat_hash_set<ShardId> queued_shard_ids(due_shard_ids_.begin(), due_shard_ids_.end());
  double excess_bytes =
      directory_->GetPoolUsedBytes() - kLowPoolShare * directory_->GetPoolLimitBytes();
  for (auto size = sizes.begin(); size != sizes.end() && excess_bytes > 0; ++size) {
    const ShardId shard_id = size->second;
    if (size->first == 0 || checkpointing_shard_ids_.contains(shard_id)) continue;
    excess_bytes -= static_cast<double>(size->first);
    if (needs_disk_space || unevictable_shard_ids_.contains(shard_id)) {
      if (!queued_shard_ids.contains(shard_id)) due_shard_ids_.push_back(shard_id);
    } else {
      eviction_queue_.push_back(shard_id);
    }
  }
}

// It waits for no admission: commits need its memory, and would otherwise spill page by page.
void CheckpointScheduler::StartEviction(replication::ShardStore& store) {
  is_evicting_ = true;
  store.checkpointer().EvictPages(
      lifetime_.Guard([this, shard_id = store.shard_id()](uint64_t size_bytes) {
        is_evicting_ = false;
        dirty_shards_[shard_id].reset();
        if (size_bytes == 0) unevictable_shard_ids_.insert(shard_id);
        RelievePool();
        RequestSteps();
      }));
}

bool CheckpointScheduler::IsIdle() {
  const int64_t now_us = host_.GetRunningTimeUs();
  const uint64_t count = host_.log().GetLastSequence() + get_request_count_();
  if (std::exchange(activity_count_, count) != count) last_activity_time_us_ = now_us;
  return now_us - last_activity_time_us_ >= kQuietDurationUs;
}

CheckpointUrgency CheckpointScheduler::UpdateUrgency() {
  CheckpointUrgency urgency = backlog_urgency_;
  urgency.Raise(
      static_cast<double>(directory_->GetPoolUsedBytes()) / directory_->GetPoolLimitBytes(),
      kHighPoolShare, kOverduePoolShare);
  if (IsIdle()) urgency.SetMaximum();
  budget_.SetCheckpointUrgency(urgency.value());
  urgency_percent_.Set(std::llround(100 * urgency.value()));
  return urgency;
}

void CheckpointScheduler::RequestSteps() {
  if (unfinished_shard_ids_.empty() && due_shard_ids_.empty()) return;
  const CheckpointUrgency urgency = UpdateUrgency();
  const int64_t size_bytes = urgency.GetStepSizeBytes();
  for (; running_step_count_ < urgency.GetConcurrency(); ++running_step_count_) {
    // Half of the steps are sequential. The device's counters correct the estimate.
    const DiskCost cost = {size_bytes / storage::kMinCheckpointWriteCostBytes / 2, size_bytes / 2};
    host_.resources().Admit(WorkClass::kCheckpoint, cost,
                            lifetime_.Guard([this, size_bytes] { StartStep(size_bytes); }));
  }
}

void CheckpointScheduler::StartStep(int64_t size_bytes) {
  while (!unfinished_shard_ids_.empty() || !due_shard_ids_.empty()) {
    auto& shard_ids = unfinished_shard_ids_.empty() ? due_shard_ids_ : unfinished_shard_ids_;
    const ShardId shard_id = shard_ids.front();
    shard_ids.pop_front();
    replication::ShardStore* store = find_store_(shard_id);
    if (store != nullptr && store->checkpointer().is_running()) continue;
    checkpointing_shard_ids_.erase(shard_id);
    if (store == nullptr || store->checkpointer().GetBacklog().IsEmpty()) {
      unevictable_shard_ids_.erase(shard_id);
      continue;
    }
    checkpointing_shard_ids_.insert(shard_id);
    step_count_.Add();
    const int64_t start_time_us = host_.loop().GetMonotonicTimeUs();
    return store->checkpointer().RunStep(
        size_bytes, lifetime_.Guard([this, shard_id, start_time_us](bool is_finished) {
          const int64_t now_us = host_.loop().GetMonotonicTimeUs();
          budget_.RecordSlice(now_us, WorkClass::kCheckpoint, now_us - start_time_us);
          FinishStep(shard_id, is_finished);
        }));
  }
  --running_step_count_;
}

void CheckpointScheduler::FinishStep(ShardId shard_id, bool is_finished) {
  --running_step_count_;
  if (is_finished) {
    checkpointing_shard_ids_.erase(shard_id);
    unevictable_shard_ids_.erase(shard_id);
  } else {
    unfinished_shard_ids_.push_front(shard_id);
  }
  RequestSteps();
}

}  // namespace kintsugi::worker
