#include "coordinator/system/object_definitions.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <vector>

#include "coordinator/system/object_names.h"
#include "coordinator/system/pretty_expression.h"
#include "coordinator/system/setting_definitions.h"
#include "sql/lexer.h"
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
                  FormatUserRelationName(context, referenced->name()),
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
  if (type == types::oid::kNumeric) return "m";
  return types::GetTypeInfo(type).length < 0 ? "x" : "p";
}

std::string GetDefaultSource(const catalog::Column& column) {
  if (column.identity() != catalog::IDENTITY_NONE) return {};
  std::string source =
      FormatConstants(column.default_value().source(), types::IntervalStyle::kPostgres);
  if (!source.starts_with('\'')) return source;
  const std::string remainder = absl::StrReplaceAll(source.substr(1), {{"''", ""}});
  if (remainder.find('\'') != remainder.size() - 1) return source;
  // Clients recognize a string constant by its cast. The name "character" would mean character(1).
  const types::Oid type = column.type_oid();
  if (type == types::oid::kBpchar) return source + "::bpchar";
  if (types::GetElementType(type) == types::oid::kBpchar) return source + "::bpchar[]";
  return source + "::" + types::FormatType(type);
}

std::string QualifySequenceDefault(const SystemContext& context, std::string_view source) {
  constexpr std::string_view kPrefix = "nextval(";
  std::string text(source);
  // nextval(('name'::text)::regclass) keeps the name as it was written.
  if (!context.is_public_in_search_path && text.starts_with(kPrefix) &&
      text[kPrefix.size()] != '(') {
    text.insert(text.find('\'') + 1, "public.");
  }
  return text;
}

std::string FormatExpression(const SystemContext& context, std::string_view source,
                             bool is_pretty) {
  const std::string text =
      FormatConstants(source, *ParseIntervalStyle(*context.settings.GetSetting("IntervalStyle")));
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
  for (const catalog::IndexKey& key : index.keys()) {
    std::string& text = keys.emplace_back(FormatIndexKey(context, table, key, is_pretty));
    if (key.is_descending()) text.append(" DESC");
    if (key.is_nulls_first() != key.is_descending()) {
      text.append(key.is_nulls_first() ? " NULLS FIRST" : " NULLS LAST");
    }
  }
  std::string text =
      fmt::format("CREATE {}INDEX {} ON {}{} USING btree ({}){}",
                  index.is_unique() ? "UNIQUE " : "", types::QuoteIdentifier(index.name()),
                  is_pretty && context.is_public_in_search_path ? "" : "public.",
                  types::QuoteIdentifier(table.name()), fmt::join(keys, ", "),
                  FormatIncludedColumns(table, &index));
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
    text = fmt::format(
        "{} {}{}", constraint.kind() == catalog::CONSTRAINT_UNIQUE ? "UNIQUE" : "PRIMARY KEY",
        FormatColumns(table, constraint.column_ids()),
        FormatIncludedColumns(table, catalog::FindIndex(table, constraint.index_id())));
  }
  if (constraint.is_deferrable()) text += " DEFERRABLE";
  if (constraint.is_initially_deferred()) text += " INITIALLY DEFERRED";
  return constraint.is_not_valid() ? text + " NOT VALID" : text;
}

bool IsIdentitySequence(const catalog::Sequence& sequence, const catalog::Catalog& catalog) {
  const catalog::Table* table = catalog.FindTable(sequence.owner_table_id());
  if (table == nullptr) return false;
  const catalog::Column* column = catalog::FindColumn(*table, sequence.owner_column_id());
  return column != nullptr && column->identity() != catalog::IDENTITY_NONE &&
         column->sequence_id() == sequence.id();
}

std::string FormatView(const SystemContext& context, const catalog::Table& view) {
  return fmt::format(
      " {};", sql::FormatViewDefinition(context.catalog, view, !context.is_public_in_search_path));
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
