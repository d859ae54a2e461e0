#include "repair/pacer.h"

#include <algorithm>

#include "storage/page_pool.h"

namespace kintsugi::repair {
namespace {

constexpr uint64_t kMaxChunkSizeBytes = 256 << 10;
constexpr uint64_t kMinChunksPerSecond = 20;
constexpr int64_t kWindowUs = 50 * kMicrosecondsPerMillisecond;
// Lost redundancy is a risk too, so traffic never slows a worker's copies below this.
constexpr double kMinAdaptiveRate = 48 << 20;
constexpr double kMaxAdaptiveRate = 4e9;
constexpr double kToleratedLatencyFactor = 1.5;
constexpr double kToleratedLatencyUs = 500;
// An operator's new limit takes effect within this time.
constexpr int64_t kMaxSleepUs = 100 * kMicrosecondsPerMillisecond;

}  // namespace

uint64_t Pacer::GetChunkSizeBytes() const {
  if (limit_ == 0) return kMaxChunkSizeBytes;
  const uint64_t page_count = limit_ / kMinChunksPerSecond / storage::kPageSize;
  return std::clamp<uint64_t>(page_count * storage::kPageSize, storage::kPageSize,
                              kMaxChunkSizeBytes);
}

void Pacer::Acquire(Direction direction, uint64_t size_bytes, Callback proceed) {
  Queue& queue = direction == Direction::kSend ? send_ : receive_;
  queue.waiters.emplace_back(size_bytes, std::move(proceed));
  if (!queue.timer.is_pending()) queue.timer.Start(0, [this, &queue] { Release(queue); });
}

void Pacer::RecordLatency(int64_t latency_us) {
  latency_sum_us_ += latency_us;
  ++latency_count_;
  AdjustRate(loop_.GetMonotonicTimeUs());
}

double Pacer::GetRate() const {
  const auto limit = static_cast<double>(limit_);
  return limit == 0 || adaptive_rate_ == 0 ? limit + adaptive_rate_
                                           : std::min(limit, adaptive_rate_);
}

void Pacer::Release(Queue& queue) {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  AdjustRate(now_us);
  while (!queue.waiters.empty()) {
    const double rate = GetRate();
    const int64_t due_us =
        rate == 0 ? now_us
                  : queue.last_time_us + static_cast<int64_t>(queue.last_size_bytes * 1e6 / rate);
    if (due_us > now_us) {
      return queue.timer.Start(std::min(due_us - now_us, kMaxSleepUs),
                               [this, &queue] { Release(queue); });
    }
    auto [size_bytes, proceed] = std::move(queue.waiters.front());
    queue.waiters.pop_front();
    // A late timer must not lower the rate, but an idle period earns no burst.
    queue.last_time_us = std::max(due_us, now_us - 2 * kMicrosecondsPerMillisecond);
    queue.last_size_bytes = size_bytes;
    moved_bytes_ += size_bytes;
    proceed();
  }
}

void Pacer::AdjustRate(int64_t now_us) {
  const int64_t elapsed_us = now_us - window_start_us_;
  if (elapsed_us < kWindowUs) return;
  const double latency_us =
      latency_count_ == 0 ? 0 : static_cast<double>(latency_sum_us_) / latency_count_;
  const double moved_rate = moved_bytes_ * 1e6 / elapsed_us;
  const bool is_slow = baseline_latency_us_ != 0 &&
                       latency_us > baseline_latency_us_ * kToleratedLatencyFactor &&
                       latency_us > baseline_latency_us_ + kToleratedLatencyUs;
  if (moved_bytes_ == 0 && latency_us != 0) {
    baseline_latency_us_ +=
        (latency_us - baseline_latency_us_) * (baseline_latency_us_ == 0 ? 1 : 0.05);
  }
  if (moved_bytes_ != 0 && is_slow && yields_to_traffic_) {
    const double rate = adaptive_rate_ == 0 ? moved_rate : std::min(adaptive_rate_, moved_rate);
    adaptive_rate_ = std::max(kMinAdaptiveRate, 0.75 * rate);
  } else {
    adaptive_rate_ = adaptive_rate_ < kMaxAdaptiveRate ? 1.2 * adaptive_rate_ : 0;
  }
  window_start_us_ = now_us;
  latency_sum_us_ = latency_count_ = 0;
  moved_bytes_ = 0;
}

}  // namespace kintsugi::repair
