#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "io/event_loop.h"

namespace kintsugi::replication {

// Pauses a long job while the machine's cores are overloaded. A low thread priority does not do
// that where other processes share them, because Linux divides the cores among sessions or cgroups
// first. See journal/isolating-long-work.md.
class CoreBackoff {
 public:
  explicit CoreBackoff(EventLoop& loop) : loop_(loop) {}

  // Call both on the job's thread.
  void BeginSlice();
  // Sleeps if the thread had to wait for a core, and an event had to wait for the loop.
  void EndSlice();

 private:
  EventLoop& loop_;
  int64_t slice_start_time_us_ = 0;
  int64_t slice_start_cpu_time_us_ = 0;
  // When the loop handled the event that was posted as the slice began, or zero.
  std::shared_ptr<std::atomic<int64_t>> event_time_us_;
};

}  // namespace kintsugi::replication
