#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

namespace kintsugi::coordinator {

// Returns which of `loop_count` loops serves the client that connected as number `client_number`.
// Consecutive numbers are spread evenly, and a higher count moves clients only to the added loops.
size_t AssignLoop(uint64_t client_number, size_t loop_count);

// Decides how many of a coordinator's SQL loops serve established sessions. Fewer loops send larger
// batches to each worker, so more are used only while those are saturated. Thread-safe. See
// journal/session-migration.md.
class LoopBalancer {
 public:
  static constexpr int64_t kReportIntervalUs = 25'000;

  explicit LoopBalancer(size_t loop_count);

  // The active loops are those with the lowest indexes.
  size_t active_loop_count() const { return active_loop_count_.load(std::memory_order_relaxed); }
  // `utilization` is the fraction of time for which the loop has worked since its last report. A
  // loop that does not report counts as idle.
  void ReportUtilization(size_t loop_index, double utilization, int64_t now_us);

 private:
  struct Report {
    double utilization = 0;
    int64_t time_us = 0;
  };

  double ComputeMeanUtilization(int64_t now_us) const;
  void SetActiveLoopCount(size_t count, int64_t now_us);

  std::atomic<size_t> active_loop_count_ = 1;
  std::mutex mutex_;
  std::vector<Report> reports_;  // By loop index.
  int64_t change_time_us_ = 0;
  bool was_last_change_a_reduction_ = false;
  int64_t last_unsaturated_time_us_ = 0;
  int64_t last_loaded_time_us_ = 0;
  int64_t reduction_delay_us_;
};

}  // namespace kintsugi::coordinator
