#pragma once

#include "common/status.h"
#include "sql/ddl/foreign_key.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// Returns a query that fails with 23503 if `write` has left a child row of `key` without a parent.
// Requires that both tables are in one database.
Result<RelationPtr> MakeOrphanCheck(const ddl::ForeignKey& key, const RelationPtr& write,
                                    StatementContext* context);

// Whether MakeOrphanCheck succeeds.
bool CanCheckOrphans(const ddl::ForeignKey& key, const Relation& write);

}  // namespace kintsugi::sql
