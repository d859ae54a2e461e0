#include "types/values/zone_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <mutex>
#include <tuple>

#include "common/memory_account.h"
#include "types/values/zone_rules.h"

namespace kintsugi::types {
namespace {

// A statement may look a zone up for each row.
constexpr std::chrono::milliseconds kCheckInterval(1);
constexpr size_t kMaxRecentLookupCount = 1024;

using FileVersion = std::tuple<ino_t, time_t, int64_t>;

struct LoadedZone {
  NamedZone zone;
  FileVersion version;
};

std::filesystem::path GetZoneDirectory() {
  const char* configured = std::getenv("TZDIR");
  return configured != nullptr ? configured : "/usr/share/zoneinfo";
}

Status MakeReadError(const std::filesystem::path& path, std::error_code error) {
  return MakeError(sqlstate::kIoError, "could not read time zone data \"{}\": {}", path.string(),
                   error.message());
}

// Each part must be a directory's entry, so no name leads outside. Returns "" if there is no file.
Result<std::string> FindFileName(const std::string& lower_case_name) {
  std::filesystem::path name;
  for (const absl::string_view part : absl::StrSplit(lower_case_name, '/')) {
    const std::filesystem::path directory = GetZoneDirectory() / name;
    std::error_code error;
    std::filesystem::directory_iterator entry(directory, error), end;
    while (!error && entry != end &&
           !absl::EqualsIgnoreCase(entry->path().filename().native(), part)) {
      entry.increment(error);
    }
    if (error && error != std::errc::not_a_directory &&
        error != std::errc::no_such_file_or_directory) {
      return MakeReadError(directory, error);
    }
    if (error || entry == end) return std::string();
    name /= entry->path().filename();
  }
  return name.string();
}

// Leaves `zone` as it is if the file is unchanged, or holds no rules.
Status LoadFile(const std::string& name, std::optional<LoadedZone>& zone) {
  const std::filesystem::path path = GetZoneDirectory() / name;
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  const FileVersion version(status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  if (zone && zone->version == version) return {};
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeReadError(path, {errno, std::generic_category()});
  const std::string rules{std::istreambuf_iterator<char>(file), {}};
  if (const std::optional<TimeZone> parsed = TryParseZoneRules(rules))
    zone = {{name, *parsed}, version};
  return {};
}

Result<std::optional<NamedZone>> LoadZone(const std::string& lower_case_name) {
  static std::mutex mutex;
  static auto* const zones = new absl::flat_hash_map<std::string, LoadedZone>();
  std::optional<LoadedZone> zone;
  {
    const std::lock_guard lock(mutex);
    if (const auto entry = zones->find(lower_case_name); entry != zones->end())
      zone = entry->second;
  }
  if (zone) {
    std::ignore = LoadFile(std::string(zone->zone.name), zone);
  } else {
    ASSIGN_OR_RETURN(const std::string name, FindFileName(lower_case_name));
    RETURN_IF_ERROR(LoadFile(name, zone));
    if (!zone) return std::optional<NamedZone>();
  }
  const std::lock_guard lock(mutex);
  zones->insert_or_assign(lower_case_name, *zone);
  return std::optional(zone->zone);
}

}  // namespace

Result<std::optional<NamedZone>> FindZoneFile(const std::string& lower_case_name) {
  constexpr size_t kMaxNameBytes = 255;
  // That link differs between machines.
  if (lower_case_name == "localtime") {
    return MakeError(sqlstate::kFeatureNotSupported, "time zone \"localtime\" is not supported");
  }
  if (lower_case_name.size() > kMaxNameBytes) return std::optional<NamedZone>();
  struct Lookup {
    std::optional<NamedZone> zone;
    std::chrono::steady_clock::time_point expiry;
  };
  thread_local absl::flat_hash_map<std::string, Lookup> lookups;
  const auto now = std::chrono::steady_clock::now();
  const auto recent = lookups.find(lower_case_name);
  if (recent != lookups.end() && now < recent->second.expiry) return recent->second.zone;
  // Abseil's containers are not exception-safe.
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  ASSIGN_OR_RETURN(std::optional<NamedZone> zone, LoadZone(lower_case_name));
  if (lookups.size() >= kMaxRecentLookupCount) lookups.clear();
  lookups[lower_case_name] = {zone, now + kCheckInterval};
  return zone;
}

}  // namespace kintsugi::types
