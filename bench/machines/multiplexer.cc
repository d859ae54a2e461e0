// Carries many TCP connections between two machines over one, the trunk, and sends their data once
// per interval. It lets a benchmark run on a virtual network with a low limit on packets per
// second.
//
// Usage: multiplexer TRUNK_PORT INTERVAL_US [LISTEN_ADDRESS=HOST=PORT]...
// A connection to LISTEN_ADDRESS reaches PORT on HOST, through the multiplexer that listens on
// TRUNK_PORT there. That one connects only to ports that its own routes name.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <chrono>
#include <cstdlib>
#include <cstring>
#include <list>
#include <map>
#include <set>
#include <thread>
#include <vector>

#include "io/system_event_loop.h"

namespace kintsugi {
namespace {

// A frame with a `port` opens a stream. Another frame without data closes it.
struct FrameHeader {
  uint32_t stream_id = 0;
  uint32_t port = 0;
  uint32_t size_bytes = 0;
};

// Streams have no flow control: the protocols that they carry bound their own unanswered data.
class Trunk {
 public:
  Trunk(EventLoop& loop, std::unique_ptr<Connection> connection, const std::set<uint32_t>& ports)
      : loop_(loop), connection_(std::move(connection)), ports_(ports) {
    connection_->Start({.on_data = [this](std::string_view input) { return HandleInput(input); },
                        .on_close =
                            [this](const Status& /*reason*/) {
                              streams_.clear();
                              connection_ = nullptr;
                            }});
  }

  bool is_open() const { return connection_ != nullptr; }

  // Only the side that connected the trunk calls it.
  void OpenStream(std::unique_ptr<Connection> stream, uint32_t port) {
    SendFrame({.stream_id = ++last_stream_id_, .port = port});
    StartStream(last_stream_id_, std::move(stream));
  }

 private:
  void StartStream(uint32_t id, std::unique_ptr<Connection> stream) {
    stream->Start({.on_data =
                       [this, id](std::string_view data) {
                         if (!data.empty()) SendFrame({.stream_id = id}, data);
                         return data.size();
                       },
                   .on_close =
                       [this, id](const Status& /*reason*/) {
                         SendFrame({.stream_id = id});
                         streams_.erase(uint32_t{id});
                       }});
    streams_[id] = std::move(stream);
  }

  void SendFrame(FrameHeader header, std::string_view data = {}) {
    header.size_bytes = data.size();
    connection_->Write({reinterpret_cast<const char*>(&header), sizeof(header)});
    connection_->Write(data);
  }

  size_t HandleInput(std::string_view input) {
    std::string_view rest = input;
    for (FrameHeader header; rest.size() >= sizeof(header);) {
      std::memcpy(&header, rest.data(), sizeof(header));
      if (rest.size() - sizeof(header) < header.size_bytes) break;
      HandleFrame(header, rest.substr(sizeof(header), header.size_bytes));
      rest.remove_prefix(sizeof(header) + header.size_bytes);
    }
    return input.size() - rest.size();
  }

  void HandleFrame(const FrameHeader& header, std::string_view data) {
    if (ports_.contains(header.port)) {
      StartStream(header.stream_id, loop_.Connect(fmt::format("127.0.0.1:{}", header.port)));
    } else if (data.empty()) {
      streams_.erase(header.stream_id);
    } else if (const auto stream = streams_.find(header.stream_id); stream != streams_.end()) {
      stream->second->Write(data);
    }
  }

  EventLoop& loop_;
  std::unique_ptr<Connection> connection_;
  const std::set<uint32_t>& ports_;
  absl::flat_hash_map<uint32_t, std::unique_ptr<Connection>> streams_;
  uint32_t last_stream_id_ = 0;
};

class Multiplexer {
 public:
  explicit Multiplexer(std::string trunk_port) : trunk_port_(std::move(trunk_port)) {
    Listen("0.0.0.0:" + trunk_port_, [this](std::unique_ptr<Connection> connection) {
      incoming_.remove_if([](const Trunk& trunk) { return !trunk.is_open(); });
      incoming_.emplace_back(*loop_, std::move(connection), ports_);
    });
  }

  // An empty `listen_address` only allows `port`.
  void AddRoute(const std::string& listen_address, const std::string& host, uint32_t port) {
    ports_.insert(port);
    if (listen_address.empty()) return;
    Listen(listen_address, [this, host, port](std::unique_ptr<Connection> stream) {
      std::unique_ptr<Trunk>& trunk = outgoing_[host];
      if (!trunk || !trunk->is_open()) {
        trunk = std::make_unique<Trunk>(*loop_, loop_->Connect(host + ":" + trunk_port_), ports_);
      }
      trunk->OpenStream(std::move(stream), port);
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

  const std::string trunk_port_;
  const std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  std::set<uint32_t> ports_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::list<Trunk> incoming_;
  std::map<std::string, std::unique_ptr<Trunk>> outgoing_;  // By host.
};

}  // namespace
}  // namespace kintsugi

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    fmt::print(stderr, "usage: multiplexer TRUNK_PORT INTERVAL_US [LISTEN_ADDRESS=HOST=PORT]...\n");
    return EXIT_FAILURE;
  }
  kintsugi::Multiplexer multiplexer(arguments[1]);
  for (int i = 3; i < argument_count; ++i) {
    const std::vector<std::string> route = absl::StrSplit(arguments[i], '=');
    KINTSUGI_CHECK(route.size() == 3);
    multiplexer.AddRoute(route[0], route[1], std::atoi(route[2].c_str()));
  }
  multiplexer.Run(std::chrono::microseconds(std::atoi(arguments[2])));
}
