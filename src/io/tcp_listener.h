#pragma once

#include <memory>
#include <string>

#include "io/event_loop.h"
#include "io/file_descriptor.h"
#include "io/poller.h"

namespace kintsugi {

using DescriptorHandler = Function<void(FileDescriptor descriptor, std::string peer_address)>;

// Passes each accepted, non-blocking socket to `on_accept`, which may destroy the listener.
Result<std::unique_ptr<Listener>> ListenOnTcp(EventLoop& loop, Poller& poller,
                                              const std::string& address,
                                              DescriptorHandler on_accept);

}  // namespace kintsugi
