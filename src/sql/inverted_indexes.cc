#include "sql/inverted_indexes.h"

#include <fmt/format.h>

#include "common/check.h"

namespace kintsugi::sql {

types::Oid GetIndexKeyType(const catalog::Table& table, const catalog::IndexKey& key) {
  return key.column_id() == 0 ? key.expression().type_oid()
                              : catalog::FindColumn(table, key.column_id())->type_oid();
}

std::optional<types::TokenKey> FindTokenKey(const catalog::Table& table,
                                            const catalog::Index& index, int key_index) {
  const catalog::IndexKey& key = index.keys(key_index);
  return types::TokenKey::Find(key_index, GetIndexKeyType(table, key), key.operator_class());
}

bool UsesExtension(const catalog::Table& table, const catalog::Index& index,
                   std::string_view extension_name) {
  for (int i = 0; index.is_inverted() && i < index.keys_size(); ++i) {
    const std::optional<types::TokenKey> key = FindTokenKey(table, index, i);
    if (key && key->GetExtensionName() == extension_name) return true;
  }
  return false;
}

std::vector<std::string> ListRowKeyNames(const catalog::Table& table) {
  const catalog::Index* primary_key = catalog::FindClusteringKey(table);
  if (primary_key == nullptr) return {"rowid"};
  std::vector<std::string> names;
  for (const catalog::IndexKey& key : primary_key->keys())
    names.push_back(catalog::GetPhysicalColumnName(key.column_id()));
  return names;
}

std::string RenderPostingCall(const catalog::Table& table, const catalog::Index& index,
                              const std::string& name) {
  std::vector<std::string> values;
  for (int i = 0; i < index.keys_size(); ++i) {
    const catalog::IndexKey& key = index.keys(i);
    const std::optional<types::TokenKey> token_key = FindTokenKey(table, index, i);
    KINTSUGI_CHECK(token_key.has_value());
    values.push_back(token_key->RenderTokens(key.column_id() != 0
                                                 ? catalog::GetPhysicalColumnName(key.column_id())
                                                 : key.expression().sql()));
    if (index.has_predicate())
      values.back() =
          fmt::format("CASE WHEN {} THEN {} END", index.predicate().sql(), values.back());
  }
  std::vector<std::string> conditions;
  for (const std::string& column : ListRowKeyNames(table)) {
    values.push_back(column);
    conditions.push_back(fmt::format("{} = ?{}", column, conditions.size() + 1));
  }
  const std::string table_name = catalog::GetPhysicalTableName(table.id());
  const std::string lookup_sql = fmt::format("SELECT {} FROM {} WHERE {}", fmt::join(values, ", "),
                                             table_name, fmt::join(conditions, " AND "));
  return fmt::format("{}'{}', {}, {}, {})", types::kPostingCallPrefix, name,
                     types::RenderLiteral(types::ValueView::Text(lookup_sql)), index.keys_size(),
                     fmt::join(values, ", "));
}

std::string RenderCreateInvertedIndex(const catalog::Table& table, const catalog::Index& index,
                                      const std::string& name) {
  return fmt::format("CREATE INDEX {} ON {} (NULL) WHERE {}", name,
                     catalog::GetPhysicalTableName(table.id()),
                     RenderPostingCall(table, index, name));
}

}  // namespace kintsugi::sql
