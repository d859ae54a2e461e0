#pragma once

#include <memory>
#include <string>

#include "io/event_loop.h"
#include "io/poller.h"

namespace kintsugi {

// Implements EventLoop::OpenDatagramSocket.
Result<std::unique_ptr<DatagramSocket>> OpenUdpSocket(EventLoop& loop, Poller& poller,
                                                      const std::string& address,
                                                      Callback on_readable);

}  // namespace kintsugi
