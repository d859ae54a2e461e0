#include "worker/load_monitor.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kSampleIntervalUs = 10 * kMicrosecondsPerMillisecond;
// Traffic is this many events within this time. A repair syncs the log a few times itself.
constexpr uint64_t kMinActivityCount = 20;
constexpr int64_t kActivityIntervalUs = 500 * kMicrosecondsPerMillisecond;
// Reading the disk's counters takes up to 0.1 ms.
constexpr uint64_t kSamplesPerDiskSample = 3;
constexpr int64_t kSmoothedSampleCount = 64;
// A pause of the whole machine says little about its load.
constexpr int64_t kMaxReportedDelayUs = 20 * kMicrosecondsPerMillisecond;

}  // namespace

LoadMonitor::LoadMonitor(EventLoop& loop, FileSystem& file_system, std::string data_directory,
                         ResourceBudget& budget)
    : loop_(loop),
      file_system_(file_system),
      data_directory_(std::move(data_directory)),
      budget_(budget),
      loop_delay_us_(loop.metrics().AddGauge(
          "kintsugi_scheduler_loop_delay_us",
          "Recent mean time for which an event waited for the worker's event loop.")),
      operation_limit_(loop.metrics().AddGauge(
          "kintsugi_scheduler_disk_operations_per_second",
          "Rate of all disk operations above which background work waits.")),
      byte_limit_(loop.metrics().AddGauge(
          "kintsugi_scheduler_disk_bytes_per_second",
          "Rate of all disk reads and writes above which background work waits.")),
      thread_limit_percent_(loop.metrics().AddGauge(
          "kintsugi_scheduler_thread_percent",
          "Time that background work may run under traffic, in percent of one thread.")),
      busy_session_percent_(
          loop.metrics().AddGauge("kintsugi_scheduler_busy_session_percent",
                                  "Share of the coordinators' sessions that wait for workers.")),
      timer_(loop) {}

void LoadMonitor::NoteActivity(uint64_t activity_count) {
  if (activity_count < activity_count_ + kMinActivityCount) return;
  activity_count_ = activity_count;
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const bool is_traffic = now_us - std::exchange(activity_time_us_, now_us) < kActivityIntervalUs;
  if (!is_traffic || std::exchange(is_sampling_, true)) return;
  disk_counters_ = file_system_.ReadDiskCounters(data_directory_);
  ScheduleSample();
}

int64_t LoadMonitor::TakeMeanDelayUs() {
  const uint64_t count = sample_count_ - std::exchange(reported_sample_count_, sample_count_);
  const int64_t sum_us = std::exchange(unreported_delay_us_, 0) +
                         budget_.TakeDiskStallUs() / kSampleIntervalUs * kMaxReportedDelayUs;
  return count == 0 ? 0 : sum_us / static_cast<int64_t>(count);
}

void LoadMonitor::ScheduleSample() {
  next_sample_time_us_ = loop_.GetMonotonicTimeUs() + kSampleIntervalUs;
  timer_.Start(kSampleIntervalUs, [this] { TakeSample(next_sample_time_us_); });
}

void LoadMonitor::TakeSample(int64_t due_time_us) {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const int64_t delay_us = std::max<int64_t>(now_us - due_time_us, 0);
  unreported_delay_us_ += std::min(delay_us, kMaxReportedDelayUs);
  const DiskCounters previous = disk_counters_;
  if (++sample_count_ % kSamplesPerDiskSample == 0) {
    disk_counters_ = file_system_.ReadDiskCounters(data_directory_);
  }
  DiskCost device_cost;
  if (previous.operation_count != 0 && disk_counters_.operation_count > previous.operation_count) {
    device_cost = {disk_counters_.operation_count - previous.operation_count,
                   disk_counters_.size_bytes - previous.size_bytes};
  }
  if (batch_count_ != 0) {
    const uint64_t percent = std::exchange(busy_percent_sum_, 0) / std::exchange(batch_count_, 0);
    busy_session_percent_.Set(static_cast<int64_t>(percent));
    budget_.RecordSessionOccupancy(static_cast<double>(percent) / 100);
  }
  budget_.RecordSample(now_us, delay_us, device_cost);

  const ResourceBudget::Limits limits = budget_.GetLimits();
  loop_delay_us_.Add((delay_us - loop_delay_us_.value()) / kSmoothedSampleCount);
  operation_limit_.Set(static_cast<int64_t>(limits.disk_operations_per_second));
  byte_limit_.Set(static_cast<int64_t>(limits.disk_bytes_per_second));
  thread_limit_percent_.Set(static_cast<int64_t>(100 * limits.background_thread_count));
  is_sampling_ = due_time_us - activity_time_us_ < kActivityIntervalUs;
  if (is_sampling_) ScheduleSample();
}

}  // namespace kintsugi::worker
