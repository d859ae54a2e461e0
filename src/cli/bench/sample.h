#pragma once

#include <cstdint>

namespace kintsugi::cli {

// A request that takes longer counts as disrupted.
constexpr int64_t kSlowLatencyUs = 100000;

// One finished request.
struct Sample {
  int64_t GetEndTimeUs() const { return scheduled_time_us + latency_us; }

  int64_t scheduled_time_us;  // From the start of the measurement; negative in the warm-up.
  uint32_t latency_us;        // From scheduled_time_us to the end of the last attempt.
  uint32_t shard_index : 29;
  bool is_write : 1;
  bool is_failed : 1;
  bool was_retried : 1;
};

}  // namespace kintsugi::cli
