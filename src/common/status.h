#pragma once

#include <fmt/core.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "common/check.h"
#include "common/sqlstate.h"

namespace kintsugi {

// The fields of a PostgreSQL ErrorResponse.
struct Error {
  std::string sqlstate;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;
  std::string table_name;
  std::string column_name;
  std::string constraint_name;
  int position = 0;  // 1-based character offset in the statement, or 0.
};

// Success or an Error. Copies share the immutable Error.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error) : error_(std::make_shared<const Error>(std::move(error))) {}

  bool ok() const { return error_ == nullptr; }
  bool HasCode(std::string_view code) const { return !ok() && error_->sqlstate == code; }
  // Requires !ok().
  const Error& error() const { return *error_; }
  std::string ToString() const { return ok() ? "OK" : error_->sqlstate + ": " + error_->message; }

 private:
  std::shared_ptr<const Error> error_;
};

template <typename... Arguments>
Status MakeError(std::string_view code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return Error{.sqlstate = std::string(code),
               .message = fmt::format(format, std::forward<Arguments>(arguments)...)};
}

inline Status MakeLockTimeoutError() {
  return MakeError(sqlstate::kLockNotAvailable, "canceling statement due to lock timeout");
}

// A value or a failed Status.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(Status status) : status_(std::move(status)) { KINTSUGI_CHECK(!status_.ok()); }
  Result(Error error) : status_(std::move(error)) {}
  template <typename U = T, typename = std::enable_if_t<std::is_convertible_v<U&&, T> &&
                                                        !std::is_same_v<std::decay_t<U>, Result>>>
  Result(U&& value) : value_(std::in_place, std::forward<U>(value)) {}

  bool ok() const { return status_.ok(); }
  const Status& status() const { return status_; }

  // These require ok().
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T&& operator*() && { return *std::move(value_); }
  T* operator->() { return &*value_; }
  const T* operator->() const { return &*value_; }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace kintsugi

#define KINTSUGI_CONCATENATE_TOKENS(a, b) a##b
#define KINTSUGI_CONCATENATE(a, b) KINTSUGI_CONCATENATE_TOKENS(a, b)
#define KINTSUGI_PROPAGATE(keyword, ...)                    \
  do {                                                      \
    ::kintsugi::Status propagated_status = (__VA_ARGS__);   \
    if (!propagated_status.ok()) keyword propagated_status; \
  } while (false)
// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define KINTSUGI_ASSIGN(keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                        \
  if (!result.ok()) keyword result.status();          \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Return a failed Status to the caller. The CO_ forms are for coroutines.
#define RETURN_IF_ERROR(...) KINTSUGI_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) KINTSUGI_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  KINTSUGI_ASSIGN(return, KINTSUGI_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  KINTSUGI_ASSIGN(co_return, KINTSUGI_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
