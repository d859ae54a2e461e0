#include "sql/lexer.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace kintsugi::sql {
namespace {

bool IsDigit(char c) { return c >= '0' && c <= '9'; }
bool IsNewline(char c) { return c == '\n' || c == '\r'; }
bool IsWhitespace(char c) { return c == ' ' || c == '\t' || c == '\f' || IsNewline(c); }
bool IsWordStart(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || (c & 0x80) != 0;
}

}  // namespace

bool Token::IsKeyword(std::string_view keyword) const {
  return kind == Kind::kWord &&
         std::equal(text.begin(), text.end(), keyword.begin(), keyword.end(),
                    [](char a, char b) { return a == b || (a | 0x20) == b; });
}

std::string Token::GetIdentifier() const {
  if (kind == Kind::kWord) return absl::AsciiStrToLower(std::string(text));
  std::string identifier;
  for (size_t i = 1; i + 1 < text.size(); ++i) {
    identifier += text[i];
    if (text[i] == '"') ++i;
  }
  return identifier;
}

std::vector<Token> ReadTokens(std::string_view query) {
  std::vector<Token> tokens;
  Lexer lexer(query);
  for (Token token = lexer.ReadToken(); token.kind != Token::Kind::kEnd;
       token = lexer.ReadToken()) {
    tokens.push_back(token);
  }
  return tokens;
}

std::string BlankComments(std::string_view query) {
  std::string text(query);
  std::vector<std::string_view> comments;
  Lexer lexer(query);
  lexer.comments_ = &comments;
  for (Token previous, token;; previous = token) {
    token = lexer.ReadToken();
    // A block comment is all that keeps two string constants from being one.
    if (!previous.text.ends_with('\'') || token.kind != Token::Kind::kString) {
      for (const std::string_view comment : comments) {
        std::fill_n(text.begin() + (comment.data() - query.data()), comment.size(), ' ');
      }
    }
    comments.clear();
    if (token.kind == Token::Kind::kEnd) return text;
  }
}

Token Lexer::ReadToken() {
  SkipWhitespaceAndComments();
  if (offset_ >= query_.size()) return {.offset = query_.size()};
  const size_t start = offset_;
  const Token::Kind kind = SkipToken();
  return {.kind = kind, .text = query_.substr(start, offset_ - start), .offset = start};
}

void Lexer::SkipLineComment() {
  const size_t start = offset_;
  while (offset_ < query_.size() && !IsNewline(Peek())) ++offset_;
  if (comments_ != nullptr) comments_->push_back(query_.substr(start, offset_ - start));
}

void Lexer::SkipBlockComment() {
  const size_t start = offset_;
  offset_ += 2;
  for (size_t depth = 1; depth > 0;) {
    if (offset_ >= query_.size()) return;
    const bool opens = Peek() == '/' && Peek(1) == '*';
    const bool closes = Peek() == '*' && Peek(1) == '/';
    depth = depth + opens - closes;
    offset_ += opens || closes ? 2 : 1;
  }
  if (comments_ != nullptr) comments_->push_back(query_.substr(start, offset_ - start));
}

void Lexer::SkipWhitespaceAndComments() {
  while (offset_ < query_.size()) {
    if (IsWhitespace(Peek())) {
      ++offset_;
    } else if (Peek() == '-' && Peek(1) == '-') {
      SkipLineComment();
    } else if (Peek() == '/' && Peek(1) == '*') {
      SkipBlockComment();
    } else {
      return;
    }
  }
}

// Two string constants that only whitespace with a newline separates are one constant.
bool Lexer::SkipStringContinuation() {
  const size_t start = offset_;
  bool has_newline = false;
  while (IsWhitespace(Peek()) || (Peek() == '-' && Peek(1) == '-')) {
    if (Peek() == '-') {
      SkipLineComment();
    } else {
      has_newline |= IsNewline(query_[offset_++]);
    }
  }
  const bool continues = has_newline && Peek() == '\'';
  offset_ = continues ? offset_ + 1 : start;
  return continues;
}

void Lexer::SkipQuoted(char quote, bool has_backslash_escapes) {
  ++offset_;
  while (offset_ < query_.size()) {
    const char c = query_[offset_++];
    if ((c == '\\' && has_backslash_escapes) || (c == quote && Peek() == quote)) {
      ++offset_;
    } else if (c == quote && (quote != '\'' || !SkipStringContinuation())) {
      return;
    }
  }
}

void Lexer::SkipDigits() {
  while (IsDigit(Peek())) ++offset_;
}

Token::Kind Lexer::SkipNumber() {
  SkipDigits();
  if (Peek() == '.' && Peek(1) != '.') {
    ++offset_;
    SkipDigits();
  }
  const size_t sign_length = Peek(1) == '+' || Peek(1) == '-' ? 1 : 0;
  if ((Peek() | 0x20) == 'e' && IsDigit(Peek(1 + sign_length))) {
    offset_ += 1 + sign_length;
    SkipDigits();
  }
  return Token::Kind::kNumber;
}

Token::Kind Lexer::SkipDollarToken() {
  if (IsDigit(Peek(1))) {
    ++offset_;
    SkipDigits();
    return Token::Kind::kParameter;
  }
  size_t length = 1;
  while (IsWordStart(Peek(length)) || IsDigit(Peek(length))) ++length;
  if (Peek(length) != '$') {
    ++offset_;
    return Token::Kind::kSymbol;
  }
  const std::string_view delimiter = query_.substr(offset_, length + 1);
  const size_t end = query_.find(delimiter, offset_ + delimiter.size());
  offset_ = end == std::string_view::npos ? query_.size() : end + delimiter.size();
  return Token::Kind::kSpecialString;
}

Token::Kind Lexer::SkipToken() {
  const char c = Peek();
  if ((c | 0x20) == 'e' && Peek(1) == '\'') {
    ++offset_;
    SkipQuoted('\'', true);
    return Token::Kind::kSpecialString;
  }
  if (IsWordStart(c)) {
    while (IsWordStart(Peek()) || IsDigit(Peek()) || Peek() == '$') ++offset_;
    return Token::Kind::kWord;
  }
  if (IsDigit(c) || (c == '.' && IsDigit(Peek(1)))) return SkipNumber();
  if (c == '$') return SkipDollarToken();
  if (c == '\'' || c == '"') {
    SkipQuoted(c, false);
    return c == '"' ? Token::Kind::kQuotedIdentifier : Token::Kind::kString;
  }
  ++offset_;
  return Token::Kind::kSymbol;
}

}  // namespace kintsugi::sql
