#pragma once

#include <set>
#include <string>

#include "sql/tree/relation.h"

namespace kintsugi::sql {

// Returns Plan::setting_names.
std::set<std::string> ListReadSettings(Relation* query);

}  // namespace kintsugi::sql
