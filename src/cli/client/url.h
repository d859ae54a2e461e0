#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/status.h"

namespace kintsugi::cli {

// libpq's connection parameters for one server, by keyword.
using DatabaseUrl = std::map<std::string, std::string>;

// Parses a libpq connection string, and returns one entry for each of its hosts. The URL of a local
// cluster `is_complete`: the user's root certificate and PG* variables are for other servers, so
// the process then loses those variables. No other thread may use the environment meanwhile.
Result<std::vector<DatabaseUrl>> ParseDatabaseUrls(const std::string& text,
                                                   bool is_complete = false);

// Escapes `text` for use as a URL's user, password or database.
std::string EncodeUrlComponent(const std::string& text);

}  // namespace kintsugi::cli
