#pragma once

#include <memory>
#include <utility>

#include "io/event_loop.h"

// Calls between a worker's main loop and its copy loop.
namespace kintsugi::repair {

// Owns an object that is used and destroyed only on another event loop.
template <typename T>
class LoopBound {
 public:
  // Call it on `loop`.
  LoopBound(EventLoop& loop, std::unique_ptr<T> object)
      : loop_(&loop), slot_(std::make_shared<std::unique_ptr<T>>(std::move(object))) {}
  // `create` runs on `loop`.
  LoopBound(EventLoop& loop, Function<std::unique_ptr<T>()> create)
      : LoopBound(loop, std::unique_ptr<T>()) {
    loop.Post([slot = slot_, create = std::move(create)]() mutable { *slot = create(); });
  }
  LoopBound(LoopBound&&) noexcept = default;
  LoopBound& operator=(LoopBound&& other) noexcept {
    std::swap(loop_, other.loop_);
    slot_.swap(other.slot_);
    return *this;
  }
  ~LoopBound() {
    if (slot_) loop_->Post([slot = std::move(slot_)] { slot->reset(); });
  }

  void Post(Function<void(T&)> call) {
    loop_->Post([slot = slot_, call = std::move(call)]() mutable { call(**slot); });
  }

 private:
  EventLoop* loop_;
  std::shared_ptr<std::unique_ptr<T>> slot_;
};

// Returns a function that any thread may call to run `function` on `loop`, with copied arguments.
template <typename F>
auto BindToLoop(EventLoop& loop, F function) {
  return [&loop, function = std::move(function)](auto... arguments) {
    loop.Post([function = function, ... arguments = std::move(arguments)]() mutable {
      function(std::move(arguments)...);
    });
  };
}

}  // namespace kintsugi::repair
