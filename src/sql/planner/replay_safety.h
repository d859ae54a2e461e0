#pragma once

#include "sql/tree/relation.h"

namespace kintsugi::sql {

// Whether the text of `write` may be logged as written. If it succeeds once, it must then
// have the same effect on every placement, whatever the machine, the time zone data and the rows of
// other keys, and in a time that follows the rows that it changes.
//
// This is an allow-list: an insert of rows that travel with the statement, or an update or delete
// of one row that its primary key names, with exact operations only. Constraints and cascades need
// no proof, because replay runs no trigger: see storage/execution/logged_write.h.
bool IsReplaySafe(const Relation& write);

}  // namespace kintsugi::sql
