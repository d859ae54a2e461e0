#include "replication/committed_locks.h"

#include <algorithm>

#include "common/shrinkable_limit.h"

namespace kintsugi::replication {
namespace {

// A full generation takes 1.3 MiB.
const ShrinkableLimit<size_t> kGenerationTagCount("committed_locks.generation_tag_count", 28'000,
                                                  8);
constexpr size_t kMaxGenerationCount = 24;

uint64_t MakeWorkerTag(ShardId shard_id, uint64_t tag) {
  constexpr uint64_t kOddMultiplier = 0xd6e8feb86659fd93;
  return tag + kOddMultiplier * shard_id;
}

}  // namespace

void CommittedLocks::AddCommit(ShardId shard_id, LogicalTime timestamp,
                               std::span<const ShardLock> locks) {
  for (const ShardLock& lock : locks) {
    if (generations_.empty() || generations_.back().commits.size() >= kGenerationTagCount) {
      if (generations_.size() == kMaxGenerationCount) DropOldestGeneration();
      generations_.emplace_back();
    }
    Generation& generation = generations_.back();
    generation.max_timestamp = std::max(generation.max_timestamp, timestamp);
    auto& commits = generation.commits[MakeWorkerTag(shard_id, lock.tag)];
    auto* commit = std::ranges::find(commits, lock.modes, &Commit::modes);
    if (commit == commits.end()) commit = &commits.emplace_back(Commit{.modes = lock.modes});
    commit->timestamp = std::max(commit->timestamp, timestamp);
  }
}

void CommittedLocks::AddUntrackedCommit(LogicalTime timestamp) {
  max_untracked_timestamp_ = std::max(max_untracked_timestamp_, timestamp);
}

void CommittedLocks::DropCommits(LogicalTime timestamp) {
  while (!generations_.empty() && generations_.front().max_timestamp <= timestamp) {
    DropOldestGeneration();
  }
}

bool CommittedLocks::MayConflict(ShardId shard_id, LogicalTime timestamp,
                                 std::span<const ShardLock> locks) const {
  if (max_untracked_timestamp_ > timestamp) return true;
  for (const Generation& generation : generations_) {
    if (generation.max_timestamp <= timestamp) continue;
    for (const ShardLock& lock : locks) {
      const auto entry = generation.commits.find(MakeWorkerTag(shard_id, lock.tag));
      if (entry == generation.commits.end()) continue;
      const LockModes conflicting_modes = GetConflictingModes(lock.modes);
      for (const Commit& commit : entry->second) {
        if (commit.timestamp > timestamp && (commit.modes & conflicting_modes) != 0) return true;
      }
    }
  }
  return false;
}

void CommittedLocks::DropOldestGeneration() {
  AddUntrackedCommit(generations_.front().max_timestamp);
  generations_.pop_front();
}

}  // namespace kintsugi::replication
