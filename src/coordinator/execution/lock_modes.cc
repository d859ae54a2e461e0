#include "coordinator/execution/lock_modes.h"

#include <algorithm>

namespace kintsugi::coordinator {
namespace {

using enum TableLockMode;

TableLockMode GetCommandLockMode(const pg_query::AlterTableCmd& command) {
  switch (command.subtype()) {
    case pg_query::AT_AddConstraint:
      return command.def().constraint().contype() == pg_query::CONSTR_FOREIGN ? kShareRowExclusive
                                                                              : kAccessExclusive;
    case pg_query::AT_ValidateConstraint:
    case pg_query::AT_SetStatistics:
    case pg_query::AT_SetOptions:
    case pg_query::AT_ResetOptions:
    case pg_query::AT_SetRelOptions:
    case pg_query::AT_ResetRelOptions:
      return kShareUpdateExclusive;
    default:
      return kAccessExclusive;
  }
}

}  // namespace

TableLockMode GetTableLockMode(const sql::Plan& plan, const sql::TableAccess& access) {
  if (access.needs_insert ||
      std::ranges::count(plan.row_changes, access.table_id, &sql::RowChange::table_id) != 0) {
    return kRowExclusive;
  }
  return std::ranges::count(plan.locked_scans, access.table_id, &sql::LockedScan::table_id) != 0
             ? kRowShare
             : kAccessShare;
}

TableLockMode GetTableLockMode(const pg_query::Node& schema_change) {
  if (schema_change.has_comment_stmt() || schema_change.has_vacuum_stmt() ||
      schema_change.index_stmt().concurrent() || schema_change.drop_stmt().concurrent() ||
      schema_change.rename_stmt().rename_type() == pg_query::OBJECT_INDEX) {
    return kShareUpdateExclusive;
  }
  if (schema_change.has_index_stmt()) return kShare;
  // CREATE TABLE can wait only for a table that it references.
  if (schema_change.has_create_stmt() || schema_change.has_alter_seq_stmt())
    return kShareRowExclusive;
  if (!schema_change.has_alter_table_stmt()) return kAccessExclusive;
  TableLockMode mode = kShareUpdateExclusive;
  for (const pg_query::Node& command : schema_change.alter_table_stmt().cmds()) {
    mode = std::max(mode, GetCommandLockMode(command.alter_table_cmd()));
  }
  return mode;
}

std::string FormatTableLockMode(TableLockMode mode) {
  constexpr std::string_view kNames[] = {
      "AccessShare", "RowShare",          "RowExclusive", "ShareUpdateExclusive",
      "Share",       "ShareRowExclusive", "Exclusive",    "AccessExclusive"};
  return fmt::format("{}Lock", kNames[static_cast<size_t>(mode)]);
}

}  // namespace kintsugi::coordinator
