#pragma once

#include <optional>
#include <utility>

#include "common/status.h"
#include "io/future.h"
#include "io/task.h"

namespace kintsugi::coordinator {

// Lets a cancel request end the waits that are safe to abandon.
class Interruption {
 public:
  explicit Interruption(EventLoop& loop) : loop_(loop) {}

  // Fails the current Run and all later ones, until Clear.
  void Raise(Status reason) {
    reason_ = std::move(reason);
    if (result_.has_value()) result_->Set(reason_);
  }
  void Clear() { reason_ = {}; }
  bool is_raised() const { return !reason_.ok(); }

  // Returns the task's result, or destroys the task and returns the reason.
  Task<Status> Run(Task<Status> task) {
    if (!reason_.ok()) co_return reason_;
    const Promise<Status> result(loop_);
    result_ = result;
    TaskScope scope;
    scope.Spawn(ForwardResult(std::move(task), result));
    const Future<Status> future = result.GetFuture();
    co_return co_await future;
  }

 private:
  EventLoop& loop_;
  Status reason_;
  std::optional<Promise<Status>> result_;
};

}  // namespace kintsugi::coordinator
