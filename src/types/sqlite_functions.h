#pragma once

#include <sqlite3.h>

#include "common/status.h"
#include "types/context.h"
#include "types/value.h"

namespace kintsugi::types {

// Installs what the text of types/functions.h and types/type.h refers to: a few dispatcher
// functions, four collations and the table-valued function kintsugi_set. It also installs
//
//   kintsugi_raise(sqlstate, message [, detail [, table [, column [, constraint]]]])
//
// which fails the statement with that error; NULL fields are omitted. Call it before the schema is
// read. `context` must outlive the connection and may be shared by the connections of one thread;
// its owner fills it in before each statement. All the functions may be used in triggers.
Status InstallFunctions(sqlite3* connection, EvaluationContext* context);

// Binds the 1-based parameter `index` without copying: the bytes must stay valid until the
// statement is reset and its bindings are cleared or replaced. Returns SQLite's result code.
int BindValue(sqlite3_stmt* statement, int index, ValueView value);

// The 0-based `column` of the current row, valid until the statement is stepped or reset.
ValueView GetColumnValue(sqlite3_stmt* statement, int column);

// For functions and virtual tables. SetResult copies the bytes.
ValueView GetValue(sqlite3_value* value);
void SetResult(sqlite3_context* call, ValueView value);

}  // namespace kintsugi::types
