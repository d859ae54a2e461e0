// The repair of many small shards, on six simulated workers in three racks.

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "common/shrinkable_limit.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr int64_t kSecondUs = kMicrosecondsPerSecond;

struct SimulatedCluster {
  explicit SimulatedCluster(uint64_t seed) : scheduler(seed) {}

  Scheduler scheduler;
  Verdict verdict;
  Cluster cluster{&scheduler, &verdict, "detect_rack"};
  Session session{&cluster, &verdict, "client"};
};

// Returns the first cluster whose drawn settings are the default ones that matter to repairs.
std::unique_ptr<SimulatedCluster> CreateClusterWithDefaults() {
  const NodeConfig defaults;
  for (uint64_t seed = 1;; ++seed) {
    auto simulated = std::make_unique<SimulatedCluster>(seed);
    const NodeConfig& config = simulated->cluster.workers()[0]->config();
    if (config.repair_mode != defaults.repair_mode ||
        config.repair_grace_ms != defaults.repair_grace_ms || config.repair_bytes_per_second != 0 ||
        config.repair_concurrency != defaults.repair_concurrency ||
        config.max_open_shard_count != defaults.max_open_shard_count ||
        config.cache_size_bytes < defaults.cache_size_bytes) {
      continue;
    }
    for (const auto& [name, limit] : GetShrinkableLimits()) limit->set_shrunk(false);
    return simulated;
  }
}

class SmallShardRestoreTest : public testing::Test {
 protected:
  void CreateShards(int shard_count) {
    scheduler_.RunFor(5 * kSecondUs);
    simulated_->session.set_timeout_us(60 * kSecondUs);
    Execute("CREATE TABLE items (id integer)");
    Execute(fmt::format("SELECT create_distributed_table('items', 'id', shard_count => {})",
                        shard_count));
    Execute(fmt::format("INSERT INTO items SELECT generate_series(1, {})", 8 * shard_count));
    scheduler_.RunFor(5 * kSecondUs);
    primary_ = cluster_.FindMachine(
        simulated_->session.QueryBlocking("SELECT node_name FROM kintsugi.nodes WHERE is_primary")
            .rows.at(0)
            .at(0));
    survivor_ = cluster_.coordinators()[cluster_.coordinators()[0] == primary_ ? 1 : 0];
    reader_.PinCoordinator(survivor_);
  }

  void Execute(const std::string& sql) {
    const QueryResult result = simulated_->session.QueryBlocking(sql);
    EXPECT_TRUE(result.ok()) << sql << ": " << result.message;
  }
  std::string FetchValue(const std::string& sql) {
    return reader_.QueryBlocking(sql).rows.at(0).at(0);
  }
  int CountRepairs(const std::string& condition) {
    return std::stoi(FetchValue("SELECT count(*) FROM kintsugi.repairs WHERE " + condition));
  }
  int64_t SumMetric(const std::string& name) {
    int64_t sum = 0;
    for (Machine* machine : cluster_.coordinators()) {
      sum += machine->process().loop().metrics().GetValue(name);
    }
    return sum;
  }
  int64_t GetAppliedIndex() {
    return survivor_->process().loop().metrics().GetValue("kintsugi_raft_applied_index");
  }

  // Returns the number of placements that are lost.
  int PauseRack() {
    const int placement_count =
        std::stoi(FetchValue("SELECT count(*) FROM kintsugi.placements JOIN kintsugi.nodes n USING "
                             "(node_name) WHERE n.rack = 'rack-1'"));
    ChangeRackPauseCount(+1);
    return placement_count;
  }
  void ChangeRackPauseCount(int delta) {
    for (Machine* machine : cluster_.workers()) {
      if (machine->config().rack != "rack-1") continue;
      machine->AdjustCondition(&Machine::Conditions::pause_count, delta);
    }
  }
  static void Pause(Machine& machine) {
    machine.AdjustCondition(&Machine::Conditions::pause_count, 1);
  }
  bool WaitForRepairs(int repair_count) {
    for (int count = 0; count < 3000; ++count) {
      if (SumMetric("kintsugi_repairs_completed_total") >= repair_count) return true;
      scheduler_.RunFor(10 * kMillisecondUs);
    }
    return false;
  }

  const std::unique_ptr<SimulatedCluster> simulated_ = CreateClusterWithDefaults();
  Scheduler& scheduler_ = simulated_->scheduler;
  Cluster& cluster_ = simulated_->cluster;
  Session reader_{&cluster_, &simulated_->verdict, "reader"};
  Machine* primary_ = nullptr;
  Machine* survivor_ = nullptr;  // Another coordinator.
};

TEST_F(SmallShardRestoreTest, CopiesOverlapTheLeaseOfASilentPrimaryAndShareRaftEntries) {
  CreateShards(480);
  for (const Machine* machine : cluster_.machines()) {
    cluster_.network().SetExtraDelay(machine->name(), 2 * kMillisecondUs);
  }
  scheduler_.RunFor(2 * kSecondUs);
  const int placement_count = PauseRack();
  Pause(*primary_);
  const int64_t start_time_us = scheduler_.now_us();
  const int64_t start_index = GetAppliedIndex();
  ASSERT_TRUE(WaitForRepairs(placement_count));
  RecordProperty("restore_time_us", std::to_string(scheduler_.now_us() - start_time_us));
  RecordProperty("entry_count", std::to_string(GetAppliedIndex() - start_index));
  EXPECT_LT(scheduler_.now_us() - start_time_us, 3600 * kMillisecondUs);
  EXPECT_LT(GetAppliedIndex() - start_index, placement_count);
}

TEST_F(SmallShardRestoreTest, RackThatWasLostWithThePrimaryGetsItsPlacementsBackWithoutCopies) {
  CreateShards(48);
  const int placement_count = PauseRack();
  Pause(*primary_);
  ASSERT_TRUE(WaitForRepairs(placement_count));
  ChangeRackPauseCount(-1);
  scheduler_.RunFor(10 * kSecondUs);
  EXPECT_EQ(CountRepairs("replaced_node_name IS NOT NULL AND bytes_copied = 0"), placement_count);
}

TEST_F(SmallShardRestoreTest, NoMoveStartsWhileASecondPlacementIsQueued) {
  CreateShards(48);
  Execute("SELECT kintsugi.pause_repairs(), kintsugi.set_repair_concurrency(1)");
  Execute("SELECT kintsugi.set_repair_bandwidth(100000)");
  // All have the same source, so the other workers' slots are free.
  Execute(
      "SELECT kintsugi.deactivate_placement(shard_id, node_name) FROM kintsugi.placements "
      "WHERE NOT is_leader AND shard_id IN "
      "(SELECT shard_id FROM kintsugi.placements WHERE is_leader AND node_name = 'worker-1')");
  Execute("SELECT kintsugi.drain_worker('worker-2', wait => false)");
  scheduler_.RunFor(5 * kSecondUs);
  ASSERT_GT(CountRepairs("phase = 'queued' AND replaced_node_name IS NULL"), 4);
  ASSERT_GT(CountRepairs("phase = 'queued' AND replaced_node_name IS NOT NULL"), 0);

  Execute("SELECT kintsugi.resume_repairs()");
  scheduler_.RunFor(30 * kSecondUs);
  EXPECT_EQ(CountRepairs("replaced_node_name IS NOT NULL AND started_at < (SELECT max(started_at) "
                         "FROM kintsugi.repairs WHERE replaced_node_name IS NULL)"),
            0);
  EXPECT_EQ(FetchValue("SELECT count(*) FROM kintsugi.placements WHERE node_name = 'worker-2'"),
            "0");
}

TEST_F(SmallShardRestoreTest, RebalanceAfterAReturnDoesNotWaitForASuspectedSuccessor) {
  CreateShards(96);
  Machine& absent = *cluster_.workers()[0];
  absent.HoldDown();
  absent.Crash(/*is_power_loss=*/false);
  scheduler_.RunFor(10 * kSecondUs);
  // This delay causes a suspicion, and is too short for a deactivation.
  cluster_.network().SetExtraDelay(cluster_.workers()[1]->name(), 14 * kMillisecondUs);
  scheduler_.RunFor(10 * kSecondUs);
  ASSERT_EQ(SumMetric("kintsugi_workers_suspected"), 2);

  absent.ReleaseHold();
  scheduler_.RunFor(2 * kSecondUs);
  Execute("SELECT kintsugi.rebalance()");
}

TEST_F(SmallShardRestoreTest, DrainReplacesASuspectedSuccessor) {
  CreateShards(96);
  cluster_.network().SetExtraDelay(cluster_.workers()[1]->name(), 14 * kMillisecondUs);
  scheduler_.RunFor(10 * kSecondUs);
  ASSERT_EQ(SumMetric("kintsugi_workers_suspected"), 1);
  Execute(fmt::format("SELECT kintsugi.drain_worker('{}')", cluster_.workers()[0]->name()));
  EXPECT_EQ(SumMetric("kintsugi_workers_suspected"), 1);
}

// Only the workers of two racks do not reach each other.
class BrokenRackLinkTest : public SmallShardRestoreTest {
 protected:
  void SetUp() override {
    CreateShards(48);
    simulated_->session.set_timeout_us(600 * kSecondUs);
    for (const Machine* first : cluster_.workers()) {
      for (const Machine* second : cluster_.workers()) {
        if (first->config().rack != "rack-1" || second->config().rack != "rack-2") continue;
        cluster_.network().CutLink(first->name(), second->name());
        cluster_.network().CutLink(second->name(), first->name());
      }
    }
    Execute("INSERT INTO items SELECT generate_series(1, 999)");
    scheduler_.RunFor(90 * kSecondUs);
  }
};

TEST_F(BrokenRackLinkTest, RepairsReachTheThirdRack) {
  EXPECT_EQ(FetchValue("SELECT count(*) FROM kintsugi.shards WHERE active_placement_count < 2"),
            "0");
}

TEST_F(BrokenRackLinkTest, RebalanceEnds) { Execute("SELECT kintsugi.rebalance()"); }

TEST_F(BrokenRackLinkTest, DrainInTheThirdRackEnds) {
  const auto worker = std::ranges::find(
      cluster_.workers(), "rack-3", [](const Machine* machine) { return machine->config().rack; });
  Execute(fmt::format("SELECT kintsugi.drain_worker('{}')", (*worker)->name()));
}

// A worker has returned, and one transaction on all shards postpones the handovers to it.
class PostponedHandoverTest : public SmallShardRestoreTest {
 protected:
  void PostponeHandovers(int shard_count) {
    CreateShards(shard_count);
    returned_.HoldDown();
    returned_.Crash(/*is_power_loss=*/false);
    scheduler_.RunFor(10 * kSecondUs);
    ASSERT_TRUE(writer_.QueryBlocking("BEGIN").ok());
    ASSERT_TRUE(writer_.QueryBlocking("INSERT INTO items SELECT generate_series(1, 999)").ok());
    returned_.ReleaseHold();
    scheduler_.RunFor(5 * kSecondUs);
  }
  void TearDown() override { EXPECT_TRUE(writer_.QueryBlocking("COMMIT").ok()); }

  Machine& returned_ = *cluster_.workers()[0];
  Session writer_{&cluster_, &simulated_->verdict, "writer"};
};

TEST_F(PostponedHandoverTest, DrainOfTheSuccessorEnds) {
  PostponeHandovers(48);
  Execute(fmt::format("SELECT kintsugi.drain_worker('{}')", returned_.name()));
}

TEST_F(PostponedHandoverTest, RebalanceEnds) {
  PostponeHandovers(96);  // Then some substitutes lead.
  Execute("SELECT kintsugi.rebalance()");
}

TEST_F(PostponedHandoverTest, LeadershipsReturnAfterTheTransaction) {
  PostponeHandovers(96);
  scheduler_.RunFor(20 * kSecondUs);
  ASSERT_TRUE(writer_.QueryBlocking("COMMIT").ok());
  scheduler_.RunFor(45 * kSecondUs);
  EXPECT_GE(std::stoi(FetchValue(fmt::format(
                "SELECT count(*) FROM kintsugi.placements WHERE is_leader AND node_name = '{}'",
                returned_.name()))),
            14);
}

}  // namespace
}  // namespace kintsugi::simulator
