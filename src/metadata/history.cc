#include "metadata/history.h"

#include <algorithm>

#include "consensus/generation.h"
#include "storage/base/checksum.h"

namespace kintsugi::metadata {
namespace {

constexpr size_t kMaxEndedSegmentCount = 1024;

}  // namespace

void ExtendHistory(uint64_t segment_id, State& state) {
  rpc::HistoryPosition& position = state.history_position;
  if (position.segment_id() != segment_id && position.index() != 0) {
    auto segments = std::make_shared<HistorySegments>(*state.ended_segments);
    if (segments->size() == kMaxEndedSegmentCount) segments->erase(segments->begin());
    segments->push_back(position);
    state.ended_segments = std::move(segments);
  }
  // An image of version 0.4 lacks the count.
  if (position.index() == 0) position.set_join_count(CountJoinedWorkers(state));
  position.set_segment_id(segment_id);
  position.set_index(state.index);
}

uint64_t CountJoinedWorkers(const State& state) {
  uint64_t count = 0;
  state.nodes.Visit([&](const Node& node) { count += node.role == NodeRole::kWorker; });
  return count;
}

uint64_t HashWorkerName(std::string_view name) {
  return name.empty() ? 0 : storage::ComputeChecksum(name, 0) | 1;
}

bool MergeLostJoins(const LostPositionReport& report, LossRecovery& recovery) {
  const auto kept_count = static_cast<int>(recovery.last_kept_position().join_count());
  bool is_changed = false;
  for (int i = kept_count; i < static_cast<int>(report.position().join_count()); ++i) {
    if (i - kept_count == recovery.lost_joins_size()) {
      recovery.add_lost_joins();
      is_changed = true;
    }
    LostJoin& join = *recovery.mutable_lost_joins(i - kept_count);
    const uint64_t hash = i < report.worker_name_hashes_size() ? report.worker_name_hashes(i) : 0;
    if (join.name_hash() != 0 || hash == 0) continue;
    join.set_name_hash(hash);
    is_changed = true;
  }
  return is_changed;
}

bool IsPositionLost(const State& state, const rpc::HistoryPosition& position) {
  const HistorySegments& segments = *state.ended_segments;
  if (position.index() == 0 ||
      (segments.size() == kMaxEndedSegmentCount && position.index() < segments.front().index())) {
    return false;
  }
  const auto includes_position = [&](const rpc::HistoryPosition& end) {
    return end.segment_id() == position.segment_id() && end.index() >= position.index();
  };
  return !includes_position(state.history_position) &&
         std::none_of(segments.rbegin(), segments.rend(), includes_position);
}

bool IsReportNew(const State& state, const LostPositionReport& report) {
  const LossRecovery& recovery = state.loss_recovery;
  if (state.IsOutdated() || !IsPositionLost(state, report.position())) return false;
  if (consensus::GetGeneration(report.position().index()) >=
      consensus::GetGeneration(state.index)) {
    return true;
  }
  if (!recovery.is_confirming_shards() && !state.AwaitsWorkerPositions()) return false;
  const rpc::HistoryPosition& kept = recovery.last_kept_position();
  LossRecovery merged = recovery;
  return !recovery.has_lost_entries() ||
         (!recovery.has_lost_sync() && report.position().sync_id() != kept.sync_id()) ||
         MergeLostJoins(report, merged);
}

}  // namespace kintsugi::metadata
