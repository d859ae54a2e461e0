#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <utility>

#include "io/future.h"
#include "io/task.h"
#include "types/value.h"

// Most of the time of a large copy goes to the page faults of its target, which need not hold an
// event loop.
namespace kintsugi::coordinator {

inline constexpr size_t kMinLargeBufferBytes = 4 << 20;

// Returns an empty string with that capacity, whose pages a background thread has touched.
inline Task<std::string> AllocateLargeBuffer(EventLoop& loop, size_t size_bytes) {
  const auto buffer = std::make_shared<std::string>();
  const Future<Status> future = RunInBackground(loop, Lane::kGeneral, [buffer, size_bytes] {
    buffer->resize(size_bytes);
    return Status();
  });
  std::ignore = co_await future;
  buffer->clear();
  co_return std::move(*buffer);
}

// Requires a text or a blob, whose bytes outlive the task.
inline Task<types::Value> CopyLargeValue(EventLoop& loop, types::ValueView value) {
  std::string bytes = co_await AllocateLargeBuffer(loop, value.bytes().size());
  bytes.append(value.bytes());
  co_return value.storage_class() == types::StorageClass::kText
      ? types::Value::Text(std::move(bytes))
      : types::Value::Blob(std::move(bytes));
}

}  // namespace kintsugi::coordinator
