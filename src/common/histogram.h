#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace kintsugi {

// One cell of a histogram of durations. One thread at a time writes it; any thread reads it.
class alignas(64) Histogram {
 public:
  // The upper bounds double from 64 us to about 34 s. The last bucket has none.
  static constexpr size_t kBucketCount = 21;
  static constexpr int64_t GetUpperBoundUs(size_t index) { return kFirstUpperBoundUs << index; }

  void Record(int64_t duration_us) {
    const auto quotient =
        static_cast<uint64_t>(std::max<int64_t>(duration_us - 1, 0) / kFirstUpperBoundUs);
    Increase(counts_[std::min<size_t>(std::bit_width(quotient), kBucketCount - 1)], 1);
    Increase(sum_us_, std::max<int64_t>(duration_us, 0));
  }
  // Of the durations that exceed the previous bucket's upper bound, and not this one's.
  int64_t GetCount(size_t index) const { return counts_[index].load(std::memory_order_relaxed); }
  int64_t sum_us() const { return sum_us_.load(std::memory_order_relaxed); }

 private:
  static constexpr int64_t kFirstUpperBoundUs = 64;

  static void Increase(std::atomic<int64_t>& value, int64_t amount) {
    value.store(value.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }

  std::atomic<int64_t> sum_us_ = 0;
  std::array<std::atomic<int64_t>, kBucketCount> counts_{};
};

}  // namespace kintsugi
