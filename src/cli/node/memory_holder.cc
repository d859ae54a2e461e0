#include "cli/node/memory_holder.h"

#include <absl/base/config.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>

#include "common/log.h"

namespace kintsugi::cli {
namespace {

#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
constexpr bool kIsSupported = false;  // Their runtimes do not support clone() with CLONE_VM.
#else
constexpr bool kIsSupported = true;
#endif

// The holder shares its creator's thread-local storage, so it makes only raw system calls.
int WaitForEndOfPipe(void* argument) {
  const int read_descriptor = *static_cast<int*>(argument);
  syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  if (read_descriptor != STDIN_FILENO) syscall(SYS_dup3, read_descriptor, STDIN_FILENO, 0);
  if (syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) != 0) return 1;
  char byte = 0;
  syscall(SYS_read, STDIN_FILENO, &byte, 1);
  return 0;
}

}  // namespace

void StartMemoryHolder() {
  if (!kIsSupported) return;
  alignas(16) static std::array<char, 64 << 10> stack;
  static std::array<int, 2> pipe_descriptors;  // The write end closes when this process dies.
  // The holder inherits this mask, so it never runs a signal handler.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  if (pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0 ||
      clone(WaitForEndOfPipe, stack.end(), CLONE_VM | SIGCHLD, pipe_descriptors.data()) < 0) {
    LOG_WARNING("could not start the memory holder, so peers will notice a crash later", "error",
                std::generic_category().message(errno));
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace kintsugi::cli
