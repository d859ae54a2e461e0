#include "coordinator/system/object_definitions.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <vector>

#include "catalog/global_indexes.h"
#include "coordinator/system/object_names.h"
#include "coordinator/system/pretty_expression.h"
#include "coordinator/system/setting_definitions.h"
#include "coordinator/system/system_catalog.h"
#include "sql/compiler.h"
#include "sql/generator/deparse.h"
#include "sql/lexer.h"
#include "sql/stored_names.h"
#include "sql/view_query.h"
#include "types/io.h"

namespace kintsugi::coordinator {
namespace {

using ColumnIds = google::protobuf::RepeatedField<uint32_t>;

std::string FormatColumn(const catalog::Table& table, catalog::ColumnId id) {
  const catalog::Column* column = catalog::FindColumn(table, id);
  KINTSUGI_CHECK(column != nullptr);
  return types::QuoteIdentifier(column->name());
}

std::string FormatColumns(const catalog::Table& table, const ColumnIds& ids) {
  std::vector<std::string> names;
  for (const catalog::ColumnId id : ids) names.push_back(FormatColumn(table, id));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string FormatIncludedColumns(const catalog::Table& table, const catalog::Index* index) {
  if (index == nullptr || index->included_column_ids().empty()) return {};
  return " INCLUDE " + FormatColumns(table, index->included_column_ids());
}

std::string FormatForeignKey(const SystemContext& context, const catalog::Table& table,
                             const catalog::Constraint& constraint) {
  const catalog::Table* referenced = context.catalog.FindTable(constraint.referenced_table_id());
  KINTSUGI_CHECK(referenced != nullptr);
  std::string text =
      fmt::format("FOREIGN KEY {} REFERENCES {}{}", FormatColumns(table, constraint.column_ids()),
                  sql::FormatRelationName(context.catalog, context.search_path,
                                          referenced->schema_id(), referenced->name()),
                  FormatColumns(*referenced, constraint.referenced_column_ids()));
  if (constraint.is_match_full()) text.append(" MATCH FULL");
  if (constraint.on_update() != catalog::ACTION_NO_ACTION) {
    text.append(" ON UPDATE ").append(GetActionName(constraint.on_update()));
  }
  if (constraint.on_delete() != catalog::ACTION_NO_ACTION) {
    text.append(" ON DELETE ").append(GetActionName(constraint.on_delete()));
  }
  return text;
}

// Returns the text of a string constant that QuoteLiteral wrote.
std::string DecodeString(const sql::Token& token) {
  if (token.kind == sql::Token::Kind::kString) {
    return absl::StrReplaceAll(std::string(token.text.substr(1, token.text.size() - 2)),
                               {{"''", "'"}});
  }
  return absl::StrReplaceAll(std::string(token.text.substr(2, token.text.size() - 3)),
                             {{"''", "'"}, {"\\\\", "\\"}});
}

// Writes string constants without escapes, and interval constants in `style`.
std::string FormatConstants(std::string_view source, types::IntervalStyle style) {
  std::string text;
  size_t copied_size = 0;
  sql::Lexer lexer(source);
  for (sql::Token token = lexer.ReadToken(); token.kind != sql::Token::Kind::kEnd;
       token = lexer.ReadToken()) {
    if (token.kind != sql::Token::Kind::kString && !token.text.starts_with("E'")) continue;
    text.append(source.substr(copied_size, token.offset - copied_size));
    copied_size = token.offset + token.text.size();
    std::string value = DecodeString(token);
    const std::string_view rest = source.substr(copied_size);
    if (style != types::IntervalStyle::kPostgres && rest.starts_with("::interval") &&
        !rest.starts_with("::interval[")) {
      if (const auto interval = types::ParseText(types::oid::kInterval, value, {}); interval.ok()) {
        types::EvaluationContext output_context;
        output_context.interval_style = style;
        value = types::FormatText(types::oid::kInterval, *interval, output_context);
      }
    }
    text += fmt::format("'{}'", absl::StrReplaceAll(value, {{"'", "''"}}));
  }
  return text.append(source.substr(copied_size));
}

}  // namespace

types::Oid GetCollationOid(types::Oid type) {
  const types::TypeInfo& info = types::GetTypeInfo(type);
  if (info.element_type != types::oid::kInvalid) return GetCollationOid(info.element_type);
  if (type == types::oid::kName) return kCCollationOid;
  return info.category == types::Category::kString ? kDefaultCollationOid : 0;
}

std::string_view GetStorageCode(types::Oid type) {
  if (type == types::oid::kNumeric || type == types::oid::kInet || type == types::oid::kCidr)
    return "m";
  return types::GetTypeInfo(type).length < 0 ? "x" : "p";
}

std::string GetDefaultSource(const catalog::Column& column) {
  if (column.identity() != catalog::IDENTITY_NONE) return {};
  if (column.has_generation()) return column.generation().source();
  // nextval(('name'::text)::regclass) keeps the name as it was written.
  if (column.sequence_id() != 0 && !column.default_value().source().starts_with("nextval((")) {
    return fmt::format("nextval({})", sql::StoredName{sql::StoredName::Kind::kRelation,
                                                      std::to_string(column.sequence_id())}
                                          .Format());
  }
  std::string source =
      FormatConstants(column.default_value().source(), types::IntervalStyle::kPostgres);
  if (!source.starts_with('\'')) return source;
  const std::string remainder = absl::StrReplaceAll(source.substr(1), {{"''", ""}});
  if (remainder.find('\'') != remainder.size() - 1) return source;
  // Clients recognize a string constant by its cast.
  return source + "::" + sql::FormatExactType(column.type_oid());
}

std::string FormatExpression(const SystemContext& context, std::string_view source,
                             bool is_pretty) {
  const std::string text =
      FormatConstants(sql::ExpandStoredNames(source, context.catalog, context.search_path),
                      *ParseIntervalStyle(*context.settings.GetSetting("IntervalStyle")));
  return is_pretty ? RemoveParentheses(text) : text;
}

std::string FormatIndexKey(const SystemContext& context, const catalog::Table& table,
                           const catalog::IndexKey& key, bool is_pretty) {
  if (key.column_id() != 0) return FormatColumn(table, key.column_id());
  // Only a function call needs no parentheses of its own in CREATE INDEX.
  const std::string source = FormatExpression(context, key.expression().source(), is_pretty);
  const size_t name_end = source.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_");
  const bool is_call = name_end > 0 && name_end != std::string::npos && source[name_end] == '(' &&
                       source.find(')') == source.size() - 1;
  return is_call ? source : fmt::format("({})", source);
}

std::string FormatIndex(const SystemContext& context, const catalog::Table& table,
                        const catalog::Index& index, bool is_pretty) {
  std::vector<std::string> keys;
  for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(index)) {
    std::string& text = keys.emplace_back(FormatIndexKey(context, table, *key, is_pretty));
    if (key->operator_class() == "jsonb_path_ops" ||
        key->operator_class().ends_with("_pattern_ops"))
      text += " " + key->operator_class();
    if (key->operator_class() == "gin_trgm_ops")
      text += " " +
              FormatExpression(
                  context,
                  sql::StoredName{sql::StoredName::Kind::kMember, "pg_trgm.gin_trgm_ops"}.Format(),
                  is_pretty);
    if (key->is_descending()) text.append(" DESC");
    if (key->is_nulls_first() != key->is_descending()) {
      text.append(key->is_nulls_first() ? " NULLS FIRST" : " NULLS LAST");
    }
  }
  std::string text =
      fmt::format("CREATE {}INDEX {} ON {} {}USING {} ({}){}", index.is_unique() ? "UNIQUE " : "",
                  types::QuoteIdentifier(index.name()),
                  is_pretty ? sql::FormatRelationName(context.catalog, context.search_path,
                                                      table.schema_id(), table.name())
                            : FormatQualifiedName(context, table),
                  index.has_global_option() ? catalog::kGlobalIndexComment : "",
                  index.is_inverted() ? "gin" : "btree", fmt::join(keys, ", "),
                  FormatIncludedColumns(table, &index));
  if (index.are_nulls_equal()) text += " NULLS NOT DISTINCT";
  const std::string& predicate = index.predicate().source();
  if (predicate.empty()) return text;
  return fmt::format("{} WHERE {}", text, FormatExpression(context, predicate, is_pretty));
}

std::string FormatConstraint(const SystemContext& context, const catalog::Table& table,
                             const catalog::Constraint& constraint, bool is_pretty) {
  std::string text;
  if (constraint.kind() == catalog::CONSTRAINT_CHECK) {
    text = fmt::format("CHECK ({})",
                       FormatExpression(context, constraint.check().source(), is_pretty));
  } else if (constraint.kind() == catalog::CONSTRAINT_FOREIGN_KEY) {
    text = FormatForeignKey(context, table, constraint);
  } else {
    const catalog::Index* index = catalog::FindIndex(table, constraint.index_id());
    text = fmt::format("{} {}{}",
                       constraint.kind() == catalog::CONSTRAINT_PRIMARY_KEY ? "PRIMARY KEY"
                       : index->are_nulls_equal() ? "UNIQUE NULLS NOT DISTINCT"
                                                  : "UNIQUE",
                       FormatColumns(table, constraint.column_ids()),
                       FormatIncludedColumns(table, index));
  }
  if (constraint.is_deferrable()) text += " DEFERRABLE";
  if (constraint.is_initially_deferred()) text += " INITIALLY DEFERRED";
  return constraint.is_not_valid() ? text + " NOT VALID" : text;
}

std::string FormatDomainCheck(const SystemContext& context, catalog::ObjectId check_id,
                              bool is_pretty) {
  for (const catalog::UserType& type : context.catalog.data().types()) {
    for (const catalog::Constraint& check : type.domain().checks()) {
      if (check.id() != check_id) continue;
      std::string source = check.check().source();
      for (const sql::Token& token : sql::ReadTokens(check.check().source())) {
        if (token.IsKeyword("value")) source.replace(token.offset, token.text.size(), "VALUE");
      }
      return fmt::format("CHECK ({})", FormatExpression(context, source, is_pretty));
    }
  }
  return {};
}

bool IsIdentitySequence(const catalog::Sequence& sequence, const catalog::Catalog& catalog) {
  const catalog::Table* table = catalog.FindTable(sequence.owner_table_id());
  if (table == nullptr) return false;
  const catalog::Column* column = catalog::FindColumn(*table, sequence.owner_column_id());
  return column != nullptr && column->identity() != catalog::IDENTITY_NONE &&
         column->sequence_id() == sequence.id();
}

Result<std::string> FormatView(const SystemContext& context, const catalog::Table& view) {
  ASSIGN_OR_RETURN(
      const std::string query,
      sql::FormatViewDefinition(view, {context.catalog, GetSystemCatalog(), context.search_path}));
  return fmt::format(" {};", query);
}

std::string FormatViewOrEmpty(const SystemContext& context, const catalog::Table& view) {
  Result<std::string> query = FormatView(context, view);
  return query.ok() ? *std::move(query) : "";
}

std::string_view GetActionName(catalog::ReferentialAction action) {
  switch (action) {
    case catalog::ACTION_RESTRICT:
      return "RESTRICT";
    case catalog::ACTION_CASCADE:
      return "CASCADE";
    case catalog::ACTION_SET_NULL:
      return "SET NULL";
    default:
      return "NO ACTION";
  }
}

}  // namespace kintsugi::coordinator
