#include "io/secure_random.h"

#include <openssl/rand.h>

#include <algorithm>
#include <cstring>

#include "common/check.h"

namespace kintsugi {

void SecureRandom::FillBytes(std::span<char> bytes) {
  while (!bytes.empty()) {
    if (unused_size_ == 0) {
      KINTSUGI_CHECK(RAND_bytes(block_.data(), block_.size()) == 1);
      unused_size_ = block_.size();
    }
    const size_t size = std::min(bytes.size(), unused_size_);
    unused_size_ -= size;
    std::memcpy(bytes.data(), &block_[unused_size_], size);
    std::memset(&block_[unused_size_], 0, size);  // They may be a secret now.
    bytes = bytes.subspan(size);
  }
}

}  // namespace kintsugi
