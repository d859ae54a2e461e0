#pragma once

#include <optional>
#include <string>

#include "io/event_loop.h"
#include "io/socket_address.h"

// The process's last successful lookup of each host name, so that nodes which have found each other
// once do not depend on a name server. Thread-safe.
namespace kintsugi {

// Looks `address` up on a thread that may hang, and calls `on_result` on `loop`.
void LookUpAddress(EventLoop& loop, const std::string& address,
                   Function<void(Result<SocketAddress>)> on_result);

// Returns the last result, which may be outdated, and starts a lookup for the next call.
std::optional<SocketAddress> GetCachedAddress(EventLoop& loop, const std::string& address);

}  // namespace kintsugi
