#pragma once

#include <memory>
#include <type_traits>
#include <utility>

#include "common/log.h"
#include "common/status.h"
#include "io/future.h"

namespace kintsugi::backup {

inline constexpr int64_t kHungDirectoryTimeoutSeconds = 5;

// Replaces `current`, and logs the first of a series of errors with one code.
inline void SetArchiveStatus(Status status, Status& current) {
  if (!status.ok() && !current.HasCode(status.error().sqlstate)) {
    LOG_ERROR("cannot write the backup", "error", status.ToString());
  }
  current = std::move(status);
}

// Drops a reference to an object that has a file of the archive open, since closing it can block.
inline void ReleaseInBackground(EventLoop& loop, std::shared_ptr<void> object) {
  loop.RunInBackground(
      Lane::kArchive, [object = std::move(object)]() mutable { object = nullptr; }, [] {});
}

// Runs `work` on Lane::kArchive and waits for it, however long it takes. `status` reports a
// directory that hangs.
template <typename Work>
Task<std::invoke_result_t<Work&>> RunArchiveJob(EventLoop& loop, Work work, Status& status) {
  const auto future = RunInBackground(loop, Lane::kArchive, std::move(work));
  Timer timer(loop);
  timer.Start(kHungDirectoryTimeoutSeconds * kMicrosecondsPerSecond, [&status] {
    SetArchiveStatus(MakeError(sqlstate::kIoError, "the backup directory has not answered for {} s",
                               kHungDirectoryTimeoutSeconds),
                     status);
  });
  co_return co_await future;
}

}  // namespace kintsugi::backup
