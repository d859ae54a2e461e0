#pragma once

#include <array>
#include <string_view>

#include "types/text_search/query.h"

// Evaluates a tsquery on a stored tsvector.
namespace kintsugi::types {

// The operator @@.
bool MatchesQuery(std::string_view vector, const SearchQuery& query);

using RankWeights = std::array<float, 4>;  // In the order of kWeightLetters.
inline constexpr RankWeights kDefaultRankWeights = {0.1F, 0.2F, 0.4F, 1.0F};

// ts_rank, with PostgreSQL's roundings. `normalization` is its bit mask.
float ComputeRank(const RankWeights& weights, std::string_view vector, const SearchQuery& query,
                  int64_t normalization);

}  // namespace kintsugi::types
