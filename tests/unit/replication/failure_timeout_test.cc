#include "replication/failure_timeout.h"

#include <gtest/gtest.h>

#include "io/system_event_loop.h"

namespace kintsugi::replication {
namespace {

TEST(FailureTimeoutTest, OnlyOverloadExtendsTheTimeout) {
  EXPECT_EQ(GetTimeoutFactor(0), 1);
  EXPECT_EQ(GetTimeoutFactor(3), 1);
  EXPECT_EQ(GetTimeoutFactor(12), 4);
  EXPECT_EQ(GetTimeoutFactor(1000), 10);
}

TEST(FailureTimeoutTest, IsBoundedUnderTheMachineLoad) {
  const auto loop = SystemEventLoop::Create();
  EXPECT_FALSE(HasPeerTimedOut(*loop, 99, 100));
  EXPECT_TRUE(HasPeerTimedOut(*loop, 1000, 100));
}

}  // namespace
}  // namespace kintsugi::replication
