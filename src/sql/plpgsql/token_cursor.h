#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "sql/lexer.h"

namespace kintsugi::sql::plpgsql {

using TokenRange = std::span<const Token>;

// The source text from the first token to the last.
std::string_view GetText(TokenRange tokens);

// Reads the tokens of a text, which must outlive it. A pattern is a keyword in lower case, or
// adjacent symbols such as ":=".
class TokenCursor {
 public:
  explicit TokenCursor(std::string_view text);

  const Token& Peek(size_t distance = 0) const;
  const Token& Take();
  bool is_at_end() const { return index_ >= tokens_.size(); }
  size_t index() const { return index_; }
  TokenRange GetTokensSince(size_t index) const;
  // Requires that no earlier call was made at a later token.
  int GetLineNumber();

  bool IsAt(std::string_view pattern) const;
  bool IsAtAny(std::initializer_list<std::string_view> patterns) const;
  bool Accept(std::string_view pattern);
  Status Expect(std::string_view pattern);
  Result<std::string> ReadIdentifier();
  Result<std::string> ReadStringConstant();
  // Stops at the end, or before a pattern that is outside parentheses, brackets and CASE.
  TokenRange ReadUntil(std::initializer_list<std::string_view> patterns);

  Status MakeSyntaxError() const;

 private:
  std::string_view text_;
  std::vector<Token> tokens_;
  Token end_;
  size_t index_ = 0;
  size_t counted_offset_ = 0;
  int line_number_ = 1;
};

}  // namespace kintsugi::sql::plpgsql
