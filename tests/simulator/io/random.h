#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

namespace kintsugi::simulator {

// SplitMix64. The standard distributions differ between libraries, and a seed must not.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}
  // A generator for the choices about `name`, which stay the same when other names are added.
  Random(uint64_t salt, std::string_view name) : state_(salt) {
    for (const char character : name) state_ = DrawBits() + character;
  }

  uint64_t DrawBits() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  // Both bounds are included.
  int64_t DrawBetween(int64_t low, int64_t high) { return low + DrawBits() % (high - low + 1); }
  bool DrawPercent(int percent) { return DrawBetween(0, 99) < percent; }
  // Makes each order of magnitude between the positive bounds about equally likely.
  int64_t DrawLogarithmic(int64_t low, int64_t high) {
    int doubling_count = 0;
    while ((low << (doubling_count + 1)) < high) ++doubling_count;
    const int64_t start = low << DrawBetween(0, doubling_count);
    return DrawBetween(start, std::min(high, 2 * start));
  }
  template <typename T>
  const T& DrawElement(const std::vector<T>& elements) {
    return elements[DrawBits() % elements.size()];
  }

 private:
  uint64_t state_;
};

}  // namespace kintsugi::simulator
