#pragma once

namespace kintsugi::storage {

class SqliteConnection;

// Installs kintsugi_rows and kintsugi_wide_rows, which storage/execution/database.h describes.
// Returns SQLite's result code.
int InstallRowsModules(SqliteConnection* connection);

}  // namespace kintsugi::storage
