#include "worker/checkpoint_scheduler.h"

#include <algorithm>
#include <vector>

namespace kintsugi::worker {
namespace {

constexpr int kMaxRunningCount = 2;
// These bound the replay after a crash to a few seconds for each shard.
constexpr uint64_t kMaxEntryCount = 250'000;
constexpr int64_t kMaxAgeUs = 300 * kMicrosecondsPerSecond;
// Shards that were loaded together reach that age together. One poll takes one in this many
// changed shards for their age, so that hundreds of syncs do not compete with the log's.
constexpr size_t kAgedShardDivisor = 512;
// A shard that has gone quiet after large changes gains nothing by waiting.
constexpr int64_t kQuietDurationUs = 2 * kMicrosecondsPerSecond;
constexpr uint64_t kMinQuietSizeBytes = 4 << 20;
// Shares of the page pool: checkpoints start at the first, and aim for the second.
constexpr double kHighPoolShare = 0.7;
constexpr double kLowPoolShare = 0.6;

}  // namespace

void CheckpointScheduler::NoteCommit(ShardId shard_id) {
  dirty_shard_ids_.insert(shard_id);
  if (running_count_ != 0) return;
  QueueLargestShards();
  StartCheckpoints();
}

void CheckpointScheduler::Poll() {
  const std::vector<ShardId> pinning_shard_ids = host_.log().Trim();
  due_shard_ids_.assign(pinning_shard_ids.begin(), pinning_shard_ids.end());
  QueueLargestShards();
  const int64_t now_us = host_.GetRunningTimeUs();
  size_t aged_quota = 1 + dirty_shard_ids_.size() / kAgedShardDivisor;
  int64_t descriptor_quota = host_.config().max_open_shard_count;
  std::erase_if(dirty_shard_ids_, [&](ShardId shard_id) {
    const replication::ShardStore* store = find_store_(shard_id);
    if (store == nullptr) return true;
    const replication::ShardStore::Backlog backlog = store->GetCheckpointBacklog();
    if (backlog.entry_count == 0) return true;
    const bool is_quiet = backlog.size_bytes >= kMinQuietSizeBytes &&
                          now_us - backlog.last_commit_time_us >= kQuietDurationUs;
    const bool exceeds_descriptors = backlog.holds_descriptor && --descriptor_quota < 0;
    if (is_quiet || exceeds_descriptors || backlog.entry_count >= kMaxEntryCount) {
      due_shard_ids_.push_back(shard_id);
    } else if (now_us - backlog.first_commit_time_us >= kMaxAgeUs && aged_quota > 0) {
      --aged_quota;
      due_shard_ids_.push_back(shard_id);
    }
    return false;
  });
  StartCheckpoints();
}

void CheckpointScheduler::QueueLargestShards() {
  const auto limit_bytes = static_cast<double>(directory_->GetPoolLimitBytes());
  if (directory_->GetPoolUsedBytes() < kHighPoolShare * limit_bytes) return;
  std::vector<std::pair<uint64_t, ShardId>> sizes;
  for (const ShardId shard_id : dirty_shard_ids_) {
    const replication::ShardStore* store = find_store_(shard_id);
    if (store != nullptr) sizes.emplace_back(store->GetCheckpointBacklog().size_bytes, shard_id);
  }
  std::sort(sizes.rbegin(), sizes.rend());
  double excess_bytes = directory_->GetPoolUsedBytes() - kLowPoolShare * limit_bytes;
  for (auto size = sizes.begin(); size != sizes.end() && excess_bytes > 0; ++size) {
    due_shard_ids_.push_back(size->second);
    excess_bytes -= static_cast<double>(size->first);
  }
}

void CheckpointScheduler::StartCheckpoints() {
  for (; running_count_ < kMaxRunningCount && !due_shard_ids_.empty(); due_shard_ids_.pop_front()) {
    replication::ShardStore* store = find_store_(due_shard_ids_.front());
    if (store == nullptr || store->is_checkpointing() ||
        store->GetCheckpointBacklog().entry_count == 0) {
      continue;
    }
    ++running_count_;
    store->Checkpoint(lifetime_.Guard([this] {
      --running_count_;
      StartCheckpoints();
    }));
  }
}

}  // namespace kintsugi::worker
