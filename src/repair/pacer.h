#pragma once

#include <atomic>
#include <cstdint>
#include <map>

#include "common/function.h"
#include "io/event_loop.h"

namespace kintsugi::repair {

enum class Direction { kSend, kReceive };

// An image is read and written in blocks of this many chunks, which fit one request of a disk that
// takes 254 segments.
inline constexpr uint64_t kChunksPerBlock = 4;
inline constexpr uint64_t kMaxChunkSizeBytes = 252 << 10;
// The most blocks that a source has offered, and not yet sent.
inline constexpr int kMaxOfferedBlockCount = 4;

// Spaces the chunks of all copies of a worker evenly, at the operator's repair_bytes_per_second.
class Pacer {
 public:
  explicit Pacer(EventLoop& loop) : loop_(loop), send_(loop), receive_(loop) {}

  EventLoop& loop() const { return loop_; }
  // For each direction. Zero means no limit. Thread-safe.
  void SetLimit(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // Otherwise Acquire() is unnecessary.
  bool has_limit() const { return bytes_per_second_ != 0; }
  // Returns a chunk size at which the limit is smooth: a multiple of the page size.
  uint64_t GetChunkSizeBytes() const;
  // Calls `proceed` in a later callback, when `size_bytes` may be moved. The lowest `rank` goes
  // first, and equal ranks in the order of the calls.
  void Acquire(Direction direction, uint64_t rank, uint64_t size_bytes, Callback proceed);

 private:
  struct Queue {
    explicit Queue(EventLoop& loop) : timer(loop) {}

    std::multimap<uint64_t, std::pair<uint64_t, Callback>> waiters;  // By rank.
    uint64_t last_size_bytes = 0;
    int64_t last_time_us = 0;
    Timer timer;
  };

  void Release(Queue& queue);

  EventLoop& loop_;
  std::atomic<uint64_t> bytes_per_second_ = 0;
  Queue send_;
  Queue receive_;
};

}  // namespace kintsugi::repair
