#include "simulator/history.h"

#include <gmock/gmock.h>

namespace kintsugi::simulator {
namespace {

using testing::StartsWith;

// Writes 0 and 1 are undecided appends to both a and b.
class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    for (int i = 0; i < 2; ++i) {
      history_.SetWriteState(history_.BeginWrite({"a", "b"}), WriteState::kUndecided);
    }
  }

  Verdict verdict_;
  History history_{&verdict_};
};

TEST_F(HistoryTest, AcceptsAnOlderValueFromAConcurrentRead) {
  const size_t known_length = history_.GetKnownLength("a");
  history_.ObserveList("a", {1}, known_length);
  history_.ObserveList("a", {}, known_length);
  history_.ObserveList("b", {1}, 0);
  history_.CheckCompleteness();
  EXPECT_EQ(verdict_.violation(), "");
}

TEST_F(HistoryTest, DetectsAStaleRead) {
  history_.ObserveList("a", {0, 1}, 0);
  history_.ObserveList("a", {0}, history_.GetKnownLength("a"));
  EXPECT_THAT(verdict_.violation(), StartsWith("stale read"));
}

TEST_F(HistoryTest, DetectsDivergedValues) {
  history_.ObserveList("a", {0}, 0);
  history_.ObserveList("a", {1}, 0);
  EXPECT_THAT(verdict_.violation(), StartsWith("lost write"));
}

TEST_F(HistoryTest, DetectsADuplicate) {
  history_.ObserveList("a", {0, 0}, 0);
  EXPECT_THAT(verdict_.violation(), StartsWith("write applied twice"));
}

TEST_F(HistoryTest, DetectsADirtyRead) {
  history_.ObserveList("a", {history_.BeginWrite({"a"})}, 0);
  EXPECT_THAT(verdict_.violation(), StartsWith("dirty read"));
}

TEST_F(HistoryTest, DetectsAValueOfAnotherObject) {
  history_.ObserveMember("c", 0);
  EXPECT_THAT(verdict_.violation(), StartsWith("value was never written"));
}

TEST_F(HistoryTest, DetectsARefusalOfAnObservedWrite) {
  history_.ObserveList("a", {0}, 0);
  history_.SetWriteState(0, WriteState::kRefused);
  EXPECT_THAT(verdict_.violation(), StartsWith("refused write is present"));
}

TEST_F(HistoryTest, DetectsARefusedWriteThatAppearsLater) {
  history_.SetWriteState(0, WriteState::kRefused);
  history_.ObserveMember("a", 0);
  EXPECT_THAT(verdict_.violation(), StartsWith("refused write is present"));
}

TEST_F(HistoryTest, DetectsAMissingAcknowledgedWrite) {
  history_.SetWriteState(1, WriteState::kAcknowledged);
  history_.CheckCompleteness();
  EXPECT_THAT(verdict_.violation(), StartsWith("lost write"));
}

TEST_F(HistoryTest, DetectsAPartialTransaction) {
  history_.ObserveList("b", {0}, 0);
  history_.CheckCompleteness();
  EXPECT_THAT(verdict_.violation(), StartsWith("partial transaction"));
}

}  // namespace
}  // namespace kintsugi::simulator
