#include "sql/binder/citext_recorder.h"

#include <algorithm>

#include "types/io.h"

namespace kintsugi::sql {
namespace {

namespace oid = types::oid;

bool ComparesAsCitext(const Expression& left, const Expression& right) {
  return right.type.oid == oid::kCitext &&
         (left.type.oid == oid::kCitext || left.type.oid == oid::kUnknown);
}

std::string FormatConversion(const std::string& text, const Expression& value, types::Type type) {
  if (value.type == type) return text;
  // Without a length, `character` means character(1).
  return fmt::format("({})::{}", text, type == oid::kBpchar ? "bpchar" : types::FormatType(type));
}

std::string JoinValues(const std::map<std::string, std::string>& texts,
                       std::string_view separator) {
  std::string result;
  for (const auto& text : texts) result.append(result.empty() ? "" : separator).append(text.second);
  return result;
}

const NamedValue* FindColumn(const ExpressionPtr& value, const std::vector<ScopeItem>& items) {
  for (const ScopeItem& item : items) {
    const auto column = std::ranges::find(item.columns, value, &NamedValue::value);
    if (column != item.columns.end()) return &*column;
  }
  return nullptr;
}

}  // namespace

// Without a qualifier, the name is ambiguous in the rewritten query, which then fails to bind.
std::string CitextRecorder::FormatColumn(const std::string& name, const ExpressionPtr& value,
                                         const std::vector<ScopeItem>& items) const {
  const auto is_same = [&](const NamedValue& column) {
    return column.name == name && column.value == value;
  };
  for (const ScopeItem& item : items) {
    if (!item.name.empty() && std::ranges::any_of(item.columns, is_same))
      return fmt::format("{}.{}", types::QuoteIdentifier(item.name), types::QuoteIdentifier(name));
  }
  const auto merged = merged_columns_.find({name, value.get()});
  return merged != merged_columns_.end() ? merged->second.text : types::QuoteIdentifier(name);
}

void CitextRecorder::RecordJoinColumn(const pg_query::JoinExpr& node, const JoinColumn& column,
                                      const std::vector<ScopeItem>& left_items,
                                      const std::vector<ScopeItem>& right_items) {
  has_citext_join_ |= ComparesAsCitext(*column.left, *column.right);
  const std::string left = FormatColumn(column.name, column.left, left_items);
  const std::string right = FormatColumn(column.name, column.right, right_items);
  Join& join = joins_[&node];
  if (join.subquery_name.empty()) join.subquery_name = fmt::format("merged_{}", joins_.size());
  join.equalities[column.name] = fmt::format("{} = {}", left, right);
  const types::Type type = column.merged->type;
  std::string text = FormatConversion(left, *column.left, type);
  const std::string right_text = FormatConversion(right, *column.right, type);
  if (node.jointype() == pg_query::JOIN_FULL) {
    text = fmt::format("COALESCE({}, {})", text, right_text);
  } else if (node.jointype() == pg_query::JOIN_RIGHT || column.merged == column.right) {
    text = right_text;
  }
  const std::string name = types::QuoteIdentifier(column.name);
  join.merged_targets[column.name] = fmt::format("{} AS {}", text, name);
  merged_columns_[{column.name, column.merged.get()}] = {
      column.merged, std::move(text), fmt::format("{}.{}", join.subquery_name, name)};
}

void CitextRecorder::RecordAliasedJoin(const pg_query::JoinExpr& node, const ScopeItem& join,
                                       const std::vector<ScopeItem>& items, bool is_lateral) {
  Subquery subquery{.is_lateral = is_lateral};
  bool has_merged_column = false;
  for (const NamedValue& column : join.columns) {
    // No query can read an ambiguous name.
    if (std::ranges::count(join.columns, column.name, &NamedValue::name) == 1) {
      subquery.targets.push_back(
          {column.name, column.value, FormatColumn(column.name, column.value, items)});
    }
    // From here on, it is a column of the subquery.
    has_merged_column |= merged_columns_.erase({column.name, column.value.get()}) != 0;
  }
  if (!has_merged_column) return;
  for (const SubqueryTarget& target : subquery.targets)
    subquery_columns_.insert(target.value.get());
  subqueries_[&node] = std::move(subquery);
}

void CitextRecorder::RecordDependentColumns(const pg_query::SelectStmt& node,
                                            const ExpressionList& columns,
                                            const std::vector<ScopeItem>& items) {
  std::vector<std::string> keys;
  for (const ExpressionPtr& value : columns) {
    if (!types::IsComparable(value->type.oid)) {
      if (!subquery_columns_.contains(value.get())) continue;
      text_keys_.insert(value.get());
    }
    const auto* column = FindColumn(value, items);
    if (column != nullptr) keys.push_back(FormatColumn(column->name, value, items));
  }
  dependent_keys_[&node] = std::move(keys);
}

void CitextRecorder::RecordColumnRead(const pg_query::Node& node, const Expression& value) {
  const NodeList& fields = node.column_ref().fields();
  if (node.has_column_ref() && subquery_columns_.contains(&value))
    subquery_reads_[node.column_ref().location()] = &value;
  if (fields.size() != 1) return;
  const auto merged = merged_columns_.find({fields[0].string().sval(), &value});
  if (merged != merged_columns_.end()) merged_reads_[node.column_ref().location()] = merged->second;
}

void CitextRecorder::RecordRowComparison(const pg_query::SubLink& node, const ExpressionList& left,
                                         const ExpressionList& right) {
  std::vector<bool> fields;
  for (size_t i = 0; i < left.size() && i < right.size(); ++i)
    fields.push_back(ComparesAsCitext(*left[i], *right[i]));
  if (std::ranges::count(fields, true) > 0) citext_fields_[node.location()] = std::move(fields);
}

std::string CitextRecorder::GetJoinCondition(const pg_query::JoinExpr& node) const {
  const auto join = joins_.find(&node);
  return join == joins_.end() ? "" : JoinValues(join->second.equalities, " AND ");
}

std::string CitextRecorder::GetSubqueryStart(const pg_query::JoinExpr& node) const {
  const auto subquery = subqueries_.find(&node);
  if (subquery == subqueries_.end()) return "";
  std::vector<std::string> targets;
  for (const auto& [name, value, text] : subquery->second.targets) {
    targets.push_back(fmt::format("{}{} AS {}", text,
                                  text_keys_.contains(value.get()) ? "::text" : "",
                                  types::QuoteIdentifier(name)));
  }
  return fmt::format(" {}(SELECT {} FROM ", subquery->second.is_lateral ? "LATERAL " : "",
                     fmt::join(targets, ", "));
}

std::vector<std::string> CitextRecorder::GetDependentKeys(const pg_query::SelectStmt& node) const {
  const auto keys = dependent_keys_.find(&node);
  return keys == dependent_keys_.end() ? std::vector<std::string>() : keys->second;
}

std::string CitextRecorder::GetRestoringCast(const pg_query::ColumnRef& node) const {
  const auto read = subquery_reads_.find(node.location());
  if (read == subquery_reads_.end() || !text_keys_.contains(read->second)) return "";
  return "::" + types::FormatType(read->second->type.oid);
}

std::string CitextRecorder::GetMergedSubquery(const pg_query::JoinExpr& node) const {
  const auto join = joins_.find(&node);
  if (join == joins_.end()) return "";
  return fmt::format("LATERAL (SELECT {}) {}", JoinValues(join->second.merged_targets, ", "),
                     join->second.subquery_name);
}

std::string CitextRecorder::GetMergedText(const pg_query::ColumnRef& node,
                                          bool uses_merged_subquery) const {
  const auto read = merged_reads_.find(node.location());
  if (read == merged_reads_.end()) return "";
  return uses_merged_subquery ? read->second.subquery_column : read->second.text;
}

std::vector<bool> CitextRecorder::GetCitextFields(const pg_query::SubLink& node) const {
  const auto fields = citext_fields_.find(node.location());
  return fields == citext_fields_.end() ? std::vector<bool>() : fields->second;
}

}  // namespace kintsugi::sql
