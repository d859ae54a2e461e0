#pragma once

#include <sys/socket.h>

#include <string>

#include "common/status.h"

namespace kintsugi {

struct SocketAddress {
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  // Returns "host:port".
  std::string ToString() const;

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// Resolves "host:port", preferring IPv4. With `allow_lookup` it may block on DNS; without, it fails
// unless the host is numeric.
Result<SocketAddress> ResolveAddress(const std::string& address, bool allow_lookup);

// Returns an 08006 error for the errno value `error`.
Status MakeSocketError(std::string_view operation, const std::string& address, int error);

}  // namespace kintsugi
