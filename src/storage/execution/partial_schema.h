#pragma once

#include <sqlite3.h>

#include <string_view>

namespace kintsugi::storage {

// Makes `connection` parse its schema again, without the triggers, and without the tables that
// `query` does not name and their indexes. Only that query may run on it afterwards. Returns
// SQLite's result code.
int LoadPartialSchema(sqlite3* connection, std::string_view query);

}  // namespace kintsugi::storage
