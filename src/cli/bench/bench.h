#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "cli/bench/loader.h"
#include "cli/bench/workload.h"
#include "cli/cluster/location.h"

namespace kintsugi::cli {

struct BenchOptions {
  ClusterLocation location;
  bool should_load = false;
  LoadOptions load;

  double rate = 0;  // Operations per second. 0 measures saturation with a closed loop.
  // If positive, saturation is measured first, and the rate is this fraction of it.
  double saturation_fraction = 0;
  int saturation_seconds = 5;
  int warmup_seconds = 2;
  int duration_seconds = 20;
  int drift_period_seconds = 0;
  bool uses_transactions = false;
  int reference_writes_per_second = 0;
  int schema_change_interval_seconds = 0;  // 0 means no schema changes.

  int thread_count = 0;      // 0 chooses by the cores.
  int connection_count = 0;  // 0 chooses by the server.
  int pipeline_depth = 1;
  int request_timeout_seconds = 30;
  int server_timeout_ms = 0;  // See TrafficOptions.

  // With several partitions the load starts at a line on standard input. That of the partitions
  // above 0 goes on until the end of the input, and they leave faults and monitoring to partition
  // 0.
  Partition partition;

  // At most one fault: racks or nodes of a local cluster to kill or to pause, or a shell command.
  std::vector<std::string> kill_names;
  std::vector<std::string> pause_names;
  std::string fault_command;
  int fault_second = 5;
  // After a fault, the load continues beyond the duration until redundancy is restored.
  int restore_timeout_seconds = 600;

  std::vector<pid_t> server_pids;
  bool should_verify_placements = true;
  std::string json_file;
  std::string recording_file;
};

// Runs the parcel mix and prints a report. Fails on a wrong answer, a lost write, placements that
// differ, or redundancy that is not restored in time.
Status RunBench(const BenchOptions& options);

// Prints one report for the recordings of all partitions, of which the first is partition 0's.
// Fails as RunBench() does.
Status MergeRecordings(const std::vector<std::string>& recording_files,
                       const std::string& json_file);

}  // namespace kintsugi::cli
