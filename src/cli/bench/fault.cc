#include "cli/bench/fault.h"

#include <fmt/format.h>

#include <csignal>
#include <cstdlib>

namespace kintsugi::cli {

Result<std::unique_ptr<Fault>> Fault::Create(const BenchOptions& options) {
  std::unique_ptr<Fault> fault(new Fault);
  fault->command_ = options.fault_command;
  fault->description_ = "running the fault command";
  if (!fault->command_.empty()) return fault;

  fault->is_pause_ = !options.pause_names.empty();
  const std::vector<std::string>& names =
      fault->is_pause_ ? options.pause_names : options.kill_names;
  if (names.empty()) return std::unique_ptr<Fault>();
  fault->description_ =
      fmt::format("{} {}", fault->is_pause_ ? "pausing" : "killing", fmt::join(names, ", "));
  ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(options.location.directory));
  for (const std::string& name : names) {
    const size_t old_count = fault->victims_.size();
    for (const ManifestNode& node : manifest) {
      if ((node.name == name || node.rack == name || node.zone == name) && !name.empty() &&
          node.IsRunning()) {
        fault->victims_.push_back(node);
      }
    }
    if (fault->victims_.size() == old_count) {
      return MakeError(sqlstate::kInvalidParameterValue,
                       "no running node has name, rack or zone \"{}\"", name);
    }
  }
  return fault;
}

Fault::~Fault() {
  for (const ManifestNode& node : victims_) node.SendSignal(SIGCONT);
}

Status Fault::Inject() {
  for (const ManifestNode& node : victims_) node.SendSignal(is_pause_ ? SIGSTOP : SIGKILL);
  if (command_.empty() || std::system(command_.c_str()) == 0) return {};
  return MakeError(sqlstate::kInvalidParameterValue, "--fault-command failed: {}", command_);
}

}  // namespace kintsugi::cli
