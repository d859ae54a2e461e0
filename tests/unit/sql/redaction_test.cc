#include "sql/redaction.h"

#include <gtest/gtest.h>

namespace kintsugi::sql {
namespace {

constexpr std::string_view kQuery =
    "SELECT \"a b\", t1.c, $1, -7.7e7, 'x''7', E'\\'7', $q$ $$7$q$, U&'7', X'7', '7'\n'7', TRUE\n"
    "  /* 7 /* 7 */ 7 */ FROM t1 -- 7";

TEST(RedactionTest, ReplacesEveryKindOfLiteral) {
  EXPECT_EQ(RedactLiterals(kQuery), "SELECT \"a b\", t1.c, $1, -?, ?, ?, ?, U&?, X?, ?, ? FROM t1");
}

TEST(RedactionTest, TruncatedQueryRevealsNoLiteral) {
  for (size_t size = 0; size < kQuery.size(); ++size) {
    EXPECT_EQ(RedactLiterals(kQuery.substr(0, size)).find('7'), std::string::npos) << size;
  }
}

}  // namespace
}  // namespace kintsugi::sql
