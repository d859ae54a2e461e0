#include "common/tagged_integer.h"

#include <gtest/gtest.h>

#include <cstdint>

namespace kintsugi {
namespace {

using First = TaggedInteger<struct FirstTag, uint64_t>;
using Second = TaggedInteger<struct SecondTag, uint64_t>;

template <typename Left, typename Right>
concept HasEquality = requires(Left left, Right right) {
  left == right;
};
template <typename Left, typename Right>
concept HasOrder = requires(Left left, Right right) {
  left < right;
};

TEST(TaggedIntegerTest, DifferentTagsDoNotMix) {
  EXPECT_FALSE((std::constructible_from<First, Second>));
  EXPECT_FALSE((HasEquality<First, Second>));
  EXPECT_FALSE((HasOrder<First, Second>));
  EXPECT_TRUE((HasEquality<First, First> && HasOrder<First, uint64_t>));
}

TEST(TaggedIntegerTest, CountsAndFormatsLikeItsInteger) {
  First number = 7;
  EXPECT_EQ(number++, 7U);
  EXPECT_EQ(fmt::format("{:03}", ++number), "009");
  EXPECT_EQ(std::numeric_limits<First>::max(), UINT64_MAX);
}

}  // namespace
}  // namespace kintsugi
