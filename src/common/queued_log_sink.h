#pragma once

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <chrono>
#include <condition_variable>
#include <cstdio>
#include <mutex>
#include <string>
#include <utility>

namespace kintsugi {

// Hands lines to a thread that writes them to standard error. Unlike spdlog's asynchronous logger,
// it allocates nothing while idle, and its flush has a timeout.
class QueuedLogSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  [[noreturn]] void RunWriter() {
    std::unique_lock lock(queue_mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !queue_.empty(); });
      std::string text = std::exchange(queue_, {});
      if (dropped_count_ > 0) {
        text += fmt::format("level=warning message=\"log lines were dropped\" line_count={}\n",
                            std::exchange(dropped_count_, 0));
      }
      is_writing_ = true;
      lock.unlock();
      std::fwrite(text.data(), 1, text.size(), stderr);
      lock.lock();
      is_writing_ = false;
      changed_.notify_all();
    }
  }

 private:
  static constexpr size_t kMaxQueueBytes = 8 << 20;
  static constexpr std::chrono::seconds kFlushTimeout{1};

  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::lock_guard lock(queue_mutex_);
    if (queue_.size() >= kMaxQueueBytes) {
      ++dropped_count_;
      return;
    }
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    queue_.append(line.data(), line.size());
    changed_.notify_all();
  }

  void flush_() override {
    std::unique_lock lock(queue_mutex_);
    changed_.wait_for(lock, kFlushTimeout, [this] { return queue_.empty() && !is_writing_; });
  }

  std::mutex queue_mutex_;  // Guards the fields below, and the formatter.
  std::condition_variable changed_;
  std::string queue_;
  size_t dropped_count_ = 0;
  bool is_writing_ = false;
};

}  // namespace kintsugi
