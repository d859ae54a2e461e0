#include "sql/ddl/sqlite_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "types/functions.h"
#include "types/row.h"
#include "types/type.h"
#include "types/user_types.h"

namespace kintsugi::sql::ddl {
namespace {

std::string CompareKeys(const catalog::Table& table, ColumnIdSpan column_ids, const Key& left,
                        std::string_view comparison, const Key& right,
                        std::string_view conjunction) {
  std::vector<std::string> terms;
  for (size_t i = 0; i < column_ids.size(); ++i) {
    terms.push_back(
        fmt::format("{} {} {}{}", left[i], comparison, right[i],
                    RenderCollation(catalog::FindColumn(table, column_ids[i])->type_oid())));
  }
  return "(" + Join(terms, conjunction) + ")";
}

std::string RenderOptionalText(const std::string& text) {
  return text.empty() ? "NULL" : RenderText(text);
}

}  // namespace

std::string RenderText(std::string_view text) {
  return types::RenderLiteral(types::ValueView::Text(text));
}

std::string Join(const std::vector<std::string>& parts, std::string_view separator) {
  return fmt::format("{}", fmt::join(parts, separator));
}

std::string RenderCollation(uint32_t type_oid) {
  const std::string_view collation = types::GetCollation(type_oid);
  return collation.empty() ? "" : fmt::format(" COLLATE {}", collation);
}

std::string ReplaceIdentifiers(std::string_view sql, const Replacements& replacements) {
  const auto is_separator = [](char byte) { return !absl::ascii_isalnum(byte) && byte != '_'; };
  std::string output;
  for (bool is_in_literal = false; !sql.empty();) {
    const size_t word_size = std::ranges::find_if(sql, is_separator) - sql.begin();
    const std::string_view token = sql.substr(0, std::max<size_t>(word_size, 1));
    is_in_literal ^= token == "'";
    const auto replacement = is_in_literal ? replacements.end() : replacements.find(token);
    output += replacement != replacements.end() ? replacement->second : token;
    sql.remove_prefix(token.size());
  }
  return output;
}

types::Value GetInitialValue(const catalog::Column& column) {
  types::ValueView value;
  if (!types::RowReader(column.initial_value()).ReadValue(&value)) return {};
  return types::Value(value);
}

std::vector<catalog::ColumnId> GetColumnIds(const catalog::Table& table) {
  std::vector<catalog::ColumnId> ids;
  for (const catalog::Column& column : table.columns()) ids.push_back(column.id());
  return ids;
}

std::vector<catalog::ColumnId> GetPrimaryKeyColumnIds(const catalog::Table& table) {
  std::vector<catalog::ColumnId> ids;
  if (const catalog::Index* primary_key = catalog::FindPrimaryKey(table)) {
    for (const catalog::IndexKey& key : primary_key->keys()) ids.push_back(key.column_id());
  }
  return ids;
}

Key RenderColumns(ColumnIdSpan column_ids, std::string_view prefix) {
  Key key;
  for (catalog::ColumnId id : column_ids) {
    key.push_back(std::string(prefix) + catalog::GetPhysicalColumnName(id));
  }
  return key;
}

std::string RenderProjection(const catalog::Table& new_table, catalog::ColumnId last_old_column_id,
                             std::string_view prefix) {
  std::vector<std::string> columns;
  for (const catalog::Column& column : new_table.columns()) {
    const std::string name = catalog::GetPhysicalColumnName(column.id());
    const std::string value =
        column.id() <= last_old_column_id
            ? std::string(prefix) + name
            : types::RenderLiteral(GetInitialValue(column)) + RenderCollation(column.type_oid());
    columns.push_back(fmt::format("{} AS {}", value, name));
  }
  return Join(columns);
}

std::string RenderStoredRows(const catalog::Table& new_table,
                             catalog::ColumnId last_old_column_id) {
  return fmt::format("(SELECT {} FROM {})", RenderProjection(new_table, last_old_column_id, ""),
                     catalog::GetPhysicalTableName(new_table.id()));
}

Key RenderParameters(size_t count, size_t first) {
  Key key;
  for (size_t i = 0; i < count; ++i) key.push_back(fmt::format("?{}", first + i));
  return key;
}

std::string RenderAllNotNull(const Key& key) {
  return "(" + Join(key, " IS NOT NULL AND ") + " IS NOT NULL)";
}

std::string RenderAnyNotNull(const Key& key) {
  return "(" + Join(key, " IS NOT NULL OR ") + " IS NOT NULL)";
}

std::string RenderKeyEquality(const catalog::Table& table, ColumnIdSpan column_ids, const Key& left,
                              const Key& right) {
  return CompareKeys(table, column_ids, left, "=", right, " AND ");
}

std::string RenderKeyNotDistinct(const catalog::Table& table, ColumnIdSpan column_ids,
                                 const Key& left, const Key& right) {
  return CompareKeys(table, column_ids, left, "IS", right, " AND ");
}

std::string RenderKeyDifference(const catalog::Table& table, ColumnIdSpan column_ids,
                                const Key& left, const Key& right) {
  return CompareKeys(table, column_ids, left, "IS NOT", right, " OR ");
}

std::string RenderKeyChange(const catalog::Table& table, ColumnIdSpan column_ids,
                            const Key& old_key, const Key& new_key) {
  std::vector<std::string> terms;
  for (size_t i = 0; i < column_ids.size(); ++i) {
    const uint32_t type_oid = catalog::FindColumn(table, column_ids[i])->type_oid();
    const bool is_float = type_oid == types::oid::kFloat4 || type_oid == types::oid::kFloat8;
    terms.push_back(
        is_float ? fmt::format("{} IS NOT {}", RenderValueText(old_key[i], type_oid),
                               RenderValueText(new_key[i], type_oid))
                 : fmt::format("{} IS NOT {}{}", old_key[i], new_key[i],
                               types::GetCollation(type_oid).empty() ? "" : " COLLATE BINARY"));
  }
  return "(" + Join(terms, " OR ") + ")";
}

std::string RenderKeyExists(std::string_view relation, const catalog::Table& table,
                            ColumnIdSpan column_ids, const Key& key) {
  return fmt::format("EXISTS (SELECT 1 FROM {} AS m WHERE {})", relation,
                     RenderKeyEquality(table, column_ids, RenderColumns(column_ids, "m."), key));
}

std::string RenderValueText(const std::string& operand, uint32_t type_oid,
                            std::string_view enum_labels) {
  const types::EnumLabelScope scope(enum_labels);
  if (type_oid == types::oid::kBool) {
    return fmt::format("CASE {} WHEN 1 THEN 't' WHEN 0 THEN 'f' ELSE 'null' END", operand);
  }
  // These types' encodings print as PostgreSQL's output does, and a cast would trim char(n).
  const bool prints_natively = type_oid == types::oid::kInt2 || type_oid == types::oid::kInt4 ||
                               type_oid == types::oid::kInt8 || type_oid == types::oid::kNumeric ||
                               types::GetTypeInfo(type_oid).category == types::Category::kString;
  return fmt::format("ifnull({}, 'null')",
                     prints_natively ? operand
                                     : types::RenderCast(operand, type_oid, types::oid::kText,
                                                         types::CoercionContext::kExplicit));
}

std::string RenderKeyDetail(const catalog::Table& table, ColumnIdSpan column_ids, const Key& key,
                            std::string_view suffix) {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (size_t i = 0; i < column_ids.size(); ++i) {
    const catalog::Column& column = *catalog::FindColumn(table, column_ids[i]);
    names.push_back(column.name());
    values.push_back(RenderValueText(key[i], column.type_oid(), column.enum_labels()));
  }
  return fmt::format("{} || {} || {}", RenderText("Key (" + Join(names) + ")=("),
                     Join(values, " || ', ' || "), RenderText(")" + std::string(suffix)));
}

std::string RenderRaise(const Error& error, const std::string& detail_sql) {
  return fmt::format("kintsugi_raise({}, {}, {}, {}, {}, {})", RenderText(error.sqlstate),
                     RenderText(error.message),
                     detail_sql.empty() ? RenderOptionalText(error.detail) : detail_sql,
                     RenderOptionalText(error.table_name), RenderOptionalText(error.column_name),
                     RenderOptionalText(error.constraint_name));
}

}  // namespace kintsugi::sql::ddl
