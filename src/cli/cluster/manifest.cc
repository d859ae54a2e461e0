#include "cli/cluster/manifest.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/cluster/process.h"
#include "io/file_system.h"

namespace kintsugi::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::pair<const char*, std::string ManifestNode::*> kTextFields[] = {
    {"name", &ManifestNode::name},
    {"role", &ManifestNode::role},
    {"rack", &ManifestNode::rack},
    {"zone", &ManifestNode::zone},
    {"url", &ManifestNode::url},
    {"data_directory", &ManifestNode::data_directory},
    {"config_file", &ManifestNode::config_file},
    {"log_file", &ManifestNode::log_file},
    {"metrics_url", &ManifestNode::metrics_url},
};

}  // namespace

bool ManifestNode::IsRunning() const {
  const std::optional<ProcessStatistics> process = ReadProcessStatistics(pid);
  if (!process || process->has_exited || process->start_time != process_start_time) return false;
  const std::string command_line = ReadCommandLine(pid);
  return command_line.empty() || command_line.find(config_file) != std::string::npos;
}

void ManifestNode::SendSignal(int signal_number) const {
  if (IsRunning()) kill(pid, signal_number);
}

std::string GetManifestPath(const std::string& cluster_directory) {
  return cluster_directory + "/cluster.json";
}

Result<Manifest> ReadManifest(const std::string& cluster_directory) {
  const std::string path = GetManifestPath(cluster_directory);
  ASSIGN_OR_RETURN(const std::string text, GetPosixFileSystem().ReadFile(path));
  Manifest manifest;
  try {
    const Json document = Json::parse(text);
    for (const Json& entry : document.at("nodes")) {
      ManifestNode& node = manifest.emplace_back();
      for (const auto& [key, field] : kTextFields) node.*field = entry.value(key, "");
      node.pid = entry.at("pid");
      node.process_start_time = entry.at("process_start_time");
    }
  } catch (const Json::exception& error) {
    return MakeError(sqlstate::kConfigFileError, "invalid manifest {}: {}", path, error.what());
  }
  return manifest;
}

Status WriteManifest(const std::string& cluster_directory, const Manifest& manifest) {
  Json nodes = Json::array();
  for (const ManifestNode& node : manifest) {
    Json& entry = nodes.emplace_back();
    for (const auto& [key, field] : kTextFields) {
      if (!(node.*field).empty()) entry[key] = node.*field;
    }
    entry["pid"] = node.pid;
    entry["process_start_time"] = node.process_start_time;
  }
  return GetPosixFileSystem().WriteFileAtomically(GetManifestPath(cluster_directory),
                                                  Json{{"nodes", nodes}}.dump(2) + "\n");
}

Result<NodeConfig> ReadNodeConfig(const ManifestNode& node) {
  NodeConfig config;
  config.role = node.is_coordinator() ? NodeRole::kCoordinator : NodeRole::kWorker;
  ASSIGN_OR_RETURN(const std::string text, GetPosixFileSystem().ReadFile(node.config_file));
  RETURN_IF_ERROR(ApplyConfigToml(config, text, node.config_file));
  return config;
}

}  // namespace kintsugi::cli
