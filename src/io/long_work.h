#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "common/work_meter.h"
#include "io/future.h"
#include "io/long_job_group.h"

namespace kintsugi {

// Runs `work` on those threads of Lane::kLong that no report uses. Destroying the task cancels the
// work's WorkMeter. `work` outlives the task, so it must own all that it touches.
template <typename Work>
Task<std::invoke_result_t<Work&>> RunLongWork(EventLoop& loop, Work work) {
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancel = [&is_cancelled] { *is_cancelled = true; };
  using Value = std::invoke_result_t<Work&>;
  const auto result = std::make_shared<std::optional<Value>>();
  auto job = [is_cancelled, result, work = std::move(work)]() mutable {
    WorkMeter meter(/*budget=*/0, is_cancelled.get());
    meter.Attach();
    result->emplace(work());
  };
  const Promise<Value> promise(loop);
  const auto statement_id = reinterpret_cast<uintptr_t>(is_cancelled.get());
  loop.RunLongJob(long_job_group::MakeStatementId(statement_id, /*serves_write=*/true),
                  std::move(job), [promise, result] { promise.Set(std::move(**result)); });
  const auto outcome = promise.GetFuture();
  co_return co_await outcome;
}

}  // namespace kintsugi
