// Carries many TCP connections between two machines over one, the trunk, and sends their data once
// per interval. It lets a benchmark run on a virtual network with a low limit on packets per
// second.
//
// Usage: multiplexer TRUNK_PORT INTERVAL_US [LISTEN_ADDRESS=HOST=PORT]...
// A connection to LISTEN_ADDRESS reaches PORT on HOST, through the multiplexer that listens on
// TRUNK_PORT there. That one connects only to ports that its own routes name.
#include <absl/strings/str_split.h>

#include <chrono>
#include <cstdlib>
#include <list>
#include <set>
#include <thread>
#include <vector>

#include "cli/bench/trunk.h"
#include "io/system_event_loop.h"

namespace kintsugi {
namespace {

using cli::Trunk;
using cli::TrunkPool;

class Multiplexer {
 public:
  explicit Multiplexer(uint16_t trunk_port) : outgoing_(*loop_, trunk_port) {
    Listen(fmt::format("0.0.0.0:{}", trunk_port), [this](std::unique_ptr<Connection> connection) {
      incoming_.remove_if([](const Trunk& trunk) { return !trunk.is_open(); });
      incoming_.emplace_back(*loop_, std::move(connection), ports_);
    });
  }

  // An empty `listen_address` only allows `port`.
  void AddRoute(const std::string& listen_address, const std::string& host, uint32_t port) {
    ports_.insert(port);
    if (listen_address.empty()) return;
    Listen(listen_address, [this, host, port](std::unique_ptr<Connection> stream) {
      outgoing_.OpenStream(std::move(stream), host, port);
    });
  }

  void Run(std::chrono::microseconds interval) {
    auto next_time = std::chrono::steady_clock::now();
    loop_->RunUntil(
        [&] {
          std::this_thread::sleep_until(next_time);
          next_time = std::chrono::steady_clock::now() + interval;
          return false;
        },
        INT64_MAX);
  }

 private:
  void Listen(const std::string& address, EventLoop::AcceptHandler on_accept) {
    Result<std::unique_ptr<Listener>> listener = loop_->Listen(address, std::move(on_accept));
    if (!listener.ok()) {
      fmt::print(stderr, "{}\n", listener.status().ToString());
      std::exit(EXIT_FAILURE);
    }
    listeners_.push_back(*std::move(listener));
  }

  const std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  std::set<uint32_t> ports_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::list<Trunk> incoming_;
  TrunkPool outgoing_;
};

}  // namespace
}  // namespace kintsugi

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    fmt::print(stderr, "usage: multiplexer TRUNK_PORT INTERVAL_US [LISTEN_ADDRESS=HOST=PORT]...\n");
    return EXIT_FAILURE;
  }
  kintsugi::Multiplexer multiplexer(std::atoi(arguments[1]));
  for (int i = 3; i < argument_count; ++i) {
    const std::vector<std::string> route = absl::StrSplit(arguments[i], '=');
    KINTSUGI_CHECK(route.size() == 3);
    multiplexer.AddRoute(route[0], route[1], std::atoi(route[2].c_str()));
  }
  multiplexer.Run(std::chrono::microseconds(std::atoi(arguments[2])));
}
