#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace kintsugi::replication {

// Joins the statements of consecutive schema versions into one script. It leaves out each trigger
// that they both create and drop, which is most of a long schema history.
std::string BuildMigrationScript(std::vector<std::string_view> statements);

}  // namespace kintsugi::replication
