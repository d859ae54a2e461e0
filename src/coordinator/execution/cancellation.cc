#include "coordinator/execution/cancellation.h"

#include <algorithm>
#include <utility>

namespace kintsugi::coordinator {
namespace {

// Sets a promise on cancellation, for as long as it exists.
class PromiseObserver final : public Cancellation::Observer {
 public:
  PromiseObserver(Promise<> promise, Cancellation* cancellation)
      : promise_(std::move(promise)), cancellation_(cancellation) {
    if (cancellation_ != nullptr) cancellation_->AddObserver(this);
  }
  ~PromiseObserver() {
    if (cancellation_ != nullptr) cancellation_->RemoveObserver(this);
  }

  void OnCancelled(const Status& /*reason*/) override { promise_.Set(); }

 private:
  Promise<> promise_;
  Cancellation* cancellation_;
};

}  // namespace

void Cancellation::Cancel(Status reason) {
  if (is_cancelled()) return;
  reason_ = std::move(reason);
  while (!observers_.empty()) {
    Observer* observer = observers_.back();
    observers_.pop_back();
    observer->OnCancelled(reason_);
  }
}

void Cancellation::RemoveObserver(Observer* observer) {
  const auto position = std::find(observers_.begin(), observers_.end(), observer);
  if (position != observers_.end()) observers_.erase(position);
}

Task<Status> WaitForSignal(Promise<> promise, Cancellation* cancellation, int64_t timeout_us) {
  CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
  const PromiseObserver observer(promise, cancellation);
  const Future<> future = promise.GetFuture();
  if (timeout_us > 0) {
    co_await future.WaitFor(timeout_us);
  } else {
    co_await future;
  }
  co_return GetCancellationStatus(cancellation);
}

}  // namespace kintsugi::coordinator
