#include <gtest/gtest.h>

#include <set>

#include "io/datagram_priority.h"
#include "io/system_event_loop.h"

namespace kintsugi {
namespace {

TEST(DatagramSocketTest, SendsTheFirstDatagramOnceTheHostNameIsResolved) {
  const std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  // As in a node, the UDP socket takes the port number of a TCP listener.
  const auto listener = *loop->Listen("127.0.0.1:0", [](auto /*connection*/) {});
  const std::string address =
      "localhost" + listener->GetAddress().substr(listener->GetAddress().rfind(':'));
  std::string received;
  std::unique_ptr<DatagramSocket> socket;
  socket = *loop->OpenDatagramSocket(address, [&] {
    socket->Receive([&](std::string_view bytes, int64_t /*age_us*/) { received += bytes; });
  });
  socket->Send(address, "announcement");
  loop->RunUntil([&] { return !received.empty(); }, 20 * kMicrosecondsPerSecond);
  EXPECT_EQ(received, "announcement");
}

TEST(DatagramSocketTest, DeferrableDatagramWaitsForTheNextReceive) {
  const std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  const auto listener = *loop->Listen("127.0.0.1:0", [](auto /*connection*/) {});
  const std::string address = listener->GetAddress();
  std::set<std::string> received;
  std::unique_ptr<DatagramSocket> socket;
  socket = *loop->OpenDatagramSocket(address, [&] {
    socket->Receive([&](std::string_view bytes, int64_t /*age_us*/) { received.emplace(bytes); });
  });
  EXPECT_FALSE(loop->OpenDatagramSocket(address, [] {}).ok());

  const std::string heartbeat = kDeferrableDatagramPrefix + std::string("heartbeat");
  socket->Send(address, heartbeat);
  EXPECT_FALSE(loop->RunUntil([&] { return !received.empty(); }, 20 * kMicrosecondsPerMillisecond));
  socket->Send(address, "report");
  loop->RunUntil([&] { return !received.empty(); }, 20 * kMicrosecondsPerSecond);
  EXPECT_EQ(received, (std::set<std::string>{heartbeat, "report"}));
}

}  // namespace
}  // namespace kintsugi
