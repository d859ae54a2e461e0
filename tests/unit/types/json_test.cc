#include "types/values/json.h"

#include <gtest/gtest.h>

#include "types/hash.h"

namespace kintsugi::types {
namespace {

// Returns an equal document in which the whole text and every container are large.
std::string AddWhitespace(std::string_view text) {
  std::string padded(kMaxUnlimitedJsonBytes, ' ');
  for (const char c : text) {
    padded.append(1, c).append(c == '[' || c == '{' ? kMaxUnlimitedJsonBytes : 0, ' ');
  }
  return padded;
}

TEST(JsonTest, LargeDocumentsCompareAndHashLikeSmallOnes) {
  const std::string_view documents[] = {"null",
                                        "true",
                                        "1",
                                        "1.0",
                                        R"("a\n")",
                                        "[]",
                                        "[1]",
                                        "[1.0]",
                                        "[2]",
                                        "[1, 2]",
                                        "[1, 3]",
                                        "[[], 1]",
                                        "[1, []]",
                                        "{}",
                                        R"({"a": 1})",
                                        R"({"b": 0})",
                                        R"({"a": [1, {"b": 2}], "c": 1})",
                                        R"({"a": [1, {"b": 3}], "c": 0})"};
  for (const std::string_view left : documents) {
    const std::string large_left = AddWhitespace(left);
    EXPECT_EQ(HashValue(oid::kJsonb, ValueView::Text(large_left)),
              HashValue(oid::kJsonb, ValueView::Text(left)));
    for (const std::string_view right : documents) {
      EXPECT_EQ(CompareJsonbText(large_left, right) <=> 0, CompareJsonbText(left, right) <=> 0)
          << left << " with " << right;
    }
  }
}

}  // namespace
}  // namespace kintsugi::types
