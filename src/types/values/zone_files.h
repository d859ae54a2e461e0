#pragma once

#include <optional>
#include <string>

#include "common/status.h"
#include "types/context.h"

namespace kintsugi::types {

struct NamedZone {
  std::string name;  // In the letter case of its file.
  TimeZone zone;
};

// Returns the zone as this machine's files have it now, so that the rules do not depend on when a
// process first used them. A zone that was found once is always found: it keeps its last rules
// while its file cannot be read. Fails with 58030 if the files cannot tell whether a zone exists.
Result<std::optional<NamedZone>> FindZoneFile(const std::string& lower_case_name);

}  // namespace kintsugi::types
