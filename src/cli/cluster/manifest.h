#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "common/config.h"
#include "common/status.h"

namespace kintsugi::cli {

// One entry of cluster.json.
struct ManifestNode {
  bool is_coordinator() const { return role == "coordinator"; }
  // Whether `pid` is still this node's process, and not a later one with the same number.
  bool IsRunning() const;
  // Has no effect unless IsRunning().
  void SendSignal(int signal_number) const;

  std::string name;
  std::string role;
  std::string rack;  // Workers only.
  std::string zone;
  std::string url;  // Coordinators only.
  pid_t pid = 0;
  uint64_t process_start_time = 0;
  std::string data_directory;
  std::string config_file;
  std::string log_file;
  std::string metrics_url;
};

// Coordinators come first.
using Manifest = std::vector<ManifestNode>;

std::string GetManifestPath(const std::string& cluster_directory);
Result<Manifest> ReadManifest(const std::string& cluster_directory);
Status WriteManifest(const std::string& cluster_directory, const Manifest& manifest);

Result<NodeConfig> ReadNodeConfig(const ManifestNode& node);

template <typename... Arguments>
Status MakeClusterError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sqlstate::kObjectNotInPrerequisiteState, format,
                   std::forward<Arguments>(arguments)...);
}

}  // namespace kintsugi::cli
