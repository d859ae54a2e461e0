#include "io/task.h"

namespace kintsugi {

// The frame of a spawned task. It is in its scope's list for as long as it exists.
struct TaskScope::RootPromise {
  RootPromise(TaskScope& scope, Task<>& /*task*/) : older(scope.newest_), link(&scope.newest_) {
    if (older != nullptr) older->link = &older;
    *link = this;
  }
  RootPromise(const RootPromise&) = delete;
  RootPromise& operator=(const RootPromise&) = delete;
  ~RootPromise() {
    *link = older;
    if (older != nullptr) older->link = link;
  }

  Root get_return_object() { return {}; }
  std::suspend_never initial_suspend() noexcept { return {}; }
  std::suspend_never final_suspend() noexcept { return {}; }
  void return_void() {}
  void unhandled_exception() { std::abort(); }

  RootPromise* older;
  RootPromise** link;  // The pointer that points to this element.
};

TaskScope::Root TaskScope::RunRoot(Task<> task) { co_await task; }

void TaskScope::Spawn(Task<> task) { RunRoot(std::move(task)); }

void TaskScope::CancelAll() {
  while (newest_ != nullptr) std::coroutine_handle<RootPromise>::from_promise(*newest_).destroy();
}

}  // namespace kintsugi
