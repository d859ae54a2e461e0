#include "repair/compression_policy.h"

#include <utility>

#include "io/event_loop.h"

namespace kintsugi::repair {
namespace {

constexpr int64_t kPeriodUs = 100 * kMicrosecondsPerMillisecond;
// A decision takes effect after the blocks that were read ahead, so its period has at least this
// much.
constexpr uint64_t kMinCompressedPeriodBytes = 16 << 20;
// Of a period.
constexpr double kMinNetworkWaitShare = 0.5;
// Compression continues without that wait as long as it raises the rate by this factor.
constexpr double kMinGainFactor = 1.2;

}  // namespace

void CompressionPolicy::SetBlocked(int64_t now_us, bool is_blocked) {
  const int64_t elapsed_us = now_us - std::exchange(counters_.time_us, now_us);
  if (std::exchange(is_blocked_, is_blocked)) counters_.blocked_us += elapsed_us;
}

void CompressionPolicy::RecordAcknowledgment(int64_t now_us, uint64_t received_bytes,
                                             int64_t target_wait_us) {
  SetBlocked(now_us, is_blocked_);
  counters_.received_bytes = received_bytes;
  counters_.target_wait_us = target_wait_us;
  if (period_start_.time_us == 0) period_start_ = counters_;
  const auto duration_us = static_cast<double>(now_us - period_start_.time_us);
  const uint64_t size_bytes = received_bytes - period_start_.received_bytes;
  if (duration_us < kPeriodUs || (should_compress_ && size_bytes < kMinCompressedPeriodBytes))
    return;

  const Counters start = std::exchange(period_start_, counters_);
  const int64_t network_wait_us =
      (counters_.blocked_us - start.blocked_us) - (target_wait_us - start.target_wait_us);
  const double rate = static_cast<double>(size_bytes) / duration_us;
  if (!should_compress_) uncompressed_rate_ = rate;
  should_compress_ = static_cast<double>(network_wait_us) > kMinNetworkWaitShare * duration_us ||
                     rate > kMinGainFactor * uncompressed_rate_;
}

}  // namespace kintsugi::repair
