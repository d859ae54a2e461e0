#include "repair/send_window.h"

#include <algorithm>

#include "io/event_loop.h"

namespace kintsugi::repair {
namespace {

constexpr uint64_t kMaxSizeBytes = 6 << 20;
constexpr size_t kMaxChunkCount = 24;
constexpr int64_t kToleratedQueueDelayUs = 10 * kMicrosecondsPerMillisecond;
// The window doubles in each round trip until it sees a queue, and then changes by 1/8.
constexpr uint64_t kStepDivisor = 8;

}  // namespace

bool SendWindow::IsFull() const {
  return unacknowledged_bytes_ >= size_bytes_ || chunks_.size() >= kMaxChunkCount;
}

void SendWindow::RecordSend(int64_t now_us, uint64_t size_bytes) {
  chunks_.push_back({now_us, size_bytes});
  unacknowledged_bytes_ += size_bytes;
}

void SendWindow::RecordAcknowledgment(int64_t now_us) {
  if (chunks_.empty()) return;
  const Chunk chunk = chunks_.front();
  chunks_.pop_front();
  unacknowledged_bytes_ -= chunk.size_bytes;
  const int64_t round_trip_us = now_us - chunk.send_time_us;
  min_round_trip_us_ = std::min(min_round_trip_us_, round_trip_us);
  const bool is_queueing = round_trip_us - min_round_trip_us_ > kToleratedQueueDelayUs;
  has_seen_queueing_ |= is_queueing;
  const uint64_t step_bytes = chunk.size_bytes / (has_seen_queueing_ ? kStepDivisor : 1);
  size_bytes_ = is_queueing ? std::max(size_bytes_, kMinSizeBytes + step_bytes) - step_bytes
                            : std::min(size_bytes_ + step_bytes, kMaxSizeBytes);
}

}  // namespace kintsugi::repair
