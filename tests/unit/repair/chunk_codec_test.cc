#include "repair/chunk_codec.h"

#include <gtest/gtest.h>

namespace kintsugi::repair {
namespace {

TEST(ChunkCodecTest, RestoresAChunkOnlyAtItsOwnSize) {
  const std::string chunk = std::string(4000, 'a') + "end";
  const std::string compressed = CompressChunk(chunk);
  EXPECT_LT(compressed.size(), chunk.size());
  EXPECT_EQ(*DecompressChunk(compressed, chunk.size()), chunk);
  EXPECT_FALSE(DecompressChunk(compressed, chunk.size() + 1).ok());
  EXPECT_FALSE(DecompressChunk(compressed, uint64_t{1} << 40).ok());
}

}  // namespace
}  // namespace kintsugi::repair
