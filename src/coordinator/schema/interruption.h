#pragma once

#include <optional>
#include <tuple>
#include <utility>

#include "common/status.h"
#include "io/future.h"
#include "io/task.h"

namespace kintsugi::coordinator {

// How long a cancelled write waits to learn its outcome. It covers one failover.
inline constexpr int64_t kCancellationGraceUs = 800 * kMicrosecondsPerMillisecond;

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

  // For a task that is not safe to abandon. It has `grace_us` after the interruption to end, and is
  // then destroyed, with the result nullopt.
  Task<std::optional<Status>> RunWithGracePeriod(Task<Status> task, int64_t grace_us) {
    const Promise<Status> result(loop_);
    const Promise<> finished(loop_);
    TaskScope scope;
    scope.Spawn(ForwardResult(ForwardResult(std::move(task), result), finished));
    Task<Status> wait = Run(AwaitSignal(finished.GetFuture()));
    std::ignore = co_await wait;
    const Future<Status> future = result.GetFuture();
    if (result.is_set()) co_return co_await future;
    co_return co_await future.WaitFor(grace_us);
  }

  const Status& reason() const { return reason_; }

 private:
  static Task<Status> AwaitSignal(Future<> signal) {
    co_await signal;
    co_return Status();
  }

  EventLoop& loop_;
  Status reason_;
  std::optional<Promise<Status>> result_;
};

}  // namespace kintsugi::coordinator
