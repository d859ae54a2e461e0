#pragma once

#include <utility>

#include "common/status.h"

// Inside src/types, data errors unwind as Failure, so that nested conversions read as expressions.
// Every public entry point and SQLite callback converts them with CatchFailure.
namespace kintsugi::types {

struct Failure {
  Status status;
};

[[noreturn]] void ThrowFailure(std::string_view code, std::string message, std::string detail = {});

template <typename... Arguments>
[[noreturn]] void Fail(std::string_view code, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
  ThrowFailure(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

[[noreturn]] void FailUnsupported(std::string_view construct);
[[noreturn]] void FailInvalidInput(std::string_view type_name, std::string_view input);
// `subject` is a type's name, as in "integer out of range".
[[noreturn]] void FailOutOfRange(std::string_view subject);
[[noreturn]] void FailDivisionByZero();

// The largest value that a function builds, and the most that an aggregate buffers per group.
inline constexpr size_t kMaxValueBytes = size_t{256} << 20;
// Fails with 54000 if `size_bytes` exceeds kMaxValueBytes.
void CheckValueSize(size_t size_bytes);

inline void ThrowIfError(const Status& status) {
  if (!status.ok()) throw Failure{status};
}

template <typename T>
T GetOrThrow(Result<T> result) {
  ThrowIfError(result.status());
  return *std::move(result);
}

// Returns the Status of a void `body`, or the Result of any other.
template <typename Body>
auto CatchFailure(Body&& body) {
  using Returned = decltype(body());
  using Outcome = std::conditional_t<std::is_void_v<Returned>, Status, Result<Returned>>;
  try {
    if constexpr (std::is_void_v<Returned>) {
      body();
      return Outcome();
    } else {
      return Outcome(body());
    }
  } catch (const Failure& failure) {
    return Outcome(failure.status);
  }
}

}  // namespace kintsugi::types
