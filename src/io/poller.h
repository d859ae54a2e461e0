#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>

#include "io/file_descriptor.h"

namespace kintsugi {

// An epoll instance.
class Poller {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void HandleEvents(uint32_t events) = 0;
  };

  Poller();

  void Add(int descriptor, uint32_t events, Handler* handler);
  void Modify(int descriptor, uint32_t events, Handler* handler);
  // `handler` is not called afterwards, even by the Wait() that is running.
  void Remove(int descriptor, Handler* handler);
  // Remove() for a descriptor that its owner has closed already.
  void DiscardEvents(Handler* handler);
  // Waits for events, indefinitely if `timeout_us` is negative. Returns whether there are any.
  bool Wait(int64_t timeout_us);
  // Passes the events of the last Wait() to their handlers.
  void Dispatch();

  int descriptor() const { return epoll_.get(); }

 private:
  void Control(int operation, int descriptor, uint32_t events, Handler* handler);

  FileDescriptor epoll_;
  std::array<epoll_event, 2048> events_{};
  int event_count_ = 0;
  bool has_precise_wait_ = true;  // epoll_pwait2 needs Linux 5.11.
};

}  // namespace kintsugi
