#pragma once

#include <string>
#include <vector>

#include "common/config.h"

// A cluster of processes on this machine, described by a directory:
//   cluster.json       the manifest
//   config/NAME.toml   logs/NAME.log   NAME/ (the node's data_directory)
// Coordinators serve SQL on 127.0.0.1, from the base port upwards. Every other socket is on the
// base port of a loopback address of its own, so the number of workers does not change the ports in
// use.
namespace kintsugi::cli {

struct ClusterOptions {
  std::string directory;
  // These five apply only when the cluster is created.
  int coordinator_count = 3;
  int worker_count = 6;
  int rack_count = 3;
  int zone_count = 0;  // 0 leaves the setting empty.
  int base_port = 5440;
  // "key=value" pairs, saved in the configuration of the nodes that the command starts.
  std::vector<std::string> settings;
  int timeout_seconds = 120;
};

// Starts the nodes that are not running, and waits until all coordinators see all nodes up.
Status StartCluster(const ClusterOptions& options);
// Starts a stopped node, and waits until it listens.
Status StartNode(const ClusterOptions& options, const std::string& name);
// Creates and starts one more worker, and returns its name.
Result<std::string> AddWorker(const ClusterOptions& options, const std::string& rack);
// Creates one more coordinator, and returns its name once it serves.
Result<std::string> AddCoordinator(const ClusterOptions& options);
// Stops a coordinator, removes it from the cluster, and deletes its data and configuration.
Status RemoveCoordinator(const ClusterOptions& options, const std::string& name);
Status StopCluster(const std::string& directory);
// Fails if another process uses a port that a new cluster would listen on.
Status CheckPortsAreFree(const ClusterOptions& options);

// Applies "key=value" pairs.
Status ApplySettings(NodeConfig& config, const std::vector<std::string>& settings);

}  // namespace kintsugi::cli
