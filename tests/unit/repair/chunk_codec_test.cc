#include "repair/chunk_codec.h"

#include <gtest/gtest.h>

namespace kintsugi::repair {
namespace {

TEST(ChunkCodecTest, RestoresAChunkOnlyAtItsOwnSize) {
  const std::string chunk = std::string(4000, 'a') + "end";
  const std::string compressed = CompressChunk(chunk);
  EXPECT_LT(compressed.size(), chunk.size());
  std::string output(chunk.size(), 0);
  EXPECT_TRUE(DecompressChunk(compressed, output).ok());
  EXPECT_EQ(output, chunk);
  output += 'x';
  EXPECT_FALSE(DecompressChunk(compressed, output).ok());
}

}  // namespace
}  // namespace kintsugi::repair
