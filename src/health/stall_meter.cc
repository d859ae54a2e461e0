#include "health/stall_meter.h"

#include <algorithm>

namespace kintsugi::health {

int64_t StallMeter::MeasureStallUs(EventLoop& loop) {
  const int64_t now_us = loop.GetMonotonicTimeUs();
  const int64_t sync_stall_us = measured_loop_.sync_gauge().GetStallUs(now_us);
  if (is_callback_pending_) {
    const int64_t cpu_time_us = loop.GetProcessCpuTimeUs() - posted_cpu_time_us_;
    const int64_t core_wait_us = now_us - posted_at_us_ - cpu_time_us;
    peak_core_wait_.Record(now_us, core_wait_us);
    return std::max(sync_stall_us, core_wait_us);
  }
  peak_core_wait_.Record(now_us, 0);
  if (is_active_.exchange(false)) {
    is_callback_pending_ = true;
    posted_at_us_ = now_us;
    posted_cpu_time_us_ = loop.GetProcessCpuTimeUs();
    measured_loop_.Post(lifetime_.Guard([this] { is_callback_pending_ = false; }));
  }
  return sync_stall_us;
}

}  // namespace kintsugi::health
