#include "cli/bench/report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace kintsugi::cli {
namespace {

TEST(ReportTest, PercentilesAreNearestRank) {
  LatencyAccumulator accumulator;
  for (uint32_t i = 1000; i >= 1; --i) accumulator.Add({.latency_us = i * 1000});
  const LatencySummary summary = accumulator.Summarize();
  EXPECT_EQ(summary.p50_ms, 500);
  EXPECT_EQ(summary.p99_ms, 990);
  EXPECT_EQ(summary.p999_ms, 999);
  EXPECT_EQ(summary.max_ms, 1000);
  EXPECT_EQ(summary.slow_count, 900);
}

TEST(ReportTest, DisruptionCountsSlowAndFailedRequestsFromTheFaultUntilRestored) {
  Measurement measurement{.offered_rate = 10, .fault_time_us = 1000000};
  measurement.redundancy = {.first_degraded_time_us = 1200000, .restored_time_us = 2500000};
  measurement.seconds = {
      {.samples = {{.scheduled_time_us = 0, .latency_us = 200000},
                   {.scheduled_time_us = 999000, .latency_us = 200000}}},
      {.samples = {{.scheduled_time_us = 1000000, .latency_us = 100000},
                   {.scheduled_time_us = 1500000, .latency_us = 10, .is_failed = true},
                   {.scheduled_time_us = 1600000, .latency_us = 900000, .is_failed = true}}},
      {.samples = {{.scheduled_time_us = 2600000, .latency_us = 200000}}}};
  const nlohmann::ordered_json report = BuildReport(measurement);
  EXPECT_DOUBLE_EQ(report["disruption_seconds"].get<double>(), 0.3);
  EXPECT_DOUBLE_EQ(report["restore_seconds"].get<double>(), 1.5);
  EXPECT_EQ(report["windows"]["before_fault"]["all"]["request_count"], 1);
}

}  // namespace
}  // namespace kintsugi::cli
