#include "health/client_load_meter.h"

#include <algorithm>
#include <utility>

namespace kintsugi::health {
namespace {

constexpr double kUsualLoadPeriodUs = 2'000'000;
// Among hundreds of workers, some are nearly always suspected.
constexpr double kDisturbedLoadPeriodUs = 10'000'000;
// The rate of a shorter period is that of a burst.
constexpr int64_t kMinRatePeriodUs = 100'000;

int64_t GetStatementTimeUs(const MetricRegistry& metrics) {
  for (const HistogramSample& sample : metrics.CollectHistograms()) {
    if (sample.name == "kintsugi_sql_statement_duration_seconds") return sample.sum_us;
  }
  return 0;
}

double TakeIncrease(int64_t& known_value, int64_t value) {
  return static_cast<double>(value - std::exchange(known_value, value));
}

}  // namespace

ClientLoad ClientLoadMeter::TakeSample(const MetricRegistry& metrics, bool is_disturbed,
                                       int64_t now_us) {
  const double elapsed_us = std::max(TakeIncrease(time_us_, now_us), 1.0);
  if (now_us - rate_time_us_ >= kMinRatePeriodUs) {
    const double count =
        TakeIncrease(statement_count_, metrics.GetValue("kintsugi_sql_statements_total"));
    peak_rate_.RecordPeak(1e6 * count / TakeIncrease(rate_time_us_, now_us), now_us);
  }
  const int64_t session_count = metrics.GetValue("kintsugi_sql_connections");
  // A statement's time counts when it ends, and many end together when a worker resumes.
  unassigned_time_us_ =
      std::min(unassigned_time_us_ + TakeIncrease(statement_time_us_, GetStatementTimeUs(metrics)),
               2 * elapsed_us * session_count);
  const double busy_count = std::min<double>(unassigned_time_us_ / elapsed_us, session_count);
  unassigned_time_us_ -= busy_count * elapsed_us;
  const double period_us = is_disturbed ? kDisturbedLoadPeriodUs : kUsualLoadPeriodUs;
  usual_busy_count_ += (busy_count - usual_busy_count_) * std::min(elapsed_us / period_us, 1.0);
  return {.session_count = session_count,
          .statements_per_second = std::llround(peak_rate_.GetValue(now_us)),
          .busy_session_count = std::llround(busy_count),
          .usual_busy_session_count = std::llround(usual_busy_count_)};
}

}  // namespace kintsugi::health
