#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace kintsugi {

// OpenSSL's random bytes, drawn in blocks, because a call costs as much as kilobytes of its output.
// Not thread-safe, and not for use on both sides of a fork().
class SecureRandom {
 public:
  void FillBytes(std::span<char> bytes);

 private:
  std::array<unsigned char, 4096> block_{};
  size_t unused_size_ = 0;  // The unused bytes are at the start of `block_`.
};

}  // namespace kintsugi
