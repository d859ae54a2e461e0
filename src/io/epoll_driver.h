#pragma once

#include <memory>

#include "io/poller.h"
#include "io/stream_socket.h"

namespace kintsugi {

// Makes at most one recv() and one send() per socket and iteration.
std::unique_ptr<SocketDriver> CreateEpollDriver(EventLoop& loop, Poller& poller);

}  // namespace kintsugi
