#include <gmock/gmock.h>

#include "common/log.h"
#include "common/metrics.h"
#include "common/probe.h"

namespace kintsugi {
namespace {

TEST(LogTest, QuotesValuesAndFiltersByLevel) {
  testing::internal::CaptureStderr();
  LOG_INFO("hidden");
  LOG_WARNING("state changed", "shard_id", 7, "reason", "a \"b\"\nc");
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_EQ(output.substr(output.find(' ')),
            R"( level=warning message="state changed" shard_id=7 reason="a \"b\"\nc")"
            "\n");
}

TEST(MetricsTest, SumsCellsOfTheSameName) {
  MetricRegistry registry;
  registry.AddCounter("requests_total", "").Add(2);
  registry.AddCounter("requests_total", "").Add(3);
  EXPECT_EQ(registry.GetValue("requests_total"), 5);
  EXPECT_EQ(registry.Collect().size(), 1);
}

TEST(MetricsTest, HistogramBucketsAreCumulativeAndIncludeTheirUpperBounds) {
  MetricRegistry registry;
  for (const int64_t duration_us : {-5, 64, 65, 128, 129, 1'000'000'000}) {
    registry.AddHistogram("duration_seconds", "").Record(duration_us);
  }
  const HistogramSample sample = registry.CollectHistograms().at(0);
  EXPECT_EQ(sample.cumulative_counts[0], 2);
  EXPECT_EQ(sample.cumulative_counts[1], 4);
  EXPECT_EQ(sample.cumulative_counts[Histogram::kBucketCount - 2], 5);
  EXPECT_EQ(sample.cumulative_counts.back(), 6);
  EXPECT_EQ(sample.sum_us, 1'000'000'386);
}

TEST(ProbeTest, ProbesAndRulesAreListedBeforeTheyAreReached) {
  EXPECT_EQ(GetProbes().at("test.probe")->hit_count(), 0);
  KINTSUGI_PROBE("test.probe");
  EXPECT_EQ(GetProbes().at("test.probe")->hit_count(), 1);
  GetSafetyRules().at("test.rule")->set_enabled(false);
  EXPECT_FALSE(KINTSUGI_SAFETY_RULE("test.rule"));
}

}  // namespace
}  // namespace kintsugi
