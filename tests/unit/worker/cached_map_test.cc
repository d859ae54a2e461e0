#include "worker/cached_map.h"

#include <gmock/gmock.h>

#include <random>

namespace kintsugi::worker {
namespace {

TEST(CachedMapTest, AgreesWithAPlainMap) {
  constexpr uint32_t kKeyCount = 1000;
  CachedMap<uint32_t, int> map;
  std::map<uint32_t, int> expected;
  std::mt19937 random(1);
  for (int step = 0; step < 100'000; ++step) {
    const uint32_t key = random() % kKeyCount;
    if (step % 1000 == 0) {
      const auto is_even = [](const auto& entry) { return entry.second % 2 == 0; };
      map.EraseIf(is_even);
      std::erase_if(expected, is_even);
    } else if (random() % 3 == 0) {
      ASSERT_EQ(map.erase(key), expected.erase(key));
    } else if (random() % 2 == 0) {
      map[key] = expected[key] = step;
    }
    ASSERT_EQ(map.contains(key), expected.contains(key));
    if (expected.contains(key)) {
      ASSERT_EQ(map.at(key), expected.at(key));
    }
  }
  EXPECT_TRUE(std::equal(map.begin(), map.end(), expected.begin(), expected.end()));
}

}  // namespace
}  // namespace kintsugi::worker
