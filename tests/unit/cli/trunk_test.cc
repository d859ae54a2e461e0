#include "cli/bench/trunk.h"

#include <gtest/gtest.h>

#include "cli/bench/connection_pair.h"
#include "common/config.h"
#include "io/system_event_loop.h"

namespace kintsugi::cli {
namespace {

TEST(TrunkTest, CarriesEachStreamsDataAndClose) {
  const std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  std::array<std::unique_ptr<Connection>, 2> servers, clients;
  size_t accept_count = 0;
  auto listener = loop->Listen("127.0.0.1:0", [&](std::unique_ptr<Connection> connection) {
    std::unique_ptr<Connection>& server = servers.at(accept_count++) = std::move(connection);
    auto echo_and_close = [&server](std::string_view input) {
      server->Write(input);
      server = nullptr;
      return input.size();
    };
    server->Start({.on_data = echo_and_close, .on_close = [](const Status& /*reason*/) {}});
  });
  const uint32_t port = ParseAddress((*listener)->GetAddress())->port;
  auto [near_end, far_end] = CreateConnectionPair(*loop);
  Trunk outgoing(*loop, std::move(near_end));
  Trunk incoming(*loop, std::move(far_end), {port});

  std::array<std::string, 2> replies;
  size_t close_count = 0;
  for (size_t i = 0; i < clients.size(); ++i) {
    auto [own_end, trunk_end] = CreateConnectionPair(*loop);
    outgoing.OpenStream(std::move(trunk_end), port);
    clients[i] = std::move(own_end);
    auto record = [&replies, i](std::string_view input) {
      replies[i] += input;
      return input.size();
    };
    clients[i]->Start(
        {.on_data = record, .on_close = [&](const Status& /*reason*/) { ++close_count; }});
    clients[i]->Write(std::to_string(i));
  }
  ASSERT_TRUE(loop->RunUntil([&] { return close_count == 2; }, 10 * kMicrosecondsPerSecond));
  EXPECT_EQ(replies, (std::array<std::string, 2>{"0", "1"}));
}

}  // namespace
}  // namespace kintsugi::cli
