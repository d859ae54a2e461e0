#pragma once

#include "sql/tree/relation.h"

// ADD COLUMN rewrites no row. So if a table had only its primary key, old records end there. SQLite
// 3.40 takes the next column for a further key when it searches the primary key with IN and sorts
// by that column with its NULLs last, or finds its minimum. It then reports those records as
// corrupt. Upstream's fix is 8351ef7256.
namespace kintsugi::sql {

// Whether the column `variable` of `scan` may be the first one that its old records lack.
bool MayFollowShortRecord(const Relation& scan, VariableId variable);

// Whether SQLite may search the primary key of a table below `root` with IN.
bool MaySearchKeyList(const Relation& root);

}  // namespace kintsugi::sql
