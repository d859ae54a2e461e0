#include "io/resource_budget.h"

#include <cmath>

namespace kintsugi {
namespace {

constexpr int64_t kWindowUs = 50'000;
constexpr int64_t kIdleTimeoutUs = 500'000;
// Limits and urgency may change meanwhile.
constexpr int64_t kMaxRetryDelayUs = 20'000;

// By WorkClass.
constexpr std::array<int64_t, kWorkClassCount> kToleratedDebtUs = {15'000, 5'000, 0, 0};
constexpr std::array<double, kWorkClassCount> kMinShares = {0.25, 0.1, 0.05, 0.02};
// However long slices take, the classes' shares of the CPU are shares of at least this.
constexpr double kMinSlicesPerSecond = 100;
// The range of the rate that a repair gets for blocks of at least kMinCopyBlockBytes, whatever the
// limits are. On a shared host, pauses look like a disk's quota and lengthen each slice, though a
// slower copy ends neither. The maximum is below the 125 MiB/s of a small cloud volume. The rate
// falls while requests are about to queue at the clients. See journal/resource-scheduler.md.
constexpr double kMinCopyByteRate = 32 << 20;
constexpr double kMaxCopyByteRate = 96 << 20;
constexpr double kCopySessionShare = 0.7;  // Of the idle sessions.
// Factors for one window.
constexpr double kCopyDecreaseFactor = 0.85;
constexpr double kCopyIncreaseFactor = 1.01;
constexpr int64_t kMinCopyBlockBytes = 512 << 10;
constexpr int64_t kMaxRepairLatenessUs = 20'000;
constexpr int64_t kSmoothedSliceCount = 8;

constexpr double kMinCheckpointDutyCycle = 0.05;
constexpr double kMaxCheckpointPauseUs = 200'000;

constexpr double kMinOperationRate = 100;
constexpr double kInitialOperationRate = 3000;
constexpr double kMinByteRate = 32 << 20;
constexpr double kInitialByteRate = 200 << 20;
// A loop's delay alone lowers the limit to the first, since it does not prove that clients suffer.
constexpr double kMinDelayedThreadCount = 0.7;
constexpr double kMinThreadCount = 0.05;
constexpr double kMinRepairThreadCount = 0.25;
constexpr double kInitialThreadCount = 1;

// A queue's latency doubles when other work takes half of its spare capacity.
constexpr double kToleratedIoLatencyFactor = 2;
constexpr double kToleratedIoLatencyUs = 3000;
// A throttled volume serves nothing for this long once it is over its quota.
constexpr int64_t kMinStallUs = 60'000;
// So probing for a higher limit stalls the disk for at most a two-hundredth of the time.
constexpr int64_t kHoldTimePerStallTime = 200;
constexpr int64_t kMinHoldUs = 200'000;
constexpr int64_t kMaxHoldUs = 30'000'000;
// Factors for one window.
constexpr double kDiskDecreaseFactor = 0.88;
constexpr double kDiskStartFactor = 1.3;
constexpr double kDiskIncreaseFactor = 1.03;
constexpr double kDiskHoldFactor = 1.0002;

// A target relative to the delay without background work would load the busiest machines most.
constexpr double kTargetLoopDelayUs = 3000;
constexpr double kThreadGain = 0.1;
// The shares of the idle sessions that repair and other background work may take, plus a margin.
// Clients that never pause leave none idle, and no throttling would change that.
constexpr double kRepairSessionShare = 0.5;
constexpr double kOtherSessionShare = 0.25;
constexpr double kOccupancyMargin = 0.03;
// The excess at which the error is -1.
constexpr double kOccupancyErrorUnit = 0.08;
constexpr int64_t kThreadShortageHoldUs = 1'000'000;
// A limit that is far above the achieved rate would allow a burst when the bottleneck goes away.
constexpr double kMaxHeadroomFactor = 2;

// The weights of one window in a baseline, without and with background work.
constexpr double kBaselineWeight = 0.02;
constexpr double kLoadedBaselineWeight = 0.0001;
constexpr double kOccupancyWeight = 0.05;
constexpr double kThrottledOccupancyWeight = 0.005;

}  // namespace

void ResourceBudget::Delay::Record(int64_t delay_us) {
  sum_us += delay_us;
  max_us = std::max(max_us, delay_us);
  ++count;
}

ResourceBudget::ResourceBudget(bool repair_yields)
    : repair_yields_(repair_yields),
      copy_byte_rate_(kMinCopyByteRate),
      operations_(kMinOperationRate, kInitialOperationRate),
      bytes_(kMinByteRate, kInitialByteRate),
      thread_seconds_(kMinThreadCount, kInitialThreadCount) {}

int64_t ResourceBudget::TryAdmit(int64_t now_us, WorkClass work_class, DiskCost cost) {
  const auto index = static_cast<size_t>(work_class);
  const std::lock_guard lock(mutex_);
  int64_t delay_us = 0;
  if (now_us < idle_time_us_ && GetMinShare(work_class) < 1) {
    if (work_class == WorkClass::kCheckpoint) {
      const double factor = std::pow(kMinCheckpointDutyCycle, checkpoint_urgency_ - 1) - 1;
      delay_us = checkpoint_end_time_us_ - now_us +
                 std::llround(std::min(factor * slice_durations_us_[index], kMaxCheckpointPauseUs));
      if (delay_us > 0) return std::min(delay_us, kMaxRetryDelayUs);
    }
    const auto wait_for = [&](RateLimit& limit) {
      const int64_t excess_us = limit.GetDebtUs(now_us) - kToleratedDebtUs[index];
      if (excess_us > 0) limit.MarkLimiting();
      delay_us = std::max(delay_us, excess_us);
    };
    if (cost.operation_count != 0) wait_for(operations_);
    if (cost.size_bytes != 0) wait_for(bytes_);
    if (work_class != WorkClass::kLong || now_us < thread_shortage_end_time_us_) {
      wait_for(thread_seconds_);
    }
    delay_us = std::min({delay_us, guaranteed_times_us_[index] - now_us, kMaxRetryDelayUs});
  }
  if (delay_us > 0) return delay_us;
  Consume(now_us, work_class, cost, slice_durations_us_[index]);
  return 0;
}

void ResourceBudget::Charge(int64_t now_us, WorkClass work_class, DiskCost cost) {
  const std::lock_guard lock(mutex_);
  Consume(now_us, work_class, cost, /*thread_time_us=*/0);
}

void ResourceBudget::RecordSlice(int64_t now_us, WorkClass work_class, int64_t duration_us) {
  const std::lock_guard lock(mutex_);
  int64_t& mean_us = slice_durations_us_[static_cast<size_t>(work_class)];
  mean_us += (std::min(duration_us, kWindowUs) - mean_us) / kSmoothedSliceCount;
  if (work_class == WorkClass::kCheckpoint) checkpoint_end_time_us_ = now_us;
}

void ResourceBudget::SetCheckpointUrgency(double urgency) {
  const std::lock_guard lock(mutex_);
  checkpoint_urgency_ = urgency;
}

double ResourceBudget::GetMinShare(WorkClass work_class) const {
  if (work_class == WorkClass::kRepair && !repair_yields_) return 1;
  const double share = kMinShares[static_cast<size_t>(work_class)];
  if (work_class != WorkClass::kCheckpoint) return share;
  return std::max(share, checkpoint_urgency_ * checkpoint_urgency_);
}

void ResourceBudget::Consume(int64_t now_us, WorkClass work_class, DiskCost cost,
                             int64_t thread_time_us) {
  if (now_us >= idle_time_us_) return;
  const double thread_seconds = static_cast<double>(thread_time_us) / 1e6;
  ConsumeDisk(now_us, cost);
  thread_seconds_.Consume(now_us, thread_seconds);
  window_.has_background_io |= cost.operation_count != 0;
  const double share = GetMinShare(work_class);
  double thread_interval_us =
      std::min(thread_seconds_.GetDurationUs(thread_seconds), 1e6 / kMinSlicesPerSecond) / share;
  if (work_class == WorkClass::kRepair) {
    repair_end_time_us_ = now_us + kIdleTimeoutUs;
    thread_interval_us = std::min(thread_interval_us, 1e6 * thread_seconds / kMinRepairThreadCount);
  }
  double interval_us = std::max(
      {operations_.GetDurationUs(static_cast<double>(cost.operation_count)) / share,
       bytes_.GetDurationUs(static_cast<double>(cost.size_bytes)) / share, thread_interval_us});
  if (work_class == WorkClass::kRepair && cost.size_bytes >= kMinCopyBlockBytes) {
    interval_us =
        std::min(interval_us, 1e6 * static_cast<double>(cost.size_bytes) / copy_byte_rate_);
  }
  int64_t& time_us = guaranteed_times_us_[static_cast<size_t>(work_class)];
  // What a class gets beyond its minimum share is not held against it for long.
  // A repair's late slice does not delay its next one, so that pauses do not lower its rate.
  const int64_t start_time_us =
      now_us - (work_class == WorkClass::kRepair ? kMaxRepairLatenessUs : 0);
  time_us = std::min<int64_t>(std::max(time_us, start_time_us) + std::llround(interval_us),
                              now_us + kIdleTimeoutUs);
}

void ResourceBudget::ConsumeDisk(int64_t now_us, DiskCost cost) {
  operations_.Consume(now_us, static_cast<double>(cost.operation_count));
  bytes_.Consume(now_us, static_cast<double>(cost.size_bytes));
  unmatched_cost_.operation_count += cost.operation_count;
  unmatched_cost_.size_bytes += cost.size_bytes;
}

void ResourceBudget::RecordForegroundIo(int64_t now_us, DiskCost cost, int64_t latency_us) {
  const std::lock_guard lock(mutex_);
  if (now_us >= idle_time_us_) return;
  ConsumeDisk(now_us, cost);
  window_.io_latency.Record(latency_us);
}

void ResourceBudget::RecordSessionOccupancy(double occupancy) {
  const std::lock_guard lock(mutex_);
  window_.occupancy_sum += occupancy;
  ++window_.occupancy_count;
}

void ResourceBudget::RecordSample(int64_t now_us, int64_t loop_delay_us, DiskCost device_cost) {
  const std::lock_guard lock(mutex_);
  if (now_us >= std::exchange(idle_time_us_, now_us + kIdleTimeoutUs)) {
    window_ = {.start_time_us = now_us};
    return;
  }
  // The device also counts I/O that nobody has reported, and that of other processes.
  const DiskCost excess = {device_cost.operation_count - unmatched_cost_.operation_count,
                           device_cost.size_bytes - unmatched_cost_.size_bytes};
  ConsumeDisk(now_us, {std::max<int64_t>(excess.operation_count, 0),
                       std::max<int64_t>(excess.size_bytes, 0)});
  // The rest is either in progress or was overestimated.
  unmatched_cost_ = {std::max<int64_t>(-excess.operation_count, 0) * 3 / 4,
                     std::max<int64_t>(-excess.size_bytes, 0) * 3 / 4};
  window_.loop_delay.Record(loop_delay_us);
  if (now_us - window_.start_time_us < kWindowUs) return;

  const Window window = std::exchange(window_, {.start_time_us = now_us});
  AdjustDiskLimits(now_us, window);
  AdjustThreadLimit(now_us, window);
  AdjustCopyRate(now_us, window);
  const double weight =
      thread_seconds_.rate() < kMinDelayedThreadCount / 2 ? kBaselineWeight : kLoadedBaselineWeight;
  if (window.io_latency.count == 0) return;
  baseline_io_latency_us_ += (window.io_latency.GetMeanUs() - baseline_io_latency_us_) * weight;
}

void ResourceBudget::AdjustDiskLimits(int64_t now_us, const Window& window) {
  // An operation's latency includes two waits for a core: at its submission and its completion.
  const int64_t stall_us = window.io_latency.max_us - 2 * window.loop_delay.max_us;
  const bool has_stalled = stall_us >= kMinStallUs;
  if (has_stalled) disk_stall_us_ += stall_us;
  const bool is_congested =
      has_stalled ||
      window.io_latency.GetMeanUs() - 2 * window.loop_delay.GetMeanUs() >
          baseline_io_latency_us_ * kToleratedIoLatencyFactor + kToleratedIoLatencyUs;
  for (DiskLimit* limit : {&operations_, &bytes_}) {
    const bool is_limiting = limit->EndWindow(now_us - window.start_time_us);
    if (is_congested) continue;
    const bool is_held = now_us < limit->hold_end_time_us;
    if (!is_held) limit->SetLimit(std::max(limit->limit(), limit->rate()));
    if (!is_limiting || limit->limit() > kMaxHeadroomFactor * limit->rate()) continue;
    const double factor = limit->hold_end_time_us == 0 ? kDiskStartFactor : kDiskIncreaseFactor;
    limit->SetLimit(limit->limit() * (is_held ? kDiskHoldFactor : factor));
  }
  DiskLimit& busiest =
      operations_.GetUtilization() > bytes_.GetUtilization() ? operations_ : bytes_;
  if (!is_congested || (!window.has_background_io && busiest.GetUtilization() < 1)) return;
  // A stall far below the limit probably has another cause, and must not slow work for long.
  const bool is_at_quota = has_stalled && busiest.GetUtilization() * kMaxHeadroomFactor > 1;
  const int64_t hold_us =
      is_at_quota ? std::min(stall_us * kHoldTimePerStallTime, kMaxHoldUs) : kMinHoldUs;
  busiest.hold_end_time_us = std::max(busiest.hold_end_time_us, now_us + hold_us);
  busiest.SetLimit(kDiskDecreaseFactor *
                   std::max(is_at_quota ? 0 : busiest.limit(), busiest.rate()));
}

double ResourceBudget::ComputeOccupancyError(int64_t now_us, const Window& window,
                                             bool is_limiting) {
  if (window.occupancy_count == 0) return 1;
  const double occupancy = window.occupancy_sum / static_cast<double>(window.occupancy_count);
  // A baseline that followed the work's own effect would let long work saturate the clients.
  if (!is_limiting && thread_seconds_.rate() < kMinRepairThreadCount) {
    baseline_occupancy_ += (occupancy - baseline_occupancy_) * kOccupancyWeight;
  } else if (thread_seconds_.limit() <= kMinThreadCount && copy_byte_rate_ <= kMinCopyByteRate) {
    baseline_occupancy_ += (occupancy - baseline_occupancy_) * kThrottledOccupancyWeight;
  }
  const double share = now_us < repair_end_time_us_ ? kRepairSessionShare : kOtherSessionShare;
  const double target = baseline_occupancy_ + share * (1 - baseline_occupancy_) + kOccupancyMargin;
  return (target - occupancy) / kOccupancyErrorUnit;
}

void ResourceBudget::AdjustThreadLimit(int64_t now_us, const Window& window) {
  const bool is_limiting = thread_seconds_.EndWindow(now_us - window.start_time_us);
  const double limit = thread_seconds_.limit();
  const double delay_error = 1 - window.loop_delay.GetMeanUs() / kTargetLoopDelayUs;
  const double occupancy_error = ComputeOccupancyError(now_us, window, is_limiting);
  // The second term stops the decrease at kMinDelayedThreadCount.
  const double error = std::clamp(
      std::min(occupancy_error,
               std::max(delay_error, (kMinDelayedThreadCount / limit - 1) / kThreadGain)),
      -2.0, 1.0);
  if (error < 0 || is_limiting) thread_shortage_end_time_us_ = now_us + kThreadShortageHoldUs;
  if (error > 0 && !is_limiting && limit >= kInitialThreadCount) {
    const double max_limit =
        std::max(kInitialThreadCount, kMaxHeadroomFactor * thread_seconds_.rate());
    return thread_seconds_.SetLimit(std::min(limit, max_limit));
  }
  thread_seconds_.SetLimit(limit * (1 + kThreadGain * error));
}

// A repair starts at the minimum, because the caches of a rack's survivors are cold at first.
void ResourceBudget::AdjustCopyRate(int64_t now_us, const Window& window) {
  const double max_occupancy =
      baseline_occupancy_ + kCopySessionShare * (1 - baseline_occupancy_) + kOccupancyMargin;
  const bool should_decrease =
      now_us >= repair_end_time_us_ ||
      window.occupancy_sum > max_occupancy * static_cast<double>(window.occupancy_count);
  copy_byte_rate_ =
      std::clamp(copy_byte_rate_ * (should_decrease ? kCopyDecreaseFactor : kCopyIncreaseFactor),
                 kMinCopyByteRate, kMaxCopyByteRate);
}

int64_t ResourceBudget::TakeDiskStallUs() {
  const std::lock_guard lock(mutex_);
  return std::exchange(disk_stall_us_, 0);
}

ResourceBudget::Limits ResourceBudget::GetLimits() const {
  const std::lock_guard lock(mutex_);
  return {operations_.limit(), bytes_.limit(), thread_seconds_.limit()};
}

}  // namespace kintsugi
