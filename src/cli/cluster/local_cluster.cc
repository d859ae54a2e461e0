#include "cli/cluster/local_cluster.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <set>
#include <thread>

#include "cli/client/sql_client.h"
#include "cli/client/url.h"
#include "cli/cluster/manifest.h"
#include "cli/cluster/process.h"
#include "cli/cluster/readiness.h"
#include "cli/init.h"
#include "cli/node/memory_limits.h"
#include "cli/polling.h"
#include "io/file_system.h"
#include "io/system_event_loop.h"

namespace kintsugi::cli {
namespace {

// Unlike std::thread::hardware_concurrency(), this respects taskset and container CPU sets.
int CountAllowedCores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
  return static_cast<int>(std::thread::hardware_concurrency());
}

// Among more busy nodes, an equal share of the CPUs is too little for a coordinator to keep its
// lease.
constexpr size_t kMaxEqualPriorityNodeCount = 100;
constexpr int64_t kMinCacheSizeBytes = int64_t{8} << 20;
constexpr int64_t kMaxCacheSizeBytes = int64_t{2} << 30;
constexpr int64_t kLockTimeoutUs = 60 * kMicrosecondsPerSecond;
constexpr int64_t kExitTimeoutUs = 5 * kMicrosecondsPerSecond;

enum LoopbackNetwork { kNodeNetwork = 1, kMetricsNetwork = 2 };

std::string FormatLoopbackAddress(LoopbackNetwork network, size_t node_index, int port) {
  return fmt::format("127.{}.{}.{}:{}", static_cast<int>(network), node_index / 250,
                     node_index % 250 + 1, port);
}

std::string GenerateSecret(EventLoop& loop) {
  std::string bytes(24, '\0');
  loop.FillSecureRandom(bytes);
  return absl::BytesToHexString(bytes);
}

// The cluster directory, locked against other commands for as long as the object lives.
class LockedCluster {
 public:
  static Result<LockedCluster> Open(const std::string& directory, bool may_be_new) {
    FileSystem& file_system = GetPosixFileSystem();
    LockedCluster cluster;
    cluster.directory_ = std::filesystem::weakly_canonical(std::filesystem::absolute(directory));
    if (may_be_new) {
      RETURN_IF_ERROR(file_system.CreateDirectories(cluster.directory_));
    } else {
      RETURN_IF_ERROR(ReadManifest(cluster.directory_).status());
    }
    ASSIGN_OR_RETURN(cluster.lock_, RetryUntilOk(kLockTimeoutUs, [&] {
                       return file_system.LockDirectory(cluster.directory_);
                     }));
    ASSIGN_OR_RETURN(const bool exists, file_system.Exists(GetManifestPath(cluster.directory_)));
    if (exists) {
      ASSIGN_OR_RETURN(cluster.nodes, ReadManifest(cluster.directory_));
    }
    // The directory may have been moved or copied since the manifest was written.
    for (ManifestNode& node : cluster.nodes) cluster.AssignPaths(node);
    return cluster;
  }

  // Gives `config` the next node and metrics addresses on `port`.
  void AssignAddresses(NodeConfig& config, int port) {
    config.listen_address = FormatLoopbackAddress(kNodeNetwork, next_address_index_, port);
    config.metrics_listen_address =
        FormatLoopbackAddress(kMetricsNetwork, next_address_index_, port);
    ++next_address_index_;
  }

  // Returns the configuration of the last node of `role`, with the next name and unused addresses.
  Result<NodeConfig> DeriveNextConfig(std::string_view role) {
    NodeConfig next;
    std::set<std::string> used_addresses;
    for (const ManifestNode& node : nodes) {
      ASSIGN_OR_RETURN(const NodeConfig config, ReadNodeConfig(node));
      used_addresses.insert({config.listen_address, config.metrics_listen_address});
      if (node.role == role) next = config;
    }
    int number = 0;
    if (!absl::SimpleAtoi(next.name.substr(next.name.rfind('-') + 1), &number)) {
      return MakeClusterError("the name \"{}\" of the last {} does not end in a number", next.name,
                              role);
    }
    next.name = fmt::format("{}-{}", role, number + 1);
    ASSIGN_OR_RETURN(const HostAndPort address, ParseAddress(next.listen_address));
    while (used_addresses.contains(next.listen_address) ||
           used_addresses.contains(next.metrics_listen_address)) {
      AssignAddresses(next, address.port);
    }
    return next;
  }

  // Puts `entry` in every node's coordinators setting, or removes it if it has no address.
  Status SetCoordinatorEntry(const CoordinatorAddress& entry) {
    for (ManifestNode& node : nodes) {
      ASSIGN_OR_RETURN(NodeConfig config, ReadNodeConfig(node));
      std::erase_if(config.coordinators,
                    [&](const auto& other) { return other.name == entry.name; });
      if (!entry.address.empty()) config.coordinators.push_back(entry);
      RETURN_IF_ERROR(SaveConfig(node, config));
    }
    return WriteManifest(directory_, nodes);
  }

  Status AddNode(NodeConfig config) {
    ManifestNode& node = nodes.emplace_back();
    node.name = config.name;
    node.role = config.role == NodeRole::kCoordinator ? "coordinator" : "worker";
    AssignPaths(node);
    return SaveConfig(node, config);
  }

  // Starts the nodes at `indexes`, after saving `settings` in their configuration.
  Status Spawn(const std::vector<size_t>& indexes, const std::vector<std::string>& settings) {
    RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(directory_ + "/logs"));
    for (const size_t index : indexes) {
      ASSIGN_OR_RETURN(NodeConfig config, ReadNodeConfig(nodes[index]));
      RETURN_IF_ERROR(ApplySettings(config, settings));
      RETURN_IF_ERROR(SaveConfig(nodes[index], config));
    }
    Status status;
    for (const size_t index : indexes) {
      ManifestNode& node = nodes[index];
      const Result<pid_t> pid =
          SpawnDetached({node.role, "--config", node.config_file}, node.log_file);
      status = pid.status();
      if (!pid.ok()) break;
      node.pid = *pid;
      if (node.role == "worker" && nodes.size() > kMaxEqualPriorityNodeCount)
        LowerProcessPriority(*pid);
      node.process_start_time =
          ReadProcessStatistics(*pid).value_or(ProcessStatistics()).start_time;
    }
    RETURN_IF_ERROR(WriteManifest(directory_, nodes));
    return status;
  }

  // Records that the cluster must be created if all nodes are stopped and empty. The record
  // outlives a start that fails.
  Status RequestInitIfEmpty() const {
    for (const ManifestNode& node : nodes) {
      if (node.IsRunning() || (std::filesystem::exists(node.data_directory) &&
                               !std::filesystem::is_empty(node.data_directory))) {
        return {};
      }
    }
    return GetPosixFileSystem().WriteFileAtomically(GetInitRequestPath(), "");
  }

  Status InitializeIfRequested(int64_t timeout_seconds) const {
    if (!std::filesystem::exists(GetInitRequestPath())) return {};
    ASSIGN_OR_RETURN(const NodeConfig config, ReadNodeConfig(nodes.front()));
    Status status = InitializeCluster(config, {timeout_seconds, /*are_all_nodes_empty=*/true});
    if (!status.ok() && !status.HasCode(sqlstate::kDuplicateObject)) return status;
    return GetPosixFileSystem().Remove(GetInitRequestPath());
  }

  void Unlock() { lock_.reset(); }

  Manifest nodes;

 private:
  std::string GetInitRequestPath() const { return directory_ + "/needs_init"; }

  void AssignPaths(ManifestNode& node) const {
    node.data_directory = fmt::format("{}/{}", directory_, node.name);
    node.config_file = fmt::format("{}/config/{}.toml", directory_, node.name);
    node.log_file = fmt::format("{}/logs/{}.log", directory_, node.name);
  }

  // Validates `config`, writes it if it changed, and derives the node's manifest entry from it.
  Status SaveConfig(ManifestNode& node, NodeConfig& config) const {
    config.data_directory = node.data_directory;
    NodeConfig validated = config;
    RETURN_IF_ERROR(ValidateConfig(validated));
    if (node.is_coordinator()) {
      node.url = fmt::format("postgresql://{}:{}@{}/{}{}", EncodeUrlComponent(config.admin_user),
                             EncodeUrlComponent(config.admin_password), config.sql_listen_address,
                             EncodeUrlComponent(config.database_name),
                             config.sql_require_tls ? "?sslmode=require" : "");
    } else {
      node.rack = config.rack;
    }
    node.zone = config.zone;
    const std::string& metrics_address = config.metrics_listen_address;
    node.metrics_url = metrics_address.empty() ? "" : "http://" + metrics_address;

    FileSystem& file_system = GetPosixFileSystem();
    const std::string text = FormatConfigToml(config);
    const Result<NodeConfig> saved = ReadNodeConfig(node);
    if (saved.ok() && FormatConfigToml(*saved) == text) return {};
    RETURN_IF_ERROR(file_system.CreateDirectories(directory_ + "/config"));
    return file_system.WriteFileAtomically(node.config_file, text);
  }

  std::string directory_;
  std::unique_ptr<DirectoryLock> lock_;
  size_t next_address_index_ = 0;
};

// Returns the settings that all nodes share. Threads and caches are sized for sharing one machine.
Result<NodeConfig> BuildSharedConfig(const ClusterOptions& options) {
  const std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  NodeConfig config;
  config.cluster_secret = GenerateSecret(*loop);
  config.admin_password = GenerateSecret(*loop);
  config.sql_thread_count = std::clamp<int64_t>(CountAllowedCores() / 2, 1, 8);
  // A thread's priority does not count against the other nodes, which have their own sessions.
  config.long_statement_thread_count =
      std::clamp<int64_t>((CountAllowedCores() + options.worker_count / 2) / options.worker_count,
                          1, config.long_statement_thread_count);
  config.background_thread_count = std::clamp<int64_t>(
      16 * CountAllowedCores() / options.worker_count, 2, config.background_thread_count);
  config.cache_size_bytes = std::clamp(ComputeDefaultCacheBytes(options.worker_count),
                                       kMinCacheSizeBytes, kMaxCacheSizeBytes);
  for (int i = 0; i < options.coordinator_count; ++i) {
    config.coordinators.push_back({fmt::format("coordinator-{}", i + 1),
                                   FormatLoopbackAddress(kNodeNetwork, i, options.base_port)});
  }
  RETURN_IF_ERROR(ApplySettings(config, options.settings));
  return config;
}

Status CreateNodes(const ClusterOptions& options, LockedCluster& cluster) {
  if (options.zone_count > options.rack_count) {
    return MakeClusterError("--zones is {}, which exceeds --racks ({})", options.zone_count,
                            options.rack_count);
  }
  const auto assign_zone = [&](int index, NodeConfig& config) {
    if (options.zone_count != 0)
      config.zone = fmt::format("zone-{}", index % options.zone_count + 1);
  };
  // Found now, a conflict leaves no cluster behind that is bound to those ports.
  RETURN_IF_ERROR(CheckPortsAreFree(options));
  ASSIGN_OR_RETURN(const NodeConfig shared_config, BuildSharedConfig(options));
  for (int i = 0; i < options.coordinator_count; ++i) {
    NodeConfig config = shared_config;
    config.role = NodeRole::kCoordinator;
    config.sql_listen_address = fmt::format("127.0.0.1:{}", options.base_port + i);
    config.name = config.coordinators.at(i).name;
    assign_zone(i, config);
    cluster.AssignAddresses(config, options.base_port);
    RETURN_IF_ERROR(cluster.AddNode(config));
  }
  for (int i = 0; i < options.worker_count; ++i) {
    NodeConfig config = shared_config;
    // A worker that polls on a shared core delays the other nodes (journal/busy-polling.md).
    if (CountAllowedCores() < 2 * options.worker_count) config.busy_poll_us = 0;
    RETURN_IF_ERROR(ApplySettings(config, options.settings));
    config.rack = fmt::format("rack-{}", i % options.rack_count + 1);
    assign_zone(i % options.rack_count, config);
    config.admin_password.clear();
    config.name = fmt::format("worker-{}", i + 1);
    cluster.AssignAddresses(config, options.base_port);
    RETURN_IF_ERROR(cluster.AddNode(config));
  }
  return {};
}

Status StopNodes(const Manifest& nodes, std::string_view role, int signal_number) {
  auto is_stopped = [&](const ManifestNode& node) {
    return node.role != role || !node.IsRunning();
  };
  for (const int signal_to_send : {signal_number, SIGKILL}) {
    for (const ManifestNode& node : nodes) {
      if (node.role != role) continue;
      node.SendSignal(signal_to_send);
      node.SendSignal(SIGCONT);
    }
    const int64_t timeout_us = signal_to_send == SIGKILL ? kLockTimeoutUs : kExitTimeoutUs;
    if (WaitUntil(timeout_us,
                  [&] { return std::all_of(nodes.begin(), nodes.end(), is_stopped); })) {
      return {};
    }
  }
  return MakeClusterError("a {} did not exit after SIGKILL", role);
}

// Returns whether the node is stopped. One that was just killed is given time to exit.
bool WaitForPendingExit(const ManifestNode& node) {
  WaitUntil(kLockTimeoutUs, [&] { return !node.IsRunning() || !IsBeingKilled(node.pid); });
  return !node.IsRunning();
}

int64_t ComputeDeadlineUs(const ClusterOptions& options) {
  return GetTimeUs() + options.timeout_seconds * kMicrosecondsPerSecond;
}

Status CompleteStart(const LockedCluster& cluster, const ClusterOptions& options) {
  const int64_t deadline_us = ComputeDeadlineUs(options);
  for (const ManifestNode& node : cluster.nodes) {
    RETURN_IF_ERROR(WaitUntilListening(node, deadline_us));
  }
  RETURN_IF_ERROR(cluster.InitializeIfRequested(options.timeout_seconds));
  return WaitUntilServing(cluster.nodes, deadline_us);
}

}  // namespace

Status StartCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(LockedCluster cluster, LockedCluster::Open(options.directory, true));
  const bool is_new = cluster.nodes.empty();
  if (is_new) RETURN_IF_ERROR(CreateNodes(options, cluster));
  std::vector<size_t> stopped_indexes;
  for (size_t i = 0; i < cluster.nodes.size(); ++i) {
    if (WaitForPendingExit(cluster.nodes[i])) stopped_indexes.push_back(i);
  }
  RETURN_IF_ERROR(cluster.RequestInitIfEmpty());
  RETURN_IF_ERROR(
      cluster.Spawn(stopped_indexes, is_new ? std::vector<std::string>() : options.settings));
  cluster.Unlock();
  Status status = CompleteStart(cluster, options);
  if (!status.ok() && is_new) RETURN_IF_ERROR(StopCluster(options.directory));
  return status;
}

Status StartNode(const ClusterOptions& options, const std::string& name) {
  ASSIGN_OR_RETURN(LockedCluster cluster, LockedCluster::Open(options.directory, false));
  auto node = std::find_if(cluster.nodes.begin(), cluster.nodes.end(),
                           [&](const ManifestNode& entry) { return entry.name == name; });
  if (node == cluster.nodes.end()) {
    return MakeClusterError("{} has no node \"{}\"", options.directory, name);
  }
  if (!WaitUntil(kExitTimeoutUs, [&] { return !node->IsRunning(); })) {
    return MakeClusterError("{} is already running, with pid {}", name, node->pid);
  }
  const size_t index = node - cluster.nodes.begin();
  RETURN_IF_ERROR(cluster.Spawn({index}, options.settings));
  cluster.Unlock();
  return WaitUntilListening(*node, ComputeDeadlineUs(options));
}

Result<std::string> AddWorker(const ClusterOptions& options, const std::string& rack) {
  ASSIGN_OR_RETURN(LockedCluster cluster, LockedCluster::Open(options.directory, false));
  ASSIGN_OR_RETURN(NodeConfig config, cluster.DeriveNextConfig("worker"));
  config.rack = rack;
  const bool has_zones = !config.zone.empty();
  const auto rack_peer = std::ranges::find(cluster.nodes, rack, &ManifestNode::rack);
  config.zone = rack_peer != cluster.nodes.end() ? rack_peer->zone : "";
  RETURN_IF_ERROR(ApplySettings(config, options.settings));
  if (has_zones && config.zone.empty()) {
    return MakeClusterError("rack \"{}\" is new, so it needs --set zone=NAME", rack);
  }
  RETURN_IF_ERROR(cluster.AddNode(config));
  RETURN_IF_ERROR(cluster.Spawn({cluster.nodes.size() - 1}, {}));
  cluster.Unlock();
  RETURN_IF_ERROR(WaitUntilListening(cluster.nodes.back(), ComputeDeadlineUs(options)));
  return config.name;
}

Result<std::string> AddCoordinator(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(LockedCluster cluster, LockedCluster::Open(options.directory, false));
  ASSIGN_OR_RETURN(NodeConfig config, cluster.DeriveNextConfig("coordinator"));
  ASSIGN_OR_RETURN(const HostAndPort sql_address, ParseAddress(config.sql_listen_address));
  config.sql_listen_address = fmt::format("127.0.0.1:{}", sql_address.port + 1);
  RETURN_IF_ERROR(ApplySettings(config, options.settings));
  RETURN_IF_ERROR(SystemEventLoop::Create()->Listen(config.sql_listen_address, {}).status());
  const CoordinatorAddress entry{config.name, config.listen_address};
  config.coordinators.push_back(entry);
  RETURN_IF_ERROR(cluster.AddNode(config));
  RETURN_IF_ERROR(cluster.SetCoordinatorEntry(entry));
  RETURN_IF_ERROR(cluster.Spawn({cluster.nodes.size() - 1}, {}));
  cluster.Unlock();
  RETURN_IF_ERROR(WaitUntilServing({cluster.nodes.back()}, ComputeDeadlineUs(options)));
  return config.name;
}

Status RemoveCoordinator(const ClusterOptions& options, const std::string& name) {
  ASSIGN_OR_RETURN(LockedCluster cluster, LockedCluster::Open(options.directory, false));
  const auto found = std::ranges::find(cluster.nodes, name, &ManifestNode::name);
  if (found == cluster.nodes.end() || !found->is_coordinator()) {
    return MakeClusterError("{} has no coordinator \"{}\"", options.directory, name);
  }
  if (std::ranges::count_if(cluster.nodes, &ManifestNode::is_coordinator) <= 2) {
    return MakeClusterError("cannot remove {}: at least two coordinators must remain", name);
  }
  std::vector<DatabaseUrl> urls;
  for (const ManifestNode& node : cluster.nodes) {
    if (!node.is_coordinator() || node.name == name || !node.IsRunning()) continue;
    ASSIGN_OR_RETURN(const auto node_urls, ParseDatabaseUrls(node.url, /*is_complete=*/true));
    urls.push_back(node_urls.front());
  }
  if (urls.empty())
    return MakeClusterError("cannot remove {}: no other coordinator is running", name);
  const ManifestNode removed = *found;
  RETURN_IF_ERROR(StopNodes({removed}, "coordinator", SIGTERM));
  // The condition makes the statement safe to repeat.
  const std::string sql = fmt::format(
      "SELECT kintsugi.remove_coordinator(node_name) FROM kintsugi.nodes WHERE node_name = '{}'",
      absl::StrReplaceAll(name, {{"'", "''"}}));
  RETURN_IF_ERROR(
      SqlClient(urls, options.timeout_seconds * kMicrosecondsPerSecond).Read(sql).status());
  cluster.nodes.erase(found);
  RETURN_IF_ERROR(cluster.SetCoordinatorEntry({.name = name}));
  std::error_code error;
  std::filesystem::remove_all(removed.data_directory, error);
  if (error)
    return MakeClusterError("cannot delete {}: {}", removed.data_directory, error.message());
  return GetPosixFileSystem().Remove(removed.config_file);
}

Status StopCluster(const std::string& directory) {
  ASSIGN_OR_RETURN(const LockedCluster cluster, LockedCluster::Open(directory, false));
  // Coordinators go first, so that the workers' exit commits no failover. The workers then have
  // nobody to hand leadership to, and everything that they acknowledged is durable.
  RETURN_IF_ERROR(StopNodes(cluster.nodes, "coordinator", SIGTERM));
  return StopNodes(cluster.nodes, "worker", SIGKILL);
}

Status CheckPortsAreFree(const ClusterOptions& options) {
  const std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  for (int i = 0; i < options.coordinator_count; ++i) {
    RETURN_IF_ERROR(loop->Listen(fmt::format("127.0.0.1:{}", options.base_port + i), {}).status());
  }
  return loop->Listen(FormatLoopbackAddress(kNodeNetwork, 0, options.base_port), {}).status();
}

Status ApplySettings(NodeConfig& config, const std::vector<std::string>& settings) {
  for (const std::string& setting : settings) {
    const size_t separator = setting.find('=');
    if (separator == std::string::npos) {
      return MakeError(sqlstate::kConfigFileError, "--set {}: expected key=value", setting);
    }
    RETURN_IF_ERROR(
        SetConfigValue(config, setting.substr(0, separator), setting.substr(separator + 1)));
  }
  return {};
}

}  // namespace kintsugi::cli
