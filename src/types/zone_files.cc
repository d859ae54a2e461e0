#include "types/zone_files.h"

#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

namespace kintsugi::types {
namespace {

namespace fs = std::filesystem;

fs::path GetZoneDirectory() {
  const char* configured = std::getenv("TZDIR");
  return configured != nullptr ? configured : "/usr/share/zoneinfo";
}

Status MakeReadError(const fs::path& path, std::error_code error) {
  return MakeError(sqlstate::kIoError, "could not read time zone data \"{}\": {}", path.string(),
                   error.message());
}

Result<std::vector<fs::path>> ListFiles() {
  constexpr int kMaxDepth = 3;  // As in posix/America/Indiana/Knox. Links may form a cycle.
  std::vector<fs::path> paths;
  std::error_code error;
  fs::recursive_directory_iterator entry(GetZoneDirectory(),
                                         fs::directory_options::follow_directory_symlink, error);
  if (error == std::errc::no_such_file_or_directory) return paths;
  for (; !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    const fs::path name = entry->path().filename();
    // The zones under "right" count leap seconds, and "localtime" is the machine's own choice.
    if (entry.depth() == kMaxDepth || name == "right") entry.disable_recursion_pending();
    if (std::error_code ignored; name != "localtime" && entry->is_regular_file(ignored)) {
      paths.push_back(entry->path());
    }
  }
  if (error) return MakeReadError(GetZoneDirectory(), error);
  return paths;
}

}  // namespace

Result<ZoneFiles> ReadZoneFiles() {
  ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListFiles());
  ZoneFiles files;
  for (const fs::path& path : paths) {
    const std::ifstream file(path, std::ios::binary);
    if (!file) return MakeReadError(path, {errno, std::generic_category()});
    std::ostringstream content;
    content << file.rdbuf();
    if (!content.view().starts_with("TZif")) continue;
    files[path.lexically_relative(GetZoneDirectory())] = content.str();
  }
  return files;
}

Result<uint64_t> ComputeZoneFilesStamp() {
  ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListFiles());
  uint64_t stamp = 0;
  for (const fs::path& path : paths) {
    struct stat status {};
    if (stat(path.c_str(), &status) != 0)
      return MakeReadError(path, {errno, std::generic_category()});
    stamp += std::hash<std::string>()(fmt::format("{} {} {} {}", path.native(), status.st_ino,
                                                  status.st_ctim.tv_sec, status.st_ctim.tv_nsec));
  }
  return stamp;
}

std::string ReadZoneRelease() {
  std::string marker, label, release;
  std::ifstream(GetZoneDirectory() / "tzdata.zi") >> marker >> label >> release;
  return label == "version" && release.starts_with('2') ? release : "";
}

}  // namespace kintsugi::types
