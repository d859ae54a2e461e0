#pragma once

#include <array>
#include <optional>

#include "io/task.h"
#include "replication/host.h"
#include "rpc/control.pb.h"

namespace kintsugi::backup {

// A worker's evidence of how its wall clock and commit times differ from the primary's clock.
class ClockReporter {
 public:
  // `host` outlives it.
  explicit ClockReporter(replication::Host& host);

  void HandleUpdate(const rpc::PrimaryMessage& update);
  void FillReport(rpc::BackupReport& report);

 private:
  // The maxima between two reports.
  struct Extremes {
    int64_t offset_us = INT64_MIN;  // Of the clock or the commit time, from the monotonic clock.
    int64_t lag_us = 0;
  };

  void TakeSample();
  Task<> RunSampling();

  replication::Host& host_;
  // Newest first. Each is in three reports, because a coordinator's points may skip one.
  std::array<Extremes, 3> recent_extremes_;
  // A lower bound of the primary's wall clock minus this worker's monotonic clock.
  std::optional<int64_t> primary_offset_us_;
  uint64_t first_reported_index_ = 0;
  TaskScope tasks_;
};

}  // namespace kintsugi::backup
