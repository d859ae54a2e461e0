#include "worker/disk_identity.h"

#include "common/log.h"
#include "io/allowed_disk_wait.h"
#include "storage/base/checksum.h"

namespace kintsugi::worker {
namespace {

// The first line is the identity, and the second its checksum.
std::string FormatIdentityFile(std::string_view identity) {
  return fmt::format("{}\n{:016x}\n", identity, storage::ComputeChecksum(identity, 0));
}

}  // namespace

Status ClaimDataDirectory(FileSystem& file_system, const NodeConfig& config, uint64_t cluster_id) {
  const AllowedDiskWait allowed_wait;  // The worker serves nothing yet.
  const std::string path = config.data_directory + "/identity";
  const std::string expected =
      fmt::format("version 1, cluster {:016x}, worker {}", cluster_id, config.name);
  ASSIGN_OR_RETURN(const bool exists, file_system.Exists(path));
  if (!exists) return file_system.WriteFileAtomically(path, FormatIdentityFile(expected));
  ASSIGN_OR_RETURN(const std::string content, file_system.ReadFile(path));
  const std::string stored = content.substr(0, content.find('\n'));
  if (content != FormatIdentityFile(stored)) {
    // The disk id still keeps another node's placements from being trusted.
    LOG_WARNING("replacing a damaged file", "path", path);
    return file_system.WriteFileAtomically(path, FormatIdentityFile(expected));
  }
  if (stored == expected) return {};
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "data_directory belongs to another node: {} holds \"{}\", expected \"{}\"", path,
                   stored, expected);
}

}  // namespace kintsugi::worker
