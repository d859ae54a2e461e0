#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "coordinator/session/loop_balancer.h"
#include "coordinator/session/process_table.h"
#include "io/tls_files.h"

namespace kintsugi::coordinator {

class SessionGroup;

// What the event loops of one SQL server share. What changes after Start() is thread-safe.
struct ServerState {
  explicit ServerState(size_t loop_count) : balancer(loop_count) {}

  std::shared_ptr<TlsFiles> tls_files;  // Null without a certificate.
  std::vector<SessionGroup*> groups;
  LoopBalancer balancer;
  ProcessTable processes;
  std::atomic<int64_t> socket_count = 0;
  std::atomic<int64_t> session_count = 0;
};

}  // namespace kintsugi::coordinator
