#pragma once

#include <span>

#include "common/status.h"
#include "sql/binder/scope.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// SQLite evaluates a correlated WITH query for each reference, and it cannot be a step. Where two
// evaluations may differ, `query` is therefore joined with one row that holds all the rows of the
// WITH query as one value, which the references unpack. `entries` are the WITH clause of `query`.
Result<RelationPtr> PackCorrelatedCommonTables(RelationPtr query,
                                               std::span<const CommonTableEntry> entries,
                                               StatementContext* context);

}  // namespace kintsugi::sql
