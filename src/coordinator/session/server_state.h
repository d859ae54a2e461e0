#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "io/tls.h"

namespace kintsugi::coordinator {

class SessionGroup;

// What the event loops of one SQL server share. Only the counters change after Start().
struct ServerState {
  std::shared_ptr<const TlsContext> tls_context;  // Null without a certificate.
  std::vector<SessionGroup*> groups;
  std::atomic<int64_t> socket_count = 0;
  std::atomic<int64_t> session_count = 0;
};

}  // namespace kintsugi::coordinator
