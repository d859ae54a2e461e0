#include "metadata/primary/flap_detector.h"

#include <algorithm>

#include "io/event_loop.h"

namespace kintsugi::metadata {
namespace {

constexpr int kSuspensionFailureCount = 3;
// Deactivations that are closer together are one failure.
constexpr int64_t kMinFailureIntervalUs = 500 * kMicrosecondsPerMillisecond;
// A worker that serves for this long starts with no failures again.
constexpr int64_t kStablePeriodUs = 60 * kMicrosecondsPerSecond;
constexpr int64_t kFirstSuspensionUs = 30 * kMicrosecondsPerSecond;
constexpr int kMaxSuspensionDoublings = 5;

}  // namespace

void FlapDetector::RecordActivation(NodeId node_id) {
  if (const auto entry = histories_.find(node_id); entry != histories_.end()) {
    entry->second.has_recovered = true;
  }
}

int64_t FlapDetector::RecordDeactivation(NodeId node_id, int64_t now_us, size_t worker_count,
                                         bool is_required) {
  History& history = histories_[node_id];
  const int64_t served_us = now_us - history.resumes_at_us;
  if (!history.has_recovered || served_us < kMinFailureIntervalUs) return 0;
  history = {.failure_count = served_us < kStablePeriodUs ? history.failure_count + 1 : 1,
             .resumes_at_us = now_us,
             .has_recovered = false};
  const int doublings = history.failure_count - kSuspensionFailureCount;
  const size_t max_suspended_count = std::max<size_t>(worker_count / 6, 1);
  if (doublings < 0 || is_required || suspended_ids_.size() >= max_suspended_count) return 0;
  const int64_t duration_us = kFirstSuspensionUs << std::min(doublings, kMaxSuspensionDoublings);
  history.resumes_at_us += duration_us;
  suspended_ids_.insert(node_id);
  return duration_us;
}

void FlapDetector::ExtendSuspension(NodeId node_id, int64_t now_us) {
  int64_t& resumes_at_us = histories_.at(node_id).resumes_at_us;
  resumes_at_us = std::max(resumes_at_us, now_us + kFirstSuspensionUs);
}

void FlapDetector::EndSuspensions(int64_t now_us) {
  for (NodeId id : suspended_ids_) histories_.at(id).resumes_at_us = now_us;
}

void FlapDetector::RecordRestart(NodeId node_id) {
  histories_.erase(node_id);
  suspended_ids_.erase(node_id);
}

std::vector<NodeId> FlapDetector::ExpireSuspensions(int64_t now_us) {
  std::vector<NodeId> expired_ids;
  for (NodeId id : suspended_ids_) {
    if (histories_.at(id).resumes_at_us <= now_us) expired_ids.push_back(id);
  }
  for (NodeId id : expired_ids) suspended_ids_.erase(id);
  return expired_ids;
}

}  // namespace kintsugi::metadata
