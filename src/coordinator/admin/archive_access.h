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

// If the directory hangs, a cancellation still ends the wait. Value is a Status or a Result.
template <typename Value>
Task<Value> WaitForArchiveJob(AdminCall& call, Future<Value> future) {
  constexpr int64_t kCancellationPollIntervalUs = 50 * kMicrosecondsPerMillisecond;
  while (true) {
    std::optional<Value> value = co_await future.WaitFor(kCancellationPollIntervalUs);
    if (value) co_return *std::move(value);
    CO_RETURN_IF_ERROR(GetCancellationStatus(call.cancellation));
  }
}

// Runs blocking `work`, which returns a Result, in the background.
template <typename Work>
Task<std::invoke_result_t<Work&>> AccessArchive(AdminCall& call, Work work) {
  return WaitForArchiveJob(call,
                           RunInBackground(call.context.loop(), Lane::kArchive, std::move(work)));
}

}  // namespace kintsugi::coordinator::admin
