#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "types/type.h"

// The type tsquery, which is stored in its binary format. The functions throw Failure.
namespace kintsugi::types {

struct SearchQuery {
  // The operators have the codes of the binary format. kEmpty is a query without lexemes, and
  // before RemoveStopWords also an operand that was a stop word.
  enum class Kind : uint8_t { kEmpty = 0, kNot = 1, kAnd = 2, kOr = 3, kPhrase = 4, kLexeme = 5 };

  // Each operand of the text becomes the result of `convert`, if that is set.
  using OperandConverter = std::function<SearchQuery(const SearchQuery& operand)>;
  static SearchQuery Parse(std::string_view text, const OperandConverter& convert = {});
  // The syntax of websearch_to_tsquery.
  static SearchQuery ParseWebSearch(std::string_view text, const OperandConverter& convert);
  static SearchQuery TakeBinary(std::string_view* input);
  static SearchQuery Decode(std::string_view stored) { return TakeBinary(&stored); }
  static SearchQuery MakeNot(SearchQuery operand);
  static SearchQuery Combine(Kind kind, SearchQuery left, SearchQuery right, int64_t distance = 1);

  // Phrases keep the distances between their remaining lexemes.
  SearchQuery RemoveStopWords() &&;
  std::string Encode() const;
  std::string Format() const;
  size_t CountNodes() const;
  bool MatchesWord(std::string_view other) const {
    return is_prefix ? other.starts_with(word) : other == word;
  }

  Kind kind = Kind::kEmpty;
  std::string word = "";
  uint8_t weight_mask = 0;  // A bit for each index of kWeightLetters. 0 accepts any weight.
  bool is_prefix = false;
  uint16_t distance = 0;
  uint16_t depth = 0;
  std::vector<SearchQuery> operands = {};
};

// Normalizes the word of `operand`, and joins the resulting lexemes with the operator `kind`.
SearchQuery NormalizeOperand(Oid configuration, const SearchQuery& operand, SearchQuery::Kind kind);

}  // namespace kintsugi::types
