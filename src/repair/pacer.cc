#include "repair/pacer.h"

#include <algorithm>

#include "storage/pages/page_pool.h"

namespace kintsugi::repair {
namespace {

constexpr uint64_t kMinChunksPerSecond = 20;
constexpr int64_t kMaxLatenessUs = 5 * kMicrosecondsPerMillisecond;
// An operator's new limit takes effect within this time.
constexpr int64_t kMaxSleepUs = 100 * kMicrosecondsPerMillisecond;

}  // namespace

uint64_t Pacer::GetChunkSizeBytes() const {
  const uint64_t rate = bytes_per_second_;
  if (rate == 0) return kMaxChunkSizeBytes;
  const uint64_t page_count = rate / kMinChunksPerSecond / storage::kPageSize;
  return std::clamp<uint64_t>(page_count * storage::kPageSize, storage::kPageSize,
                              kMaxChunkSizeBytes);
}

void Pacer::Acquire(Direction direction, uint64_t rank, uint64_t size_bytes, Callback proceed) {
  Queue& queue = direction == Direction::kSend ? send_ : receive_;
  queue.waiters.emplace(rank, std::pair(size_bytes, std::move(proceed)));
  if (!queue.timer.is_pending()) queue.timer.Start(0, [this, &queue] { Release(queue); });
}

void Pacer::Release(Queue& queue) {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const auto rate = static_cast<double>(bytes_per_second_);
  // A waiter that is added meanwhile has started the timer, so sockets are served in between.
  for (size_t count = queue.waiters.size(); count > 0; --count) {
    const int64_t due_us =
        rate == 0 ? now_us
                  : queue.last_time_us + static_cast<int64_t>(queue.last_size_bytes * 1e6 / rate);
    if (due_us > now_us) {
      return queue.timer.Start(std::min(due_us - now_us, kMaxSleepUs),
                               [this, &queue] { Release(queue); });
    }
    auto [size_bytes, proceed] = std::move(queue.waiters.extract(queue.waiters.begin()).mapped());
    // A late timer must not lower the rate, but an idle period earns no burst.
    queue.last_time_us = std::max(due_us, now_us - kMaxLatenessUs);
    queue.last_size_bytes = size_bytes;
    proceed();
  }
}

}  // namespace kintsugi::repair
