#pragma once

#include <array>
#include <memory>

#include "io/event_loop.h"

namespace kintsugi::cli {

// Returns the two ends of an in-memory stream. They support neither pausing nor TLS.
std::array<std::unique_ptr<Connection>, 2> CreateConnectionPair(EventLoop& loop);

}  // namespace kintsugi::cli
