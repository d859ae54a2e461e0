#include "common/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>
#include <chrono>
#include <mutex>
#include <set>
#include <thread>

#include "common/queued_log_sink.h"

namespace kintsugi {
namespace {

constexpr std::array<std::string_view, 5> kLevelNames = {"debug", "info", "warning", "error",
                                                         "off"};

constexpr std::chrono::seconds kWarningRepeatInterval(10);
constexpr size_t kMaxRecentWarningCount = 4096;

std::atomic<LogLevel> minimum_level = LogLevel::kWarning;

struct LogState {
  LogState() { SetSink(std::make_shared<spdlog::sinks::stderr_sink_mt>()); }
  void SetSink(spdlog::sink_ptr sink) {
    logger.sinks() = {std::move(sink)};
    logger.set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ %v", spdlog::pattern_time_type::utc);
  }
  spdlog::logger logger{"kintsugi"};
  std::string context;
  std::mutex mutex;  // Guards the fields below.
  std::set<std::string> recent_warnings;
  std::chrono::steady_clock::time_point cleared_at;
};

LogState& GetLogState() {
  static auto* state = new LogState;  // Never destroyed: threads may log during exit.
  return *state;
}

// A reconnect loop gives the same warning many times a second.
bool IsRepeatedWarning(LogState& state, const std::string& line) {
  const std::lock_guard lock(state.mutex);
  const auto now = std::chrono::steady_clock::now();
  if (now - state.cleared_at >= kWarningRepeatInterval ||
      state.recent_warnings.size() >= kMaxRecentWarningCount) {
    state.recent_warnings.clear();
    state.cleared_at = now;
  }
  return !state.recent_warnings.insert(line).second;
}

std::string QuoteValue(std::string_view value) {
  bool is_plain = !value.empty();
  for (char c : value) is_plain = is_plain && c > ' ' && c != '"' && c != '=' && c != '\\';
  return is_plain ? std::string(value) : fmt::format("{:?}", value);
}

}  // namespace

void SetLogLevel(LogLevel level) { minimum_level.store(level, std::memory_order_relaxed); }

bool IsLogLevelEnabled(LogLevel level) {
  return level >= minimum_level.load(std::memory_order_relaxed);
}

bool ParseLogLevel(std::string_view name, LogLevel& level) {
  for (size_t i = 0; i < kLevelNames.size(); ++i) {
    if (kLevelNames[i] != name) continue;
    level = static_cast<LogLevel>(i);
    return true;
  }
  return false;
}

void SetLogContext(std::string context) { GetLogState().context = std::move(context); }

void StartLogThread() {
  auto sink = std::make_shared<QueuedLogSink>();
  GetLogState().SetSink(sink);
  std::thread([sink] { sink->RunWriter(); }).detach();
}

void FlushLog() { GetLogState().logger.flush(); }

void WriteLogLine(LogLevel level, std::string_view message, fmt::format_args keys_and_values,
                  int argument_count) {
  LogState& state = GetLogState();
  std::string line =
      fmt::format("level={} {}{}message={}", kLevelNames[static_cast<int>(level)], state.context,
                  state.context.empty() ? "" : " ", QuoteValue(message));
  auto format_argument = [&](int index) {
    return fmt::vformat(fmt::format("{{{}}}", index), keys_and_values);
  };
  for (int i = 0; i < argument_count; i += 2) {
    line += fmt::format(" {}={}", format_argument(i), QuoteValue(format_argument(i + 1)));
  }
  if (level == LogLevel::kWarning && IsRepeatedWarning(state, line)) return;
  state.logger.log(spdlog::level::info, spdlog::string_view_t(line));
}

}  // namespace kintsugi
