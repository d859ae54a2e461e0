// The functions and operators of tsvector and tsquery.

#include <algorithm>

#include "types/builtins/builtins.h"
#include "types/text_search/configurations.h"
#include "types/text_search/matching.h"
#include "types/text_search/vector.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using Kind = SearchQuery::Kind;
using std::string_view;

std::string ConvertToVector(Oid configuration, string_view text) {
  SearchVector vector;
  for (DocumentWord& word : NormalizeDocument(configuration, text))
    vector.lexemes.push_back({std::move(word.lexeme), {{word.position}}});
  vector.Normalize(kMaxPositionCount - 1);
  return vector.Encode();
}

SearchQuery::OperandConverter MakePhraseConverter(Oid configuration) {
  return [configuration](const SearchQuery& operand) {
    return NormalizeOperand(configuration, operand, Kind::kPhrase);
  };
}

std::string ConvertToQuery(Oid configuration, string_view text) {
  return SearchQuery::Parse(text, MakePhraseConverter(configuration)).Encode();
}

std::string ConvertWebSearch(Oid configuration, string_view text) {
  return SearchQuery::ParseWebSearch(text, MakePhraseConverter(configuration)).Encode();
}

template <Kind kOperator>
std::string ConvertPlainText(Oid configuration, string_view text) {
  return NormalizeOperand(configuration, {.word = std::string(text)}, kOperator).Encode();
}

// Also adds the form that uses default_text_search_config.
template <std::string (*kConvert)(Oid, string_view)>
void AddConversion(Registry& registry, string_view name, Oid result_type) {
  registry.Add(name, {kRegconfig, kText}, result_type, kConvert);
  registry
      .Add(name, {kText}, result_type,
           [](string_view text) { return kConvert(kEnglishConfiguration, text); })
      .SetStable();
}

SearchVector Concatenate(SearchVector left, SearchVector right) {
  int last_index = 0;
  for (const Lexeme& lexeme : left.lexemes) {
    if (!lexeme.positions.empty())
      last_index = std::max<int>(last_index, lexeme.positions.back().index);
  }
  for (Lexeme& lexeme : right.lexemes) {
    for (LexemePosition& position : lexeme.positions)
      position.index = std::min<int>(position.index + last_index, kMaxLexemePosition);
    left.lexemes.push_back(std::move(lexeme));
  }
  left.Normalize();
  return left;
}

SearchVector SetWeight(SearchVector vector, string_view letter) {
  const int weight = letter.empty() ? -1 : FindWeight(letter[0]);
  if (weight < 0)
    Fail(sqlstate::kInternalError, "unrecognized weight: {}",
         letter.empty() ? 0 : static_cast<int>(letter[0]));
  for (Lexeme& lexeme : vector.lexemes) {
    for (LexemePosition& position : lexeme.positions) position.weight = weight;
  }
  return vector;
}

SearchVector RemovePositions(SearchVector vector) {
  for (Lexeme& lexeme : vector.lexemes) lexeme.positions.clear();
  return vector;
}

Value ListWords(const SearchVector& vector) {
  std::vector<ValueView> words;
  words.reserve(vector.lexemes.size());
  for (const Lexeme& lexeme : vector.lexemes) words.push_back(ValueView::Text(lexeme.word));
  return MakeArray(kText, words);
}

SearchVector ConvertWords(const ArrayView& words) {
  SearchVector vector;
  for (const ValueView word : words.elements) {
    if (word.is_null())
      ThrowFailure(sqlstate::kNullValueNotAllowed, "lexeme array may not contain nulls");
    if (word.bytes().empty()) ThrowFailure("2200F", "lexeme array may not contain empty strings");
    if (word.bytes().size() > kMaxLexemeBytes)
      Fail(sqlstate::kProgramLimitExceeded, "word is too long ({} bytes, max {} bytes)",
           word.bytes().size(), kMaxLexemeBytes);
    vector.lexemes.push_back({std::string(word.bytes())});
  }
  vector.Normalize();
  return vector;
}

template <Kind kOperator>
std::string CombineQueries(const Call& call, SearchQuery left, SearchQuery right) {
  return SearchQuery::Combine(kOperator, std::move(left), std::move(right),
                              call.size() > 2 ? call[2].integer() : 1)
      .RemoveStopWords()
      .Encode();
}

RankWeights DecodeWeights(const ArrayView& array) {
  RankWeights weights = kDefaultRankWeights;
  if (array.elements.size() < weights.size())
    ThrowFailure(sqlstate::kArraySubscriptError, array.elements.empty()
                                                     ? "array of weight must be one-dimensional"
                                                     : "array of weight is too short");
  if (std::ranges::any_of(array.elements, &ValueView::is_null))
    ThrowFailure(sqlstate::kNullValueNotAllowed, "array of weight must not contain nulls");
  for (size_t i = 0; i < weights.size(); ++i) {
    if (const double weight = DecodeFloat(array.elements[i]); weight >= 0)
      weights[i] = static_cast<float>(weight);
    if (weights[i] > 1) ThrowFailure(sqlstate::kInvalidParameterValue, "weight out of range");
  }
  return weights;
}

void RegisterRanking(Registry& registry) {
  const auto rank = [](const Call& call, string_view vector, const SearchQuery& query) {
    return ComputeRank(kDefaultRankWeights, vector, query, call.size() > 2 ? call[2].integer() : 0);
  };
  const auto rank_with_weights = [](const Call& call, const ArrayView& weights, string_view vector,
                                    const SearchQuery& query) {
    return ComputeRank(DecodeWeights(weights), vector, query,
                       call.size() > 3 ? call[3].integer() : 0);
  };
  registry.Add("ts_rank", {kTsvector, kTsquery}, kFloat4, rank);
  registry.Add("ts_rank", {kTsvector, kTsquery, kInt4}, kFloat4, rank);
  registry.Add("ts_rank", {GetArrayType(kFloat4), kTsvector, kTsquery}, kFloat4, rank_with_weights);
  registry.Add("ts_rank", {GetArrayType(kFloat4), kTsvector, kTsquery, kInt4}, kFloat4,
               rank_with_weights);
}

}  // namespace

void RegisterTextSearchFunctions(Registry& registry) {
  AddConversion<ConvertToVector>(registry, "to_tsvector", kTsvector);
  AddConversion<ConvertToQuery>(registry, "to_tsquery", kTsquery);
  AddConversion<ConvertPlainText<Kind::kAnd>>(registry, "plainto_tsquery", kTsquery);
  AddConversion<ConvertPlainText<Kind::kPhrase>>(registry, "phraseto_tsquery", kTsquery);
  AddConversion<ConvertWebSearch>(registry, "websearch_to_tsquery", kTsquery);
  registry.Add("get_current_ts_config", {}, kRegconfig, [] { return kEnglishConfiguration; })
      .SetStable();

  registry.Add("@@", {kTsvector, kTsquery}, kBool, MatchesQuery);
  registry.Add(
      "@@", {kTsquery, kTsvector}, kBool,
      [](const SearchQuery& query, string_view vector) { return MatchesQuery(vector, query); });
  registry
      .Add("@@", {kText, kTsquery}, kBool,
           [](string_view text, const SearchQuery& query) {
             return MatchesQuery(ConvertToVector(kEnglishConfiguration, text), query);
           })
      .SetStable();
  registry
      .Add("@@", {kText, kText}, kBool,
           [](string_view text, string_view query) {
             return MatchesQuery(
                 ConvertToVector(kEnglishConfiguration, text),
                 SearchQuery::Decode(ConvertPlainText<Kind::kAnd>(kEnglishConfiguration, query)));
           })
      .SetStable();
  RegisterRanking(registry);

  registry.Add("||", {kTsvector, kTsvector}, kTsvector, Concatenate);
  registry.Add("setweight", {kTsvector, kChar}, kTsvector, SetWeight);
  registry.Add("strip", {kTsvector}, kTsvector, RemovePositions);
  registry.Add("length", {kTsvector}, kInt4,
               [](const SearchVector& vector) { return vector.lexemes.size(); });
  registry.Add("tsvector_to_array", {kTsvector}, kTextArray, ListWords);
  registry.Add("array_to_tsvector", {kTextArray}, kTsvector, ConvertWords);

  registry.Add("&&", {kTsquery, kTsquery}, kTsquery, CombineQueries<Kind::kAnd>);
  registry.Add("||", {kTsquery, kTsquery}, kTsquery, CombineQueries<Kind::kOr>);
  registry.Add("<->", {kTsquery, kTsquery}, kTsquery, CombineQueries<Kind::kPhrase>);
  registry.Add("tsquery_phrase", {kTsquery, kTsquery}, kTsquery, CombineQueries<Kind::kPhrase>);
  registry.Add("tsquery_phrase", {kTsquery, kTsquery, kInt4}, kTsquery,
               CombineQueries<Kind::kPhrase>);
  registry.Add("!!", {kTsquery}, kTsquery, [](SearchQuery query) {
    return SearchQuery::MakeNot(std::move(query)).RemoveStopWords().Encode();
  });
  registry.Add("numnode", {kTsquery}, kInt4,
               [](const SearchQuery& query) { return query.CountNodes(); });

  for (const Oid type : {kJson, kJsonb}) {
    registry.Declare("to_tsvector", {type}, kTsvector);
    registry.Declare("to_tsvector", {kRegconfig, type}, kTsvector);
  }
  registry.Declare("@@@", {kTsvector, kTsquery}, kBool);
  registry.Declare("@@@", {kTsquery, kTsvector}, kBool);
  registry.Declare("setweight", {kTsvector, kChar, kTextArray}, kTsvector);
  for (const char* symbol : {"=", "<>", "<", "<=", ">", ">=", "@>", "<@"})
    registry.Declare(symbol, {kTsquery, kTsquery}, kBool);
}

}  // namespace kintsugi::types
