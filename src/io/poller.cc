#include "io/poller.h"

#include <algorithm>
#include <cerrno>

#include "common/check.h"

namespace kintsugi {

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)) { KINTSUGI_CHECK(epoll_.is_open()); }

void Poller::Control(int operation, int descriptor, uint32_t events, Handler* handler) {
  epoll_event event{.events = events, .data = {.ptr = handler}};
  KINTSUGI_CHECK(epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0);
}

void Poller::Add(int descriptor, uint32_t events, Handler* handler) {
  Control(EPOLL_CTL_ADD, descriptor, events, handler);
}

void Poller::Modify(int descriptor, uint32_t events, Handler* handler) {
  Control(EPOLL_CTL_MOD, descriptor, events, handler);
}

void Poller::Remove(int descriptor, Handler* handler) {
  Control(EPOLL_CTL_DEL, descriptor, 0, nullptr);
  DiscardEvents(handler);
}

void Poller::DiscardEvents(Handler* handler) {
  for (int i = 0; i < event_count_; ++i) {
    if (events_[i].data.ptr == handler) events_[i].data.ptr = nullptr;
  }
}

bool Poller::Wait(int64_t timeout_us) {
  while (true) {
    if (has_precise_wait_) {
      const timespec timeout{timeout_us / 1000000, timeout_us % 1000000 * 1000};
      event_count_ = epoll_pwait2(epoll_.get(), events_.data(), events_.size(),
                                  timeout_us < 0 ? nullptr : &timeout, nullptr);
    } else {
      const int timeout_ms = timeout_us < 0 ? -1 : std::min<int64_t>(timeout_us / 1000 + 1, 60000);
      event_count_ = epoll_wait(epoll_.get(), events_.data(), events_.size(),
                                timeout_us == 0 ? 0 : timeout_ms);
    }
    if (event_count_ >= 0) return event_count_ > 0;
    if (errno != EINTR) {
      KINTSUGI_CHECK(has_precise_wait_);
      has_precise_wait_ = false;
    }
    // SIGCONT interrupts the wait. Input that arrived during the pause must precede the timers that
    // expired in it, or the node would accuse its peers of silence.
    timeout_us = 0;
  }
}

void Poller::Dispatch() {
  for (int i = 0; i < event_count_; ++i) {
    auto* handler = static_cast<Handler*>(events_[i].data.ptr);
    if (handler != nullptr) handler->HandleEvents(events_[i].events);
  }
  event_count_ = 0;
}

}  // namespace kintsugi
