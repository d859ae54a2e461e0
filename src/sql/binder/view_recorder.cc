#include "sql/binder/view_recorder.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/global_indexes.h"
#include "sql/citext_members.h"
#include "sql/stored_names.h"
#include "sql/syntax_tree.h"
#include "types/io.h"
#include "types/user_types.h"

namespace kintsugi::sql {
namespace {

// Characters beside which a replacement cannot merge with another token.
constexpr std::string_view kSeparators = " \t\r\n(),:";

// Empty for a column that USING computes from both sides.
std::string FindQualifier(const NamedValue& column, const ScopeItem& item, const Scope& scope) {
  if (!item.name.empty()) return types::QuoteIdentifier(item.name) + ".";
  const auto is_same = [&](const NamedValue& other) {
    return other.value == column.value && other.name == column.name;
  };
  for (const ScopeItem& member : scope.items) {
    if (!member.name.empty() && std::ranges::any_of(member.columns, is_same)) {
      return types::QuoteIdentifier(member.name) + ".";
    }
  }
  return "";
}

}  // namespace

Status MakeSharedNameError(std::string_view table_name) {
  return MakeUnsupportedError(
      fmt::format("a view over two relations named \"{}\" without aliases", table_name));
}

ViewRecorder::ViewRecorder(std::string_view query) : query_(query), tokens_(ReadTokens(query)) {}

size_t ViewRecorder::FindTokenIndex(int location) const {
  KINTSUGI_CHECK(location >= 0);
  return std::ranges::lower_bound(tokens_, static_cast<size_t>(location), {}, &Token::offset) -
         tokens_.begin();
}

ViewRecorder::Replacement& ViewRecorder::ReplaceTokens(size_t first_index, size_t count) {
  const Token& last = tokens_.at(first_index + count - 1);
  Replacement& replacement = replacements_[tokens_[first_index].offset];
  replacement.end_offset = last.offset + last.text.size();
  return replacement;
}

void ViewRecorder::RecordSource(const pg_query::RangeVar& node, const ScopeItem& item) {
  const size_t first = FindTokenIndex(node.location());
  size_t end = first + (node.schemaname().empty() ? 1 : 3);
  if (end < tokens_.size() && tokens_[end].IsSymbol('*')) ++end;
  if (node.has_alias()) end += tokens_.at(end).IsKeyword("as") ? 2 : 1;
  if (!node.alias().colnames().empty()) end += 2 * node.alias().colnames_size() + 1;
  Replacement& replacement = ReplaceTokens(first, end - first);
  catalog::ViewSource& source = replacement.source.emplace();
  source.set_relation_id(item.definition->id());
  source.set_name(item.name);
  for (int i = 0; i < item.definition->columns_size(); ++i) {
    source.add_column_ids(item.definition->columns(i).id());
    source.add_column_names(item.columns[i].name);
    replacement.column_ids[item.columns[i].value->id] = source.column_ids(i);
  }
}

void ViewRecorder::RecordSchemaQualifier(const pg_query::ColumnRef& node) {
  ReplaceTokens(FindTokenIndex(node.location()), 2);
}

void ViewRecorder::RecordStar(const pg_query::ColumnRef& node,
                              std::span<const ScopeItem* const> items, const Scope& scope) {
  std::vector<std::string> references;
  for (const ScopeItem* item : items) {
    for (const NamedValue& column : item->columns) {
      references.push_back(FindQualifier(column, *item, scope) +
                           types::QuoteIdentifier(column.name));
    }
  }
  ReplaceTokens(FindTokenIndex(node.location()), 2 * node.fields_size() - 1).text =
      fmt::format("{}", fmt::join(references, ", "));
}

void ViewRecorder::RecordLiteral(ExpressionPtr constant, int location) {
  if (location >= 0) literal_locations_.emplace(std::move(constant), location);
}

void ViewRecorder::RecordLiteralValue(const ExpressionPtr& constant, const Expression& value) {
  const auto entry = literal_locations_.find(constant);
  if (entry == literal_locations_.end()) return;
  ReplaceTokens(FindTokenIndex(entry->second), 1).text =
      types::IsEnumOrEnumArray(value.type.oid)
          ? FormatStoredEnum(value.type.oid, value.value)
          : types::QuoteLiteral(types::FormatText(value.type.oid, value.value, {}));
}

void ViewRecorder::RecordName(int location, int part_count, std::string stored_name) {
  ReplaceTokens(FindTokenIndex(location), 2 * part_count - 1).text = std::move(stored_name);
}

// The casts extend the call's delimiters, since an argument's own tokens may have replacements.
void ViewRecorder::RecordArgumentCasts(const pg_query::FuncCall& call,
                                       std::span<const std::string> type_names) {
  size_t index = FindTokenIndex(call.location()) + 2 * call.funcname_size() - 1;
  if (index >= tokens_.size() || !tokens_[index].IsSymbol('(')) return;
  const auto replace_delimiter = [&](size_t first_index, size_t count, std::string text) {
    Replacement& replacement = ReplaceTokens(first_index, count);
    replacement.text = std::move(text);
    if (!replacement.text.ends_with(')'))
      replacement.end_offset = tokens_.at(first_index + count).offset;
  };
  std::string suffix;  // Of the previous argument.
  for (int i = 0; i < call.args_size(); ++i) {
    const bool is_cast = !type_names[i].empty();
    const bool has_name = call.args(i).has_named_arg_expr();
    const std::string_view prefix = is_cast && !has_name ? "(" : "";
    if (!suffix.empty() || !prefix.empty())
      replace_delimiter(index, 1, fmt::format("{}{}{}", suffix, i == 0 ? "(" : ", ", prefix));
    if (is_cast && has_name) replace_delimiter(index + 2, 2, "=> (");
    suffix = is_cast ? ")::" + type_names[i] : "";
    for (int depth = 0;;) {
      const Token& token = tokens_.at(++index);
      if (depth == 0 && (token.IsSymbol(',') || token.IsSymbol(')'))) break;
      if (token.IsSymbol('(') || token.IsSymbol('[')) ++depth;
      if (token.IsSymbol(')') || token.IsSymbol(']')) --depth;
    }
  }
  if (!suffix.empty()) replace_delimiter(index, 1, suffix + ")");
}

void ViewRecorder::RecordGroupedPrimaryKey(const catalog::Table& table) {
  constraint_ids_.insert(catalog::FindDeclaredPrimaryKey(table)->constraint_id());
}

void ViewRecorder::RecordOperatorSchema(int location, std::string stored_name) {
  ReplaceTokens(FindTokenIndex(location) + 2, 1).text = std::move(stored_name);
}

void ViewRecorder::RecordCall(const types::Function& function) {
  if (current_node_ != nullptr && IsCitextMember(function))
    citext_uses_.emplace(current_node_->node_case(), GetLocation(*current_node_));
}

bool ViewRecorder::UsesCitext(const pg_query::Node& node) const {
  return citext_uses_.contains({node.node_case(), GetLocation(node)});
}

catalog::ViewQuery ViewRecorder::MakeQuery() const {
  catalog::ViewQuery query;
  std::string& text = *query.mutable_text();
  const auto separate_from = [&](size_t offset) {
    if (offset < query_.size() && kSeparators.find(query_[offset]) == std::string_view::npos) {
      text += ' ';
    }
  };
  size_t copied_offset = 0;
  for (const auto& [offset, replacement] : replacements_) {
    text += query_.substr(copied_offset, offset - copied_offset);
    if (replacement.text.find_first_of(kSeparators) != 0) separate_from(offset - 1);
    text += replacement.text;
    if (replacement.source) {
      catalog::ViewSource& source = *query.add_sources() = *replacement.source;
      source.set_offset(text.size());
      std::set<catalog::ColumnId> used_ids;
      for (const auto& [variable, column_id] : replacement.column_ids) {
        if (read_variables_.contains(variable)) used_ids.insert(column_id);
      }
      source.mutable_used_column_ids()->Add(used_ids.begin(), used_ids.end());
    }
    copied_offset = replacement.end_offset;
    if (replacement.source ||
        (!replacement.text.empty() && kSeparators.find(text.back()) == std::string_view::npos)) {
      separate_from(copied_offset);
    }
  }
  text += query_.substr(copied_offset);
  query.mutable_constraint_ids()->Add(constraint_ids_.begin(), constraint_ids_.end());
  return query;
}

}  // namespace kintsugi::sql
