#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "common/check.h"
#include "io/event_loop.h"
#include "io/task.h"

// What a Task can wait for. Everything here is used on one event loop.

namespace kintsugi {

// The value of a Future that only signals.
using Unit = std::monostate;

template <typename T>
struct FutureState {
  explicit FutureState(EventLoop& event_loop) : loop(event_loop) {}

  void ResumeWaiter() {
    if (waiter) std::exchange(waiter, nullptr).resume();
  }

  EventLoop& loop;
  std::optional<T> value;
  std::coroutine_handle<> waiter;
};

// The receiving end of a Promise: `T value = co_await future;`. One coroutine waits at a time, and
// the value is moved out once.
template <typename T = Unit>
class [[nodiscard]] Future {
 public:
  class Awaiter {
   public:
    explicit Awaiter(std::shared_ptr<FutureState<T>> state) : state_(std::move(state)) {}
    Awaiter(Awaiter&&) noexcept = default;
    ~Awaiter() {
      if (state_) state_->waiter = nullptr;
    }

    bool await_ready() const { return state_->value.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) {
      KINTSUGI_CHECK(!state_->waiter);
      state_->waiter = waiter;
    }
    T await_resume() { return *std::move(state_->value); }

    FutureState<T>& state() { return *state_; }

   private:
    std::shared_ptr<FutureState<T>> state_;
  };

  class TimeoutAwaiter {
   public:
    TimeoutAwaiter(std::shared_ptr<FutureState<T>> state, int64_t timeout_us)
        : awaiter_(std::move(state)), timer_(awaiter_.state().loop), timeout_us_(timeout_us) {}

    bool await_ready() const { return awaiter_.await_ready(); }
    void await_suspend(std::coroutine_handle<> waiter) {
      awaiter_.await_suspend(waiter);
      timer_.Start(timeout_us_, [this] { awaiter_.state().ResumeWaiter(); });
    }
    std::optional<T> await_resume() {
      timer_.Cancel();
      return std::move(awaiter_.state().value);
    }

   private:
    Awaiter awaiter_;
    Timer timer_;
    int64_t timeout_us_;
  };

  explicit Future(std::shared_ptr<FutureState<T>> state) : state_(std::move(state)) {}

  bool is_ready() const { return state_->value.has_value(); }
  Awaiter operator co_await() const { return Awaiter(state_); }
  // `co_await future.WaitFor(timeout_us)` gives nullopt on timeout, and may then be repeated.
  TimeoutAwaiter WaitFor(int64_t timeout_us) const { return TimeoutAwaiter(state_, timeout_us); }

 private:
  std::shared_ptr<FutureState<T>> state_;
};

// A one-shot value. Copies share it. If it is never set, its waiter stays suspended.
template <typename T = Unit>
class Promise {
 public:
  explicit Promise(EventLoop& loop) : state_(std::make_shared<FutureState<T>>(loop)) {}

  Future<T> GetFuture() const { return Future<T>(state_); }
  bool is_set() const { return state_->value.has_value(); }

  // The first call wins. The waiter resumes through Defer(), never inside this call.
  void Set(T value = T()) const {
    if (is_set()) return;
    state_->value.emplace(std::move(value));
    if (state_->waiter) state_->loop.Defer([state = state_] { state->ResumeWaiter(); });
  }

 private:
  std::shared_ptr<FutureState<T>> state_;
};

// `co_await Sleep(loop, delay_us);` A delay of 0 yields to the next iteration.
class [[nodiscard]] Sleep {
 public:
  Sleep(EventLoop& loop, int64_t delay_us) : timer_(loop), delay_us_(delay_us) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> waiter) {
    timer_.Start(delay_us_, [waiter] { waiter.resume(); });
  }
  void await_resume() const {}

 private:
  Timer timer_;
  int64_t delay_us_;
};

// Starts EventLoop::RunInBackground(), and returns a Future of what `work` returns (Unit for void).
// `work` outlives a cancelled waiter, so it must not refer to that coroutine's locals.
template <typename Work>
auto RunInBackground(EventLoop& loop, Lane lane, Work work) {
  constexpr bool kIsVoid = std::is_void_v<std::invoke_result_t<Work&>>;
  using Value = std::conditional_t<kIsVoid, Unit, std::invoke_result_t<Work&>>;
  auto result = std::make_unique<std::optional<Value>>();
  Callback run = [work = std::move(work), output = result.get()]() mutable {
    if constexpr (kIsVoid) {
      work();
      output->emplace();
    } else {
      output->emplace(work());
    }
  };
  Promise<Value> promise(loop);
  loop.RunInBackground(lane, std::move(run),
                       [promise, result = std::move(result)] { promise.Set(std::move(**result)); });
  return promise.GetFuture();
}

// Runs `task`, and passes its result to `promise`.
template <typename T, typename Value>
Task<> ForwardResult(Task<T> task, Promise<Value> promise) {
  if constexpr (std::is_void_v<T>) {
    co_await task;
    promise.Set();
  } else {
    T result = co_await task;
    promise.Set(std::move(result));
  }
}

}  // namespace kintsugi
