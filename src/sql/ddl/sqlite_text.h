#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/status.h"
#include "sql/tree/table_layout.h"
#include "types/value.h"

// Fragments of SQLite text that shard schemas and validation queries share. A "key" is a list of
// operands, one for each of some columns.
namespace kintsugi::sql::ddl {

using ColumnIdSpan = std::span<const catalog::ColumnId>;
using Key = std::vector<std::string>;

inline ColumnIdSpan GetSpan(const google::protobuf::RepeatedField<uint32_t>& ids) {
  return {ids.data(), static_cast<size_t>(ids.size())};
}

std::string RenderText(std::string_view text);
std::string Join(const std::vector<std::string>& parts, std::string_view separator = ", ");
// " COLLATE <name>", or nothing for BINARY.
std::string RenderCollation(uint32_t type_oid);

using Replacements = std::map<std::string, std::string, std::less<>>;
// Replaces whole identifiers of `sql` that are outside string literals.
std::string ReplaceIdentifiers(std::string_view sql, const Replacements& replacements);

types::Value GetInitialValue(const catalog::Column& column);
std::vector<catalog::ColumnId> GetColumnIds(const catalog::Table& table);
// Empty without a primary key.
std::vector<catalog::ColumnId> GetPrimaryKeyColumnIds(const catalog::Table& table);

// <prefix>c<id> for each column.
Key RenderColumns(ColumnIdSpan column_ids, std::string_view prefix = "");
// The new table's columns over a row of the old one, whose columns have the prefix `prefix`.
std::string RenderProjection(const catalog::Table& new_table, catalog::ColumnId last_old_column_id,
                             std::string_view prefix);
// The same for all rows of the stored table, as a relation.
std::string RenderStoredRows(const catalog::Table& new_table, catalog::ColumnId last_old_column_id);
// ?<first>, ?<first + 1>, ...
Key RenderParameters(size_t count, size_t first = 1);

// Conditions. `table` and `column_ids` give the key's types.
std::string RenderAllNotNull(const Key& key);
std::string RenderAnyNotNull(const Key& key);
std::string RenderKeyEquality(const catalog::Table& table, ColumnIdSpan column_ids, const Key& left,
                              const Key& right);
std::string RenderKeyNotDistinct(const catalog::Table& table, ColumnIdSpan column_ids,
                                 const Key& left, const Key& right);
std::string RenderKeyDifference(const catalog::Table& table, ColumnIdSpan column_ids,
                                const Key& left, const Key& right);
// Whether an update changed the key, if only to an equal value, such as 1.0 to 1.00 or -0 to 0.
std::string RenderKeyChange(const catalog::Table& table, ColumnIdSpan column_ids,
                            const Key& old_key, const Key& new_key);
// Whether `relation`, which has the columns of `table`, holds a row whose columns equal `key`.
std::string RenderKeyExists(std::string_view relation, const catalog::Table& table,
                            ColumnIdSpan column_ids, const Key& key);

// The value as PostgreSQL prints it in an error's detail.
std::string RenderValueText(const std::string& operand, uint32_t type_oid,
                            std::string_view enum_labels = {});
// "Key (a, b)=(1, 2)<suffix>".
std::string RenderKeyDetail(const catalog::Table& table, ColumnIdSpan column_ids, const Key& key,
                            std::string_view suffix);
// A call that fails the statement with `error`. `detail_sql`, if not empty, replaces its detail.
std::string RenderRaise(const Error& error, const std::string& detail_sql = "");

}  // namespace kintsugi::sql::ddl
