#include "metadata/primary/load_model.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace kintsugi::metadata {
namespace {

constexpr NodeId kWorkerCount = 6;

// Workers whose delay is that of a queue. Each leads 20 shards with 100 requests per second.
class LoadModelTest : public testing::Test {
 protected:
  struct Shard {
    NodeId leader_id;
    NodeId follower_id;
    uint32_t rate = 100;
  };

  LoadModelTest() {
    capacities_.fill(3000);
    for (ShardId id = 0; id < 20 * kWorkerCount; ++id) {
      const NodeId distance = 1 + id / kWorkerCount % (kWorkerCount - 1);
      shards_[id + 1] = {id % kWorkerCount + 1, (id + distance) % kWorkerCount + 1};
    }
  }

  rpc::LoadReport MakeReport(NodeId worker_id) {
    rpc::LoadReport report;
    for (const auto& [id, shard] : shards_) {
      if (shard.leader_id != worker_id) continue;
      report.add_shard_ids(id);
      report.add_shard_requests_per_second(shard.rate);
      report.set_requests_per_second(report.requests_per_second() + shard.rate);
    }
    const double idle_share = 1 - report.requests_per_second() / capacities_[worker_id];
    const double noise = std::uniform_real_distribution(0.8, 1.2)(random_);
    report.set_loop_delay_us(static_cast<uint32_t>(noise * 470 / std::max(idle_share, 0.04)));
    return report;
  }

  // Returns the number of swaps.
  size_t RunRounds(int round_count) {
    size_t swap_count = 0;
    for (int round = 0; round < round_count; ++round, now_us_ += 450'000) {
      for (NodeId id = 1; id <= reporting_count_; ++id) {
        model_.RecordReport(id, MakeReport(id), now_us_);
      }
      const auto find_follower = [&](NodeId, ShardId id) { return shards_.at(id).follower_id; };
      const auto is_reachable = [&](NodeId) {
        ++reachability_test_count_;
        return are_followers_reachable_;
      };
      for (const ShardId id : model_.ChooseSwaps(now_us_, find_follower, is_reachable)) {
        std::swap(shards_.at(id).leader_id, shards_.at(id).follower_id);
        ++swap_count;
      }
    }
    return swap_count;
  }

  LoadModel model_;
  std::map<ShardId, Shard> shards_;
  std::array<double, kWorkerCount + 1> capacities_{};
  NodeId reporting_count_ = kWorkerCount;
  bool are_followers_reachable_ = true;
  size_t reachability_test_count_ = 0;
  int64_t now_us_ = 1;
  std::mt19937 random_{1};
};

TEST_F(LoadModelTest, EquallyLoadedWorkersKeepTheirLeaderships) { EXPECT_EQ(RunRounds(200), 0); }

TEST_F(LoadModelTest, ManySmallShardsStayUnderGeneralOverload) {
  const std::map<ShardId, Shard> pattern = std::exchange(shards_, {});
  ShardId last_id;
  for (int round = 0; round < 40; ++round) {
    for (const auto& [id, shard] : pattern) shards_[++last_id] = shard;
  }
  EXPECT_EQ(RunRounds(200), 0);
}

TEST_F(LoadModelTest, OverloadedWorkerShedsWithinTwoSecondsAndThenNothingMoves) {
  RunRounds(40);
  capacities_[1] = 1800;
  RunRounds(4);
  EXPECT_LE(MakeReport(1).requests_per_second(), 1600);
  RunRounds(40);
  EXPECT_GE(MakeReport(1).requests_per_second(), 1000);
  EXPECT_LE(RunRounds(400), 1);
}

TEST_F(LoadModelTest, ShardThatOverloadsAnyLeaderStaysAndTheOthersLeave) {
  shards_.at(1).rate = 3000;
  RunRounds(100);
  EXPECT_EQ(shards_.at(1).leader_id, 1);
  EXPECT_EQ(MakeReport(1).shard_ids_size(), 1);
  EXPECT_EQ(RunRounds(100), 0);
}

TEST_F(LoadModelTest, UnevenButLightLoadMovesNothing) {
  capacities_.fill(20'000);
  shards_.at(1).rate = 3000;
  EXPECT_EQ(RunRounds(100), 0);
}

TEST_F(LoadModelTest, TestsOnlyTheChosenFollowerAndWaitsUntilItIsReachable) {
  RunRounds(40);
  EXPECT_EQ(reachability_test_count_, 0);
  capacities_[1] = 1800;
  are_followers_reachable_ = false;
  EXPECT_EQ(RunRounds(4), 0);
  EXPECT_LE(reachability_test_count_, 4);
  are_followers_reachable_ = true;
  EXPECT_GT(RunRounds(1), 0);
}

TEST_F(LoadModelTest, SilentWorkersGetNoLeadership) {
  RunRounds(40);
  reporting_count_ = 1;
  RunRounds(4);
  capacities_[1] = 1800;
  EXPECT_EQ(RunRounds(40), 0);
}

TEST_F(LoadModelTest, WorkerThatHasShedStaysLoadedForTwoMinutesWithoutADelay) {
  RunRounds(40);
  capacities_[1] = 1800;
  RunRounds(4);
  rpc::LoadReport report;
  report.set_loop_delay_us(100);
  for (const bool expected : {true, false}) {
    for (int count = 0; count < 200; ++count) model_.RecordReport(1, report, now_us_ += 450'000);
    EXPECT_EQ(model_.IsLoaded(1, now_us_), expected);
  }
}

TEST_F(LoadModelTest, WorkerThatHasShedIsLoadedUntilItsTrafficEnds) {
  RunRounds(40);
  EXPECT_FALSE(model_.IsLoaded(1, now_us_));
  capacities_[1] = 1800;
  RunRounds(40);
  EXPECT_TRUE(model_.IsLoaded(1, now_us_));
  model_.RecordReport(1, {}, now_us_);
  EXPECT_FALSE(model_.IsLoaded(1, now_us_));
}

}  // namespace
}  // namespace kintsugi::metadata
