#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <memory>
#include <type_traits>
#include <utility>

#include "common/work_meter.h"
#include "io/future.h"

namespace kintsugi {

// Runs `work` on Lane::kLong. Destroying the task cancels the work's WorkMeter. `work` outlives the
// task, so it must own all that it touches.
template <typename Work>
Task<std::invoke_result_t<Work&>> RunLongWork(EventLoop& loop, Work work) {
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancel = [&is_cancelled] { *is_cancelled = true; };
  auto job = [is_cancelled, work = std::move(work)]() mutable {
    WorkMeter meter(/*budget=*/0, is_cancelled.get());
    meter.Attach();
    return work();
  };
  const auto outcome = RunInBackground(loop, Lane::kLong, std::move(job));
  co_return co_await outcome;
}

}  // namespace kintsugi
