#pragma once

#include <string>

#include "common/table_lock_mode.h"
#include "sql/parser.h"
#include "sql/plan.h"

// The modes in which PostgreSQL would lock a table. Only LOCK TABLE and pg_locks use them.
namespace kintsugi::coordinator {

TableLockMode GetTableLockMode(const sql::Plan& plan, const sql::TableAccess& access);
TableLockMode GetTableLockMode(const pg_query::Node& schema_change);
std::string FormatTableLockMode(TableLockMode mode);

}  // namespace kintsugi::coordinator
