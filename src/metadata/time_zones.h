#pragma once

#include <optional>
#include <string>

#include "rpc/time_zones.pb.h"
#include "types/zone_files.h"

namespace kintsugi::metadata {

// Differs between values that make a node hold different databases. Zero for an empty value.
uint64_t GetTimeZonesId(const rpc::TimeZones& time_zones);

// Makes this process evaluate statements with `time_zones`.
void InstallTimeZones(const rpc::TimeZones& time_zones);

// The coordinator that has read a set of files.
struct ZoneFileSource {
  std::string_view node_name;
  bool has_seen_change = false;  // Whether a file was written since its previous check.
};

// Returns `time_zones` with a machine's `files` as the next database, or as the first. Zones that
// they lack or have malformed are kept, because sessions and indexes may use them. If the release
// is older, or the files were adopted before, they replace only malformed rules, so that primaries
// with different files do not alternate. Files of the same release are adopted again if `source`
// has changed back to them. Returns nothing if there is nothing to adopt.
std::optional<rpc::TimeZones> AdoptZoneFiles(const rpc::TimeZones& time_zones,
                                             types::ZoneFiles files, const std::string& release,
                                             ZoneFileSource source);

}  // namespace kintsugi::metadata
