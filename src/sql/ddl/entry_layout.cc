#include "sql/ddl/entry_layout.h"

#include <fmt/format.h>

#include <set>

#include "catalog/global_indexes.h"
#include "catalog/names.h"
#include "sql/ddl/index_plan.h"
#include "sql/ddl/sqlite_text.h"

namespace kintsugi::sql::ddl {

EntryLayout::EntryLayout(const catalog::Table& table, const catalog::Index& index)
    : needs_evaluation(HasExpressions(index)) {
  std::set<catalog::ColumnId> source_ids(index.predicate().column_ids().begin(),
                                         index.predicate().column_ids().end());
  const auto add_column = [&](catalog::ColumnId id, std::string value) {
    const catalog::Column& source = *catalog::FindColumn(table, id);
    catalog::Column& column = columns.emplace_back();
    column.set_name(source.name());
    column.set_type_oid(source.type_oid());
    column.set_type_modifier(source.type_modifier());
    column.set_enum_labels(source.enum_labels());
    values.push_back(std::move(value));
    source_ids.insert(id);
    copied_column_ids.push_back(id);
  };
  const std::vector<std::string> key_values = RenderKeyValues(index);
  const size_t key_count = index.is_unique() ? catalog::GetDeclaredKeys(index).size() : 1;
  for (size_t i = 0; i < key_count; ++i) {
    const catalog::IndexKey& key = index.keys(static_cast<int>(i));
    if (key.column_id() != 0) {
      add_column(key.column_id(), key_values[i]);
      continue;
    }
    catalog::Column& column = columns.emplace_back();
    column.set_name(key.expression().source());
    column.set_type_oid(key.expression().type_oid());
    column.set_type_modifier(-1);
    column.set_enum_labels(key.expression().enum_labels());
    values.push_back(key_values[i]);
    source_ids.insert(key.expression().column_ids().begin(), key.expression().column_ids().end());
  }
  if (!index.is_unique()) {
    for (const auto* key : catalog::GetDeclaredKeys(*catalog::FindDeclaredPrimaryKey(table))) {
      add_column(key->column_id(), catalog::GetPhysicalColumnName(key->column_id()));
    }
  }
  add_column(table.distribution_column_id(),
             catalog::GetPhysicalColumnName(table.distribution_column_id()));
  for (size_t i = 0; i < columns.size(); ++i) {
    columns[i].set_id(i + 1);
    columns[i].set_is_not_null(i + 1 < columns.size());
  }
  value_column_ids.assign(source_ids.begin(), source_ids.end());
  // A row whose primary key changes may pass the backfill's position, so it must get its entry
  // then.
  if (index.global().state() == catalog::GlobalIndex::BUILDING) {
    const std::vector<catalog::ColumnId> key_ids = GetPrimaryKeyColumnIds(table);
    source_ids.insert(key_ids.begin(), key_ids.end());
    needs_evaluation = true;
  }
  source_column_ids.assign(source_ids.begin(), source_ids.end());
}

std::string EntryLayout::RenderEntries(const std::string& rows,
                                       const std::vector<std::string>& passed_columns) const {
  Key outputs;
  Key key;
  for (const std::string& value : values) {
    key.push_back(fmt::format("e{}", key.size() + 1));
    outputs.push_back(fmt::format("{} AS {}", value, key.back()));
  }
  key.pop_back();
  outputs.insert(outputs.end(), passed_columns.begin(), passed_columns.end());
  return fmt::format("SELECT * FROM (SELECT {} FROM {}) WHERE {}", Join(outputs), rows,
                     RenderAllNotNull(key));
}

std::string RenderEntryLoad(const catalog::Table& table, const catalog::Index& index,
                            const catalog::Table& entry_table, const std::string& target_name) {
  const std::vector<catalog::ColumnId> key_ids = GetPrimaryKeyColumnIds(entry_table);
  const std::string raise =
      RenderRaise({.sqlstate = std::string(sqlstate::kUniqueViolation),
                   .message = fmt::format("could not create unique index \"{}\"", index.name()),
                   .table_name = catalog::GetFullName(table),
                   .constraint_name = index.name()},
                  RenderKeyDetail(entry_table, key_ids, RenderColumns(key_ids, "excluded."),
                                  " is duplicated."));
  const std::string owner = catalog::GetPhysicalColumnName(entry_table.last_column_id());
  const bool skips_own_entries = index.global().state() == catalog::GlobalIndex::BUILDING;
  return fmt::format(
      "INSERT INTO {} SELECT {} FROM {} WHERE true ON CONFLICT DO UPDATE SET {} = {}{}",
      target_name, Join(RenderColumns(GetColumnIds(entry_table))),
      RenderRowSet(-1, entry_table.columns_size()), owner, raise,
      skips_own_entries ? fmt::format(" WHERE {0} IS NOT excluded.{0}", owner) : "");
}

}  // namespace kintsugi::sql::ddl
