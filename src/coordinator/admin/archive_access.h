#pragma once

#include <string>
#include <type_traits>
#include <utility>

#include "coordinator/admin/support.h"
#include "io/future.h"

// What the functions of backups and restores share.
namespace kintsugi::coordinator::admin {

inline Result<std::string> ParseDirectory(const types::Value& argument) {
  std::string_view directory = argument.bytes();
  while (directory.ends_with('/')) directory.remove_suffix(1);
  if (directory.starts_with('/')) return std::string(directory);
  return MakeError(sqlstate::kInvalidParameterValue,
                   "directory must be an absolute path below /, and is \"{}\"", argument.bytes());
}

// Runs blocking `work` in the background. If the directory hangs, a cancellation still ends the
// wait.
template <typename Work>
Task<std::invoke_result_t<Work&>> AccessArchive(AdminCall& call, Work work) {
  constexpr int64_t kCancellationPollIntervalUs = 50 * kMicrosecondsPerMillisecond;
  const auto future = RunInBackground(call.context.loop(), Lane::kArchive, std::move(work));
  while (true) {
    auto result = co_await future.WaitFor(kCancellationPollIntervalUs);
    if (result) co_return *std::move(result);
    CO_RETURN_IF_ERROR(GetCancellationStatus(call.cancellation));
  }
}

}  // namespace kintsugi::coordinator::admin
