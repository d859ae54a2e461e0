#pragma once

#include <algorithm>
#include <utility>

#include "common/metrics.h"
#include "health/decaying_value.h"
#include "health/waiting_cost.h"

namespace kintsugi::health {

// Derives one coordinator's ClientLoad from its metrics.
class ClientLoadMeter {
 public:
  // Call it a few times a second.
  void TakeSample(const MetricRegistry& metrics, int64_t now_us) {
    const int64_t count = metrics.GetValue("kintsugi_sql_statements_total");
    const int64_t elapsed_us = std::max<int64_t>(now_us - std::exchange(time_us_, now_us), 1);
    // The rate falls while the clients wait for a slow worker, but their demand does not.
    peak_rate_.RecordPeak(1e6 * (count - std::exchange(statement_count_, count)) / elapsed_us,
                          now_us);
    load_ = {metrics.GetValue("kintsugi_sql_connections"),
             static_cast<int64_t>(peak_rate_.GetValue(now_us))};
  }
  const ClientLoad& load() const { return load_; }

 private:
  int64_t time_us_ = 0;
  int64_t statement_count_ = 0;
  DecayingValue<2'000'000> peak_rate_;
  ClientLoad load_;
};

}  // namespace kintsugi::health
