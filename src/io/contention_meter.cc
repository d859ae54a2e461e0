#include "io/contention_meter.h"

#include <algorithm>
#include <fstream>
#include <optional>

namespace kintsugi {
namespace {

constexpr int64_t kSampleIntervalUs = 250'000;
constexpr int64_t kMaxAgeUs = 4'000'000;
constexpr double kMaxWaitFraction = 0.99;

// The second field is the time on a run queue, in nanoseconds: see the kernel's sched-stats.rst.
std::optional<int64_t> ReadCoreWaitUs() {
  int64_t run_ns = 0;
  int64_t wait_ns = 0;
  if (!(std::ifstream("/proc/thread-self/schedstat") >> run_ns >> wait_ns)) return std::nullopt;
  return wait_ns / 1000;
}

}  // namespace

void ContentionMeter::Advance(int64_t now_us) {
  const Sample latest = samples_.front();
  if (now_us - latest.time_us < kSampleIntervalUs) return;
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {now_us, ReadCoreWaitUs().value_or(latest.wait_us)};
}

double ContentionMeter::MeasureThreadsPerCore(int64_t now_us) const {
  Sample end{now_us, ReadCoreWaitUs().value_or(samples_.front().wait_us)};
  double max_fraction = 0;
  for (const Sample& start : samples_) {
    if (start.time_us == 0 || now_us - end.time_us > kMaxAgeUs) break;
    // The current period may have just begun.
    if (end.time_us - start.time_us < kSampleIntervalUs) continue;
    max_fraction = std::max(max_fraction, static_cast<double>(end.wait_us - start.wait_us) /
                                              static_cast<double>(end.time_us - start.time_us));
    end = start;
  }
  return 1 / (1 - std::min(max_fraction, kMaxWaitFraction));
}

}  // namespace kintsugi
