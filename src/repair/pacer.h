#pragma once

#include <cstdint>
#include <map>

#include "common/function.h"
#include "io/event_loop.h"
#include "repair/rate_controller.h"

namespace kintsugi::repair {

// Spaces the chunks of all copies of a worker evenly, at the rate of a RateController.
class Pacer {
 public:
  Pacer(EventLoop& loop, RateController& controller)
      : loop_(loop),
        controller_(controller),
        send_(loop, Direction::kSend),
        receive_(loop, Direction::kReceive) {}

  // Returns a chunk size at which the current rate is smooth: a multiple of the page size.
  uint64_t GetChunkSizeBytes() const;
  // Calls `proceed` in a later callback, when `size_bytes` may be moved. The lowest `rank` goes
  // first, and equal ranks in the order of the calls.
  void Acquire(Direction direction, uint64_t rank, uint64_t size_bytes, Callback proceed);

 private:
  struct Queue {
    Queue(EventLoop& loop, Direction direction) : direction(direction), timer(loop) {}

    const Direction direction;
    std::multimap<uint64_t, std::pair<uint64_t, Callback>> waiters;  // By rank.
    uint64_t last_size_bytes = 0;
    int64_t last_time_us = 0;
    Timer timer;
  };

  void Release(Queue& queue);

  EventLoop& loop_;
  RateController& controller_;
  Queue send_;
  Queue receive_;
};

}  // namespace kintsugi::repair
