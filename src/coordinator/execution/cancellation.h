#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "common/status.h"
#include "io/event_loop.h"
#include "io/future.h"
#include "io/task.h"

namespace kintsugi::coordinator {

// Asks the operations of one statement to end early. Used on one event loop.
class Cancellation {
 public:
  class Observer {
   public:
    // Must not resume a coroutine inside the call.
    virtual void OnCancelled(const Status& reason) = 0;

   protected:
    ~Observer() = default;
  };

  Cancellation() = default;
  Cancellation(const Cancellation&) = delete;
  Cancellation& operator=(const Cancellation&) = delete;

  // Notifies and removes every observer. The first `reason` since Reset() wins.
  void Cancel(Status reason);
  void Reset() { reason_ = Status(); }
  bool is_cancelled() const { return !reason_.ok(); }
  const Status& reason() const { return reason_; }

  // Requires !is_cancelled().
  void AddObserver(Observer* observer) { observers_.push_back(observer); }
  // Has no effect if `observer` is not registered.
  void RemoveObserver(Observer* observer);

 private:
  Status reason_;
  absl::InlinedVector<Observer*, 2> observers_;
};

// Returns the reason if `cancellation` is not null and is cancelled, and else success.
inline Status GetCancellationStatus(const Cancellation* cancellation) {
  return cancellation == nullptr ? Status() : cancellation->reason();
}

// Waits until `promise` is set, `timeout_us` passes (zero means no timeout) or `cancellation`,
// which may be null, is cancelled. Returns the cancellation's reason, and else success.
Task<Status> WaitForSignal(Promise<> promise, Cancellation* cancellation, int64_t timeout_us = 0);

}  // namespace kintsugi::coordinator
