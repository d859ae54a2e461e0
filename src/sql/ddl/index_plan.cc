#include "sql/ddl/index_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/global_indexes.h"
#include "catalog/null_guards.h"
#include "sql/ddl/shard_schema.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/unique_violation.h"
#include "sql/inverted_indexes.h"
#include "types/index_functions.h"

namespace kintsugi::sql::ddl {

Key RenderKeyValues(const catalog::Index& index) {
  Key values;
  for (const catalog::IndexKey& key : index.keys()) {
    values.push_back(key.column_id() != 0 ? catalog::GetPhysicalColumnName(key.column_id())
                                          : key.expression().sql());
    if (index.has_predicate()) {
      values.back() =
          fmt::format("CASE WHEN {} THEN {} END", index.predicate().sql(), values.back());
    }
  }
  return values;
}

namespace {

std::string RenderAliasedKeys(const auto& values) {
  std::vector<std::string> columns;
  columns.reserve(values.size());
  for (const std::string& value : values) {
    columns.push_back(fmt::format("{} AS k{}", value, columns.size()));
  }
  return Join(columns);
}

// The FROM and WHERE clauses that read a hidden index.
std::string RenderScan(const rpc::HiddenIndex& index) {
  return fmt::format("FROM {} INDEXED BY {} WHERE {}", index.table_name(), index.name(),
                     index.predicate_sql());
}

// The columns k0, k1, ... of RenderIndexKeys.
struct AliasedKeys {
  AliasedKeys(const catalog::Table& table, const catalog::Index& index) {
    for (const catalog::IndexKey& key : index.keys()) {
      const catalog::Column* column = catalog::FindColumn(table, key.column_id());
      const uint32_t type = column != nullptr ? column->type_oid() : key.expression().type_oid();
      aliases.push_back(fmt::format("k{}", aliases.size()));
      const catalog::IndexKey& visible_key =
          GetVisibleIndex(table, index).keys(static_cast<int>(names.size()));
      const catalog::Column* visible_column = catalog::FindColumn(table, visible_key.column_id());
      names.push_back(visible_column != nullptr ? visible_column->name()
                                                : visible_key.expression().source());
      const std::string value = !index.is_null_guard()
                                    ? aliases.back()
                                    : fmt::format("nullif({}, {})", aliases.back(),
                                                  types::RenderLiteral(types::GetNullKey(type)));
      texts.push_back(RenderValueText(
          value, type, column != nullptr ? column->enum_labels() : key.expression().enum_labels()));
      collated_aliases.push_back(aliases.back() + RenderCollation(type));
    }
    names.resize(catalog::GetDeclaredKeys(index).size());
    texts.resize(names.size());
  }

  std::string RenderDetail(std::string_view problem) const {
    return fmt::format("{} || {} || ') {}.'", RenderText("Key (" + Join(names) + ")=("),
                       Join(texts, " || ', ' || "), problem);
  }

  Key aliases;
  Key collated_aliases;
  std::vector<std::string> names;
  std::vector<std::string> texts;
};

}  // namespace

bool HasExpressions(const catalog::Index& index) {
  return index.has_predicate() ||
         std::any_of(index.keys().begin(), index.keys().end(),
                     [](const catalog::IndexKey& key) { return key.column_id() == 0; });
}

std::string DescribeIndexRules(const catalog::Index& index) {
  std::string rules = index.predicate().sql();
  for (const catalog::IndexKey& key : index.keys()) rules += key.expression().sql();
  return index.is_unique() ? "unique " + rules : rules;
}

std::string RenderKeyEvaluation(const catalog::Index& index) {
  return fmt::format("typeof({}) = ''", Join(RenderKeyValues(index), ") = '' OR typeof("));
}

std::string RenderIndexKeys(const catalog::Index& index, const std::string& rows) {
  return fmt::format("(SELECT {} FROM {})", RenderAliasedKeys(RenderKeyValues(index)), rows);
}

std::string RenderUniquenessCheck(const catalog::Table& table, const catalog::Index& index,
                                  const std::string& keys) {
  const AliasedKeys key(table, index);
  const std::string raise =
      RenderRaise({.sqlstate = std::string(sqlstate::kUniqueViolation),
                   .message = fmt::format("could not create unique index \"{}\"", index.name()),
                   .table_name = catalog::GetFullName(table),
                   .constraint_name = index.name()},
                  key.RenderDetail("is duplicated"));
  // The NULL test involves an aggregate, so that SQLite cannot skip any key's evaluation.
  return fmt::format("SELECT {} FROM {} GROUP BY {} HAVING iif({}, count(*), 0) > 1", raise, keys,
                     Join(key.collated_aliases), RenderAllNotNull(key.aliases));
}

std::string RenderUniquenessTrigger(const catalog::Table& table, const catalog::Index& index) {
  const AliasedKeys key(table, index);
  std::vector<std::string> new_columns;
  for (const std::string& name : RenderColumns(GetColumnIds(table))) {
    new_columns.push_back(fmt::format("NEW.{0} AS {0}", name));
  }
  std::vector<std::string> equalities;
  for (const std::string& value : RenderKeyValues(index)) {
    equalities.push_back(
        fmt::format("({}) = r.{}", value, key.collated_aliases[equalities.size()]));
  }
  return fmt::format(
      "SELECT {} FROM {} AS r WHERE EXISTS (SELECT 1 FROM {} WHERE {} LIMIT 1 OFFSET 1)",
      RenderRaise(MakeUniqueViolation(table, index), key.RenderDetail("already exists")),
      RenderIndexKeys(index, "(SELECT " + Join(new_columns) + ")"),
      catalog::GetPhysicalTableName(table.id()), Join(equalities, " AND "));
}

rpc::HiddenIndex MakeHiddenIndex(const catalog::Table& table, const catalog::Index& index,
                                 catalog::ColumnId last_column_id, std::string name) {
  Replacements initial_values;
  for (const catalog::Column& column : table.columns()) {
    if (column.id() <= last_column_id) continue;
    // SQLite would take a key that is only a string literal for a column's name.
    initial_values[catalog::GetPhysicalColumnName(column.id())] =
        fmt::format("(kintsugi_hide({}){})", types::RenderLiteral(GetInitialValue(column)),
                    RenderCollation(column.type_oid()));
  }
  rpc::HiddenIndex hidden;
  hidden.set_name(std::move(name));
  hidden.set_table_name(catalog::GetPhysicalTableName(table.id()));
  if (index.is_inverted()) {
    for (const std::string& column : ListRowKeyNames(table)) hidden.add_key_sql(column);
    hidden.set_predicate_sql(RenderPostingCall(table, index, hidden.name()));
    hidden.set_create_sql(RenderCreateInvertedIndex(table, index, hidden.name()));
    return hidden;
  }
  std::vector<std::string> keys;
  for (const catalog::IndexKey& key : index.keys()) {
    const std::string value = ReplaceIdentifiers(RenderIndexKey(key), initial_values);
    hidden.add_key_sql(value);
    keys.push_back(key.is_descending() ? value + " DESC" : value);
  }
  // Only in a condition does AND skip its second operand, as in the published predicate.
  hidden.set_predicate_sql(
      index.has_predicate()
          ? fmt::format("kintsugi_hide(CASE WHEN {} THEN 1 END)",
                        ReplaceIdentifiers(index.predicate().sql(), initial_values))
          : "kintsugi_hide(1)");
  hidden.set_create_sql(fmt::format("CREATE INDEX {} ON {} ({}) WHERE {}", hidden.name(),
                                    hidden.table_name(), Join(keys), hidden.predicate_sql()));
  return hidden;
}

std::string RenderHiddenIndexKeys(const rpc::HiddenIndex& index) {
  return fmt::format("(SELECT {} {})", RenderAliasedKeys(index.key_sql()), RenderScan(index));
}

std::string RenderHasDuplicate(const rpc::HiddenIndex& index) {
  std::string conditions;
  for (int key_index = 0; key_index < index.key_sql_size(); ++key_index) {
    conditions += fmt::format(" AND {} = r.k{}", index.key_sql(key_index), key_index);
  }
  return fmt::format("EXISTS (SELECT 1 {}{} LIMIT 1 OFFSET 1)", RenderScan(index), conditions);
}

}  // namespace kintsugi::sql::ddl
