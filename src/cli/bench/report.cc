#include "cli/bench/report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace kintsugi::cli {
namespace {

using Json = nlohmann::ordered_json;

// A subset of the requests. An unset field matches all.
struct Group {
  const char* name;
  std::optional<bool> is_write;
  std::optional<bool> is_affected;
};

constexpr Group kGroups[] = {
    {"all", {}, {}},
    {"reads", false, {}},
    {"writes", true, {}},
    {"affected_reads", false, true},
    {"affected_writes", true, true},
    {"unaffected_reads", false, false},
    {"unaffected_writes", true, false},
};

// Selects requests by time. The bounds are inclusive.
struct Window {
  int64_t min_end_time_us = 0;
  int64_t max_end_time_us = INT64_MAX;
  int64_t max_scheduled_time_us = INT64_MAX;
};

Json ConvertToJson(const LatencySummary& summary) {
  return {{"request_count", summary.request_count},
          {"failed_count", summary.failed_count},
          {"slow_count", summary.slow_count},
          {"retried_count", summary.retried_count},
          {"p50_ms", summary.p50_ms},
          {"p99_ms", summary.p99_ms},
          {"p999_ms", summary.p999_ms},
          {"max_ms", summary.max_ms}};
}

class Analysis {
 public:
  explicit Analysis(const Measurement& measurement)
      : measurement_(measurement), is_affected_(measurement.shard_map.shard_count()) {
    for (uint32_t index = 0; index < is_affected_.size(); ++index) {
      is_affected_[index] = measurement.redundancy.affected_shard_ids.contains(
          measurement.shard_map.ranges().GetShardId(index));
    }
  }

  Json SummarizeWindow(const Window& window) const {
    Json groups;
    for (const Group& group : ListGroups()) {
      LatencyAccumulator total;
      double worst_p99_ms = 0;
      int64_t worst_disrupted_count = 0;
      for (const SecondRecord& second : measurement_.seconds) {
        Accumulate(second, group, window, total);
        const LatencySummary summary = SummarizeSecond(second, group, window);
        worst_p99_ms = std::max(worst_p99_ms, summary.p99_ms);
        worst_disrupted_count =
            std::max(worst_disrupted_count, summary.failed_count + summary.slow_count);
      }
      Json& entry = groups[group.name] = ConvertToJson(total.Summarize());
      entry["worst_second_p99_ms"] = worst_p99_ms;
      entry["worst_second_disrupted_count"] = worst_disrupted_count;
    }
    return groups;
  }

  Json SummarizeSeconds() const {
    Json seconds = Json::array();
    for (const SecondRecord& second : measurement_.seconds) {
      Json entry = {{"second", seconds.size()},
                    {"completed_count", second.completed_count},
                    {"server_cpu_us", second.server_cpu_time_us},
                    {"degraded_shard_count", second.degraded_shard_count}};
      for (const Group& group : ListGroups()) {
        entry[group.name] = ConvertToJson(SummarizeSecond(second, group, {}));
      }
      seconds.push_back(std::move(entry));
    }
    return seconds;
  }

 private:
  std::span<const Group> ListGroups() const {
    const bool has_affected = !measurement_.redundancy.affected_shard_ids.empty();
    return {kGroups, has_affected ? std::size(kGroups) : 3};
  }

  void Accumulate(const SecondRecord& second, const Group& group, const Window& window,
                  LatencyAccumulator& accumulator) const {
    for (const Sample& sample : second.samples) {
      if ((!group.is_write || *group.is_write == sample.is_write) &&
          (!group.is_affected || *group.is_affected == is_affected_[sample.shard_index]) &&
          sample.GetEndTimeUs() >= window.min_end_time_us &&
          sample.GetEndTimeUs() <= window.max_end_time_us &&
          sample.scheduled_time_us <= window.max_scheduled_time_us) {
        accumulator.Add(sample);
      }
    }
  }

  LatencySummary SummarizeSecond(const SecondRecord& second, const Group& group,
                                 const Window& window) const {
    LatencyAccumulator accumulator;
    Accumulate(second, group, window, accumulator);
    return accumulator.Summarize();
  }

  const Measurement& measurement_;
  std::vector<bool> is_affected_;  // By shard index.
};

Json SummarizeRepairs(const RedundancyHistory& history) {
  std::vector<double> waits_ms;
  int64_t bytes_copied = 0, abandoned_count = 0;
  for (const auto& [id, repair] : history.repairs) {
    bytes_copied += repair.bytes_copied;
    abandoned_count += repair.phase == "abandoned" ? 1 : 0;
    if (repair.phase == "done") waits_ms.push_back(repair.cutover_wait_ms);
  }
  std::sort(waits_ms.begin(), waits_ms.end());
  return {{"affected_shard_count", history.affected_shard_ids.size()},
          {"done_count", waits_ms.size()},
          {"abandoned_count", abandoned_count},
          {"bytes_copied", bytes_copied},
          {"cutover_wait_p99_ms", waits_ms.empty() ? 0 : waits_ms[waits_ms.size() * 99 / 100]},
          {"cutover_wait_max_ms", waits_ms.empty() ? 0 : waits_ms.back()}};
}

template <typename T>
Json ConvertToJson(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

std::string FormatWindow(std::string_view title, const Json& groups) {
  std::string text =
      fmt::format("\n{:<20} {:>10} {:>7} {:>7} {:>8} {:>8} {:>9} {:>9} {:>14}\n", title, "requests",
                  "failed", ">100ms", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "worst s p99 ms");
  for (const auto& group : groups.items()) {
    auto get = [&](const char* key) { return group.value()[key].get<double>(); };
    text += fmt::format(
        "  {:<18} {:>10.0f} {:>7.0f} {:>7.0f} {:>8.2f} {:>8.2f} {:>9.2f} {:>9.2f} {:>14.2f}\n",
        group.key(), get("request_count"), get("failed_count"), get("slow_count"), get("p50_ms"),
        get("p99_ms"), get("p999_ms"), get("max_ms"), get("worst_second_p99_ms"));
  }
  return text;
}

}  // namespace

void LatencyAccumulator::Add(const Sample& sample) {
  latencies_us_.push_back(sample.latency_us);
  counts_.failed_count += sample.is_failed;
  counts_.slow_count += !sample.is_failed && sample.latency_us > kSlowLatencyUs;
  counts_.retried_count += sample.was_retried;
}

LatencySummary LatencyAccumulator::Summarize() {
  LatencySummary summary = counts_;
  summary.request_count = latencies_us_.size();
  if (latencies_us_.empty()) return summary;
  auto begin = latencies_us_.begin();
  // Calls must ask for rising ranks.
  auto select_ms = [&](size_t per_mille) {
    const auto nth = latencies_us_.begin() + (latencies_us_.size() * per_mille + 999) / 1000 - 1;
    std::nth_element(begin, nth, latencies_us_.end());
    begin = nth;
    return *nth / 1000.0;
  };
  summary.p50_ms = select_ms(500);
  summary.p99_ms = select_ms(990);
  summary.p999_ms = select_ms(999);
  summary.max_ms = select_ms(1000);
  return summary;
}

double ComputeThroughput(const Measurement& measurement) {
  double completed_count = 0;
  for (const SecondRecord& second : measurement.seconds) completed_count += second.completed_count;
  return completed_count / std::max<size_t>(measurement.seconds.size(), 1);
}

Json BuildReport(const Measurement& measurement) {
  const Analysis analysis(measurement);
  RedundancyHistory redundancy = measurement.redundancy;
  const std::optional<int64_t> fault_time_us = measurement.fault_time_us;
  // A restore before the fault ended another incident, and would leave this one's window empty.
  if (redundancy.restored_time_us < fault_time_us) redundancy.restored_time_us.reset();
  Json windows = {{"whole_run", analysis.SummarizeWindow({})}};
  if (fault_time_us) {
    windows["before_fault"] = analysis.SummarizeWindow({.max_end_time_us = *fault_time_us - 1});
    windows["incident"] = analysis.SummarizeWindow(
        {.min_end_time_us = *fault_time_us,
         .max_scheduled_time_us = redundancy.restored_time_us.value_or(INT64_MAX)});
    const int64_t incident_us =
        redundancy.restored_time_us.value_or(2 * *fault_time_us) - *fault_time_us;
    windows["healthy"] = analysis.SummarizeWindow(
        {.min_end_time_us = *fault_time_us - incident_us, .max_end_time_us = *fault_time_us - 1});
  }
  const Json& disrupted = windows[fault_time_us ? "incident" : "whole_run"]["all"];
  const double disrupted_count =
      disrupted["failed_count"].get<double>() + disrupted["slow_count"].get<double>();

  const double throughput = ComputeThroughput(measurement);
  const double rate = measurement.offered_rate > 0 ? measurement.offered_rate : throughput;
  double cpu_time_us = 0;
  for (const SecondRecord& second : measurement.seconds) cpu_time_us += second.server_cpu_time_us;
  Json errors = Json::object();
  for (const auto& [code, error] : measurement.errors) {
    errors[code] = {{"count", error.count}, {"first_message", error.first_message}};
  }
  Json periodic_statements = Json::object();
  for (const auto& [kind, summary] : measurement.periodic_statements) {
    periodic_statements[kind] = ConvertToJson(summary);
  }
  Json restore_seconds;
  if (redundancy.restored_time_us) {
    const int64_t start_us = fault_time_us.value_or(*redundancy.first_degraded_time_us);
    restore_seconds = (*redundancy.restored_time_us - start_us) / 1e6;
  }
  return {
      {"duration_seconds", measurement.seconds.size()},
      {"offered_rate", measurement.offered_rate > 0 ? Json(measurement.offered_rate) : Json()},
      {"saturation_rate", ConvertToJson(measurement.saturation_rate)},
      {"throughput", throughput},
      {"fault_time_seconds", fault_time_us ? Json(*fault_time_us / 1e6) : Json()},
      {"disruption_seconds", disrupted_count / std::max(rate, 1.0)},
      {"restore_seconds", restore_seconds},
      {"server_cpu_us_per_operation",
       cpu_time_us > 0 && throughput > 0
           ? Json(cpu_time_us / throughput / measurement.seconds.size())
           : Json()},
      {"max_schedule_lag_ms", measurement.max_schedule_lag_us / 1e3},
      {"acknowledged_write_count", measurement.check.acknowledged_write_count},
      {"wrong_answer_count", measurement.check.wrong_answer_count},
      {"lost_write_count", measurement.check.lost_write_count},
      {"inconsistent_shard_count", ConvertToJson(measurement.inconsistent_shard_count)},
      {"violations", measurement.check.examples},
      {"errors", errors},
      {"periodic_statements", periodic_statements},
      {"repairs", SummarizeRepairs(redundancy)},
      {"windows", windows},
      {"seconds", analysis.SummarizeSeconds()},
  };
}

std::string FormatReport(const Json& report) {
  std::string text;
  for (const auto& window : report["windows"].items()) {
    text += FormatWindow(window.key(), window.value());
  }
  text += "\n";
  auto add_line = [&](std::string_view label, const Json& value, int precision,
                      std::string_view unit = "") {
    if (value.is_null()) return;
    text += fmt::format("{:<32} {:>12.{}f}{}\n", label, value.get<double>(), precision, unit);
  };
  add_line("Saturation", report["saturation_rate"], 0, " operations/s");
  add_line("Offered load", report["offered_rate"], 0, " operations/s");
  add_line("Throughput", report["throughput"], 0, " operations/s");
  add_line("Disruption", report["disruption_seconds"], 4, " s of traffic");
  add_line("Time to restore redundancy", report["restore_seconds"], 2, " s");
  add_line("Server CPU per operation", report["server_cpu_us_per_operation"], 1, " us");
  if (const Json& repairs = report["repairs"]; repairs["done_count"] > 0) {
    add_line("Repairs done", repairs["done_count"], 0);
    add_line("Copied", repairs["bytes_copied"].get<double>() / 1e6, 1, " MB");
    add_line("Longest write wait at cutover", repairs["cutover_wait_max_ms"], 1, " ms");
  }
  if (!report["offered_rate"].is_null()) {
    add_line("Longest lag of the generator", report["max_schedule_lag_ms"], 1, " ms");
  }
  add_line("Acknowledged writes", report["acknowledged_write_count"], 0);
  add_line("Lost acknowledged writes", report["lost_write_count"], 0);
  add_line("Wrong answers", report["wrong_answer_count"], 0);
  add_line("Shards whose placements differ", report["inconsistent_shard_count"], 0);
  for (const auto& kind : report["periodic_statements"].items()) {
    auto get = [&](const char* key) { return kind.value()[key].get<double>(); };
    text += fmt::format("{:.0f} {}: {:.0f} failed, p50 {:.1f} ms, p99 {:.1f} ms\n",
                        get("request_count"), kind.key(), get("failed_count"), get("p50_ms"),
                        get("p99_ms"));
  }
  for (const auto& error : report["errors"].items()) {
    text += fmt::format("{} attempts failed with {}: {}\n", error.value()["count"].get<int64_t>(),
                        error.key(), error.value()["first_message"].get<std::string>());
  }
  for (const Json& violation : report["violations"]) {
    text += fmt::format("VIOLATION: {}\n", violation.get<std::string>());
  }
  return text;
}

}  // namespace kintsugi::cli
