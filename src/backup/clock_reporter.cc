#include "backup/clock_reporter.h"

#include <algorithm>

#include "io/future.h"
#include "replication/snapshot_registry.h"

namespace kintsugi::backup {
namespace {

constexpr int64_t kSampleIntervalUs = 20 * kMicrosecondsPerMillisecond;

}  // namespace

ClockReporter::ClockReporter(replication::Host& host) : host_(host) { tasks_.Spawn(RunSampling()); }

void ClockReporter::HandleUpdate(const rpc::PrimaryMessage& update) {
  // Reports on the previous connection may be lost.
  if (update.is_complete() || update.is_resumed() || first_reported_index_ == 0) {
    first_reported_index_ = update.metadata_index();
  }
  if (update.metadata_time_us() == 0) return;
  primary_offset_us_ = update.metadata_time_us() - host_.loop().GetMonotonicTimeUs();
  TakeSample();
}

void ClockReporter::FillReport(rpc::BackupReport& report) {
  TakeSample();
  report.set_commit_time_us(std::ranges::max(recent_extremes_, {}, &Extremes::offset_us).offset_us +
                            host_.loop().GetMonotonicTimeUs());
  report.set_clock_lag_us(std::ranges::max(recent_extremes_, {}, &Extremes::lag_us).lag_us);
  report.set_first_reported_index(first_reported_index_);
  std::shift_right(recent_extremes_.begin(), recent_extremes_.end(), 1);
  recent_extremes_.front() = {};
}

// The clocks are read in an order in which a pause of the process yields no difference.
void ClockReporter::TakeSample() {
  const int64_t time_us =
      std::max(host_.snapshots().commit_time_us(), host_.loop().GetWallTimeUs());
  int64_t& offset_us = recent_extremes_.front().offset_us;
  offset_us = std::max(offset_us, time_us - host_.loop().GetMonotonicTimeUs());
  if (!primary_offset_us_) return;
  const int64_t min_primary_time_us = *primary_offset_us_ + host_.loop().GetMonotonicTimeUs();
  int64_t& lag_us = recent_extremes_.front().lag_us;
  lag_us = std::max(lag_us, min_primary_time_us - host_.loop().GetWallTimeUs());
}

// Real time catches up with a commit time that is ahead, perhaps before the next report.
Task<> ClockReporter::RunSampling() {
  while (true) {
    co_await Sleep(host_.loop(), kSampleIntervalUs);
    TakeSample();
  }
}

}  // namespace kintsugi::backup
