#include "sql/generator/hoist_subqueries.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "common/work_meter.h"

// This works on the text, because the generator repeats the text of some expressions. Each copy
// needs entries of its own, or SQLite would plan them as one shared table.
namespace kintsugi::sql {
namespace {

// Upper bounds of the entries that an open construct has on the parser's stack.
constexpr size_t kQueryDepth = 15;
constexpr size_t kCaseDepth = 7;
constexpr size_t kParenthesesDepth = 5;
// What an upsert's assignment leaves of the stack.
constexpr size_t kMaxStatementDepth = 75;
constexpr size_t kMaxInlineQueryDepth = 20;

// Removes and returns a word, a string literal or one other character.
std::string_view TakeToken(std::string_view* text) {
  size_t size = 0;
  while (size < text->size() && (absl::ascii_isalnum((*text)[size]) || (*text)[size] == '_')) {
    ++size;
  }
  if (text->starts_with('\'')) size = text->find('\'', 1) + 1;
  const std::string_view token = text->substr(0, std::max<size_t>(size, 1));
  text->remove_prefix(token.size());
  return token;
}

bool TakePrefix(std::string_view* text, std::string_view prefix) {
  const bool has_prefix = text->starts_with(prefix);
  if (has_prefix) text->remove_prefix(prefix.size());
  return has_prefix;
}

bool StartsQuery(std::string_view text) {
  return text.starts_with("SELECT ") || text.starts_with("WITH ");
}

bool MayExceedDepth(std::string_view text, size_t max_depth) {
  std::vector<size_t> depths = {0};
  while (!text.empty() && depths.back() <= max_depth) {
    const std::string_view token = TakeToken(&text);
    if (token == "(") {
      depths.push_back(depths.back() + (StartsQuery(text) ? kQueryDepth : kParenthesesDepth));
    } else if (token == "CASE") {
      depths.push_back(depths.back() + kCaseDepth);
    } else if ((token == ")" || token == "END") && depths.size() > 1) {
      depths.pop_back();
    }
  }
  return depths.back() > max_depth;
}

class SubqueryHoister {
 public:
  SubqueryHoister(std::string_view sql, size_t name_count) : rest_(sql), name_count_(name_count) {}

  std::string RewriteStatement() {
    std::string body = RewriteGroup();
    if (entries_.empty()) return body;
    return fmt::format("WITH {} {}", fmt::join(entries_, ", "), body);
  }

 private:
  std::string CreateName() { return fmt::format("w{}", ++name_count_); }

  // Reads `name(columns) AS [MATERIALIZED] (query)`.
  void HoistEntry() {
    std::string entry = CreateName();
    renamed_entries_.emplace_back(TakeToken(&rest_), entry);
    const size_t header_size = rest_.find('(', 1) + 1;
    entry += rest_.substr(0, header_size);
    rest_.remove_prefix(header_size);
    entry += RewriteGroup();
    entries_.push_back(entry + ")");
  }

  // Reads through the parenthesis that closes an open one, and returns the group with both.
  std::string RewriteParentheses() {
    const bool is_query = StartsQuery(rest_);
    const std::string content = RewriteGroup();
    if (!is_query || !MayExceedDepth(content, kMaxInlineQueryDepth)) return "(" + content + ")";
    const std::string name = CreateName();
    entries_.push_back(fmt::format("{} AS ({})", name, content));
    return fmt::format("(SELECT * FROM {})", name);
  }

  // Returns the text before the closing parenthesis or the end, without its WITH clause.
  std::string RewriteGroup() {
    const size_t outer_entry_count = renamed_entries_.size();
    if (TakePrefix(&rest_, "WITH ")) {
      do {
        HoistEntry();
      } while (TakePrefix(&rest_, ", "));
      TakePrefix(&rest_, " ");
    }
    std::string text;
    while (!rest_.empty() && !TakePrefix(&rest_, ")")) {
      CheckWork(1);
      const std::string_view token = TakeToken(&rest_);
      if (token == "(") {
        text += RewriteParentheses();
      } else {
        text += RenameToken(token);
      }
    }
    renamed_entries_.resize(outer_entry_count);
    return text;
  }

  std::string_view RenameToken(std::string_view token) const {
    if (!token.starts_with('w')) return token;
    const auto entry = std::find_if(renamed_entries_.rbegin(), renamed_entries_.rend(),
                                    [token](const auto& names) { return names.first == token; });
    return entry == renamed_entries_.rend() ? token : std::string_view(entry->second);
  }

  std::string_view rest_;
  size_t name_count_;
  std::vector<std::string> entries_;
  // The old and new names of the entries in scope, outermost first.
  std::vector<std::pair<std::string_view, std::string>> renamed_entries_;
};

}  // namespace

std::string HoistDeepSubqueries(std::string sql, size_t name_count) {
  if (!MayExceedDepth(sql, kMaxStatementDepth)) return sql;
  return SubqueryHoister(sql, name_count).RewriteStatement();
}

}  // namespace kintsugi::sql
