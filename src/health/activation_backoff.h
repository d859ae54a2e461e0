#pragma once

#include <cstdint>
#include <optional>

namespace kintsugi::health {

// For how long a deactivated worker must be healthy before its placements become active again. That
// is no time at first, and doubles with each deactivation that soon follows the last activation: a
// worker that is slow only under load recovers as soon as it has lost its placements.
class ActivationBackoff {
 public:
  // Does nothing while the activation is postponed.
  void RecordDeactivation(int64_t now_us);
  // Call it periodically.
  void Update(bool is_healthy, int64_t now_us);

  bool is_postponed() const { return deactivated_at_us_.has_value(); }
  // Zero unless is_postponed().
  int64_t GetPostponedTimeUs(int64_t now_us) const {
    return now_us - deactivated_at_us_.value_or(now_us);
  }
  bool WasActivatedAfter(int64_t time_us) const { return activated_at_us_ > time_us; }

 private:
  std::optional<int64_t> deactivated_at_us_;
  int64_t activated_at_us_ = INT64_MIN;
  int64_t unhealthy_at_us_ = 0;
  int64_t duration_us_ = 0;
};

}  // namespace kintsugi::health
