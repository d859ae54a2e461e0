#include "types/zone_database.h"

#include <absl/strings/ascii.h>

#include <atomic>
#include <mutex>
#include <unordered_map>

#include "common/memory_account.h"
#include "types/values/zone_rules.h"

namespace kintsugi::types {
namespace {

constexpr uint64_t kMachineDatabaseId = 0;

struct Zone {
  std::string name;
  std::string rules;
  std::once_flag parse_flag;
  std::optional<TimeZone> parsed;
};
using Database = std::unordered_map<std::string, Zone>;  // By name in lower case.

std::atomic<uint64_t> current_id = kMachineDatabaseId;

// Returns null if there is no such database, and no `new_files` to make it from.
Database* FindOrAddDatabase(uint64_t id, ZoneFiles* new_files = nullptr) {
  static std::mutex mutex;
  static auto* const databases = new std::map<uint64_t, Database>();
  const std::lock_guard lock(mutex);
  if (databases->contains(id)) return &databases->at(id);
  if (new_files == nullptr) return nullptr;
  Database database;
  for (auto& [name, rules] : *new_files) {
    Zone& zone = database[absl::AsciiStrToLower(name)];
    zone.name = name;
    zone.rules = std::move(rules);
  }
  return &databases->emplace(id, std::move(database)).first->second;
}

Result<Database*> GetDatabase(uint64_t id) {
  // A statement may look a zone up for each row.
  thread_local std::pair<uint64_t, Database*> last;
  if (last.first != id || last.second == nullptr) last = {id, FindOrAddDatabase(id)};
  if (last.second != nullptr) return last.second;
  if (id != kMachineDatabaseId) {
    return MakeError(
        sqlstate::kSerializationFailure,
        "a node lacks version {:016x} of the time zone rules, which are being replaced", id);
  }
  ASSIGN_OR_RETURN(ZoneFiles files, ReadZoneFiles());
  return FindOrAddDatabase(id, &files);
}

}  // namespace

void AddZoneDatabase(uint64_t id, ZoneFiles files) { FindOrAddDatabase(id, &files); }

void SetCurrentZoneDatabase(uint64_t id) { current_id = id; }

uint64_t GetCurrentZoneDatabase() { return current_id; }

Result<std::optional<NamedZone>> FindNamedZone(const std::string& lower_case_name,
                                               uint64_t database_id) {
  if (lower_case_name == "localtime") {
    return MakeError(sqlstate::kFeatureNotSupported, "time zone \"localtime\" is not supported");
  }
  ASSIGN_OR_RETURN(Database* const database,
                   GetDatabase(database_id != 0 ? database_id : current_id.load()));
  const auto found = database->find(lower_case_name);
  if (found == database->end()) return std::optional<NamedZone>();
  Zone& zone = found->second;
  std::call_once(zone.parse_flag, [&] {
    // Abseil's containers are not exception-safe.
    const ThrowingAllocationScope scope(/*may_throw=*/false);
    zone.parsed = TryParseZoneRules(zone.rules);
  });
  if (!zone.parsed) return std::optional<NamedZone>();
  return std::optional(NamedZone{zone.name, *zone.parsed});
}

}  // namespace kintsugi::types
