#include "types/text_search/query.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "types/text_search/configurations.h"
#include "types/text_search/vector.h"
#include "types/values/character_classes.h"
#include "types/values/failure.h"
#include "types/values/scalar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using Kind = SearchQuery::Kind;

// Bounds the recursion of every function of a query.
constexpr int kMaxDepth = 500;
constexpr int64_t kMaxDistance = kMaxLexemePosition + 1;
constexpr uint8_t kLexemeCode = 1;
constexpr uint8_t kOperatorCode = 2;
constexpr std::string_view kOperatorCharacters = "!&|()<";
constexpr Kind kOperatorsByPrecedence[] = {Kind::kOr, Kind::kAnd, Kind::kPhrase, Kind::kNot};

int CheckDepth(int depth) {
  if (depth > kMaxDepth)
    Fail(sqlstate::kStatementTooComplex, "a tsquery can be at most {} levels deep", kMaxDepth);
  return depth;
}

class QueryParser {
 public:
  QueryParser(std::string_view text, const SearchQuery::OperandConverter& convert)
      : text_(text), unread_(text), convert_(convert) {}

  SearchQuery Parse() {
    if (IsAtEnd()) return {};
    SearchQuery query = ParseOperators(0, 0);
    if (!IsAtEnd()) FailSyntax();
    return query;
  }

  SearchQuery ParseWebSearch() {
    std::vector<SearchQuery> alternatives;
    bool starts_alternative = true;
    do {
      SearchQuery operand = ParseWebOperand(0);
      if (starts_alternative) {
        alternatives.push_back(std::move(operand));
      } else {
        alternatives.back() =
            SearchQuery::Combine(Kind::kAnd, std::move(alternatives.back()), std::move(operand));
      }
      SkipOperatorCharacters();
      starts_alternative = AcceptOr();
    } while (!IsAtEnd());
    for (size_t i = 1; i < alternatives.size(); ++i)
      alternatives[0] =
          SearchQuery::Combine(Kind::kOr, std::move(alternatives[0]), std::move(alternatives[i]));
    return std::move(alternatives[0]);
  }

 private:
  [[noreturn]] void FailSyntax() const {
    Fail(sqlstate::kSyntaxError, "syntax error in tsquery: \"{}\"", text_);
  }

  // Skips spaces.
  bool IsAtEnd() {
    while (!unread_.empty() && IsSpace(unread_.front())) unread_.remove_prefix(1);
    return unread_.empty();
  }
  bool AcceptAdjacent(char symbol) {
    if (!unread_.starts_with(symbol)) return false;
    unread_.remove_prefix(1);
    return true;
  }
  bool Accept(char symbol) { return !IsAtEnd() && AcceptAdjacent(symbol); }

  // After the '<'.
  int64_t ParseDistance() {
    const bool is_adjacent = AcceptAdjacent('-');
    if (!is_adjacent && (unread_.empty() || !IsDigit(unread_.front()))) FailSyntax();
    int64_t distance = is_adjacent ? 1 : 0;
    for (; !is_adjacent && !unread_.empty() && IsDigit(unread_.front()); unread_.remove_prefix(1)) {
      distance = std::min(distance * 10 + (unread_.front() - '0'), kMaxDistance + 1);
    }
    if (!AcceptAdjacent('>')) FailSyntax();
    return distance;
  }

  SearchQuery ParseOperators(size_t level, int depth) {
    const Kind kind = kOperatorsByPrecedence[level];
    if (kind == Kind::kNot) return ParseOperand(depth);
    SearchQuery query = ParseOperators(level + 1, depth);
    while (Accept("|&<"[level])) {
      const int64_t distance = kind == Kind::kPhrase ? ParseDistance() : 0;
      query =
          SearchQuery::Combine(kind, std::move(query), ParseOperators(level + 1, depth), distance);
    }
    return query;
  }

  SearchQuery ParseOperand(int depth) {
    // Each level of parentheses takes several stack frames.
    constexpr int kDepthPerParenthesis = 5;
    if (Accept('!')) return SearchQuery::MakeNot(ParseOperand(CheckDepth(depth + 1)));
    if (Accept('(')) {
      SearchQuery query = ParseOperators(0, CheckDepth(depth + kDepthPerParenthesis));
      if (!Accept(')')) FailSyntax();
      return query;
    }
    if (IsAtEnd()) Fail(sqlstate::kSyntaxError, "no operand in tsquery: \"{}\"", text_);
    if (unread_.starts_with(':')) FailSyntax();
    SearchQuery operand{.kind = Kind::kLexeme, .word = TakeLexeme(&unread_, kOperatorCharacters)};
    if (operand.word.empty()) FailSyntax();
    for (const bool has_flags = AcceptAdjacent(':'); has_flags && !unread_.empty();
         unread_.remove_prefix(1)) {
      const int weight = FindWeight(unread_.front());
      if (weight < 0 && unread_.front() != '*') break;
      operand.is_prefix |= weight < 0;
      if (weight >= 0) operand.weight_mask |= 1 << weight;
    }
    if (convert_) return convert_(operand);
    if (operand.word.size() > kMaxLexemeBytes)
      Fail(sqlstate::kProgramLimitExceeded, "word is too long in tsquery: \"{}\"", text_);
    return operand;
  }

  void SkipOperatorCharacters() {
    while (!IsAtEnd() && kOperatorCharacters.find(unread_.front()) != std::string_view::npos)
      unread_.remove_prefix(1);
  }

  // "or" is an operator if it is a whole word, and something follows the character after it.
  bool AcceptOr() {
    if (unread_.size() < 3 || absl::AsciiStrToLower(std::string(unread_.substr(0, 2))) != "or")
      return false;
    std::string_view rest = unread_.substr(2);
    const char32_t next = DecodeCharacter(TakeCharacter(&rest));
    const bool is_letter =
        IsAlphanumeric(next, CharacterRules::kLocale) && (next < '0' || next > '9');
    if (next == '-' || next == '_' || is_letter || std::ranges::all_of(rest, IsSpace)) return false;
    unread_.remove_prefix(2);
    return true;
  }

  SearchQuery ParseWebOperand(int depth) {
    SkipOperatorCharacters();
    if (Accept('-')) return SearchQuery::MakeNot(ParseWebOperand(CheckDepth(depth + 1)));
    const bool is_quoted = Accept('"');
    const std::string_view word = unread_.substr(
        0, is_quoted ? unread_.find('"') : unread_.find_first_of(" \t\n\v\f\r!&|()<\":", 1));
    unread_.remove_prefix(word.size());
    if (is_quoted) AcceptAdjacent('"');
    return convert_({.kind = Kind::kLexeme, .word = std::string(word)});
  }

  const std::string_view text_;
  std::string_view unread_;
  const SearchQuery::OperandConverter& convert_;
};

// The positions that removed stop words took on each side of a query.
struct Gaps {
  int64_t before = 0;
  int64_t after = 0;
};

Gaps PruneStopWords(SearchQuery* query) {
  if (query->operands.empty()) return {};
  const Gaps left = PruneStopWords(&query->operands.front());
  const bool has_left = query->operands.front().kind != Kind::kEmpty;
  if (query->kind == Kind::kNot) {
    if (!has_left) *query = {};
    return left;
  }
  const Gaps right = PruneStopWords(&query->operands.back());
  const bool has_right = query->operands.back().kind != Kind::kEmpty;
  const bool is_phrase = query->kind == Kind::kPhrase;
  const int64_t distance = left.after + query->distance + right.before;
  if (has_left && has_right) {
    if (!is_phrase) return {};
    query->distance = std::min(distance, kMaxDistance);
    return {left.before, right.after};
  }
  *query = SearchQuery(std::move(query->operands[has_left ? 0 : 1]));
  if (is_phrase) return {has_left ? left.before : distance, has_right ? right.after : distance};
  if (has_left || has_right) return has_left ? left : right;
  return left.before == right.before ? left : Gaps();
}

// The binary format lists an operator, its right operand and then its left one.
SearchQuery TakeNode(std::string_view* input, int depth) {
  const auto code = TakeBigEndian<uint8_t>(input);
  const auto detail = TakeBigEndian<uint8_t>(input);
  if (code == kLexemeCode && detail < 1 << kWeightLetters.size()) {
    const bool is_prefix = TakeBigEndian<uint8_t>(input) != 0;
    return {Kind::kLexeme, TakeBinaryLexeme(input), detail, is_prefix};
  }
  const auto kind = static_cast<Kind>(detail);
  if (code != kOperatorCode || std::ranges::count(kOperatorsByPrecedence, kind) == 0) {
    Fail(sqlstate::kInvalidBinaryRepresentation, "invalid tsquery node {}, {}", code, detail);
  }
  const int64_t distance = kind == Kind::kPhrase ? TakeBigEndian<uint16_t>(input) : 0;
  SearchQuery right = TakeNode(input, CheckDepth(depth + 1));
  if (kind == Kind::kNot) return SearchQuery::MakeNot(std::move(right));
  return SearchQuery::Combine(kind, TakeNode(input, depth + 1), std::move(right), distance);
}

void AppendNode(const SearchQuery& query, std::string* output) {
  if (query.kind == Kind::kLexeme) {
    for (const uint8_t byte :
         {kLexemeCode, query.weight_mask, static_cast<uint8_t>(query.is_prefix)})
      AppendBigEndian(byte, output);
    return output->append(query.word).push_back('\0');
  }
  for (const uint8_t byte : {kOperatorCode, static_cast<uint8_t>(query.kind)})
    AppendBigEndian(byte, output);
  if (query.kind == Kind::kPhrase) AppendBigEndian(query.distance, output);
  for (auto operand = query.operands.rbegin(); operand != query.operands.rend(); ++operand)
    AppendNode(*operand, output);
}

void AppendText(const SearchQuery& query, ptrdiff_t min_precedence, std::string* output) {
  if (query.kind == Kind::kLexeme) {
    AppendQuotedLexeme(query.word, output);
    if (query.is_prefix || query.weight_mask != 0) output->append(query.is_prefix ? ":*" : ":");
    for (size_t weight = kWeightLetters.size(); weight-- > 0;) {
      if ((query.weight_mask >> weight & 1) != 0) output->push_back(kWeightLetters[weight]);
    }
    return;
  }
  const ptrdiff_t precedence =
      std::ranges::find(kOperatorsByPrecedence, query.kind) - std::begin(kOperatorsByPrecedence);
  if (precedence < min_precedence) output->append("( ");
  if (query.kind != Kind::kNot) AppendText(query.operands.front(), precedence, output);
  if (query.kind == Kind::kPhrase) {
    output->append(query.distance == 1 ? " <-> " : fmt::format(" <{}> ", query.distance));
  } else {
    output->append(query.kind == Kind::kNot ? "!" : query.kind == Kind::kAnd ? " & " : " | ");
  }
  AppendText(query.operands.back(), precedence + (query.kind == Kind::kPhrase ? 1 : 0), output);
  if (precedence < min_precedence) output->append(" )");
}

}  // namespace

SearchQuery SearchQuery::Parse(std::string_view text, const OperandConverter& convert) {
  return QueryParser(text, convert).Parse().RemoveStopWords();
}

SearchQuery SearchQuery::ParseWebSearch(std::string_view text, const OperandConverter& convert) {
  return QueryParser(text, convert).ParseWebSearch().RemoveStopWords();
}

SearchQuery SearchQuery::TakeBinary(std::string_view* input) {
  const auto node_count = TakeBigEndian<uint32_t>(input);
  SearchQuery query = node_count == 0 ? SearchQuery() : TakeNode(input, 0);
  if (query.CountNodes() != node_count)
    Fail(sqlstate::kInvalidBinaryRepresentation, "a tsquery does not have {} nodes", node_count);
  return query;
}

SearchQuery SearchQuery::MakeNot(SearchQuery operand) {
  SearchQuery query{.kind = Kind::kNot,
                    .depth = static_cast<uint16_t>(CheckDepth(operand.depth + 1))};
  query.operands.push_back(std::move(operand));
  return query;
}

SearchQuery SearchQuery::Combine(Kind kind, SearchQuery left, SearchQuery right, int64_t distance) {
  if (distance < 0 || distance > kMaxDistance) {
    Fail(sqlstate::kInvalidParameterValue,
         "distance in phrase operator must be an integer value between zero and {} inclusive",
         kMaxDistance);
  }
  SearchQuery query{
      .kind = kind,
      .distance = static_cast<uint16_t>(kind == Kind::kPhrase ? distance : 0),
      .depth = static_cast<uint16_t>(CheckDepth(std::max(left.depth, right.depth) + 1))};
  query.operands.reserve(2);
  query.operands.push_back(std::move(left));
  query.operands.push_back(std::move(right));
  return query;
}

SearchQuery SearchQuery::RemoveStopWords() && {
  PruneStopWords(this);
  return std::move(*this);
}

std::string SearchQuery::Encode() const {
  std::string bytes;
  AppendBigEndian<uint32_t>(CountNodes(), &bytes);
  if (kind != Kind::kEmpty) AppendNode(*this, &bytes);
  return bytes;
}

std::string SearchQuery::Format() const {
  std::string text;
  if (kind != Kind::kEmpty) AppendText(*this, 0, &text);
  return text;
}

size_t SearchQuery::CountNodes() const {
  size_t count = kind == Kind::kEmpty ? 0 : 1;
  for (const SearchQuery& operand : operands) count += operand.CountNodes();
  return count;
}

SearchQuery NormalizeOperand(Oid configuration, const SearchQuery& operand, Kind kind) {
  SearchQuery query;
  int previous_position = 0;
  for (DocumentWord& word : NormalizeDocument(configuration, operand.word)) {
    if (word.lexeme.size() > kMaxLexemeBytes)
      Fail(sqlstate::kProgramLimitExceeded, "word is too long in tsquery: \"{}\"", word.lexeme);
    SearchQuery lexeme{Kind::kLexeme, std::move(word.lexeme), operand.weight_mask,
                       operand.is_prefix};
    query = previous_position == 0 ? std::move(lexeme)
                                   : SearchQuery::Combine(kind, std::move(query), std::move(lexeme),
                                                          word.position - previous_position);
    previous_position = word.position;
  }
  return query;
}

}  // namespace kintsugi::types
