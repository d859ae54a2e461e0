#include "metadata/primary/feed_history.h"

#include "common/check.h"
#include "common/shrinkable_limit.h"

namespace kintsugi::metadata {
namespace {

constexpr size_t kChangeOverheadBytes = 32;
const ShrinkableLimit<size_t> kMaxReferenceBytes("metadata.max_reference_history_bytes", 1 << 20,
                                                 256);

}  // namespace

void FeedHistory::Reset(LogIndex index) {
  *this = {};
  start_index_ = index;
}

void FeedHistory::RecordChanges(LogIndex index, std::span<const NodeId> node_ids,
                                std::span<const ShardChange> shard_changes) {
  for (const NodeId id : node_ids) EditIndexes(id).node = index;
  for (const ShardChange& change : shard_changes) {
    for (const NodeId id : change.previous_node_ids) EditIndexes(id).shards = index;
    for (const NodeId id : change.current_node_ids) EditIndexes(id).shards = index;
  }
}

void FeedHistory::RecordReferenceChanges(uint64_t reference_version,
                                         std::span<const std::string> changes) {
  KINTSUGI_CHECK(reference_changes_.empty() ||
                 last_reference_version_ + changes.size() == reference_version);
  last_reference_version_ = reference_version;
  for (const std::string& change : changes) {
    if (change.size() > kMaxReferenceBytes) {
      reference_changes_.clear();
      reference_bytes_ = 0;
    } else {
      reference_bytes_ += kChangeOverheadBytes + reference_changes_.emplace_back(change).size();
    }
  }
  for (; reference_bytes_ > kMaxReferenceBytes; reference_changes_.pop_front()) {
    reference_bytes_ -= kChangeOverheadBytes + reference_changes_.front().size();
  }
}

std::optional<std::vector<std::string>> FeedHistory::ListReferenceChangesAfter(
    uint64_t reference_version) const {
  if (reference_version > last_reference_version_ ||
      last_reference_version_ - reference_version > reference_changes_.size()) {
    return std::nullopt;
  }
  const auto count = static_cast<int64_t>(last_reference_version_ - reference_version);
  return std::vector(reference_changes_.end() - count, reference_changes_.end());
}

bool FeedHistory::HaveShardsChanged(NodeId worker_id, LogIndex after_index) const {
  return after_index < start_index_ ||
         (worker_id < indexes_.size() && indexes_[worker_id].shards > after_index);
}

bool FeedHistory::HasNodeChanged(NodeId id, LogIndex after_index) const {
  return after_index < start_index_ || (id < indexes_.size() && indexes_[id].node > after_index);
}

FeedHistory::ChangeIndexes& FeedHistory::EditIndexes(NodeId id) {
  if (id >= indexes_.size()) indexes_.resize(id + 1);
  return indexes_[id];
}

}  // namespace kintsugi::metadata
