#pragma once

#include <map>
#include <span>
#include <string>

#include "common/status.h"
#include "sql/tree/relation.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// The column name of each variable of one scan of pg_locks.
using LockScan = std::map<VariableId, std::string>;

// pg_locks has only advisory locks and waits. Fails with 0A000 unless a condition of the query
// `root` rejects the other rows that each of `scans` would have in PostgreSQL.
Status CheckLockScans(std::span<const LockScan> scans, Relation* root, StatementContext* context);

}  // namespace kintsugi::sql
