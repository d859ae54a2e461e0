#include "health/delay_signal.h"

#include <algorithm>
#include <bit>

namespace kintsugi::health {
namespace {

// Of the last 32 samples.
constexpr int kSustainedExcessCount = 20;
constexpr int kRecoveredExcessCount = 12;
// An episode ends with two normal samples.
constexpr uint32_t kEpisodeEndMask = 0b11;
// A half-life of 12,000 intervals.
constexpr double kJitterDecayFactor = 0.999942;

}  // namespace

void DelaySignal::RecordSample(int64_t sample_us, const Limits& limits) {
  excess_history_ = excess_history_ << 1 | (sample_us > limits.normal_us ? 1 : 0);
  const int excess_count = std::popcount(excess_history_);
  episode_peak_us_ = std::max(episode_peak_us_, sample_us);
  has_timed_out_ |= sample_us > limits.timeout_us;
  is_sustained_ |= excess_count >= kSustainedExcessCount;
  if ((excess_history_ & kEpisodeEndMask) != 0) return;
  if (is_sustained_ && excess_count > kRecoveredExcessCount) return;
  if (!is_sustained_ && episode_peak_us_ <= limits.max_jitter_us) {
    jitter_us_ = std::max(jitter_us_, static_cast<double>(episode_peak_us_));
  }
  episode_peak_us_ = 0;
  has_timed_out_ = is_sustained_ = false;
}

void DelaySignal::DecayJitter() {
  jitter_us_ = jitter_us_ < 1 ? 0 : jitter_us_ * kJitterDecayFactor;
}

}  // namespace kintsugi::health
