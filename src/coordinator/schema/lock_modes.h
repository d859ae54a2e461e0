#pragma once

#include <string>

#include "sql/parser.h"
#include "sql/plan.h"

// The modes in which PostgreSQL would lock a table.
namespace kintsugi::coordinator {

// From the weakest to the strongest.
enum class TableLockMode {
  kAccessShare,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive
};

// PostgreSQL's conflict matrix, which is symmetric.
bool AreConflicting(TableLockMode left, TableLockMode right);

TableLockMode GetTableLockMode(const sql::Plan& plan, const sql::TableAccess& access);
TableLockMode GetTableLockMode(const pg_query::Node& schema_change);
std::string FormatTableLockMode(TableLockMode mode);

}  // namespace kintsugi::coordinator
