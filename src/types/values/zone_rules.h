#pragma once

#include <optional>
#include <string_view>

#include "types/context.h"

// A time zone's rules as a value: the content of its TZif file (RFC 8536).
namespace kintsugi::types {

// Returns nullopt if `rules` is malformed. Each distinct value stays in memory.
std::optional<TimeZone> TryParseZoneRules(std::string_view rules);
// The same, but throws XX001.
TimeZone ParseZoneRules(std::string_view rules);

}  // namespace kintsugi::types
