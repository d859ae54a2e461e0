#include "io/thread_stacks.h"

#include <pthread.h>

#include <csignal>
#include <memory>
#include <system_error>
#include <thread>

#include "common/check.h"

namespace kintsugi {
namespace {

constexpr size_t kThreadStackBytes = 8 << 20;
constexpr size_t kSignalStackBytes = 128 << 10;

class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = bytes_.get(), .ss_flags = 0, .ss_size = kSignalStackBytes};
    KINTSUGI_CHECK(sigaltstack(&stack, &previous_stack_) == 0);
  }
  ~SignalStack() { sigaltstack(&previous_stack_, nullptr); }

 private:
  const std::unique_ptr<char[]> bytes_ = std::make_unique_for_overwrite<char[]>(kSignalStackBytes);
  stack_t previous_stack_{};
};

}  // namespace

Status StartDetachedThread(Callback body) {
  try {
    std::thread(std::move(body)).detach();
    return {};
  } catch (const std::system_error& error) {
    return MakeError(sqlstate::kInsufficientResources, "could not start a thread: {}",
                     error.what());
  }
}

void SetThreadStackSize() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  KINTSUGI_CHECK(pthread_attr_setstacksize(&attributes, kThreadStackBytes) == 0);
  KINTSUGI_CHECK(pthread_setattr_default_np(&attributes) == 0);
  pthread_attr_destroy(&attributes);
}

void InstallSignalStack() { thread_local const SignalStack stack; }

}  // namespace kintsugi
