#pragma once

#include <coroutine>
#include <cstdlib>
#include <optional>
#include <type_traits>
#include <utility>

// Coroutines that stay on one event loop. io/future.h has the things to wait for.
//
// Cancellation is destruction: destroying a suspended Task destroys its locals and the tasks that
// it awaits, and nothing resumes it afterwards. A coroutine must not destroy its own Task or
// TaskScope while it runs; it can Defer() that.

namespace kintsugi {

template <typename T>
class TaskResult {
 public:
  void return_value(T value) { value_.emplace(std::move(value)); }
  T TakeResult() { return *std::move(value_); }

 private:
  std::optional<T> value_;
};

template <>
class TaskResult<void> {
 public:
  void return_void() {}
  void TakeResult() {}
};

// Where the frames of a chain of suspended tasks are, for io/working_set.h.
struct TaskFrame {
  static void* operator new(size_t frame_size_bytes) {
    last_size_bytes = frame_size_bytes;
    return ::operator new(frame_size_bytes);
  }
  static void operator delete(void* frame) { ::operator delete(frame); }

  // Only the allocation function learns the size of a coroutine's frame.
  static inline thread_local size_t last_size_bytes = 0;
  size_t size_bytes = last_size_bytes;
  const void* address = nullptr;
  TaskFrame* caller = nullptr;
  const TaskFrame* callee = nullptr;  // Set while this task awaits another.
};

// A coroutine that starts when it is awaited or spawned. It is awaited at most once.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct FinalAwaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) noexcept {
      return handle.promise().continuation;
    }
  };

  struct promise_type : TaskResult<T>, TaskFrame {
    Task get_return_object() {
      const Handle handle = Handle::from_promise(*this);
      address = handle.address();
      return Task(handle);
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::abort(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Running the task here, not by symmetric transfer, keeps the stack flat when a loop awaits many
  // tasks that finish without suspending, even in builds without tail calls.
  bool await_ready() {
    handle_.resume();
    return handle_.done();
  }
  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> waiter) {
    handle_.promise().continuation = waiter;
    if constexpr (std::is_base_of_v<TaskFrame, Promise>) {
      waiter.promise().callee = &handle_.promise();
      handle_.promise().caller = &waiter.promise();
    }
  }
  T await_resume() {
    if (TaskFrame* caller = handle_.promise().caller) caller->callee = nullptr;
    return handle_.promise().TakeResult();
  }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns running tasks, and cancels the unfinished ones when it is destroyed. Declare it after every
// member that the tasks use.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Runs `task` up to its first suspension before returning.
  void Spawn(Task<> task);
  // Destroys the unfinished tasks, newest first.
  void CancelAll();
  bool empty() const { return newest_ == nullptr; }

 private:
  struct RootPromise;
  struct Root {
    using promise_type = RootPromise;
  };

  Root RunRoot(Task<> task);

  RootPromise* newest_ = nullptr;  // Head of an intrusive list.
};

}  // namespace kintsugi
