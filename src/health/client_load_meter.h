#pragma once

#include "common/metrics.h"
#include "health/decaying_value.h"
#include "health/waiting_cost.h"

namespace kintsugi::health {

// Derives one coordinator's ClientLoad from its metrics.
class ClientLoadMeter {
 public:
  // Returns the load since the last call. A sample with `is_disturbed` does not count as usual.
  ClientLoad TakeSample(const MetricRegistry& metrics, bool is_disturbed, int64_t now_us);

 private:
  int64_t time_us_ = 0;
  int64_t rate_time_us_ = 0;
  int64_t statement_count_ = 0;
  int64_t statement_time_us_ = 0;
  // The rate falls while the clients wait for a slow worker, but their demand does not.
  DecayingValue<2'000'000> peak_rate_;
  double unassigned_time_us_ = 0;  // Of statements, carried over to the next sample.
  double usual_busy_count_ = 0;
};

}  // namespace kintsugi::health
