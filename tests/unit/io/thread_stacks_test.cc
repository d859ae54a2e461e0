#include <absl/debugging/failure_signal_handler.h>
#include <gtest/gtest.h>

#include "io/background_pool.h"

namespace kintsugi {
namespace {

[[gnu::noinline]] int Recurse(int depth) {
  volatile char frame[256] = {};
  frame[0] = static_cast<char>(depth == 0 ? 0 : Recurse(depth - 1));
  return frame[0];
}

void OverflowBackgroundStack() {
  absl::InstallFailureSignalHandler({});
  BackgroundPool(1).Submit(Lane::kGeneral, [] { Recurse(1 << 30); });
}

TEST(ThreadStacksDeathTest, StackOverflowIsReported) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(OverflowBackgroundStack(), "SIGSEGV|stack-overflow");
}

}  // namespace
}  // namespace kintsugi
