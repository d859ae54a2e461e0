#include "cli/bench/bench.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/bench/cpu_meter.h"
#include "cli/bench/fault.h"
#include "cli/bench/periodic_statements.h"
#include "cli/bench/recording.h"
#include "cli/bench/report.h"
#include "cli/interrupt.h"
#include "cli/polling.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kVerificationTimeoutUs = 1800 * kMicrosecondsPerSecond;

using Generators = std::vector<std::unique_ptr<TrafficGenerator>>;

template <typename... Arguments>
Status MakeBenchError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sqlstate::kInternalError, format, std::forward<Arguments>(arguments)...);
}

Result<Generators> ConnectGenerators(const BenchOptions& options,
                                     const std::vector<DatabaseUrl>& urls, Checker& checker,
                                     const ShardMap& shard_map) {
  // PostgreSQL allows 100 by default.
  const int default_connection_count = shard_map.is_kintsugi() ? 192 : 64;
  const int connection_count =
      options.connection_count > 0 ? options.connection_count : default_connection_count;
  const int default_thread_count = std::clamp<int>(std::thread::hardware_concurrency() / 6, 1, 8);
  const size_t thread_count = std::min(
      options.thread_count > 0 ? options.thread_count : default_thread_count, connection_count);
  Generators generators;
  size_t first_index = 0;
  for (size_t i = 1; i <= thread_count; ++i) {
    const size_t end_index = connection_count * i / thread_count;
    const TrafficOptions traffic{
        .urls = urls,
        .first_url_index = first_index,
        .connection_count = end_index - first_index,
        .pipeline_depth = static_cast<size_t>(options.pipeline_depth),
        .request_timeout_us = options.request_timeout_seconds * kMicrosecondsPerSecond,
        .server_timeout_us = options.server_timeout_ms * kMicrosecondsPerMillisecond,
        .drift_period_us = options.drift_period_seconds * kMicrosecondsPerSecond,
        .uses_transactions = options.uses_transactions};
    generators.push_back(std::make_unique<TrafficGenerator>(traffic, checker, shard_map));
    RETURN_IF_ERROR(generators.back()->Connect());
    first_index = end_index;
  }
  return generators;
}

Status WaitForStartLine() {
  fmt::print("Waiting for a line on standard input\n");
  std::string line;
  if (std::getline(std::cin, line)) return {};
  return MakeBenchError("standard input ended before the line that starts the load");
}

bool HasInputEnded() {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&input, 1, 0) > 0;
}

// One period of load, with a line of output per second.
class LoadRun {
 public:
  LoadRun(const BenchOptions& options, const std::vector<DatabaseUrl>& urls, Generators& generators,
          const ShardMap& shard_map)
      : options_(options),
        generators_(generators),
        time_origin_us_(GetTimeUs() + options.warmup_seconds * kMicrosecondsPerSecond),
        cpu_meter_(options.location.directory, options.server_pids) {
    measurement_.shard_map = shard_map;
    if (shard_map.is_kintsugi() && options.partition.index == 0)
      monitor_.emplace(urls, time_origin_us_);
  }

  // They run until Measure() returns.
  void StartPeriodicStatements(const std::vector<DatabaseUrl>& urls, Checker& checker) {
    if (options_.reference_writes_per_second > 0) {
      periodic_statements_.try_emplace(
          "reference_writes", urls, checker, MakeReferenceWrite, time_origin_us_,
          kMicrosecondsPerSecond / options_.reference_writes_per_second);
    }
    if (options_.schema_change_interval_seconds > 0) {
      periodic_statements_.try_emplace(
          "schema_changes", urls, checker, MakeSchemaChange, time_origin_us_,
          options_.schema_change_interval_seconds * kMicrosecondsPerSecond);
    }
  }

  // `fault` may be null.
  Result<Measurement> Measure(double rate, int duration_seconds, Fault* fault) {
    measurement_.offered_rate = rate;
    std::atomic<bool> should_stop = false;
    std::vector<std::thread> threads;
    for (const std::unique_ptr<TrafficGenerator>& generator : generators_) {
      threads.emplace_back(
          [&] { generator->Run(rate / generators_.size(), time_origin_us_, should_stop); });
    }
    fmt::print("{:>6} {:>9} {:>8} {:>8} {:>9} {:>7} {:>7}  {}\n", "second", "done", "p50 ms",
               "p99 ms", "max ms", ">100ms", "failed", monitor_ ? "redundancy" : "");
    SleepForUs(time_origin_us_ - GetTimeUs());
    cpu_time_us_ = cpu_meter_.ReadCpuTimeUs();
    for (int second = 0; !IsInterrupted() && ShouldContinue(second, duration_seconds); ++second) {
      if (fault != nullptr && second == options_.fault_second) InjectFault(*fault);
      SleepForUs(time_origin_us_ + (second + 1) * kMicrosecondsPerSecond - GetTimeUs());
      RecordSecond();
    }
    should_stop = true;
    for (std::thread& thread : threads) thread.join();
    for (auto& [kind, statements] : periodic_statements_) {
      measurement_.periodic_statements[kind] = statements.Stop();
    }
    CollectSamples();
    CollectGeneratorStatistics();
    if (fault_result_.valid()) RETURN_IF_ERROR(fault_result_.get());
    if (IsInterrupted()) return MakeBenchError("interrupted");
    return std::move(measurement_);
  }

 private:
  bool ShouldContinue(int second, int duration_seconds) const {
    if (second < duration_seconds) return true;
    if (options_.partition.index > 0) return !HasInputEnded();
    if (!fault_result_.valid()) return false;
    const bool is_fault_running =
        fault_result_.wait_for(std::chrono::seconds(0)) == std::future_status::timeout;
    return (is_fault_running || measurement_.redundancy.degraded_shard_count > 0) &&
           second < options_.fault_second + options_.restore_timeout_seconds;
  }

  void InjectFault(Fault& fault) {
    fmt::print("--- {}\n", fault.description());
    measurement_.fault_time_us = GetTimeUs() - time_origin_us_;
    fault_result_ = std::async(std::launch::async, [&fault] { return fault.Inject(); });
  }

  // Files the finished requests under their seconds, and returns a summary of them.
  LatencySummary CollectSamples() {
    for (const std::unique_ptr<TrafficGenerator>& generator : generators_) {
      const std::vector<Sample> samples = generator->TakeSamples();
      unfiled_samples_.insert(unfiled_samples_.end(), samples.begin(), samples.end());
    }
    std::vector<SecondRecord>& seconds = measurement_.seconds;
    const int64_t end_time_us = seconds.size() * kMicrosecondsPerSecond;
    LatencyAccumulator accumulator;
    for (const Sample& sample : std::exchange(unfiled_samples_, {})) {
      if (sample.scheduled_time_us >= end_time_us) {
        unfiled_samples_.push_back(sample);
        continue;
      }
      const int64_t end_second = sample.GetEndTimeUs() / kMicrosecondsPerSecond;
      if (sample.GetEndTimeUs() >= 0 && !sample.is_failed) ++completed_counts_[end_second];
      if (sample.scheduled_time_us < 0) continue;
      seconds[sample.scheduled_time_us / kMicrosecondsPerSecond].samples.push_back(sample);
      accumulator.Add(sample);
    }
    for (size_t i = 0; i < seconds.size(); ++i) seconds[i].completed_count = completed_counts_[i];
    return accumulator.Summarize();
  }

  void RecordSecond() {
    SecondRecord& record = measurement_.seconds.emplace_back();
    const int64_t previous_cpu_time_us = std::exchange(cpu_time_us_, cpu_meter_.ReadCpuTimeUs());
    record.server_cpu_time_us = cpu_time_us_ - previous_cpu_time_us;
    if (monitor_) measurement_.redundancy = monitor_->GetHistory();
    record.degraded_shard_count = measurement_.redundancy.degraded_shard_count;
    const LatencySummary summary = CollectSamples();
    fmt::print("{:>6} {:>9} {:>8.2f} {:>8.2f} {:>9.2f} {:>7} {:>7}  {}\n",
               measurement_.seconds.size() - 1, record.completed_count, summary.p50_ms,
               summary.p99_ms, summary.max_ms, summary.slow_count, summary.failed_count,
               monitor_ ? DescribeRedundancy() : "");
  }

  std::string DescribeRedundancy() const {
    const RedundancyHistory& history = measurement_.redundancy;
    if (history.degraded_shard_count == 0) return history.restored_time_us ? "restored" : "full";
    int64_t bytes_copied = 0, running_count = 0;
    for (const auto& [id, repair] : history.repairs) {
      bytes_copied += repair.bytes_copied;
      running_count += !repair.has_ended() && repair.phase != "queued" ? 1 : 0;
    }
    return fmt::format("{} shards degraded, {} repairing, {} copied", history.degraded_shard_count,
                       running_count, FormatBytes(bytes_copied));
  }

  void CollectGeneratorStatistics() {
    for (const std::unique_ptr<TrafficGenerator>& generator : generators_) {
      measurement_.max_schedule_lag_us =
          std::max(measurement_.max_schedule_lag_us, generator->max_schedule_lag_us());
      for (const auto& [code, error] : generator->errors()) {
        measurement_.errors[code].count += error.count;
        measurement_.errors[code].first_message = error.first_message;
      }
    }
  }

  const BenchOptions& options_;
  Generators& generators_;
  const int64_t time_origin_us_;
  CpuMeter cpu_meter_;
  int64_t cpu_time_us_ = 0;
  std::optional<RedundancyMonitor> monitor_;
  std::map<std::string, PeriodicStatements> periodic_statements_;
  std::future<Status> fault_result_;
  std::vector<Sample> unfiled_samples_;  // Scheduled after the last recorded second.
  std::map<int64_t, int64_t> completed_counts_;
  Measurement measurement_;
};

Result<Measurement> GenerateLoad(const BenchOptions& options, const std::vector<DatabaseUrl>& urls,
                                 Checker& checker, const ShardMap& shard_map, Fault* fault) {
  ASSIGN_OR_RETURN(Generators generators, ConnectGenerators(options, urls, checker, shard_map));
  if (options.partition.count > 1) RETURN_IF_ERROR(WaitForStartLine());
  double rate = options.rate;
  std::optional<double> saturation_rate;
  if (options.saturation_fraction > 0) {
    fmt::print("Measuring saturation\n");
    ASSIGN_OR_RETURN(const Measurement saturation,
                     LoadRun(options, urls, generators, shard_map)
                         .Measure(0, options.saturation_seconds, nullptr));
    saturation_rate = ComputeThroughput(saturation);
    rate = std::max(*saturation_rate * options.saturation_fraction, 1.0);
  }
  fmt::print("Running the parcel mix on {} parcels at {}\n", checker.parcel_count(),
             rate > 0 ? fmt::format("{:.0f} operations/s", rate) : "saturation");
  LoadRun run(options, urls, generators, shard_map);
  run.StartPeriodicStatements(urls, checker);
  ASSIGN_OR_RETURN(Measurement measurement, run.Measure(rate, options.duration_seconds, fault));
  measurement.saturation_rate = saturation_rate;
  return measurement;
}

Status Verify(const BenchOptions& options, SqlClient& client, Checker& checker,
              Measurement& measurement) {
  fmt::print("Verifying every acknowledged write\n");
  client.Disconnect();  // Its server may have gone silent during the load.
  Status status = checker.Verify(client);
  measurement.check = checker.GetResult();
  if (!status.ok() || !options.should_verify_placements || !measurement.shard_map.is_kintsugi()) {
    return status;
  }
  fmt::print("Comparing the placements of every shard\n");
  ASSIGN_OR_RETURN(const Response rows,
                   client.Read("SELECT shard_id, is_consistent FROM kintsugi.verify_placements()"));
  int64_t inconsistent_count = 0;
  for (size_t row = 0; row < rows.row_count(); ++row) {
    if (rows.GetText(row, 1) != "t") ++inconsistent_count;
  }
  measurement.inconsistent_shard_count = inconsistent_count;
  return {};
}

Status Judge(const Measurement& measurement) {
  const CheckResult& check = measurement.check;
  const int64_t inconsistent_count = measurement.inconsistent_shard_count.value_or(0);
  if (check.wrong_answer_count + check.lost_write_count + inconsistent_count > 0) {
    return MakeBenchError("{} wrong answers, {} lost writes, {} shards whose placements differ",
                          check.wrong_answer_count, check.lost_write_count, inconsistent_count);
  }
  if (measurement.fault_time_us && measurement.redundancy.degraded_shard_count > 0) {
    return MakeBenchError("{} shards were not restored within --restore-timeout",
                          measurement.redundancy.degraded_shard_count);
  }
  return {};
}

Status WriteReport(const Measurement& measurement, const std::string& json_file) {
  const nlohmann::ordered_json report = BuildReport(measurement);
  fmt::print("{}", FormatReport(report));
  if (json_file.empty()) return {};
  std::ofstream stream(json_file);
  stream << report.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) << std::endl;
  return stream ? Status() : MakeBenchError("could not write --json {}", json_file);
}

}  // namespace

Status RunBench(const BenchOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<DatabaseUrl> urls, options.location.ResolveUrls());
  ASSIGN_OR_RETURN(const std::unique_ptr<Fault> fault, Fault::Create(options));
  if (fault && options.fault_second >= options.duration_seconds) {
    return MakeBenchError("--fault-at {} is not below --duration {}", options.fault_second,
                          options.duration_seconds);
  }
  if (options.partition.index >= options.partition.count) {
    return MakeBenchError("--partition {} is not below --partitions {}", options.partition.index,
                          options.partition.count);
  }
  if (options.should_load) {
    fmt::print("Loading {} parcels into {} shards\n", options.load.parcel_count,
               options.load.shard_count);
    const int64_t start_us = GetTimeUs();
    RETURN_IF_ERROR(LoadParcels(urls, options.load));
    const double seconds = (GetTimeUs() - start_us) / 1e6;
    const int64_t row_count = options.load.parcel_count * (1 + kLoadedEventsPerParcel);
    fmt::print("Loaded {} rows in {:.1f} s ({:.0f} rows/s)\n", row_count, seconds,
               row_count / seconds);
  }
  if (options.duration_seconds == 0) return {};

  SqlClient client(urls, kVerificationTimeoutUs);
  ASSIGN_OR_RETURN(const std::unique_ptr<Checker> checker,
                   Checker::Create(client, options.partition));
  ASSIGN_OR_RETURN(const ShardMap shard_map, ShardMap::Fetch(client));
  CatchInterrupts();  // So that paused nodes are resumed.
  ASSIGN_OR_RETURN(Measurement measurement,
                   GenerateLoad(options, urls, *checker, shard_map, fault.get()));
  const Status verification = Verify(options, client, *checker, measurement);
  if (!verification.ok()) {
    fmt::print("{}", FormatReport(BuildReport(measurement)));
    return MakeBenchError("verification did not finish: {}", verification.ToString());
  }
  RETURN_IF_ERROR(WriteReport(measurement, options.json_file));
  if (!options.recording_file.empty()) {
    RETURN_IF_ERROR(WriteRecording(measurement, options.recording_file));
  }
  return Judge(measurement);
}

Status MergeRecordings(const std::vector<std::string>& recording_files,
                       const std::string& json_file) {
  ASSIGN_OR_RETURN(Measurement total, ReadRecording(recording_files.at(0)));
  for (const std::string& path : std::span(recording_files).subspan(1)) {
    ASSIGN_OR_RETURN(const Measurement other, ReadRecording(path));
    MergeMeasurement(other, total);
  }
  RETURN_IF_ERROR(WriteReport(total, json_file));
  return Judge(total);
}

}  // namespace kintsugi::cli
