#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/bench/redundancy_monitor.h"
#include "cli/bench/traffic_generator.h"

namespace kintsugi::cli {

struct LatencySummary {
  int64_t request_count = 0;
  int64_t failed_count = 0;
  int64_t slow_count = 0;  // Succeeded, after more than kSlowLatencyUs.
  int64_t retried_count = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double max_ms = 0;
};

class LatencyAccumulator {
 public:
  void Add(const Sample& sample);
  // Percentiles are exact, and include failed requests.
  LatencySummary Summarize();

 private:
  LatencySummary counts_;
  std::vector<uint32_t> latencies_us_;
};

struct SecondRecord {
  std::vector<Sample> samples;  // Scheduled in this second.
  int64_t completed_count = 0;  // Succeeded in this second.
  int64_t server_cpu_time_us = 0;
  int64_t degraded_shard_count = 0;
};

// Everything that one run recorded. Times are from its start.
struct Measurement {
  double offered_rate = 0;  // 0 for a closed loop.
  std::optional<double> saturation_rate;
  std::vector<SecondRecord> seconds;
  std::optional<int64_t> fault_time_us;
  ShardMap shard_map;
  RedundancyHistory redundancy;
  std::map<std::string, ErrorSummary> errors;
  int64_t max_schedule_lag_us = 0;
  std::map<std::string, LatencySummary> periodic_statements;  // By kind.
  CheckResult check;
  std::optional<int64_t> inconsistent_shard_count;
};

// The mean of completed requests per second.
double ComputeThroughput(const Measurement& measurement);
// docs/benchmarking.md describes the fields.
nlohmann::ordered_json BuildReport(const Measurement& measurement);
std::string FormatReport(const nlohmann::ordered_json& report);

}  // namespace kintsugi::cli
