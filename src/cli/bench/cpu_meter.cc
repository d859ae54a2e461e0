#include "cli/bench/cpu_meter.h"

#include "cli/cluster/manifest.h"
#include "cli/cluster/process.h"

namespace kintsugi::cli {

std::vector<pid_t> CpuMeter::ListServerProcesses() const {
  std::vector<pid_t> pids = root_pids_;
  if (!pids.empty()) {
    std::multimap<pid_t, pid_t> children;
    for (const pid_t pid : ListProcesses()) {
      if (auto process = ReadProcessStatistics(pid)) children.emplace(process->parent_pid, pid);
    }
    for (size_t i = 0; i < pids.size(); ++i) {
      auto [child, end] = children.equal_range(pids[i]);
      for (; child != end; ++child) pids.push_back(child->second);
    }
  }
  if (cluster_directory_.empty()) return pids;
  if (const Result<Manifest> manifest = ReadManifest(cluster_directory_); manifest.ok()) {
    for (const ManifestNode& node : *manifest) {
      if (node.IsRunning()) pids.push_back(node.pid);
    }
  }
  return pids;
}

int64_t CpuMeter::ReadCpuTimeUs() {
  for (const pid_t pid : ListServerProcesses()) {
    if (auto process = ReadProcessStatistics(pid)) {
      cpu_times_us_[{pid, process->start_time}] = process->cpu_time_us;
    }
  }
  int64_t total_us = 0;
  for (const auto& [process, cpu_time_us] : cpu_times_us_) total_us += cpu_time_us;
  return total_us;
}

}  // namespace kintsugi::cli
