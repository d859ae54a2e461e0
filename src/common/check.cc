#include "common/check.h"

#include <cstdlib>

#include "common/log.h"

namespace kintsugi {

void FailCheck(std::string_view condition, const char* file, int line) {
  WriteLog(LogLevel::kError, fmt::format("{}:{}: check failed: {}", file, line, condition));
  FlushLog();
  std::abort();
}

}  // namespace kintsugi
