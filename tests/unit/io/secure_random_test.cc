#include "io/secure_random.h"

#include <gtest/gtest.h>

#include <set>
#include <string>

namespace kintsugi {
namespace {

TEST(SecureRandomTest, RepeatsNoBytesAcrossBlocks) {
  SecureRandom random;
  std::set<std::string> words;
  for (const size_t size : {24, 4096, 16, 10000, 8}) {
    std::string bytes(size, 0);
    random.FillBytes(bytes);
    for (size_t offset = 0; offset < size; offset += 8) {
      ASSERT_TRUE(words.insert(bytes.substr(offset, 8)).second) << size << " " << offset;
    }
  }
}

}  // namespace
}  // namespace kintsugi
