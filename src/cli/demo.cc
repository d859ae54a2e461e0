#include "cli/demo.h"

#include <cstdlib>
#include <filesystem>
#include <thread>

#include "cli/cluster/local_cluster.h"
#include "cli/interrupt.h"
#include "cli/status.h"

namespace kintsugi::cli {
namespace {

constexpr double kRatePerCore = 600;
// The demo's shards would be copied within one line of output without a limit.
constexpr int64_t kRepairBytesPerSecondPerParcel = 100;

int FindFreeBasePort(ClusterOptions options) {
  constexpr int kMaxAttemptCount = 20;
  for (int i = 0; i < kMaxAttemptCount && !CheckPortsAreFree(options).ok(); ++i) {
    options.base_port += 10;
  }
  return options.base_port;
}

Status RunSteps(const DemoOptions& options, const std::string& directory) {
  ClusterOptions cluster{.directory = directory};
  cluster.base_port = options.base_port != 0 ? options.base_port : FindFreeBasePort(cluster);
  const int64_t repair_rate = options.parcel_count * kRepairBytesPerSecondPerParcel;
  cluster.settings = {fmt::format("repair_bytes_per_second={}", repair_rate)};
  fmt::print("== Starting {} coordinators and {} workers in {} racks, in {}\n",
             cluster.coordinator_count, cluster.worker_count, cluster.rack_count, directory);
  fmt::print("Repair is limited to {:.1f} MB/s per worker, so that it can be watched.\n",
             repair_rate / 1e6);
  RETURN_IF_ERROR(StartCluster(cluster));

  fmt::print("\n== Loading parcels, with foreign keys on\n");
  BenchOptions bench{.location = {.directory = directory}, .should_load = true};
  bench.load.parcel_count = options.parcel_count;
  bench.duration_seconds = 0;
  RETURN_IF_ERROR(RunBench(bench));
  fmt::print("\n");
  RETURN_IF_ERROR(PrintStatus(bench.location, /*should_watch=*/false));

  fmt::print("\n== Losing rack-1 under load\n");
  bench.should_load = false;
  bench.duration_seconds = 15;
  bench.rate = options.rate > 0 ? options.rate : kRatePerCore * std::thread::hardware_concurrency();
  auto& faulted_names = options.should_pause ? bench.pause_names : bench.kill_names;
  faulted_names = {"rack-1"};
  RETURN_IF_ERROR(RunBench(bench));
  fmt::print("\n== The cluster after the repair\n");
  return PrintStatus(bench.location, /*should_watch=*/false);
}

}  // namespace

Status RunDemo(const DemoOptions& options) {
  CatchInterrupts();
  std::string directory = std::filesystem::temp_directory_path() / "kintsugi-demo-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return MakeError(sqlstate::kIoError, "could not create {}", directory);
  }
  Status status = RunSteps(options, directory);
  const Status stop_status = StopCluster(directory);
  if (!status.ok() && !IsInterrupted()) {
    fmt::print(stderr, "The cluster's logs and data are kept in {}\n", directory);
    return status;
  }
  RETURN_IF_ERROR(stop_status);
  std::filesystem::remove_all(directory);
  if (status.ok()) {
    fmt::print(
        "\nEvery answer was right, every acknowledged write survived, and all placements "
        "match.\nThe cluster has been removed.\n");
  }
  return status;
}

}  // namespace kintsugi::cli
