#pragma once

#include <string>

#include "sql/parser.h"
#include "sql/plan.h"

// The modes in which PostgreSQL would lock a table. Only pg_locks uses them.
namespace kintsugi::coordinator {

// From the weakest to the strongest.
enum class TableLockMode {
  kAccessShare,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kAccessExclusive
};

TableLockMode GetTableLockMode(const sql::Plan& plan, const sql::TableAccess& access);
TableLockMode GetTableLockMode(const pg_query::Node& schema_change);
std::string FormatTableLockMode(TableLockMode mode);

}  // namespace kintsugi::coordinator
