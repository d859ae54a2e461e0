#pragma once

#include <memory>

#include "common/config.h"
#include "io/event_loop.h"

namespace kintsugi {

class BackgroundPool;
class Poller;

// The EventLoop of a real process.
class SystemEventLoop : public EventLoop {
 public:
  struct Options {
    IoBackend backend = IoBackend::kEpoll;
    // The loops of a node share these. A loop creates its own if they are null.
    std::shared_ptr<BackgroundPool> background_pool;
    std::shared_ptr<MetricRegistry> metrics;
    int64_t batch_interval_us = 0;  // See WakeCoalescer.
    int64_t busy_poll_us = 0;       // See BusyPollPolicy.
    // Whether suggestions, and not the number of its connections, decide if the loop polls.
    bool polls_on_suggestion = false;
    bool measures_contention = false;  // See MeasureCoreContention().
  };

  // Creates an epoll loop, and aborts if that fails.
  static std::unique_ptr<SystemEventLoop> Create();
  static Result<std::unique_ptr<SystemEventLoop>> Create(Options options);

  // For the sockets of a library that does its own I/O.
  virtual Poller& poller() = 0;

  // Runs iterations on the calling thread until Stop(). It may be called again afterwards.
  virtual void Run() = 0;
  // Makes Run() return after the current iteration. Thread-safe.
  virtual void Stop() = 0;
  // Runs iterations until `condition` holds, and returns false if `timeout_us` passes first.
  virtual bool RunUntil(Function<bool()> condition, int64_t timeout_us) = 0;
};

}  // namespace kintsugi
