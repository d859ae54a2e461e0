#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace kintsugi {

// A token bucket for one resource, whose rate a controller adjusts after each window.
class RateLimit {
 public:
  // Rates are amounts per second.
  RateLimit(double min_limit, double initial_limit)
      : min_limit_(min_limit), limit_(initial_limit) {}

  double limit() const { return limit_; }
  void SetLimit(double limit) { limit_ = std::max(limit, min_limit_); }
  // The smoothed rate of the last windows.
  double rate() const { return rate_; }

  // The time that `amount` takes at the limit.
  double GetDurationUs(double amount) const { return amount * 1e6 / limit_; }
  // The time until all consumption so far is within the limit. Negative if tokens are left.
  int64_t GetDebtUs(int64_t now_us) const { return static_cast<int64_t>(free_time_us_) - now_us; }
  void Consume(int64_t now_us, double amount) {
    const auto time_us = static_cast<double>(now_us);
    window_amount_ += amount;
    free_time_us_ = std::min(std::max(free_time_us_, time_us - kMaxBurstUs) + GetDurationUs(amount),
                             time_us + kMaxDebtUs);
  }

  // Notes that work waits for this resource.
  void MarkLimiting() { is_limiting_ = true; }
  // Returns whether work waited in the window.
  bool EndWindow(int64_t duration_us) {
    rate_ += (std::exchange(window_amount_, 0) * 1e6 / duration_us - rate_) * kRateWeight;
    return std::exchange(is_limiting_, false);
  }

 private:
  static constexpr double kMaxBurstUs = 10'000;
  static constexpr double kMaxDebtUs = 100'000;
  static constexpr double kRateWeight = 0.25;

  const double min_limit_;
  double limit_;
  double rate_ = 0;
  double free_time_us_ = 0;
  double window_amount_ = 0;
  bool is_limiting_ = false;
};

}  // namespace kintsugi
