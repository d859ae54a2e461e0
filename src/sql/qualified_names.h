#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

// Names within strings, as in nextval('name'). Keywords and symbols need no quotes there.
namespace kintsugi::sql {

// Splits a dotted name, and unquotes or folds each part. Fails with 42602.
Result<std::vector<std::string>> SplitQualifiedName(std::string_view text);

// The names in a value of search_path. Fails with 22023.
Result<std::vector<std::string>> ParseSearchPath(std::string_view text);

}  // namespace kintsugi::sql
