#include "metadata/primary/feed_history.h"

#include <gtest/gtest.h>

namespace kintsugi::metadata {
namespace {

using ChangeList = std::vector<std::string>;

TEST(FeedHistoryTest, ListsOnlyCompleteSuffixesOfReferenceChanges) {
  FeedHistory history;
  history.RecordReferenceChanges(7, ChangeList{"six", "seven"});
  EXPECT_EQ(history.ListReferenceChangesAfter(4), std::nullopt);
  EXPECT_EQ(history.ListReferenceChangesAfter(5), (ChangeList{"six", "seven"}));
  EXPECT_EQ(history.ListReferenceChangesAfter(6), ChangeList{"seven"});
  EXPECT_EQ(history.ListReferenceChangesAfter(8), std::nullopt);
  history.Reset(100);
  EXPECT_EQ(history.ListReferenceChangesAfter(6), std::nullopt);
}

TEST(FeedHistoryTest, ForgetsReferenceChangesBeyondOneMebibyte) {
  FeedHistory history;
  history.RecordReferenceChanges(3, ChangeList{"one", std::string(2 << 20, 'x'), "three"});
  EXPECT_EQ(history.ListReferenceChangesAfter(1), std::nullopt);
  EXPECT_EQ(history.ListReferenceChangesAfter(2), ChangeList{"three"});
  history.RecordReferenceChanges(5, ChangeList(2, std::string(600 << 10, 'x')));
  EXPECT_EQ(history.ListReferenceChangesAfter(3), std::nullopt);
  EXPECT_NE(history.ListReferenceChangesAfter(4), std::nullopt);
}

}  // namespace
}  // namespace kintsugi::metadata
