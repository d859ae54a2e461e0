#include "coordinator/session/loop_balancer.h"

#include <algorithm>

namespace kintsugi::coordinator {
namespace {

constexpr double kSaturatedUtilization = 0.8;
// A request costs less on fewer loops, so only a trial shows whether they suffice. One is made
// below this utilization, after a delay that doubles whenever the loops saturate again at once.
constexpr double kReducibleUtilization = 0.7;
constexpr double kReducibleUtilizationOfTwoLoops = 0.5;
// Below this utilization the trial cannot fail.
constexpr double kLowUtilization = 0.4;
// A shorter saturation may be a burst.
constexpr int64_t kIncreaseDelayUs = 2 * LoopBalancer::kReportIntervalUs;
constexpr int64_t kMinReductionDelayUs = 250'000;
constexpr int64_t kMaxReductionDelayUs = 64'000'000;
constexpr int64_t kMaxReportAgeUs = 3 * LoopBalancer::kReportIntervalUs;

}  // namespace

size_t AssignLoop(uint64_t client_number, size_t loop_count) {
  size_t loop_index = 0;
  uint64_t rank = client_number;  // Among the clients of `loop_index`.
  // Loop number `count` takes every count-th client of each earlier loop, at staggered ranks.
  for (size_t count = 2; count <= loop_count; ++count) {
    const uint64_t round = (rank + loop_index) / count;
    if ((rank + loop_index) % count == count - 1) {
      rank = round * (count - 1) + (count - 2 - loop_index);
      loop_index = count - 1;
    } else {
      rank -= round;
    }
  }
  return loop_index;
}

LoopBalancer::LoopBalancer(size_t loop_count)
    : reports_(loop_count), reduction_delay_us_(kMinReductionDelayUs) {}

void LoopBalancer::ReportUtilization(size_t loop_index, double utilization, int64_t now_us) {
  const std::lock_guard lock(mutex_);
  // Such a report includes the time before the change, or the cost of its migrations.
  if (now_us - change_time_us_ < 2 * kReportIntervalUs) return;
  reports_[loop_index] = {utilization, now_us};
  const size_t count = active_loop_count();
  const double mean = ComputeMeanUtilization(now_us);
  if (mean >= (count == 2 ? kReducibleUtilizationOfTwoLoops : kReducibleUtilization)) {
    last_loaded_time_us_ = now_us;
  }
  if (mean < kSaturatedUtilization) last_unsaturated_time_us_ = now_us;

  if (now_us - last_unsaturated_time_us_ >= kIncreaseDelayUs && count < reports_.size()) {
    if (was_last_change_a_reduction_) {
      reduction_delay_us_ = now_us - change_time_us_ < kMinReductionDelayUs
                                ? std::min(2 * reduction_delay_us_, kMaxReductionDelayUs)
                                : kMinReductionDelayUs;
    }
    return SetActiveLoopCount(std::min(count + std::max<size_t>(count / 2, 1), reports_.size()),
                              now_us);
  }
  const int64_t delay_us = mean < kLowUtilization && utilization < kLowUtilization
                               ? kMinReductionDelayUs
                               : reduction_delay_us_;
  if (count > 1 && now_us - last_loaded_time_us_ >= delay_us) {
    SetActiveLoopCount(count - std::max<size_t>(count / 3, 1), now_us);
  }
}

double LoopBalancer::ComputeMeanUtilization(int64_t now_us) const {
  double sum = 0;
  for (size_t index = 0; index < active_loop_count(); ++index) {
    const Report& report = reports_[index];
    if (now_us - report.time_us <= kMaxReportAgeUs) sum += report.utilization;
  }
  return sum / static_cast<double>(active_loop_count());
}

void LoopBalancer::SetActiveLoopCount(size_t count, int64_t now_us) {
  was_last_change_a_reduction_ = count < active_loop_count();
  active_loop_count_ = count;
  change_time_us_ = last_unsaturated_time_us_ = last_loaded_time_us_ = now_us;
  std::fill(reports_.begin(), reports_.end(), Report());
}

}  // namespace kintsugi::coordinator
