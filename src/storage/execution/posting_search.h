#pragma once

namespace kintsugi::storage {

class SqliteConnection;

// Installs the table-valued function kintsugi_search(index_name, scan_sql, query), whose columns
// c1, c2, ... are the primary keys of the rows that match the encoded types::TokenQuery. If the
// index cannot narrow the search, or the shard does not have it yet, it returns the rows of
// `scan_sql`, which selects all the keys. Returns SQLite's result code.
int InstallSearchModule(SqliteConnection* connection);

}  // namespace kintsugi::storage
