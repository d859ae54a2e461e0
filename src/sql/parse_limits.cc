#include "sql/parse_limits.h"

#include <algorithm>
#include <vector>

#include "common/memory_account.h"
#include "sql/lexer.h"

namespace kintsugi::sql {
namespace {

constexpr size_t kMaxEstimatedDepth = 3000;
// For libpg_query's two trees, their serialization and our tree. See journal/resource-limits.md.
constexpr size_t kMemoryPerListToken = 300;
constexpr size_t kMemoryPerOtherToken = 1000;
constexpr size_t kMemoryPerQueryByte = 6;

size_t EstimateMemoryBytes(const Token& token) {
  const bool is_list_token = token.kind == Token::Kind::kNumber ||
                             token.kind == Token::Kind::kString || token.IsSymbol(',') ||
                             token.IsSymbol('(') || token.IsSymbol(')');
  return is_list_token ? kMemoryPerListToken : kMemoryPerOtherToken;
}

// Computes an upper bound of the syntax tree's depth from the tokens. The grammar flattens lists,
// AND, OR and WHEN. Any other token may add a level. CASE may also be a column label, without an
// END, so only brackets are certain to nest.
class DepthEstimator {
 public:
  // Returns false once the bound exceeds kMaxEstimatedDepth.
  bool AddToken(const Token& token) {
    const bool is_keyword = token.kind == Token::Kind::kWord && !next_word_is_name_;
    const auto matches = [&](std::string_view word) { return is_keyword && token.IsKeyword(word); };
    next_word_is_name_ = token.IsSymbol('.') || matches("as");
    Level& level = levels_.back();
    if (token.IsSymbol('(') || token.IsSymbol('[') || matches("case")) {
      levels_.push_back(
          {.is_case = is_keyword, .outer_depth = level.outer_depth + level.chain_length + 1});
    } else if (token.IsSymbol(')') || token.IsSymbol(']')) {
      while (levels_.back().is_case) CloseLevel();
      CloseLevel();
    } else if (level.is_case && matches("end")) {
      CloseLevel();
    } else if (token.IsSymbol(';') || token.kind == Token::Kind::kEnd) {
      while (levels_.back().is_case) CloseLevel();
      if (levels_.size() == 1 && IsWithinLimit()) levels_.back() = {};
    } else if (matches("union") || matches("intersect") || matches("except") || matches("join")) {
      ++level.chain_length;
      level.EndItem();
    } else if (matches("and") && level.open_between_count > 0) {
      --level.open_between_count;
    } else if (token.IsSymbol(',') || matches("and") || matches("or") || matches("when")) {
      level.EndItem();
    } else {
      level.open_between_count += matches("between");
      ++level.item_token_count;
    }
    return IsWithinLimit();
  }

 private:
  struct Level {
    bool is_case = false;
    size_t outer_depth = 0;
    size_t open_between_count = 0;
    size_t chain_length = 0;
    size_t item_token_count = 0;
    size_t item_child_depth = 0;
    size_t max_item_depth = 0;

    size_t GetItemDepth() const {
      return std::max(max_item_depth, item_token_count + item_child_depth);
    }
    size_t GetDepth() const { return chain_length + GetItemDepth(); }
    void EndItem() {
      max_item_depth = GetItemDepth();
      item_token_count = item_child_depth = 0;
    }
  };

  bool IsWithinLimit() const {
    return levels_.back().outer_depth + levels_.back().GetDepth() <= kMaxEstimatedDepth;
  }

  void CloseLevel() {
    if (levels_.size() == 1) return;
    const size_t depth = levels_.back().GetDepth() + 1;
    levels_.pop_back();
    levels_.back().item_child_depth = std::max(levels_.back().item_child_depth, depth);
  }

  std::vector<Level> levels_{1};
  bool next_word_is_name_ = false;
};

}  // namespace

Status MakeDepthError() {
  return MakeError(sqlstate::kStatementTooComplex, "statement is nested too deeply");
}

size_t EstimateParseMemoryBytes(std::string_view query) {
  Lexer lexer(query);
  size_t memory_bytes = query.size() * kMemoryPerQueryByte;
  while (true) {
    const Token token = lexer.ReadToken();
    memory_bytes += EstimateMemoryBytes(token);
    if (token.kind == Token::Kind::kEnd) return memory_bytes;
  }
}

Status CheckParseLimits(std::string_view query) {
  if (query.size() < kMaxEstimatedDepth) return {};
  DepthEstimator estimator;
  Lexer lexer(query);
  while (true) {
    const Token token = lexer.ReadToken();
    if (!estimator.AddToken(token)) return MakeDepthError();
    if (token.kind == Token::Kind::kEnd) return AdmitMemory(EstimateParseMemoryBytes(query));
  }
}

}  // namespace kintsugi::sql
