#pragma once

#include <cstdint>

namespace kintsugi::coordinator {

// Chooses the least time between one SQL loop's packets to a worker. It is a share of the mean
// latency of the loop's calls, so batches grow with the network's round trip and with any queue on
// the way. See journal/send-pacing.md.
class SendIntervalPolicy {
 public:
  void set_max_interval_us(int64_t interval_us) { max_interval_us_ = interval_us; }

  void RecordFinishedCall(int64_t latency_us);
  // Call it once in each loop iteration that sends requests.
  void RecordIteration(int64_t now_us);

  // Zero while few calls are concurrent.
  int64_t interval_us() const { return interval_us_; }
  // Whether the iterations are short compared with the wait for workers. Such a loop takes more
  // load in larger batches, however busy it is.
  bool has_short_iterations() const { return has_short_iterations_; }

 private:
  int64_t max_interval_us_ = 0;
  int64_t interval_us_ = 0;
  bool has_short_iterations_ = false;

  int64_t window_start_time_us_ = 0;
  int64_t window_iteration_count_ = 0;
  int64_t window_call_count_ = 0;
  int64_t window_latency_sum_us_ = 0;
};

}  // namespace kintsugi::coordinator
