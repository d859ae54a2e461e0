#include "worker/bulk_write_detector.h"

#include <utility>

#include "io/event_loop.h"

namespace kintsugi::worker {
namespace {

// So much new log in one iteration of the loop is a bulk write.
constexpr uint64_t kMinBulkWriteBytes = 64 << 10;
constexpr int64_t kBulkWriteDurationUs = 10 * kMicrosecondsPerSecond;

}  // namespace

bool BulkWriteDetector::Step(const Input& input) {
  TimeSync(input);
  const uint64_t previous_bytes = std::exchange(unsynced_bytes_, input.unsynced_bytes);
  if (input.unsynced_bytes < previous_bytes + kMinBulkWriteBytes) return false;
  if (input.is_suspected) return false;  // Its stall came first, and it may only be catching up.
  // Checkpoints leave pauses, so large rows would only hide a disk that is slow by itself.
  if (slow_duration_us_ >= kBulkWriteDurationUs) return false;
  end_time_us_ = input.now_us + kBulkWriteDurationUs;
  return true;
}

void BulkWriteDetector::TimeSync(const Input& input) {
  if (input.durable_sequence < timed_sequence_) return;
  if (std::exchange(timed_sequence_, 0) != 0) {
    const int64_t wait_us = input.now_us - timed_since_us_;
    slow_duration_us_ = wait_us >= slow_sync_us_ ? slow_duration_us_ + wait_us : 0;
  }
  if (input.last_sequence > input.durable_sequence) {
    timed_sequence_ = input.durable_sequence + 1;
    timed_since_us_ = input.now_us;
  }
}

}  // namespace kintsugi::worker
