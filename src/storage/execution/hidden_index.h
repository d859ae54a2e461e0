#pragma once

#include <sqlite3.h>

#include <string>

#include "common/status.h"
#include "rpc/schema.pb.h"

// A hidden index is a partial index of SQLite whose predicate, kintsugi_hide(...), no query
// implies. Every write maintains it, on each placement and in each replay, and no plan uses it. It
// starts empty, and gets the entries of older rows from logged steps. Publishing replaces its row
// in sqlite_schema. See journal/index-builds.md.
//
// The functions that return SQLite's result code change the file within the open transaction, and
// require that no statement is running.
namespace kintsugi::storage {

class Database;

enum class HiddenIndexState { kAbsent, kIncomplete, kComplete };

Result<HiddenIndexState> ReadHiddenIndexState(Database& database, const std::string& name);

// Installs kintsugi_hide(value), which returns its argument.
int InstallHideFunction(sqlite3* connection);
// Loads the schema if needed.
bool HasHiddenIndexes(sqlite3* connection);
// Makes the B-tree of any index accessible as a table with the columns e0, e1 and so on, until the
// connection reloads its schema.
int OpenImposterTable(sqlite3* connection, const std::string& index_name, std::string* table_name);

int CreateHiddenIndex(sqlite3* connection, const rpc::HiddenIndex& index);
// Skips the `entries` that the index has.
int AddIndexEntries(sqlite3* connection, const std::string& name, std::string_view entries);
int CompleteHiddenIndex(sqlite3* connection, const std::string& name);
// Requires a PUBLISH_INDEX step whose hidden index is complete.
int PublishHiddenIndex(sqlite3* connection, const rpc::SchemaStep& step);
// Call it after dropping the index.
int UnregisterHiddenIndex(sqlite3* connection, const std::string& name);

}  // namespace kintsugi::storage
