#include "storage/pages/page_arena.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <thread>
#include <vector>

namespace kintsugi::storage {
namespace {

void AllocateAndFreeBlocks(int seed) {
  std::mt19937 random(seed);
  std::vector<std::pair<PageBlock, char>> blocks;
  for (int round = 0; round < 10; ++round) {
    while (blocks.size() < 2000) {
      const auto& [block, filler] = blocks.emplace_back(AllocatePageBlock(), random());
      ASSERT_EQ(reinterpret_cast<uintptr_t>(block.get()) % kCacheLineSize, 0);
      std::memset(block.get(), filler, kPageBlockSize);
    }
    for (const auto& [block, filler] : blocks) {
      ASSERT_EQ(std::string_view(block.get(), kPageBlockSize), std::string(kPageBlockSize, filler));
    }
    std::shuffle(blocks.begin(), blocks.end(), random);
    blocks.resize(round % 2 == 0 ? 0 : 500);
  }
}

TEST(PageArenaTest, LiveBlocksNeverOverlap) {
  const std::jthread other_thread(AllocateAndFreeBlocks, 1);
  AllocateAndFreeBlocks(2);
}

}  // namespace
}  // namespace kintsugi::storage
