#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <utility>

namespace kintsugi {

// A move-only std::function. Captures of up to two pointers need no allocation.
template <typename Signature>
using Function = absl::AnyInvocable<Signature>;
using Callback = Function<void()>;

// A member that disarms an object's outstanding callbacks when the object is destroyed:
//   loop.Defer(lifetime_.Guard([this] { Flush(); }));
// Guarded callbacks must run on the thread that destroys the object.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <typename F>
  auto Guard(F function) const {
    return [token = GetToken(), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }
  // The token expires on destruction and on Reset().
  std::weak_ptr<void> GetToken() const { return token_; }
  void Reset() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

}  // namespace kintsugi
