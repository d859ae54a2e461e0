#include "repair/image_sender.h"

#include <gtest/gtest.h>

#include "io/slice_queue.h"
#include "io/system_event_loop.h"

namespace kintsugi::repair {
namespace {

// The main loop posts calls until it has heard of the failure.
TEST(ImageSenderTest, IgnoresCallsAfterItsFirstConnectionHasFailed) {
  const auto loop = SystemEventLoop::Create();
  // A server without a handler for the service closes the channel.
  rpc::ChannelServer server(*loop, {"target", "secret"});
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  ResourceBudget budget(/*repair_yields=*/true);
  SliceQueue resources(*loop, budget);
  Pacer pacer(*loop);
  const auto progress = std::make_shared<ImageSender::Progress>();
  bool has_failed = false;
  ImageSender sender(
      *loop, pacer, resources, loop->metrics().AddCounter("sent_bytes", ""),
      [&](rpc::Channel::Handlers handlers) {
        return rpc::Channel::Connect(*loop, {"source", "secret"}, server.GetAddress(), "target",
                                     rpc::Service::kCopy, std::move(handlers));
      },
      {.progress = progress, .on_failure = [&](const std::string&) { has_failed = true; }});
  ASSERT_TRUE(loop->RunUntil([&] { return has_failed; }, 60 * kMicrosecondsPerSecond));
  sender.SendOpen({});
  sender.SendImage(nullptr);
  EXPECT_FALSE(progress->awaits_target);
}

}  // namespace
}  // namespace kintsugi::repair
