#include "coordinator/expiry/restore_detector.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "coordinator/session/session_directory.h"

namespace kintsugi::coordinator {
namespace {

// Each request visits every session of the cluster, so a pause follows it. A worker's shards wait
// for that in turn, so it is proportional to the request's duration.
constexpr int64_t kPauseFactor = 2;
constexpr int64_t kMaxPauseUs = 100 * kMicrosecondsPerMillisecond;

bool MayHaveRestore(const SessionDirectory::Answer& answer) {
  return !answer.status.ok() || answer.response.has_restore();
}

}  // namespace

Task<bool> RestoreDetector::MayBeRestoring() {
  const Future<bool> future = waiters_.emplace_back(context_.loop()).GetFuture();
  if (!std::exchange(is_answering_, true)) tasks_.Spawn(AnswerWaiters());
  co_return co_await future;
}

Task<> RestoreDetector::AnswerWaiters() {
  while (!waiters_.empty()) {
    const std::vector<Promise<bool>> waiters = std::exchange(waiters_, {});
    rpc::SessionRequest request;
    request.set_action(rpc::SessionRequest::FIND_RESTORE);
    const int64_t start_time_us = context_.loop().GetMonotonicTimeUs();
    const auto answers =
        co_await context_.session_directory().SendRequest(context_, std::move(request), nullptr);
    const auto found = std::ranges::find_if(*answers, MayHaveRestore);
    const bool is_restoring = found != answers->end();
    if (!std::exchange(was_restoring_, is_restoring) && is_restoring) {
      LOG_INFO("rows of referenced tables do not expire while a dump may be loading", "coordinator",
               found->coordinator_name, "has_answered", found->status.ok());
    }
    for (const Promise<bool>& waiter : waiters) waiter.Set(is_restoring);
    const int64_t duration_us = context_.loop().GetMonotonicTimeUs() - start_time_us;
    co_await Sleep(context_.loop(), std::min(kPauseFactor * duration_us, kMaxPauseUs));
  }
  is_answering_ = false;
}

}  // namespace kintsugi::coordinator
