#include "types/text_search/matching.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <optional>

#include "common/work_meter.h"
#include "types/text_search/vector.h"
#include "types/values/failure.h"

namespace kintsugi::types {
namespace {

using Kind = SearchQuery::Kind;
using Positions = std::vector<LexemePosition>;

// Returns the positions of each lexeme that has the word or prefix of `operand`.
std::vector<Positions> FindLexemes(std::string_view vector, const SearchQuery& operand) {
  CheckWork(EstimateWorkForBytes(vector.size()) / 4);
  std::vector<Positions> lexemes;
  for (LexemeReader reader(vector); reader.Advance();) {
    if (operand.MatchesWord(reader.word())) {
      lexemes.push_back(reader.DecodePositions());
    } else if (reader.word() > operand.word) {
      break;
    }
  }
  return lexemes;
}

// Where a part of a phrase matches.
struct Matches {
  bool IsEmpty() const { return ends.empty() && !is_complement && !lacks_positions; }

  std::vector<int64_t> ends;     // The sorted positions of its last lexeme.
  bool is_complement = false;    // It matches everywhere else.
  bool lacks_positions = false;  // It depends on a lexeme that has none.
  int64_t width = 0;             // From its first lexeme to its last.
};

Matches MatchLexeme(std::string_view vector, const SearchQuery& operand) {
  Matches matches;
  for (const Positions& positions : FindLexemes(vector, operand)) {
    matches.lacks_positions |= positions.empty();
    for (const LexemePosition position : positions) {
      if (operand.weight_mask == 0 || (operand.weight_mask >> position.weight & 1) != 0)
        matches.ends.push_back(position.index);
    }
  }
  std::ranges::sort(matches.ends);
  matches.ends.erase(std::unique(matches.ends.begin(), matches.ends.end()), matches.ends.end());
  return matches;
}

// The ends of the result are aligned at `left_shift` and `right_shift` after those of the operands.
Matches Intersect(Matches left, int64_t left_shift, Matches right, int64_t right_shift) {
  for (int64_t& end : left.ends) end += left_shift;
  for (int64_t& end : right.ends) end += right_shift;
  if (left.is_complement) std::swap(left, right);
  Matches result{.is_complement = left.is_complement};
  const auto output = std::back_inserter(result.ends);
  if (left.is_complement) {
    std::ranges::set_union(left.ends, right.ends, output);
  } else if (right.is_complement) {
    std::ranges::set_difference(left.ends, right.ends, output);
  } else {
    std::ranges::set_intersection(left.ends, right.ends, output);
  }
  return result;
}

Matches Complement(Matches matches) {
  matches.is_complement = !matches.is_complement;
  return matches;
}

Matches MatchPhrase(std::string_view vector, const SearchQuery& query) {
  if (query.kind == Kind::kLexeme) return MatchLexeme(vector, query);
  Matches left = MatchPhrase(vector, query.operands.front());
  if (query.kind == Kind::kNot) return Complement(std::move(left));
  Matches right = MatchPhrase(vector, query.operands.back());
  if (query.kind == Kind::kOr ? left.IsEmpty() && right.IsEmpty()
                              : left.IsEmpty() || right.IsEmpty())
    return {};
  if (left.lacks_positions || right.lacks_positions) return {.lacks_positions = true};
  const int64_t left_width = left.IsEmpty() ? 0 : left.width;
  const int64_t right_width = right.IsEmpty() ? 0 : right.width;
  const bool is_phrase = query.kind == Kind::kPhrase;
  const int64_t width =
      is_phrase ? left_width + query.distance + right_width : std::max(left_width, right_width);
  const int64_t right_shift = is_phrase ? 0 : width - right_width;
  Matches result =
      query.kind == Kind::kOr
          ? Complement(Intersect(Complement(std::move(left)), width - left_width,
                                 Complement(std::move(right)), right_shift))
          : Intersect(std::move(left), width - left_width, std::move(right), right_shift);
  result.width = width;
  return result;
}

void ListOperands(const SearchQuery& query, std::vector<const SearchQuery*>* operands) {
  if (query.kind == Kind::kLexeme) operands->push_back(&query);
  for (auto operand = query.operands.rbegin(); operand != query.operands.rend(); ++operand)
    ListOperands(*operand, operands);
}

// Each lexeme contributes its weights divided by the squares of their ranks.
float RankOccurrences(const RankWeights& weights,
                      const std::vector<std::vector<Positions>>& matches) {
  constexpr double kSumOfInverseSquares = 1.64493406685;
  float rank = 0;
  for (const std::vector<Positions>& lexemes : matches) {
    for (Positions positions : lexemes) {
      if (positions.empty()) positions.emplace_back();
      float sum = 0;
      float max_weight = -1;
      float max_divisor = 1;
      for (size_t i = 0; i < positions.size(); ++i) {
        const float weight = weights[positions[i].weight];
        const auto divisor = static_cast<float>((i + 1) * (i + 1));
        sum += weight / divisor;
        if (weight <= max_weight) continue;
        max_weight = weight;
        max_divisor = divisor;
      }
      rank = static_cast<float>(rank + (max_weight + sum - max_weight / max_divisor) /
                                           kSumOfInverseSquares);
    }
  }
  return rank / static_cast<float>(matches.size());
}

// Adds to `*rank` the contribution of each pair of positions, which falls with their distance.
void RankPairs(const RankWeights& weights, const Positions& left, const Positions& right,
               std::optional<float>* rank) {
  constexpr int kMaxRankedDistance = 100;
  const Positions unknown = {{kMaxLexemePosition}};
  CheckWork(left.size() * right.size());
  for (const LexemePosition first : left.empty() ? unknown : left) {
    for (const LexemePosition second : right.empty() ? unknown : right) {
      const int distance = std::abs(first.index - second.index);
      if (distance == 0 && !left.empty() && !right.empty()) continue;
      const float proximity =
          distance == 0 || distance > kMaxRankedDistance
              ? 1e-30F
              : static_cast<float>(1.0 / (1.005 + 0.05 * std::exp(distance / 1.5 - 2)));
      const float score = std::sqrt(weights[first.weight] * weights[second.weight] * proximity);
      *rank = rank->has_value() ? static_cast<float>(1.0 - (1.0 - **rank) * (1.0 - score)) : score;
    }
  }
}

float RankProximity(const RankWeights& weights,
                    const std::vector<std::vector<Positions>>& matches) {
  std::optional<float> rank;
  for (size_t i = 0; i < matches.size(); ++i) {
    for (const Positions& positions : matches[i]) {
      for (size_t earlier = 0; earlier < i; ++earlier) {
        if (!matches[earlier].empty())
          RankPairs(weights, positions, matches[earlier].back(), &rank);
      }
    }
  }
  return rank.value_or(1e-20F);
}

float NormalizeRank(float rank, std::string_view vector, int64_t normalization) {
  size_t lexeme_count = 0;
  size_t word_count = 0;
  for (LexemeReader reader(vector); reader.Advance(); ++lexeme_count)
    word_count += std::max<size_t>(reader.DecodePositions().size(), 1);
  const auto divide_by_logarithm = [&](size_t count) {
    rank =
        static_cast<float>(rank / (std::log(static_cast<double>(count + 1)) / std::numbers::ln2));
  };
  if ((normalization & 1) != 0) divide_by_logarithm(word_count);
  if ((normalization & 2) != 0) rank /= static_cast<float>(word_count);
  if ((normalization & 8) != 0) rank /= static_cast<float>(lexeme_count);
  if ((normalization & 16) != 0) divide_by_logarithm(lexeme_count);
  return (normalization & 32) != 0 ? rank / (rank + 1) : rank;
}

}  // namespace

bool MatchesQuery(std::string_view vector, const SearchQuery& query) {
  switch (query.kind) {
    case Kind::kEmpty:
      return false;
    case Kind::kLexeme:
      return !MatchLexeme(vector, query).IsEmpty();
    case Kind::kNot:
      return !MatchesQuery(vector, query.operands[0]);
    case Kind::kAnd:
      return MatchesQuery(vector, query.operands[0]) && MatchesQuery(vector, query.operands[1]);
    case Kind::kOr:
      return MatchesQuery(vector, query.operands[0]) || MatchesQuery(vector, query.operands[1]);
    default:
      const Matches matches = MatchPhrase(vector, query);
      return !matches.IsEmpty() && !matches.lacks_positions;
  }
}

float ComputeRank(const RankWeights& weights, std::string_view vector, const SearchQuery& query,
                  int64_t normalization) {
  if (vector.empty() || query.kind == Kind::kEmpty) return 0;
  std::vector<const SearchQuery*> operands;
  ListOperands(query, &operands);
  std::ranges::stable_sort(operands, {}, &SearchQuery::word);
  const auto has_same_word = [](const auto& left, const auto& right) {
    return left->word == right->word;
  };
  // PostgreSQL keeps the first of equal words too, but sorts longer lists in an unstable way.
  constexpr size_t kMaxStablySortedCount = 6;
  const auto has_two_forms = [&](const auto& left, const auto& right) {
    return has_same_word(left, right) && left->is_prefix != right->is_prefix;
  };
  if (operands.size() > kMaxStablySortedCount &&
      std::adjacent_find(operands.begin(), operands.end(), has_two_forms) != operands.end()) {
    Fail(sqlstate::kFeatureNotSupported,
         "ts_rank of over {} words, one of them both with and without :*, is not supported",
         kMaxStablySortedCount);
  }
  operands.erase(std::unique(operands.begin(), operands.end(), has_same_word), operands.end());
  std::vector<std::vector<Positions>> matches;
  matches.reserve(operands.size());
  for (const SearchQuery* operand : operands) matches.push_back(FindLexemes(vector, *operand));
  const bool ranks_proximity =
      (query.kind == Kind::kAnd || query.kind == Kind::kPhrase) && operands.size() > 1;
  const float rank =
      ranks_proximity ? RankProximity(weights, matches) : RankOccurrences(weights, matches);
  return normalization == 0 ? rank : NormalizeRank(rank, vector, normalization);
}

}  // namespace kintsugi::types
