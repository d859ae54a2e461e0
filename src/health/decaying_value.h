#pragma once

#include <cmath>
#include <cstdint>

namespace kintsugi::health {

template <int64_t kHalfLifeUs>
class DecayingValue {
 public:
  double GetValue(int64_t now_us) const {
    return value_ == 0 ? 0
                       : value_ * std::exp2(static_cast<double>(time_us_ - now_us) / kHalfLifeUs);
  }
  void AddAmount(double amount, int64_t now_us) {
    value_ = GetValue(now_us) + amount;
    time_us_ = now_us;
  }
  void RecordPeak(double value, int64_t now_us) {
    AddAmount(std::fdim(value, GetValue(now_us)), now_us);
  }

 private:
  double value_ = 0;
  int64_t time_us_ = 0;
};

}  // namespace kintsugi::health
