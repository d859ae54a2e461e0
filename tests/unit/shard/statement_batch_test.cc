#include "shard/statement_batch.h"

#include <gtest/gtest.h>

namespace kintsugi::shard {
namespace {

RequestPointer MakeWrite(uint32_t origin, uint64_t sequence, uint64_t sequence_floor = 0) {
  auto request = std::make_shared<PendingRequest>();
  request->origin = origin;
  request->request.set_sequence(sequence);
  request->sequence_floor = sequence_floor;
  return request;
}

TEST(StatementBatchTest, SupersedesRepeatedAndExpiredWritesOfTheSameOrigin) {
  StatementBatch batch;
  batch.items().push_back({MakeWrite(1, 20, /*sequence_floor=*/10)});
  EXPECT_TRUE(batch.Supersedes(*MakeWrite(1, 20)));
  EXPECT_TRUE(batch.Supersedes(*MakeWrite(1, 9)));
  EXPECT_FALSE(batch.Supersedes(*MakeWrite(1, 10)));
  EXPECT_FALSE(batch.Supersedes(*MakeWrite(2, 20)));
}

}  // namespace
}  // namespace kintsugi::shard
