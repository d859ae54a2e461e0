#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "sql/lexer.h"
#include "sql/parser.h"

// Operations on any part of a syntax tree.
namespace kintsugi::sql {

// Returns -1 for a node without a location.
int GetLocation(const pg_query::Node& node);

// Equal for two messages if, and only if, they differ at most in their locations.
std::string SerializeSyntax(const google::protobuf::Message& message);

// Calls `visit` for each node below `message`, parents first. It returns whether to descend.
void VisitNodes(const google::protobuf::Message& message,
                const std::function<bool(const pg_query::Node&)>& visit);

// Finds the text of an expression, since the syntax tree has no end locations.
class SourceText {
 public:
  // `query` must outlive this object.
  explicit SourceText(std::string_view query) : query_(query), tokens_(ReadTokens(query)) {}

  // Returns a part of `query` that parses as `node`. It starts at `start_location` unless that is
  // negative, and then has no more parentheses than it needs.
  Result<std::string_view> FindExpression(const pg_query::Node& node,
                                          int start_location = -1) const;
  // Requires an opening parenthesis at or after `location`, and returns its offset.
  size_t FindParenthesis(int location) const;

 private:
  size_t FindTokenIndex(int location) const;
  // Returns the longest match from token `first` to `last` or a later one, or an empty text.
  std::string_view MatchTokens(size_t first, size_t last, const std::string& syntax) const;

  std::string_view query_;
  std::vector<Token> tokens_;
};

}  // namespace kintsugi::sql
