#include "worker/disk_identity.h"

namespace kintsugi::worker {

Status ClaimDataDirectory(FileSystem& file_system, const NodeConfig& config, uint64_t cluster_id) {
  const std::string path = config.data_directory + "/identity";
  const std::string expected =
      fmt::format("version 1, cluster {:016x}, worker {}", cluster_id, config.name);
  ASSIGN_OR_RETURN(const bool exists, file_system.Exists(path));
  if (!exists) return file_system.WriteFileAtomically(path, expected);
  ASSIGN_OR_RETURN(const std::string stored, file_system.ReadFile(path));
  if (stored == expected) return {};
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "data_directory belongs to another node: {} holds \"{}\", expected \"{}\"", path,
                   stored, expected);
}

}  // namespace kintsugi::worker
