#pragma once

#include <memory>

#include "common/config.h"
#include "common/function.h"
#include "common/status.h"
#include "io/event_loop.h"
#include "io/file_system.h"

namespace kintsugi::storage {
class PagePool;
}  // namespace kintsugi::storage

namespace kintsugi::worker {

class WorkerNode;

// A worker node. Repair copies run on `copy_loop`, heartbeats on `probe_loop`, and all else on
// `loop`. It may be destroyed while no loop runs a callback, and none may run one afterwards.
class Worker {
 public:
  Worker(const NodeConfig& config, EventLoop& loop, EventLoop& copy_loop, EventLoop& probe_loop,
         FileSystem& file_system);
  ~Worker();

  // `handler` runs when the worker cannot go on, such as after a failed log sync. The caller must
  // then stop the node, outside that callback or by ending the process. Call it before Start().
  void set_fatal_handler(Function<void(Status)> handler) { fatal_handler_ = std::move(handler); }

  // Recovers the log, listens, and starts looking for the primary.
  Status Start();
  // Hands the led shards to their followers, for at most the shutdown timeout.
  void Shutdown(Callback done);

 private:
  void PollUnusedFiles(const std::shared_ptr<storage::PagePool>& pool);

  const NodeConfig config_;
  EventLoop& loop_;
  EventLoop& copy_loop_;
  EventLoop& probe_loop_;
  FileSystem& file_system_;
  Function<void(Status)> fatal_handler_;
  std::unique_ptr<WorkerNode> node_;
  Timer unused_file_timer_{loop_};
};

}  // namespace kintsugi::worker
