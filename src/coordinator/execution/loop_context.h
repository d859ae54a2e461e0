#pragma once

#include <cstdint>
#include <memory>

#include "common/config.h"
#include "common/function.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "io/event_loop.h"
#include "io/file_system.h"
#include "io/task.h"

namespace kintsugi::metadata {
class Client;
class Snapshot;
}  // namespace kintsugi::metadata

namespace kintsugi::coordinator {

// What the sessions of one event loop share. Used only on that loop, and outlives its sessions.
class LoopContext {
 public:
  EventLoop& loop() const;
  const NodeConfig& config() const;
  FileSystem& file_system() const;
  // Zero-based among the coordinator's SQL loops.
  size_t loop_index() const;

  metadata::Client& metadata() const;
  // The loop's view of the metadata. It changes only between callbacks; copy the pointer to keep it
  // across a suspension. Never null while is_serving().
  const std::shared_ptr<const metadata::Snapshot>& snapshot() const;

  // Whether the session lease is live, so that snapshot() holds every acknowledged change.
  bool is_serving() const;
  // Fails with 57P03 after request_timeout_ms. Executor::Execute() calls it by itself.
  Task<Status> WaitUntilServing(Cancellation* cancellation = nullptr);

  // For work that outlives a session.
  TaskScope& background_tasks();
};

}  // namespace kintsugi::coordinator
