#include "sql/plpgsql/token_cursor.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/parser.h"

namespace kintsugi::sql::plpgsql {

std::string_view GetText(TokenRange tokens) {
  if (tokens.empty()) return {};
  return {tokens.front().text.begin(), tokens.back().text.end()};
}

TokenCursor::TokenCursor(std::string_view text) : text_(text), end_{.offset = text.size()} {
  for (Token token : ReadTokens(text)) {
    // SQL's lexer reads 1..10 as 1, a dot and .10.
    if (token.kind == Token::Kind::kNumber && token.text[0] == '.' && token.offset > 0 &&
        text[token.offset - 1] == '.') {
      tokens_.push_back({Token::Kind::kSymbol, token.text.substr(0, 1), token.offset++});
      token.text.remove_prefix(1);
    }
    tokens_.push_back(token);
  }
}

const Token& TokenCursor::Peek(size_t distance) const {
  return index_ + distance < tokens_.size() ? tokens_[index_ + distance] : end_;
}

const Token& TokenCursor::Take() { return is_at_end() ? end_ : tokens_[index_++]; }

TokenRange TokenCursor::GetTokensSince(size_t index) const {
  return TokenRange(tokens_).subspan(index, index_ - index);
}

int TokenCursor::GetLineNumber() {
  const size_t start = std::exchange(counted_offset_, Peek().offset);
  line_number_ +=
      static_cast<int>(std::ranges::count(text_.substr(start, counted_offset_ - start), '\n'));
  return line_number_;
}

bool TokenCursor::IsAt(std::string_view pattern) const {
  if (absl::ascii_isalpha(pattern[0])) return Peek().IsKeyword(pattern);
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (!Peek(i).IsSymbol(pattern[i]) || Peek(i).offset != Peek().offset + i) return false;
  }
  return true;
}

bool TokenCursor::IsAtAny(std::initializer_list<std::string_view> patterns) const {
  return std::ranges::any_of(patterns, [this](std::string_view pattern) { return IsAt(pattern); });
}

bool TokenCursor::Accept(std::string_view pattern) {
  if (!IsAt(pattern)) return false;
  index_ += absl::ascii_isalpha(pattern[0]) ? 1 : pattern.size();
  return true;
}

Status TokenCursor::Expect(std::string_view pattern) {
  return Accept(pattern) ? Status() : MakeSyntaxError();
}

Result<std::string> TokenCursor::ReadIdentifier() {
  if (!Peek().IsIdentifier()) return MakeSyntaxError();
  return Take().GetIdentifier();
}

Result<std::string> TokenCursor::ReadStringConstant() {
  if (Peek().kind != Token::Kind::kString && Peek().kind != Token::Kind::kSpecialString) {
    return MakeSyntaxError();
  }
  ASSIGN_OR_RETURN(const auto statements, ParseQuery(fmt::format("SELECT {}", Take().text)));
  return statements[0]
      .node->select_stmt()
      .target_list(0)
      .res_target()
      .val()
      .a_const()
      .sval()
      .sval();
}

TokenRange TokenCursor::ReadUntil(std::initializer_list<std::string_view> patterns) {
  const size_t start = index_;
  for (int depth = 0; !is_at_end(); ++index_) {
    const bool is_field_name =
        index_ > start && tokens_[index_ - 1].IsSymbol('.') && Peek().IsIdentifier();
    if (is_field_name) continue;
    if ((depth <= 0 && IsAtAny(patterns)) || IsAt(";")) break;
    if (IsAtAny({"(", "[", "case"})) ++depth;
    if (IsAtAny({")", "]", "end"})) --depth;
  }
  return GetTokensSince(start);
}

Status TokenCursor::MakeSyntaxError() const {
  if (is_at_end()) return MakeError(sqlstate::kSyntaxError, "syntax error at end of input");
  return MakeError(sqlstate::kSyntaxError, "syntax error at or near \"{}\"", Peek().text);
}

}  // namespace kintsugi::sql::plpgsql
