#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace kintsugi::cli {

// Sums the CPU time of server processes on this machine: the nodes in the manifest of
// `cluster_directory`, and `root_pids` with their descendants. Either may be empty.
class CpuMeter {
 public:
  CpuMeter(std::string cluster_directory, std::vector<pid_t> root_pids)
      : cluster_directory_(std::move(cluster_directory)), root_pids_(std::move(root_pids)) {}

  // Never decreases: a process that has exited counts with its last reading.
  int64_t ReadCpuTimeUs();

 private:
  std::vector<pid_t> ListServerProcesses() const;

  std::string cluster_directory_;
  std::vector<pid_t> root_pids_;
  std::map<std::pair<pid_t, uint64_t>, int64_t> cpu_times_us_;  // By pid and start time.
};

}  // namespace kintsugi::cli
