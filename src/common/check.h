#pragma once

#include <string_view>

namespace kintsugi {

// Prints the failed condition and aborts the process.
[[noreturn]] void FailCheck(std::string_view condition, const char* file, int line);

}  // namespace kintsugi

// Asserts an invariant in every build type. Never use it to validate input.
#define KINTSUGI_CHECK(condition)              \
  (__builtin_expect(!!(condition), 1) ? void() \
                                      : ::kintsugi::FailCheck(#condition, __FILE__, __LINE__))
