#include "cli/client/url.h"

#include <gtest/gtest.h>

namespace kintsugi::cli {
namespace {

TEST(UrlTest, DecodesWhatWasEncoded) {
  const std::string password = "p@ss:/ %?";
  const auto urls = ParseDatabaseUrls(
      fmt::format("postgres://user:{}@[::1]:1,db2:2/db", EncodeUrlComponent(password)));
  ASSERT_TRUE(urls.ok());
  const std::vector<DatabaseUrl> expected = {
      {{"user", "user"}, {"password", password}, {"dbname", "db"}, {"host", "::1"}, {"port", "1"}},
      {{"user", "user"}, {"password", password}, {"dbname", "db"}, {"host", "db2"}, {"port", "2"}}};
  EXPECT_EQ(*urls, expected);
}

TEST(UrlTest, RefusesMalformedText) {
  for (const char* text : {"localhost", "postgresql://u@h?colour=red", "host=a,b,c port=1,2"}) {
    EXPECT_FALSE(ParseDatabaseUrls(text).ok()) << text;
  }
}

}  // namespace
}  // namespace kintsugi::cli
