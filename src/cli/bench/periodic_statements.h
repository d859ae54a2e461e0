#pragma once

#include <atomic>
#include <string>
#include <thread>
#include <vector>

#include "cli/bench/checker.h"
#include "cli/bench/report.h"

namespace kintsugi::cli {

// An idempotent statement, and a query that must return `expected_text` once it is acknowledged.
struct CheckedStatement {
  std::string sql;
  std::string check_sql;
  std::string expected_text;
};

// Updates one depot after another.
CheckedStatement MakeReferenceWrite(int64_t index);
// Adds a column to `parcels` at an even `index`, and drops it at the next.
CheckedStatement MakeSchemaChange(int64_t index);

// Runs statements at a fixed interval on a thread of its own, beside the parcel mix. Each is
// checked through another URL, if there are several.
class PeriodicStatements {
 public:
  using Factory = CheckedStatement (*)(int64_t index);

  // The first statement is due half an interval after `time_origin_us`.
  PeriodicStatements(const std::vector<DatabaseUrl>& urls, Checker& checker, Factory make_statement,
                     int64_t time_origin_us, int64_t interval_us);

  // Waits for the running statement. Latencies count from the scheduled time. Call it exactly once.
  LatencySummary Stop();

 private:
  void Run(int64_t first_time_us, int64_t interval_us);
  void Execute(const CheckedStatement& statement, int64_t scheduled_time_us);

  SqlClient writer_;
  SqlClient reader_;
  Checker& checker_;
  const Factory make_statement_;
  LatencyAccumulator latencies_;
  std::atomic<bool> should_stop_ = false;
  std::thread thread_;
};

}  // namespace kintsugi::cli
