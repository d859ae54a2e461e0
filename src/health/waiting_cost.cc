#include "health/waiting_cost.h"

#include <algorithm>

namespace kintsugi::health {
namespace {

// A request takes several round trips, so a shorter delay makes some miss the target too.
constexpr double kLatencyTargetUs = 100'000;
constexpr double kHarmlessDelayUs = 25'000;
// Fewer sessions are closed-loop clients, whose requests do not queue up outside.
constexpr int64_t kMinSessionCount = 128;
// At two thirds of saturation, a backlog takes twice as long to drain as it took to build.
constexpr double kExhaustionCostRate = 3;

}  // namespace

bool ClientLoad::AreSessionsExhausted() const {
  return 2 * busy_session_count > std::max(session_count, kMinSessionCount) &&
         busy_session_count > 2 * usual_busy_session_count;
}

double Condition::EstimateSeverity() const {
  if (IsSilent()) return 1;
  return std::clamp((delay_us - kHarmlessDelayUs) / (kLatencyTargetUs - kHarmlessDelayUs), 0.0,
                    1.0);
}

double EstimateWaitingCostUs(const Condition& condition, int64_t duration_us, double request_share,
                             const ClientLoad& load) {
  // By Little's law.
  const double waiting_count =
      request_share * load.statements_per_second * condition.delay_us / 1e6;
  const double session_count = std::max(load.session_count, kMinSessionCount);
  const double full_time_share = 1 - session_count / std::max(waiting_count, session_count);
  return ComputeExhaustionCostUs(duration_us * full_time_share) +
         duration_us * (1 - full_time_share) * request_share * condition.EstimateSeverity();
}

double ComputeExhaustionCostUs(double duration_us) { return kExhaustionCostRate * duration_us; }

}  // namespace kintsugi::health
