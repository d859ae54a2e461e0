#include "sql/citext_comparisons.h"

#include <algorithm>
#include <array>

#include "sql/recorded_statement.h"
#include "sql/syntax_tree.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

using pg_query::Node;

// What may follow a table of FROM, other than a symbol.
constexpr std::array<std::string_view, 22> kClauseKeywords = {
    "join",  "inner", "left",  "right",     "full",   "cross", "natural", "on",
    "using", "where", "group", "having",    "window", "order", "limit",   "offset",
    "fetch", "for",   "union", "intersect", "except", "with"};

// Returns the lowest and the highest location in `node`.
std::pair<int, int> FindLocationRange(const Node& node) {
  std::pair<int, int> range = {INT32_MAX, 0};
  const auto add_node = [&](const Node& part) {
    if (const int location = GetLocation(part); location > 0)
      range = {std::min(range.first, location), std::max(range.second, location)};
    return true;
  };
  add_node(node);
  VisitNodes(node, add_node);
  return range;
}

class Expander {
 public:
  // See CitextRecorder::GetMergedSubquery for `uses_merged_subqueries`.
  Expander(std::string_view query, const CitextRecorder& recorder, bool uses_merged_subqueries)
      : query_(query),
        source_(query),
        tokens_(ReadTokens(query)),
        recorder_(recorder),
        uses_merged_subqueries_(uses_merged_subqueries) {}

  std::string ExpandStatement(const Node& statement) {
    VisitNode(statement);
    std::string text;
    size_t copied_size = 0;
    for (const auto& [offset, edit] : edits_) {
      if (offset < copied_size) return std::string(query_);
      text.append(query_.substr(copied_size, offset - copied_size)).append(edit.text);
      copied_size = offset + edit.replaced_size;
    }
    return text.append(query_.substr(copied_size));
  }

 private:
  struct Edit {
    size_t replaced_size = 0;
    std::string text;
  };

  // One join's change makes the merged names of the joins around it ambiguous, so all change.
  void VisitNode(const Node& node) {
    const bool expands_joins = recorder_.has_citext_join();
    if (node.has_sub_link() && node.sub_link().testexpr().has_row_expr())
      ExpandRowComparison(node.sub_link().testexpr(), node.sub_link());
    if (node.a_expr().lexpr().has_row_expr() && node.a_expr().rexpr().has_sub_link())
      ExpandRowComparison(node.a_expr().lexpr(), node.a_expr().rexpr().sub_link());
    if (expands_joins && node.has_column_ref()) ExpandColumn(node.column_ref());
    if (expands_joins && node.has_select_stmt()) AddDependentKeys(node.select_stmt());
    VisitNodes(node, [this](const Node& child) {
      VisitNode(child);
      return false;
    });
    if (expands_joins && node.has_join_expr()) {
      ExpandJoin(node.join_expr());
      WrapAliasedJoin(node.join_expr());
    }
    if (expands_joins && node.has_res_target()) NameTarget(node.res_target());
  }

  size_t FindTokenIndex(int location) const {
    return std::ranges::lower_bound(tokens_, static_cast<size_t>(location), {}, &Token::offset) -
           tokens_.begin();
  }

  size_t GetEndOffset(size_t index) const {
    return tokens_[index].offset + tokens_[index].text.size();
  }

  // Returns `index` itself unless that token opens a parenthesis.
  size_t FindClosingIndex(size_t index) const {
    for (int depth = 0; index + 1 < tokens_.size(); ++index) {
      depth += (tokens_[index].IsSymbol('(') ? 1 : 0) - (tokens_[index].IsSymbol(')') ? 1 : 0);
      if (depth <= 0) break;
    }
    return index;
  }

  bool IsKeyword(size_t index, std::string_view keyword) const {
    return index > 0 && index < tokens_.size() && tokens_[index].IsKeyword(keyword) &&
           !tokens_[index - 1].IsSymbol('.');
  }

  // Returns the index of the token after the table of FROM that starts at `index`.
  size_t SkipTable(size_t index) const {
    const auto starts_clause = [&](std::string_view keyword) { return IsKeyword(index, keyword); };
    do {
      index = FindClosingIndex(index) + 1;
      if (IsKeyword(index + 1, "ordinality")) ++index;
    } while (index < tokens_.size() && !tokens_[index].IsSymbol(')') &&
             !tokens_[index].IsSymbol(',') && !tokens_[index].IsSymbol(';') &&
             std::ranges::none_of(kClauseKeywords, starts_clause));
    return index;
  }

  void Replace(size_t first_index, size_t last_index, std::string text) {
    const size_t offset = tokens_[first_index].offset;
    edits_.emplace(offset, Edit{GetEndOffset(last_index) - offset, std::move(text)});
  }

  void Insert(size_t offset, std::string text) { edits_.emplace(offset, Edit{0, std::move(text)}); }

  // A join has no location. The joins within its right side have already taken their clauses.
  void ExpandJoin(const pg_query::JoinExpr& join) {
    std::string condition = recorder_.GetJoinCondition(join);
    if (condition.empty()) return;
    if (uses_merged_subqueries_) condition += " CROSS JOIN " + recorder_.GetMergedSubquery(join);
    const auto [first_location, last_location] = FindLocationRange(join.rarg());
    if (join.is_natural()) {
      size_t index = FindTokenIndex(first_location);
      while (index > 0 && !IsKeyword(index, "natural")) --index;
      Replace(index, index, "");
      while (index + 2 < tokens_.size() && !IsKeyword(index, "join")) ++index;
      return Insert(GetEndOffset(SkipTable(index + 1) - 1), fmt::format(" ON {} ", condition));
    }
    for (size_t index = FindTokenIndex(last_location); index + 1 < tokens_.size(); ++index) {
      if (!IsKeyword(index, "using") || !tokens_[index + 1].IsSymbol('(') ||
          !expanded_clauses_.insert(index).second) {
        continue;
      }
      return Replace(index, FindClosingIndex(index + 1), fmt::format("ON {} ", condition));
    }
  }

  // Under ON, the alias would have a merged column's name twice.
  void WrapAliasedJoin(const pg_query::JoinExpr& join) {
    const std::string start = recorder_.GetSubqueryStart(join);
    if (start.empty()) return;
    size_t first_index = FindTokenIndex(FindLocationRange(join.rarg()).first);
    while (first_index > 0 && !IsKeyword(first_index, "join")) --first_index;
    for (int depth = 1; first_index > 0 && depth > 0;) {
      const Token& token = tokens_[--first_index];
      depth += (token.IsSymbol(')') ? 1 : 0) - (token.IsSymbol('(') ? 1 : 0);
    }
    size_t last_index = FindClosingIndex(first_index);
    while (first_index > 0 && last_index + 1 < tokens_.size() &&
           tokens_[last_index + 1].IsSymbol(')')) {
      --first_index;
      ++last_index;
    }
    Insert(tokens_[first_index].offset, start);
    Insert(GetEndOffset(last_index), ")");
  }

  std::string GetMergedText(const pg_query::ColumnRef& column) const {
    return recorder_.GetMergedText(column, uses_merged_subqueries_);
  }

  void ExpandColumn(const pg_query::ColumnRef& column) {
    const std::string text = GetMergedText(column);
    const size_t index = FindTokenIndex(column.location());
    if (!text.empty()) return Replace(index, index, text);
    const std::string cast = recorder_.GetRestoringCast(column);
    if (cast.empty()) return;
    Insert(tokens_[index].offset, "(");
    Insert(GetEndOffset(index + 2 * static_cast<size_t>(column.fields_size() - 1)), cast + ")");
  }

  // The operands of a set operation are no nodes.
  void AddDependentKeys(const pg_query::SelectStmt& select) {
    if (select.has_larg()) AddDependentKeys(select.larg());
    if (select.has_rarg()) AddDependentKeys(select.rarg());
    const std::vector<std::string> keys = recorder_.GetDependentKeys(select);
    if (keys.empty()) return;
    size_t index = FindTokenIndex(FindLocationRange(select.group_clause(0)).first);
    while (index > 0 && !IsKeyword(index, "group")) --index;
    index += IsKeyword(index + 2, "all") || IsKeyword(index + 2, "distinct") ? 2 : 1;
    Insert(GetEndOffset(index), fmt::format(" {},", fmt::join(keys, ", ")));
  }

  // COALESCE would rename the result column.
  void NameTarget(const pg_query::ResTarget& target) {
    bool is_renamed = false;
    VisitNodes(target, [&](const Node& node) {
      is_renamed |=
          node.has_column_ref() && GetMergedText(node.column_ref()).find('(') != std::string::npos;
      return true;
    });
    if (!target.name().empty() || !is_renamed || target.val().has_sub_link()) return;
    const Result<std::string_view> text = source_.FindExpression(target.val(), target.location());
    if (!text.ok()) return;
    Insert(text->data() + text->size() - query_.data(),
           fmt::format(" AS {} ", types::QuoteIdentifier(GetResultColumnName(target.val()))));
  }

  // citext compares the lower case of its operands.
  void ExpandRowComparison(const Node& row, const pg_query::SubLink& link) {
    const std::vector<bool> is_citext = recorder_.GetCitextFields(link);
    const NodeList& fields = row.row_expr().args();
    if (std::ssize(is_citext) != fields.size() || std::ranges::any_of(fields, IsStar)) return;
    std::vector<std::string_view> texts;
    for (const Node& field : fields) {
      const Result<std::string_view> text = source_.FindExpression(field);
      if (!text.ok()) return;
      texts.push_back(*text);
    }
    std::vector<std::string> names;
    std::vector<std::string> values;
    for (size_t i = 0; i < texts.size(); ++i) {
      const std::string& name = names.emplace_back(fmt::format("c{}", i + 1));
      values.push_back(is_citext[i] ? fmt::format("pg_catalog.lower({}::text)", name) : name);
      if (!is_citext[i]) continue;
      const size_t offset = texts[i].data() - query_.data();
      Insert(offset, "pg_catalog.lower((");
      Insert(offset + texts[i].size(), ")::text)");
    }
    const size_t index = FindTokenIndex(static_cast<int>(source_.FindParenthesis(link.location())));
    Insert(tokens_[index].offset, fmt::format("(SELECT {} FROM ", fmt::join(values, ", ")));
    Insert(GetEndOffset(FindClosingIndex(index)),
           fmt::format(" compared ({}))", fmt::join(names, ", ")));
  }

  const std::string_view query_;
  const SourceText source_;
  const std::vector<Token> tokens_;
  const CitextRecorder& recorder_;
  const bool uses_merged_subqueries_;
  std::multimap<size_t, Edit> edits_;  // By offset.
  std::set<size_t> expanded_clauses_;  // The token indexes of USING.
};

// Returns the expanded text.
Result<std::string> BindAndExpand(const std::string& query, const Catalogs& catalogs,
                                  bool uses_merged_subqueries = false) {
  ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery(query));
  const types::EvaluationContext evaluation;
  RecordedStatement statement(statements.at(0), catalogs, evaluation);
  RETURN_IF_ERROR(statement.BindQuery().status());
  return Expander(query, statement.citext_recorder(), uses_merged_subqueries)
      .ExpandStatement(*statements[0].node);
}

}  // namespace

std::string ExpandCitextComparisons(const std::string& query, const Catalogs& catalogs) {
  // The first form is invalid if an inner query that reads a merged column hides its table's name.
  for (const bool uses_merged_subqueries : {false, true}) {
    const Result<std::string> expanded = BindAndExpand(query, catalogs, uses_merged_subqueries);
    if (expanded.ok() && (*expanded == query || BindAndExpand(*expanded, catalogs).ok()))
      return *expanded;
  }
  return query;
}

}  // namespace kintsugi::sql
