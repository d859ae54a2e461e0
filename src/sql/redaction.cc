#include "sql/redaction.h"

#include "sql/lexer.h"

namespace kintsugi::sql {

std::string RedactLiterals(std::string_view query) {
  using Kind = Token::Kind;
  std::string text;
  Lexer lexer(query);
  size_t end_offset = 0;
  for (Token token = lexer.ReadToken(); token.kind != Kind::kEnd; token = lexer.ReadToken()) {
    if (!text.empty() && token.offset > end_offset) text.push_back(' ');
    end_offset = token.offset + token.text.size();
    const bool is_literal = token.kind == Kind::kNumber || token.kind == Kind::kString ||
                            token.kind == Kind::kSpecialString || token.IsKeyword("true") ||
                            token.IsKeyword("false");
    text.append(is_literal ? "?" : token.text);
  }
  return text;
}

}  // namespace kintsugi::sql
