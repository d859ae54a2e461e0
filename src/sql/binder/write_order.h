#pragma once

#include "sql/binder/binder.h"

namespace kintsugi::sql {

// Whether `write` may change one of these columns in an existing row.
bool AssignsAny(const Relation& write, std::span<const catalog::ColumnId> column_ids);

// All parts of a PostgreSQL statement see the tables as they were at its start, and foreign keys
// are checked and acted on at its end. A step, however, sees the writes and referential actions of
// earlier steps, and checks its own foreign keys.
//
// This marks the scans that must be read before every write, and moves to the end those checks that
// a later write may satisfy. It refuses the statements for which that is not enough.
Status HideWriteOrder(const catalog::Catalog& catalog, const BoundStatement& statement,
                      StatementContext* context);

}  // namespace kintsugi::sql
