#include "shard/statement_batch.h"

#include <gtest/gtest.h>

#include <atomic>

#include "simulator/io/file_system.h"
#include "storage/shard_file.h"
#include "unit/storage/test_support.h"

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

// EntryWriter splits an entry of changed rows above 64 KiB, and takes the connection for that.
TEST(StatementBatchTest, StopsIfChangedAndReturnedRowsTogetherNeedFragments) {
  simulator::Disk disk;
  simulator::SimulatedFileSystem file_system(&disk, 1);
  storage::ShardFile file(storage::Unwrap(storage::ShardDirectory::Open(&file_system, "/shards",
                                                                        {.pool_bytes = 1 << 20})),
                          1);
  ASSERT_TRUE(file.Open().ok());
  ASSERT_TRUE(file.database().ExecuteScript("CREATE TABLE items (payload)").ok());
  std::atomic<int64_t> last_row_id = 0;
  StatementBatch batch;
  for (const int size_bytes : {100, 40 << 10, 100}) {
    RequestPointer request = MakeWrite(1, batch.items().size() + 1);
    *request->request.mutable_statement() = storage::MakeStatement(
        fmt::format("INSERT INTO items VALUES (randomblob({})) RETURNING payload", size_bytes));
    batch.items().push_back({std::move(request), {.is_logged = true, .last_row_id = &last_row_id}});
  }
  batch.Execute(file.database());
  ASSERT_TRUE(batch.items()[1].result.has_value());
  EXPECT_EQ(batch.items()[1].result->status.ToString(), "OK");
  EXPECT_FALSE(batch.items()[2].result.has_value());
}

}  // namespace
}  // namespace kintsugi::shard
