#include "worker/checkpoint_scheduler.h"

#include <gmock/gmock.h>

#include "simulator/io/file_system.h"
#include "simulator/io/network.h"
#include "simulator/io/process.h"
#include "simulator/io/scheduler.h"

namespace kintsugi::worker {
namespace {

class MockHost : public replication::Host {
 public:
  MOCK_METHOD(EventLoop&, loop, (), (override));
  MOCK_METHOD(const NodeConfig&, config, (), (const, override));
  MOCK_METHOD(storage::StatementLog&, log, (), (override));
  MOCK_METHOD(const replication::ClusterView&, cluster, (), (const, override));
  MOCK_METHOD(replication::PeerTransport&, peers, (), (override));
  MOCK_METHOD(replication::ClientTransport&, clients, (), (override));
  MOCK_METHOD(replication::EmptyShardCache&, empty_shards, (), (override));
  MOCK_METHOD(replication::SnapshotRegistry&, snapshots, (), (override));
  MOCK_METHOD(rpc::FencingTokens&, fencing_tokens, (), (override));
  MOCK_METHOD(ResourceScheduler&, resources, (), (override));
  MOCK_METHOD(int64_t, GetRunningTimeUs, (), (const, override));
  MOCK_METHOD(int64_t, GetPeakSyncWaitUs, (), (const, override));
  MOCK_METHOD(void, SchedulePoll, (ShardId), (override));
  MOCK_METHOD(void, SchedulePollAfterSync, (ShardId), (override));
  MOCK_METHOD(void, StoreDurablePosition, (ShardId), (override));
  MOCK_METHOD(void, NoteCommit, (ShardId), (override));
  MOCK_METHOD(void, NoteFileOpened, (ShardId), (override));
  MOCK_METHOD(size_t, GetMinBatchSize, (), (const, override));
  MOCK_METHOD(bool, AdmitDeferredMigration, (), (override));
  MOCK_METHOD(void, Propose, (rpc::ShardProposal), (override));
  MOCK_METHOD(void, SendShardRequest, (rpc::Request, Function<void(const rpc::Response&)>),
              (override));
};

TEST(CheckpointSchedulerTest, CommitsIntoAFullPoolInspectABoundedNumberOfShardsEach) {
  constexpr int kShardCount = 5000;
  constexpr int kMaxInspectionsPerCommit = 100;
  simulator::Scheduler simulation(1);
  simulator::Network network(&simulation);
  simulator::Process process(&simulation, &network, "worker", 1);
  simulator::Disk disk;
  simulator::SimulatedFileSystem file_system(&disk, 1);
  testing::NiceMock<MockHost> host;
  ON_CALL(host, loop).WillByDefault(testing::ReturnRef(process.loop()));
  ResourceBudget budget(/*repair_yields=*/true);
  auto full_directory = storage::ShardDirectory::Open(&file_system, "/shards", {.pool_bytes = 0});
  ASSERT_TRUE(full_directory.ok());
  int inspection_count = 0;
  CheckpointScheduler scheduler(
      host, budget, *full_directory,
      [&](ShardId /*shard_id*/) -> replication::ShardStore* {
        ++inspection_count;
        return nullptr;
      },
      [] { return 0; });

  for (int shard_id = 1; shard_id <= kShardCount; ++shard_id) scheduler.NoteCommit(shard_id);

  EXPECT_GE(inspection_count, kShardCount);
  EXPECT_LE(inspection_count, kShardCount * kMaxInspectionsPerCommit);
}

}  // namespace
}  // namespace kintsugi::worker
