#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "common/work_meter.h"
#include "coordinator/execution/cancellation.h"
#include "io/future.h"

namespace kintsugi::coordinator {

// Runs `work`, which returns a Status or Result, on Lane::kLong. The work's WorkMeter is cancelled
// with `cancellation`, which may be null, or when the task is destroyed. `work` outlives the task,
// so it must own all that it touches.
template <typename Work, typename Outcome = std::invoke_result_t<Work&>>
Task<Outcome> RunLongWork(EventLoop& loop, Cancellation* cancellation, Work work) {
  struct State {
    std::atomic<bool> is_cancelled = false;
    std::optional<Outcome> outcome;
  };
  const auto state = std::make_shared<State>();
  const absl::Cleanup cancel = [&state] { state->is_cancelled = true; };
  const Promise<> finished(loop);
  Callback job = [state, work = std::move(work)]() mutable {
    WorkMeter meter(/*budget=*/0, &state->is_cancelled);
    meter.Attach();
    state->outcome.emplace(work());
  };
  loop.RunInBackground(Lane::kLong, std::move(job), [finished] { finished.Set(); });
  CO_RETURN_IF_ERROR(co_await WaitForSignal(finished, cancellation));
  co_return *std::move(state->outcome);
}

}  // namespace kintsugi::coordinator
