// The cluster version, which separates the steps of a rolling upgrade. See docs/upgrades.md.
#include <cstdlib>

#include "common/log.h"
#include "common/version.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

Status StateMachine::RaiseClusterVersion(uint32_t version) {
  if (version <= state_.cluster_version) return {};
  const Node* old_node = nullptr;
  state_.nodes.Visit([&](const Node& node) {
    const bool is_gone = node.membership == REMOVED || node.membership == RETIRED;
    if (!is_gone && node.max_cluster_version < version && old_node == nullptr) old_node = &node;
  });
  if (old_node != nullptr) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} has not run version 0.{} yet: start it with that version, or remove it",
                     old_node->name, version);
  }
  SetClusterVersion(version);
  return {};
}

void StateMachine::SetClusterVersion(uint32_t version) {
  state_.cluster_version = std::max(version, kFirstClusterVersion);
  // Later entries and images may have fields whose meaning this binary would ignore.
  if (version > GetSupportedVersions().max) {
    LOG_ERROR("node stopped by a fatal error", "error",
              DescribeObsoleteBinary(version, GetSupportedVersions().max));
    FlushLog();
    std::_Exit(EXIT_FAILURE);
  }
}

bool StateMachine::AdmitsVersion(uint32_t max_cluster_version) const {
  // Entries of releases before 0.6 have no version.
  return std::max(max_cluster_version, kFirstClusterVersion) >= state_.cluster_version;
}

}  // namespace kintsugi::metadata
