#include "shard/shard_history.h"

#include <algorithm>

#include "common/probe.h"

namespace kintsugi::shard {
namespace {

constexpr size_t kMaxRangeCount = 128;

uint64_t GetKeyMask(std::span<const uint64_t> key_hashes) {
  uint64_t mask = key_hashes.empty() ? UINT64_MAX : 0;
  for (const uint64_t key_hash : key_hashes) mask |= uint64_t{1} << (key_hash % 64);
  return mask;
}

}  // namespace

void ShardHistory::LoadState() {
  max_timestamp_ = inherited_timestamp_ = max_timestamp_before_ranges_ =
      store_.state().max_timestamp();
  // The worker's clock covers the reads that it served in an earlier leadership of the same epoch.
  RaiseClock(std::max(max_timestamp_, registry_.clock()));
}

void ShardHistory::RaiseClock(LogicalTime time) {
  clock_ = std::max(clock_, time);
  registry_.RaiseClock(time);
}

// The worker's clock would be correct too, but then a snapshot's read of one shard would put the
// writes of all others above that snapshot.
LogicalTime ShardHistory::AssignTimestamp(LogicalTime sender_clock) {
  RaiseClock(registry_.min_write_timestamp());
  if (KINTSUGI_SAFETY_RULE("write_follows_sender_clock")) RaiseClock(sender_clock);
  return clock_;
}

void ShardHistory::StampWrite(rpc::LogEntry& entry, LogicalTime timestamp,
                              std::span<const uint64_t> key_hashes,
                              absl::FunctionRef<std::vector<ShardLock>()> list_locks) {
  if (registry_.IsTrackingWrites()) {
    registry_.committed_locks().AddCommit(store_.shard_id(), timestamp, list_locks());
  } else {
    registry_.committed_locks().AddUntrackedCommit(timestamp);
  }
  entry.set_timestamp_index(timestamp.metadata_index);
  entry.set_timestamp_counter(timestamp.counter);
  last_timestamp_ = timestamp;
  if (timestamp > max_timestamp_) {
    max_timestamp_ = timestamp;
    RaiseClock(timestamp);
  }
  AddEntry(timestamp, GetKeyMask(key_hashes));
}

void ShardHistory::NoteSchemaChange() {
  last_timestamp_ = {};
  AddEntry({}, /*key_mask=*/0);
}

bool ShardHistory::MayHaveLaterWrites(LogicalTime timestamp,
                                      std::span<const uint64_t> key_hashes) const {
  if (max_timestamp_ <= timestamp) return false;
  if (max_timestamp_before_ranges_ > timestamp) return true;
  const uint64_t key_mask = GetKeyMask(key_hashes);
  return std::ranges::any_of(ranges_, [&](const EntryRange& range) {
    return range.max_timestamp > timestamp && (range.key_mask & key_mask) != 0;
  });
}

bool ShardHistory::MayConflictWithLaterWrites(LogicalTime timestamp,
                                              std::span<const ShardLock> locks) const {
  if (max_timestamp_ <= timestamp) return false;
  return (inherited_timestamp_ > timestamp && KINTSUGI_SAFETY_RULE("inherited_writes_conflict")) ||
         registry_.committed_locks().MayConflict(store_.shard_id(), timestamp, locks);
}

// Only an opening on the predecessor covers the writes that it has acknowledged.
bool ShardHistory::MayExcludeLaterWrites(const rpc::Snapshot& snapshot) const {
  const LogicalTime timestamp = LogicalTime::FromMessage(snapshot.timestamp());
  return snapshot.is_export() || timestamp >= inherited_timestamp_ ||
         (snapshot.leaders_metadata_index() >= predecessor_.metadata_index &&
          snapshot.opened_leader_epoch() == predecessor_.leader_epoch);
}

Lsn ShardHistory::GetLastVisibleLsn(LogicalTime timestamp) const {
  Lsn lsn = store_.applied_lsn();
  for (auto range = ranges_.rbegin(); range != ranges_.rend(); ++range) {
    if (range->min_timestamp <= timestamp) break;
    lsn = range->first_lsn - 1;
  }
  return lsn;
}

void ShardHistory::AddEntry(LogicalTime timestamp, uint64_t key_mask) {
  if (!ranges_.empty()) DropOldRanges();
  if (ranges_.empty() && timestamp <= registry_.GetMinTimestamp()) {
    max_timestamp_before_ranges_ = max_timestamp_;
    return;
  }
  if (ranges_.empty() || ranges_.back().max_timestamp != timestamp) {
    if (ranges_.size() == kMaxRangeCount) MergeOldRanges();
    ranges_.push_back({store_.last_lsn() + 1, timestamp, timestamp});
  }
  ranges_.back().key_mask |= key_mask;
}

// Merges the older half in pairs.
void ShardHistory::MergeOldRanges() {
  const auto old_end = ranges_.begin() + kMaxRangeCount / 2;
  auto output = ranges_.begin();
  for (auto pair = ranges_.begin(); pair != old_end; pair += 2) {
    *output++ = {pair[0].first_lsn, std::min(pair[0].min_timestamp, pair[1].min_timestamp),
                 std::max(pair[0].max_timestamp, pair[1].max_timestamp),
                 pair[0].key_mask | pair[1].key_mask};
  }
  ranges_.erase(output, old_end);
}

void ShardHistory::DropOldRanges() {
  const LogicalTime min_timestamp = registry_.GetMinTimestamp();
  auto range = ranges_.begin();
  for (; range != ranges_.end() && range->max_timestamp <= min_timestamp; ++range) {
    max_timestamp_before_ranges_ = std::max(max_timestamp_before_ranges_, range->max_timestamp);
  }
  ranges_.erase(ranges_.begin(), range);
  if (ranges_.empty()) ranges_.shrink_to_fit();
}

}  // namespace kintsugi::shard
