#pragma once

#include <coroutine>
#include <cstddef>
#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "coordinator/execution/shard_call.h"
#include "coordinator/execution/shard_client.h"

namespace kintsugi::coordinator {

// Concurrent calls that one coroutine handles in the order in which they become ready. Destruction
// abandons the unfinished ones.
class CallGroup final : private CallListener {
 public:
  class [[nodiscard]] Awaiter {
   public:
    explicit Awaiter(CallGroup& group) : group_(group) {}
    Awaiter(const Awaiter&) = delete;
    ~Awaiter() { group_.waiter_ = nullptr; }

    bool await_ready() const { return !group_.ready_calls_.empty(); }
    void await_suspend(std::coroutine_handle<> waiter) { group_.waiter_ = waiter; }
    ShardCall* await_resume() {
      ShardCall* call = group_.ready_calls_.front();
      group_.ready_calls_.pop_front();
      return call;
    }

   private:
    CallGroup& group_;
  };

  explicit CallGroup(ShardClient& client) : client_(client) {}
  CallGroup(const CallGroup&) = delete;
  CallGroup& operator=(const CallGroup&) = delete;

  // Returns an idle call, whose request may hold old fields. It is active until Release().
  ShardCall& Acquire() {
    if (idle_calls_.empty()) {
      return *calls_.emplace_back(
          std::make_unique<ShardCall>(client_, static_cast<CallListener*>(this)));
    }
    ShardCall* call = idle_calls_.back();
    idle_calls_.pop_back();
    return *call;
  }
  // Requires that `call` was returned by WaitForReadyCall() and has finished.
  void Release(ShardCall& call) { idle_calls_.push_back(&call); }
  size_t active_count() const { return calls_.size() - idle_calls_.size(); }

  // Requires a call that was started or continued and has not been returned since.
  Awaiter WaitForReadyCall() { return Awaiter(*this); }

 private:
  void OnCallReady(ShardCall& call) override {
    ready_calls_.push_back(&call);
    if (waiter_) std::exchange(waiter_, nullptr).resume();
  }

  ShardClient& client_;
  std::vector<std::unique_ptr<ShardCall>> calls_;
  std::vector<ShardCall*> idle_calls_;
  std::deque<ShardCall*> ready_calls_;
  std::coroutine_handle<> waiter_;
};

}  // namespace kintsugi::coordinator
