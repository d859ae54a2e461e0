#include "cli/bench/periodic_statements.h"

#include "cli/polling.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kStatementTimeoutUs = 10 * kMicrosecondsPerSecond;
constexpr int64_t kStopPollIntervalUs = 50 * kMicrosecondsPerMillisecond;

}  // namespace

CheckedStatement MakeReferenceWrite(int64_t index) {
  const int64_t depot_id = 1 + index % kDepotCount;
  const std::string region = fmt::format("region-{}", GetTimeUs());
  return {fmt::format("UPDATE depots SET region = '{}' WHERE depot_id = {}", region, depot_id),
          fmt::format("SELECT region FROM depots WHERE depot_id = {}", depot_id), region};
}

CheckedStatement MakeSchemaChange(int64_t index) {
  static const int64_t kRunId = GetTimeUs();  // An earlier run may have left its last column.
  const std::string column = fmt::format("bench_{}_{}", kRunId, index / 2);
  const bool is_added = index % 2 == 0;
  return {is_added ? fmt::format("ALTER TABLE parcels ADD COLUMN IF NOT EXISTS {} integer", column)
                   : fmt::format("ALTER TABLE parcels DROP COLUMN IF EXISTS {}", column),
          fmt::format("SELECT to_jsonb(p) ? '{}' FROM parcels p WHERE parcel_id = 1", column),
          is_added ? "t" : "f"};
}

PeriodicStatements::PeriodicStatements(const std::vector<DatabaseUrl>& urls, Checker& checker,
                                       Factory make_statement, int64_t time_origin_us,
                                       int64_t interval_us)
    : writer_(urls, kStatementTimeoutUs),
      reader_({urls.rbegin(), urls.rend()}, kStatementTimeoutUs),
      checker_(checker),
      make_statement_(make_statement),
      thread_([=, this] { Run(time_origin_us + interval_us / 2, interval_us); }) {}

LatencySummary PeriodicStatements::Stop() {
  should_stop_ = true;
  thread_.join();
  return latencies_.Summarize();
}

void PeriodicStatements::Run(int64_t first_time_us, int64_t interval_us) {
  static_cast<void>(writer_.Read("SELECT 1"));  // Connects outside the measured latency.
  for (int64_t index = 0;; ++index) {
    const int64_t scheduled_time_us = first_time_us + index * interval_us;
    while (!should_stop_ && GetTimeUs() < scheduled_time_us) {
      SleepForUs(std::min(scheduled_time_us - GetTimeUs(), kStopPollIntervalUs));
    }
    if (should_stop_) return;
    Execute(make_statement_(index), scheduled_time_us);
  }
}

void PeriodicStatements::Execute(const CheckedStatement& statement, int64_t scheduled_time_us) {
  Result<Response> response = writer_.Read(statement.sql);  // It is safe to repeat.
  Sample sample{};
  sample.latency_us = GetTimeUs() - scheduled_time_us;
  if (response.ok()) response = reader_.Read(statement.check_sql);
  sample.is_failed = !response.ok();
  latencies_.Add(sample);
  if (!response.ok()) {
    fmt::print(stderr, "{} or its check failed: {}\n", statement.sql, response.status().ToString());
  } else if (response->row_count() != 1 || response->GetText(0, 0) != statement.expected_text) {
    checker_.ReportWrongAnswer(fmt::format("{} does not return {} after {}", statement.check_sql,
                                           statement.expected_text, statement.sql));
  }
}

}  // namespace kintsugi::cli
