#include "health/delay_signal.h"

#include <algorithm>

namespace kintsugi::health {
namespace {

// The sum rises if a peer is slow for more than a sixth of the time.
constexpr int64_t kNormalTimeDivisor = 5;

}  // namespace

void DelaySignal::RecordSample(int64_t sample_us, int64_t elapsed_us, const Limits& limits) {
  const int64_t change_us = sample_us > limits.normal_us ? std::min(sample_us, elapsed_us)
                                                         : -elapsed_us / kNormalTimeDivisor;
  sum_us_ = std::clamp<int64_t>(sum_us_ + change_us, 0, limits.max_sum_us);
  is_sustained_ = sum_us_ == limits.max_sum_us || (is_sustained_ && sum_us_ > 0);
  has_timed_out_ = sample_us > limits.timeout_us;
  delay_us_ = is_sustained_ ? std::max(sample_us, last_sample_us_) : sample_us;
  last_sample_us_ = sample_us;
}

}  // namespace kintsugi::health
