#include "metadata/row_checks.h"

#include <fmt/format.h>

#include <algorithm>

#include "types/functions.h"

namespace kintsugi::metadata {
namespace {

namespace oid = types::oid;

constexpr std::string_view kLossAcceptanceComment = "accept_data_loss";

// Returns the type with the most values to which a column can change without a conversion.
types::Oid GetWidestType(types::Oid type) {
  if (const types::Oid element_type = types::GetElementType(type);
      element_type != oid::kInvalid && types::GetArrayType(element_type) == type) {
    return types::GetArrayType(GetWidestType(element_type));
  }
  if (type == oid::kInt2 || type == oid::kInt4) return oid::kInt8;
  if (type == oid::kFloat4) return oid::kFloat8;
  return type == oid::kName ? oid::kText : type;
}

bool IsAltered(const catalog::Table& old_table, const catalog::Table& new_table) {
  const auto serialize = [](const catalog::Column& column) { return column.SerializeAsString(); };
  return old_table.comment() != new_table.comment() ||
         !std::ranges::equal(old_table.columns(), new_table.columns(), {}, serialize, serialize);
}

}  // namespace

rpc::RowCheck MakeRowCheck(const catalog::Table& table) {
  // Unlike a chain of OR, CASE stays within SQLite's depth limit for any number of columns.
  std::string branches;
  for (const catalog::Column& column : table.columns()) {
    const std::string name = catalog::GetPhysicalColumnName(column.id());
    if (column.is_not_null()) branches += fmt::format("WHEN {} IS NULL THEN 1 ", name);
    if (column.has_generation()) {
      branches += fmt::format("WHEN ({}) IS NOT {} COLLATE BINARY THEN 1 ",
                              column.generation().sql(), name);
    }
    const std::string narrowed = types::RenderCast(name, GetWidestType(column.type_oid()),
                                                   {column.type_oid(), column.type_modifier()},
                                                   types::CoercionContext::kExplicit);
    if (narrowed == name) continue;
    branches += fmt::format("WHEN {} IS NOT {} COLLATE BINARY THEN 1 ", narrowed, name);
  }
  rpc::RowCheck check;
  check.set_table_name(catalog::GetPhysicalTableName(table.id()));
  check.set_sql(fmt::format("SELECT 1 FROM {} WHERE {} LIMIT 1", check.table_name(),
                            branches.empty() ? "0" : "CASE " + branches + "END"));
  return check;
}

RowChecksByGroup MakeAlteredTableChecks(const catalog::Catalog& old_catalog,
                                        const catalog::Catalog& new_catalog) {
  RowChecksByGroup checks;
  for (const catalog::Table& table : new_catalog.data().tables()) {
    const catalog::Table* old_table = old_catalog.FindTable(table.id());
    if (old_table == nullptr || new_catalog.FindGroup(table.colocation_id()) == nullptr ||
        !IsAltered(*old_table, table)) {
      continue;
    }
    rpc::RowCheck& check = *checks[table.colocation_id()].Add() = MakeRowCheck(table);
    check.set_ends_suspension(true);
    check.set_accepts_data_loss(table.comment() == kLossAcceptanceComment &&
                                old_table->comment() != table.comment());
  }
  return checks;
}

}  // namespace kintsugi::metadata
