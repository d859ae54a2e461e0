#include "common/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace kintsugi {

void FailCheck(std::string_view condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace kintsugi
