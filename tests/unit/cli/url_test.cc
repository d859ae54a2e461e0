#include "cli/client/url.h"

#include <gtest/gtest.h>

namespace kintsugi::cli {
namespace {

TEST(UrlTest, DecodesWhatWasEncoded) {
  const std::string password = "p@ss:/ %?";
  const Result<DatabaseUrl> url = ParseDatabaseUrl(
      fmt::format("postgres://user:{}@[::1]/db?sslmode=require", EncodeUrlComponent(password)));
  ASSERT_TRUE(url.ok());
  EXPECT_EQ(url->password, password);
  EXPECT_EQ(url->address, "[::1]:5432");
  EXPECT_EQ(url->database, "db");
  EXPECT_TRUE(url->requires_tls);
}

TEST(UrlTest, RefusesWhatItCannotHonour) {
  for (const char* text : {"host=localhost", "postgresql://u@h?sslmode=verify-full",
                           "postgresql://u@h?sslmode=verify-ca"}) {
    EXPECT_FALSE(ParseDatabaseUrl(text).ok()) << text;
  }
}

}  // namespace
}  // namespace kintsugi::cli
