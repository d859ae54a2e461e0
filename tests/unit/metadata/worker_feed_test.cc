#include "metadata/primary/worker_feed.h"

#include <gmock/gmock.h>

namespace kintsugi::metadata {
namespace {

TEST(WorkerFeedTest, AMessageRemovesOnlyTheShardsWhoseLastChangeIsARemoval) {
  const Snapshot snapshot;
  WorkerFeed feed;
  const auto add_shard = [&](ShardId id) {
    Shard shard;
    shard.id = id;
    feed.AddShard(snapshot, shard, /*config=*/"", /*node_ids=*/{});
  };
  feed.RemoveShard(ShardId(1));
  add_shard(ShardId(2));
  feed.RemoveShard(ShardId(2));
  add_shard(ShardId(1));
  rpc::PrimaryMessage message;
  ASSERT_TRUE(message.ParseFromString(
      feed.TakeMessage(snapshot, {}, /*repair_bytes_per_second=*/0, /*stored_position=*/0)));
  EXPECT_THAT(message.removed_shard_ids(), testing::ElementsAre(2));
}

}  // namespace
}  // namespace kintsugi::metadata
