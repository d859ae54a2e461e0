#pragma once

#include <cstdint>
#include <string>

#include "storage/execution/table_layouts.h"

// A row of a table without a primary key is named by its row id. Compiled inserts take that from
// kintsugi_next_row_id(), the shard's replicated counter, so no two rows or open transactions ever
// share one.
//
// SQLite chose the lower row ids, in version 0.3 or while copying a table, and placements never
// compared them. Such a row is therefore named by its content, and its row id is only a hint.
namespace kintsugi::storage {

class SqliteConnection;

inline constexpr int64_t kFirstReplicatedRowId = int64_t{1} << 40;

// Returns an expression for the hash of the current row of `table`.
std::string RenderRowHash(const TableLayout& table);
// Returns a condition for one row below kFirstReplicatedRowId whose hash is ?2: row ?1 if possible.
std::string RenderContentCondition(const TableLayout& table);

// Installs kintsugi_next_row_id() and kintsugi_hash_values(). Returns SQLite's result code.
int InstallRowIdentityFunctions(SqliteConnection* connection);

}  // namespace kintsugi::storage
