#pragma once

#include <string>
#include <string_view>

#include "types/context.h"

// A time zone's rules as a value: the content of its TZif file (RFC 8536).
namespace kintsugi::types {

// The directory of this machine's time zone files.
std::string GetZoneDirectory();
// Returns "" if `zone` is a fixed offset.
std::string ReadZoneRules(const TimeZone& zone);
// Throws XX001 if `rules` is malformed. Each distinct value stays in memory.
TimeZone ParseZoneRules(std::string_view rules);

}  // namespace kintsugi::types
