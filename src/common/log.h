#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

// Structured logs on standard error, one line of key=value pairs per event. Thread-safe.
//   LOG_INFO("placement deactivated", "shard_id", shard_id, "reason", status.ToString());
// Values are anything that fmt formats. They are evaluated only if the level is enabled.
#define LOG_DEBUG(...) KINTSUGI_LOG(::kintsugi::LogLevel::kDebug, __VA_ARGS__)
#define LOG_INFO(...) KINTSUGI_LOG(::kintsugi::LogLevel::kInfo, __VA_ARGS__)
#define LOG_WARNING(...) KINTSUGI_LOG(::kintsugi::LogLevel::kWarning, __VA_ARGS__)
#define LOG_ERROR(...) KINTSUGI_LOG(::kintsugi::LogLevel::kError, __VA_ARGS__)
#define KINTSUGI_LOG(level, ...) \
  (::kintsugi::IsLogLevelEnabled(level) ? ::kintsugi::WriteLog(level, __VA_ARGS__) : void())

namespace kintsugi {

enum class LogLevel { kDebug, kInfo, kWarning, kError, kOff };

// The level is process-wide, and kWarning until it is set.
void SetLogLevel(LogLevel level);
bool IsLogLevelEnabled(LogLevel level);
// Returns false unless `name` is debug, info, warning, error or off.
bool ParseLogLevel(std::string_view name, LogLevel& level);
// Sets key=value text that starts every line, such as the node's name. Not thread-safe.
void SetLogContext(std::string context);

// From now on a thread writes the lines, so that a blocked standard error stalls nothing. Lines
// are dropped while 8 MiB are waiting. Not thread-safe.
void StartLogThread();
// Waits up to a second for that thread to write the queued lines. Call it before exiting.
void FlushLog();

void WriteLogLine(LogLevel level, std::string_view message, fmt::format_args keys_and_values,
                  int argument_count);

template <typename... Arguments>
void WriteLog(LogLevel level, std::string_view message, const Arguments&... keys_and_values) {
  static_assert(sizeof...(Arguments) % 2 == 0, "a message is followed by key, value pairs");
  WriteLogLine(level, message, fmt::make_format_args(keys_and_values...), sizeof...(Arguments));
}

}  // namespace kintsugi
