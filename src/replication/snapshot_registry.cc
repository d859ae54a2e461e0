#include "replication/snapshot_registry.h"

#include "common/memory_account.h"
#include "common/probe.h"

namespace kintsugi::replication {
namespace {

// A pinned commit also holds its shard's state record and file descriptor.
constexpr uint64_t kCommitOverheadBytes = 64 << 10;

}  // namespace

void SnapshotRegistry::NoteMetadataIndex(uint64_t metadata_index) {
  if (!KINTSUGI_SAFETY_RULE("clock_follows_metadata")) return;
  metadata_time_ = std::max(metadata_time_, LogicalTime{metadata_index, 0});
  min_write_timestamp_ = std::max(min_write_timestamp_, metadata_time_);
  RaiseClock(metadata_time_);
}

LogicalTime SnapshotRegistry::Open(Key key, LogicalTime sender_clock) {
  const auto [entry, is_new] = snapshots_.try_emplace(key);
  Snapshot& snapshot = entry->second;
  snapshot.renewal_time_us = now_us_;
  if (!is_new) {
    min_write_timestamp_ = std::max(min_write_timestamp_, sender_clock);
    return snapshot.open_timestamp;
  }
  // The clock would be enough. A later timestamp also includes the writes that follow the reads of
  // earlier snapshots, so that fewer shards have a write to exclude.
  last_open_timestamp_ = std::max(last_open_timestamp_, clock_).GetSuccessor();
  snapshot.open_timestamp = last_open_timestamp_;
  snapshot.open_clock = clock_;
  snapshot.number = ++last_number_;
  open_snapshots_[snapshot.number] = &snapshot;
  snapshot.reference_version = reference_versions_.rbegin()->first;
  snapshot.replaced_reference_bytes = replaced_reference_bytes_;
  return snapshot.open_timestamp;
}

void SnapshotRegistry::OpenExport(Key key) {
  Open(key, /*sender_clock=*/{});
  export_keys_.insert(key);
}

std::vector<SnapshotRegistry::Key> SnapshotRegistry::ListExports() const {
  std::vector<Key> keys(export_keys_.begin(), export_keys_.end());
  std::erase_if(keys, [this](Key key) { return snapshots_.at(key).is_too_old; });
  return keys;
}

void SnapshotRegistry::TrackWrites(Key key) {
  const Snapshot& snapshot = snapshots_.at(key);
  tracking_clocks_.emplace(snapshot.number, snapshot.open_clock);
}

void SnapshotRegistry::Renew(Key key) {
  const auto found = snapshots_.find(key);
  if (found != snapshots_.end()) found->second.renewal_time_us = now_us_;
}

void SnapshotRegistry::Release(Key key) {
  const auto found = snapshots_.find(key);
  if (found == snapshots_.end()) return;
  open_snapshots_.erase(found->second.number);
  tracking_clocks_.erase(found->second.number);
  export_keys_.erase(key);
  snapshots_.erase(found);
}

SnapshotRegistry::State SnapshotRegistry::Use(Key key, LogicalTime timestamp) {
  const auto found = snapshots_.find(key);
  if (found == snapshots_.end()) return State::kUnknown;
  Snapshot& snapshot = found->second;
  snapshot.renewal_time_us = now_us_;
  if (snapshot.is_too_old) return State::kTooOld;
  return timestamp < snapshot.open_clock && !export_keys_.contains(key) ? State::kUnknown
                                                                        : State::kOpen;
}

std::shared_ptr<const SnapshotRegistry::PreparedWrite> SnapshotRegistry::RegisterPreparedWrite(
    PreparedWrite write) {
  std::weak_ptr<const PreparedWrite>& entry = prepared_writes_[write];
  std::shared_ptr<const PreparedWrite> registration = entry.lock();
  if (!registration) entry = registration = std::make_shared<const PreparedWrite>(write);
  return registration;
}

std::vector<SnapshotRegistry::PreparedWrite> SnapshotRegistry::ListPreparedWrites() {
  DropEndedPreparedWrites();
  std::vector<PreparedWrite> writes;
  writes.reserve(prepared_writes_.size());
  for (const auto& entry : prepared_writes_) writes.push_back(entry.first);
  return writes;
}

void SnapshotRegistry::DropEndedPreparedWrites() {
  std::erase_if(prepared_writes_, [](const auto& entry) { return entry.second.expired(); });
}

uint64_t SnapshotRegistry::Retain(ShardId shard_id, const PinnedCommitPointer& commit,
                                  uint64_t number) {
  for (auto entry = open_snapshots_.upper_bound(number); entry != open_snapshots_.end(); ++entry) {
    Snapshot& snapshot = *entry->second;
    if (snapshot.commits.empty()) snapshot.log_size_bytes = log_size_bytes_;
    snapshot.commits[shard_id] = commit;
  }
  return last_number_;
}

PinnedCommitPointer SnapshotRegistry::FindCommit(Key key, ShardId shard_id) const {
  const auto& commits = snapshots_.at(key).commits;
  const auto found = commits.find(shard_id);
  return found == commits.end() || found->second->file_token.expired() ? nullptr : found->second;
}

PinnedCommitPointer SnapshotRegistry::FindExportCommit(ShardId shard_id) const {
  PinnedCommitPointer oldest;
  for (const Key& key : export_keys_) {
    PinnedCommitPointer commit = FindCommit(key, shard_id);
    if (commit && (!oldest || commit->file_lsn < oldest->file_lsn)) oldest = std::move(commit);
  }
  return oldest;
}

void SnapshotRegistry::AddReferenceVersion(uint64_t version, References references,
                                           uint64_t size_bytes) {
  if (open_snapshots_.empty()) reference_versions_.clear();
  reference_versions_[version] = std::move(references);
  replaced_reference_bytes_ += size_bytes;
}

SnapshotRegistry::References SnapshotRegistry::FindReferences(uint64_t version) const {
  const auto found = reference_versions_.find(version);
  return found == reference_versions_.end() ? nullptr : found->second;
}

bool SnapshotRegistry::IsOverLimit(const Snapshot& snapshot) const {
  // Unlike old pages, old reference rows cannot spill.
  return GetRetainedBytes(snapshot) > GetLimitBytes() ||
         std::cmp_greater(replaced_reference_bytes_ - snapshot.replaced_reference_bytes,
                          GetNodeMemoryLimitBytes());
}

void SnapshotRegistry::Poll(int64_t now_us, uint64_t log_size_bytes, uint64_t disk_limit_bytes) {
  now_us_ = now_us;
  disk_limit_bytes_ = disk_limit_bytes;
  log_size_bytes_ = log_size_bytes;
  DropEndedPreparedWrites();
  uint64_t min_reference_version = reference_versions_.rbegin()->first;
  for (auto next = snapshots_.begin(); next != snapshots_.end();) {
    auto& [key, snapshot] = *next++;
    snapshot.log_size_bytes = std::min(snapshot.log_size_bytes, log_size_bytes);
    if (now_us - snapshot.renewal_time_us > kLeaseUs) {
      KINTSUGI_PROBE("snapshot.lease_expired");
      Release(key);
    } else if (!snapshot.is_too_old && IsOverLimit(snapshot)) {
      snapshot.is_too_old = true;
      snapshot.commits.clear();
      open_snapshots_.erase(snapshot.number);
    } else if (!snapshot.is_too_old) {
      min_reference_version = std::min(min_reference_version, snapshot.reference_version);
    }
  }
  committed_locks_.DropCommits(IsTrackingWrites() ? tracking_clocks_.begin()->second
                                                  : LogicalTime::Max());
  reference_versions_.erase(reference_versions_.begin(),
                            reference_versions_.lower_bound(min_reference_version));
}

uint64_t SnapshotRegistry::GetMaxRetainedBytes() const {
  uint64_t max_size_bytes = 0;
  for (const auto& [number, snapshot] : open_snapshots_) {
    max_size_bytes = std::max(max_size_bytes, GetRetainedBytes(*snapshot));
  }
  return max_size_bytes;
}

uint64_t SnapshotRegistry::GetRetainedBytes(const Snapshot& snapshot) const {
  uint64_t size_bytes = replaced_reference_bytes_ - snapshot.replaced_reference_bytes;
  if (snapshot.commits.empty()) return size_bytes;
  // The shards share the log's segments, so one pinned entry keeps all later ones.
  size_bytes += log_size_bytes_ - std::min(log_size_bytes_, snapshot.log_size_bytes);
  for (const auto& [shard_id, commit] : snapshot.commits) {
    size_bytes += kCommitOverheadBytes + commit->image->GetRetainedBytes();
  }
  return size_bytes;
}

}  // namespace kintsugi::replication
