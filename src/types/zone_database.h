#pragma once

#include <optional>
#include <string>

#include "common/status.h"
#include "types/context.h"
#include "types/zone_files.h"

// The versions of the cluster's time zone rules that this process has received. A statement names
// one by its id, so that all nodes evaluate it alike. Thread-safe.
namespace kintsugi::types {

struct NamedZone {
  std::string name;  // In the letter case of its file.
  TimeZone zone;
};

// Keeps `files` for the life of the process. `id` is not zero, and identifies their content.
void AddZoneDatabase(uint64_t id, ZoneFiles files);
// Selects the added database for new statements, and for lookups with the id zero. A process that
// never calls it belongs to no cluster, and uses its machine's files.
void SetCurrentZoneDatabase(uint64_t id);
uint64_t GetCurrentZoneDatabase();

// Fails with 40001 if this process lacks that database.
Result<std::optional<NamedZone>> FindNamedZone(const std::string& lower_case_name,
                                               uint64_t database_id);

}  // namespace kintsugi::types
