#include "worker/disk_identity.h"

#include <charconv>

#include "common/log.h"
#include "io/allowed_disk_wait.h"
#include "storage/base/checksum.h"

namespace kintsugi::worker {
namespace {

constexpr std::string_view kIdentityPrefix = "version 1, cluster ";

// The first line is the identity, and the second its checksum.
std::string FormatIdentityFile(std::string_view identity) {
  return fmt::format("{}\n{:016x}\n", identity, storage::ComputeChecksum(identity, 0));
}

std::string FormatIdentity(const NodeConfig& config, uint64_t cluster_id) {
  return fmt::format("{}{:016x}, worker {}", kIdentityPrefix, cluster_id, config.name);
}

std::string GetPath(const NodeConfig& config) { return config.data_directory + "/identity"; }

// Returns "" if the file is missing or damaged.
Result<std::string> ReadIdentity(FileSystem& file_system, const NodeConfig& config) {
  ASSIGN_OR_RETURN(const bool exists, file_system.Exists(GetPath(config)));
  if (!exists) return std::string();
  ASSIGN_OR_RETURN(const std::string content, file_system.ReadFile(GetPath(config)));
  std::string stored = content.substr(0, content.find('\n'));
  if (content == FormatIdentityFile(stored)) return stored;
  // The disk id still keeps another node's placements from being trusted.
  LOG_WARNING("replacing a damaged file", "path", GetPath(config));
  return std::string();
}

Status CheckIdentity(const NodeConfig& config, std::string_view stored, uint64_t cluster_id) {
  const std::string expected = FormatIdentity(config, cluster_id);
  if (stored == expected) return {};
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "data_directory belongs to another node: {} holds \"{}\", expected \"{}\"",
                   GetPath(config), stored, expected);
}

}  // namespace

Result<uint64_t> LoadClusterId(FileSystem& file_system, const NodeConfig& config) {
  ASSIGN_OR_RETURN(const std::string stored, ReadIdentity(file_system, config));
  uint64_t cluster_id = 0;
  if (stored.empty()) return cluster_id;
  if (stored.starts_with(kIdentityPrefix)) {
    std::from_chars(stored.data() + kIdentityPrefix.size(), stored.data() + stored.size(),
                    cluster_id, 16);
  }
  RETURN_IF_ERROR(CheckIdentity(config, stored, cluster_id));
  return cluster_id;
}

Status ClaimDataDirectory(FileSystem& file_system, const NodeConfig& config, uint64_t cluster_id) {
  const AllowedDiskWait allowed_wait;  // The worker serves nothing yet.
  ASSIGN_OR_RETURN(const std::string stored, ReadIdentity(file_system, config));
  if (!stored.empty()) return CheckIdentity(config, stored, cluster_id);
  return file_system.WriteFileAtomically(GetPath(config),
                                         FormatIdentityFile(FormatIdentity(config, cluster_id)));
}

}  // namespace kintsugi::worker
