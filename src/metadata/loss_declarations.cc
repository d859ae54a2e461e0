#include "metadata/loss_declarations.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/log.h"

namespace kintsugi::metadata {

// The file holds used_generation_ in decimal.
Status LossDeclarations::LoadSetting(const NodeConfig& config, FileSystem& file_system) {
  const std::string path = config.data_directory + "/used_declaration";
  ASSIGN_OR_RETURN(const bool exists, file_system.Exists(path));
  if (exists) {
    ASSIGN_OR_RETURN(const std::string text, file_system.ReadFile(path));
    if (!absl::SimpleAtoi(text, &used_generation_)) {
      return MakeError(sqlstate::kDataCorrupted,
                       "{} holds no number; remove the setting lost_coordinator, and delete it",
                       path);
    }
  }
  const auto& [node_name, generation] = config.lost_coordinator;
  if (node_name.empty()) return {};
  if (generation <= used_generation_) {
    LOG_WARNING("ignoring lost_coordinator, which an earlier start has used; remove the setting",
                "declared_node", node_name, "generation", generation);
    return {};
  }
  RETURN_IF_ERROR(file_system.WriteFileAtomically(path, fmt::format("{}\n", generation)));
  used_generation_ = generation;
  entries_.emplace_back().set_node_name(node_name);
  entries_.back().set_generation(generation);
  return {};
}

void LossDeclarations::AddCall(const std::string& node_name, uint64_t known_generation) {
  LossDeclaration& declaration = entries_.emplace_back();
  declaration.set_node_name(node_name);
  declaration.set_generation(known_generation + 1);
  declaration.set_is_from_call(true);
}

void LossDeclarations::WithdrawCall(const std::string& node_name) {
  const auto found = std::ranges::find_if(entries_, [&](const LossDeclaration& declaration) {
    return declaration.is_from_call() && declaration.node_name() == node_name;
  });
  if (found != entries_.end()) entries_.erase(found);
}

void LossDeclarations::RemoveNode(const std::string& node_name) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.node_name() == node_name; });
}

std::string LossDeclarations::FormatNextSetting(std::string_view node_name,
                                                uint64_t known_generation) const {
  return LostNode{std::string(node_name), std::max(known_generation, used_generation_) + 1}
      .ToString();
}

}  // namespace kintsugi::metadata
