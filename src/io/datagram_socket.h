#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/function.h"

namespace kintsugi {

// Unreliable, unordered messages, used on one event loop.
class DatagramSocket {
 public:
  static constexpr size_t kMaxSizeBytes = 1200;
  // `age_us` is the time for which the datagram has waited on this machine.
  using Handler = Function<void(std::string_view bytes, int64_t age_us)>;

  virtual ~DatagramSocket() = default;

  // Never blocks. Drops the datagram on any error. Empty `bytes` only resolve the host's name.
  virtual void Send(const std::string& address, std::string_view bytes) = 0;
  // Passes the datagrams that have arrived to `handler`, up to a limit that bounds the call's time.
  virtual void Receive(Handler handler) = 0;
};

}  // namespace kintsugi
