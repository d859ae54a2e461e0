#include "io/send_pacer.h"

#include <gtest/gtest.h>

namespace kintsugi {
namespace {

TEST(SendPacerTest, DelaysOnlySmallOutputSoonAfterASend) {
  SendPacer pacer;
  pacer.SetInterval(1000, PacingRole::kRequester);
  EXPECT_EQ(pacer.RequestSend(10'100, 100), 0);
  EXPECT_FALSE(pacer.RecordInput());
  EXPECT_EQ(pacer.RequestSend(10'300, 100), 700);
  EXPECT_EQ(pacer.RequestSend(11'000, 100), 0);
  EXPECT_EQ(pacer.RequestSend(11'100, 1 << 20), 0);
  EXPECT_EQ(pacer.RequestSend(13'700, 100), 0);
}

TEST(SendPacerTest, AResponderAnswersEachInputAtOnce) {
  SendPacer pacer;
  pacer.SetInterval(1000, PacingRole::kResponder);
  EXPECT_EQ(pacer.RequestSend(10'000, 100), 0);
  EXPECT_EQ(pacer.RequestSend(10'250, 100), 1000);
  EXPECT_TRUE(pacer.RecordInput());
  EXPECT_EQ(pacer.RequestSend(10'300, 100), 0);
}

}  // namespace
}  // namespace kintsugi
