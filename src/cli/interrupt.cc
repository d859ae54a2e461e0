#include "cli/interrupt.h"

#include <atomic>
#include <csignal>

namespace kintsugi::cli {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

void CatchInterrupts() {
  struct sigaction action {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    sigaction(signal_number, &action, nullptr);
  }
}

bool IsInterrupted() { return is_interrupted; }

}  // namespace kintsugi::cli
