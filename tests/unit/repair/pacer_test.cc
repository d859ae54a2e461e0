#include "repair/pacer.h"

#include <gtest/gtest.h>

#include "io/system_event_loop.h"

namespace kintsugi::repair {
namespace {

TEST(PacerTest, ReleasesByRankAndThenInCallOrder) {
  const auto loop = SystemEventLoop::Create();
  Pacer pacer(*loop);
  pacer.SetLimit(1 << 20);
  std::string order;
  for (const auto& [rank, name] : {std::pair(7, 'a'), {3, 'b'}, {7, 'c'}, {3, 'd'}}) {
    pacer.Acquire(Direction::kSend, rank, 1024, [&order, name = name] { order += name; });
  }
  ASSERT_TRUE(loop->RunUntil([&] { return order.size() == 4; }, 60 * kMicrosecondsPerSecond));
  EXPECT_EQ(order, "bdac");
}

}  // namespace
}  // namespace kintsugi::repair
