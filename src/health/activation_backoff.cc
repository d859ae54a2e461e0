#include "health/activation_backoff.h"

#include <algorithm>

namespace kintsugi::health {
namespace {

constexpr int64_t kFirstDurationUs = 250'000;
constexpr int64_t kMaxDurationUs = 16'000'000;
// A worker that stays active for this long, plus its last backoff, starts without one again.
constexpr int64_t kStablePeriodUs = 10'000'000;

}  // namespace

void ActivationBackoff::RecordDeactivation(int64_t now_us) {
  if (is_postponed()) return;
  duration_us_ = WasActivatedAfter(now_us - kStablePeriodUs - duration_us_)
                     ? std::clamp(2 * duration_us_, kFirstDurationUs, kMaxDurationUs)
                     : 0;
  deactivated_at_us_ = unhealthy_at_us_ = now_us;
}

void ActivationBackoff::Update(bool is_healthy, int64_t now_us) {
  if (!is_healthy) {
    unhealthy_at_us_ = now_us;
  } else if (is_postponed() && now_us - unhealthy_at_us_ >= duration_us_) {
    deactivated_at_us_.reset();
    activated_at_us_ = now_us;
  }
}

}  // namespace kintsugi::health
