#pragma once

#include <atomic>
#include <memory>

#include "health/recent_peak.h"
#include "io/event_loop.h"

namespace kintsugi::health {

// Measures, from another thread, for how long an event loop has been waiting for its log's disk or
// for a core. Time in which the process computes is load and not a stall, so it does not count.
class StallMeter {
 public:
  explicit StallMeter(EventLoop& measured_loop) : measured_loop_(measured_loop) {}

  // Thread-safe. Only a loop that has had work is measured, so that an idle one can sleep.
  void NoteActivity() { is_active_.store(true, std::memory_order_relaxed); }
  // Call it periodically on `loop`.
  int64_t MeasureStallUs(EventLoop& loop);
  // The longest recent wait for a core that those calls have seen.
  int64_t GetPeakCoreWaitUs() const { return peak_core_wait_.GetDurationUs(); }

 private:
  EventLoop& measured_loop_;
  std::atomic<bool> is_active_ = false;
  std::atomic<bool> is_callback_pending_ = false;
  int64_t posted_at_us_ = 0;
  int64_t posted_cpu_time_us_ = 0;
  RecentPeak peak_core_wait_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::health
