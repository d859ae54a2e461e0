#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <set>

#include "io/event_loop.h"

namespace kintsugi::cli {

// One end of a connection that carries many streams, for benchmarks on a network that forwards few
// packets per second: see bench/machines/multiplexer.cc. Streams have no flow control, because the
// protocols that they carry bound their own unanswered data.
class Trunk {
 public:
  // The peer may open streams to `allowed_ports` on this machine.
  Trunk(EventLoop& loop, std::unique_ptr<Connection> connection,
        std::set<uint32_t> allowed_ports = {});

  bool is_open() const { return connection_ != nullptr; }
  // Relays `stream` to `port` on the peer's machine. Only one end of a trunk opens streams.
  void OpenStream(std::unique_ptr<Connection> stream, uint32_t port);

 private:
  // A frame with a `port` opens a stream. Another frame without data closes it.
  struct FrameHeader {
    uint32_t stream_id = 0;
    uint32_t port = 0;
    uint32_t size_bytes = 0;
  };

  void StartStream(uint32_t id, std::unique_ptr<Connection> stream);
  void SendFrame(FrameHeader header, std::string_view data = {});
  size_t HandleInput(std::string_view input);
  void HandleFrame(const FrameHeader& header, std::string_view data);

  EventLoop& loop_;
  std::unique_ptr<Connection> connection_;
  const std::set<uint32_t> allowed_ports_;
  absl::flat_hash_map<uint32_t, std::unique_ptr<Connection>> streams_;
  uint32_t last_stream_id_ = 0;
};

// Outgoing trunks, connected on demand.
class TrunkPool {
 public:
  TrunkPool(EventLoop& loop, uint16_t trunk_port) : loop_(loop), trunk_port_(trunk_port) {}

  // Relays `stream` to `port` of `host`.
  void OpenStream(std::unique_ptr<Connection> stream, const std::string& host, uint32_t port);

 private:
  EventLoop& loop_;
  const uint16_t trunk_port_;
  absl::flat_hash_map<std::string, std::unique_ptr<Trunk>> trunks_;  // By host.
};

}  // namespace kintsugi::cli
