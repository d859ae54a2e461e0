#include "health/primary_arbiter.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "health/arbiter.h"

namespace kintsugi::health {
namespace {

constexpr size_t kMinReportCount = 2;
// Even a mild delay slows all metadata changes, so the primary is replaced if it lasts.
constexpr double kMinSeverity = 0.1;
// The share of the timeout for a primary that is awaited, and slow but not silent.
constexpr double kAwaitedTimeoutShare = 0.1;
// In failure timeouts.
constexpr int64_t kMaxSevereTime = 10;
constexpr int64_t kMaxSlowTimeIfNoisy = 30;
// After a change of primary, a short silence and a moderate delay cause no other for this long.
constexpr int64_t kShortSilenceBackoffUs = 10'000'000;
constexpr int64_t kSlownessBackoffUs = 600'000'000;

}  // namespace

Condition FindAgreedPrimaryCondition(std::vector<Condition> conditions, size_t observer_count) {
  const size_t required_count = std::max(kMinReportCount, observer_count / 2 + 1);
  if (conditions.size() < required_count) return {};
  std::ranges::sort(conditions, std::greater(), [](const Condition& condition) {
    return std::pair(condition.IsSilent(), condition.delay_us);
  });
  Condition agreed = conditions[required_count - 1];
  // Each observer estimates the delay of PACKET_LOSS from a few lost heartbeats. The minimum of
  // such samples underestimates it, so their mean is used if all observers report that symptom.
  int64_t delay_sum_us = 0;
  for (const Condition& condition : conditions) {
    if (condition.symptom != PACKET_LOSS) return agreed;
    delay_sum_us += condition.delay_us;
  }
  agreed.delay_us = delay_sum_us / std::ssize(conditions);
  return agreed;
}

bool PrimaryArbiter::Update(const Input& input, int64_t now_us) {
  const int64_t elapsed_us =
      std::min(now_us - std::exchange(now_us_, now_us), kMaxUpdateIntervalUs);
  const NodeId previous_id = std::exchange(primary_id_, input.primary_id);
  if (previous_id != primary_id_ && previous_id != 0) changed_at_us_ = now_us;
  const Condition& condition = input.condition;
  if (previous_id != primary_id_ || condition.symptom == HEALTHY) {
    episode_ = {};
    return false;
  }
  episode_.slow_time_us += elapsed_us * std::max(condition.EstimateSeverity(), kMinSeverity);
  if (condition.delay_us >= failure_timeout_us_) episode_.severe_time_us += elapsed_us;
  episode_.silent_time_us = condition.IsSilent() ? episode_.silent_time_us + elapsed_us : 0;
  return (condition.IsSilent() && ShouldReplaceSilentPrimary(input)) ||
         ShouldReplaceSlowPrimary(input);
}

bool PrimaryArbiter::ShouldReplaceSilentPrimary(const Input& input) const {
  const bool is_awaited =
      input.is_failover_waiting || (input.may_be_awaited && !input.is_cluster_noisy);
  return episode_.silent_time_us >= input.timeout_us ||
         (is_awaited && !HasChangedWithin(kShortSilenceBackoffUs));
}

bool PrimaryArbiter::ShouldReplaceSlowPrimary(const Input& input) const {
  if (episode_.severe_time_us >= kMaxSevereTime * failure_timeout_us_) return true;
  if (HasChangedWithin(kSlownessBackoffUs)) return false;
  if (input.is_cluster_noisy) {
    return episode_.slow_time_us >= kMaxSlowTimeIfNoisy * failure_timeout_us_;
  }
  return episode_.slow_time_us >=
         input.timeout_us * (input.may_be_awaited ? kAwaitedTimeoutShare : 1);
}

}  // namespace kintsugi::health
