#pragma once

#include <string_view>

// Names that PostgreSQL 15 defines. They tell "not supported" (0A000) from "does not exist".
namespace kintsugi::types {

bool IsPostgresType(std::string_view name);
bool IsPostgresFunction(std::string_view name);
bool IsPostgresSetting(std::string_view lower_case_name);
// Whether `word` is a keyword that must be quoted to serve as an identifier everywhere.
bool IsReservedWord(std::string_view word);

}  // namespace kintsugi::types
