#pragma once

#include <map>
#include <string>

#include "common/status.h"

// This machine's tzdata, in $TZDIR or /usr/share/zoneinfo. All calls block.
namespace kintsugi::types {

// The content of each zone's TZif file, by the zone's name.
using ZoneFiles = std::map<std::string, std::string>;

// A missing directory has no zones. Fails with 58030 if a file cannot be read.
Result<ZoneFiles> ReadZoneFiles();
// A value that changes whenever a file does. It reads no content.
Result<uint64_t> ComputeZoneFilesStamp();
// Returns a name such as "2025b", or "" if the files have none. Later releases compare higher.
std::string ReadZoneRelease();

}  // namespace kintsugi::types
