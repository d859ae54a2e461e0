#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace kintsugi::sql {

struct Token {
  enum class Kind {
    kEnd,
    kWord,  // A keyword or an unquoted identifier.
    kQuotedIdentifier,
    kNumber,
    kString,         // '...' with no prefix.
    kSpecialString,  // E'...' or a dollar-quoted string.
    kParameter,
    kSymbol,  // One character of punctuation or of an operator.
  };
  Kind kind = Kind::kEnd;
  std::string_view text;
  size_t offset = 0;

  bool IsSymbol(char symbol) const { return kind == Kind::kSymbol && text[0] == symbol; }
  // `keyword` is in lower case.
  bool IsKeyword(std::string_view keyword) const;
  bool IsIdentifier() const { return kind == Kind::kWord || kind == Kind::kQuotedIdentifier; }
  // Folds or unquotes the text. Requires IsIdentifier().
  std::string GetIdentifier() const;
};

// Splits a query at PostgreSQL's token boundaries without allocating, for the checks that run
// before or instead of the parser. It accepts any input and leaves errors to the parser.
class Lexer {
 public:
  explicit Lexer(std::string_view query) : query_(query) {}

  Token ReadToken();

 private:
  friend std::string BlankComments(std::string_view query);

  char Peek(size_t distance = 0) const {
    return offset_ + distance < query_.size() ? query_[offset_ + distance] : '\0';
  }
  void SkipWhitespaceAndComments();
  void SkipLineComment();
  void SkipBlockComment();
  void SkipQuoted(char quote, bool has_backslash_escapes);
  bool SkipStringContinuation();
  void SkipDigits();
  Token::Kind SkipNumber();
  Token::Kind SkipDollarToken();
  Token::Kind SkipToken();

  std::string_view query_;
  size_t offset_ = 0;
  std::vector<std::string_view>* comments_ = nullptr;  // If set, receives the complete comments.
};

// Returns `query` with a space for each byte of a comment, where that keeps its meaning.
std::string BlankComments(std::string_view query);

// Returns all tokens but the one of kind kEnd.
std::vector<Token> ReadTokens(std::string_view query);

}  // namespace kintsugi::sql
