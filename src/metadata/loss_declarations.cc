#include "metadata/loss_declarations.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/log.h"
#include "consensus/raft.h"

namespace kintsugi::metadata {

Result<LossDeclarations> LossDeclarations::Load(const NodeConfig& config, FileSystem& file_system,
                                                uint64_t process_id) {
  LossDeclarations declarations;
  const std::string path = config.data_directory + "/used_declarations";
  declarations.file_ = std::make_shared<UseFile>(UseFile{file_system, path});
  ASSIGN_OR_RETURN(const bool exists, file_system.Exists(path));
  if (exists) {
    ASSIGN_OR_RETURN(const std::string bytes, file_system.ReadFile(path));
    SettingUses stored;
    if (!stored.ParseFromString(bytes)) {
      return MakeError(sqlstate::kDataCorrupted,
                       "{} is damaged; remove lost_coordinator on all nodes, and delete it", path);
    }
    for (const SettingUse& use : stored.uses()) declarations.uses_[use.coordinator_name()] = use;
  }
  const auto& [node_name, generation] = config.lost_coordinator;
  if (node_name.empty() || config.role != NodeRole::kCoordinator) return declarations;
  SettingUse& use = declarations.uses_[config.name];
  if (generation <= use.generation()) {
    LOG_WARNING("ignoring lost_coordinator, which an earlier start has used; remove the setting",
                "declared_node", node_name, "generation", generation);
    return declarations;
  }
  use.set_coordinator_name(config.name);
  use.set_generation(generation);
  use.set_process_id(process_id);
  RETURN_IF_ERROR(file_system.WriteFileAtomically(path, declarations.SerializeUses()));
  for (const absl::string_view name : absl::StrSplit(node_name, ',')) {
    declarations.entries_.emplace_back().set_node_name(std::string(name));
    declarations.entries_.back().set_generation(generation);
  }
  return declarations;
}

std::string LossDeclarations::SerializeUses() const {
  SettingUses stored;
  for (const auto& [name, use] : uses_) *stored.add_uses() = use;
  return stored.SerializeAsString();
}

void LossDeclarations::SaveIfChanged(EventLoop& loop) {
  if (file_->is_writing || !std::exchange(file_->is_outdated, false)) return;
  file_->is_writing = true;
  auto status = std::make_shared<Status>();
  auto write = [file = file_, status, bytes = SerializeUses()] {
    *status = file->file_system.WriteFileAtomically(file->path, bytes);
  };
  loop.RunInBackground(Lane::kGeneral, std::move(write), [file = file_, status] {
    file->is_writing = false;
    file->is_outdated |= !status->ok();
    if (!status->ok())
      LOG_WARNING("cannot store the used declarations", "error", status->ToString());
  });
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

void LossDeclarations::MergeUse(const SettingUse& use) {
  SettingUse& known = uses_[use.coordinator_name()];
  if (use.generation() > known.generation()) {
    known = use;
    file_->is_outdated = true;
  } else if (use.generation() == known.generation() && use.process_id() != known.process_id()) {
    known.clear_process_id();
  }
}

bool LossDeclarations::IsValid(const std::string& coordinator_name,
                               const LossDeclaration& declaration) const {
  if (declaration.is_from_call() || declaration.generation() == consensus::kAnyGeneration)
    return true;
  const auto use = uses_.find(coordinator_name);
  return use != uses_.end() && use->second.generation() == declaration.generation() &&
         use->second.process_id() != 0;
}

std::string LossDeclarations::FormatNextSetting(std::string_view node_name,
                                                uint64_t known_generation) const {
  for (const auto& [name, use] : uses_)
    known_generation = std::max(known_generation, use.generation());
  return LostNode{std::string(node_name), known_generation + 1}.ToString();
}

}  // namespace kintsugi::metadata
