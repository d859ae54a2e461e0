#pragma once

#include <utility>

#include "coordinator/execution/cancellation.h"
#include "io/future.h"
#include "io/task.h"

namespace kintsugi::coordinator {

// Destroys `task` as soon as `cancellation`, which may be null, is cancelled.
inline Task<Status> RunUntilCancelled(EventLoop& loop, Task<Status> task,
                                      Cancellation* cancellation) {
  const Promise<Status> result(loop);
  const Promise<> finished(loop);
  TaskScope scope;
  scope.Spawn(ForwardResult(ForwardResult(std::move(task), result), finished));
  CO_RETURN_IF_ERROR(co_await WaitForSignal(finished, cancellation));
  const Future<Status> future = result.GetFuture();
  co_return co_await future;
}

}  // namespace kintsugi::coordinator
