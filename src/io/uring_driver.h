#pragma once

#include <memory>

#include "io/poller.h"
#include "io/stream_socket.h"

namespace kintsugi {

// Submits all sends and collects all input with one system call per iteration. Needs Linux 6.1.
// Listeners, wake-ups and connects stay in `poller`, whose descriptor the ring polls.
Result<std::unique_ptr<SocketDriver>> CreateUringDriver(EventLoop& loop, Poller& poller);

}  // namespace kintsugi
