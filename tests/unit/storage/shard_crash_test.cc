#include "common/probe.h"
#include "unit/storage/shard_file_support.h"

namespace kintsugi::storage {
namespace {

TEST(ShardCrashTest, CheckpointIsRetriedAfterIoErrors) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    simulator::Random random(seed);
    simulator::Disk disk;
    Node node(&disk, seed);
    ASSERT_OK(node.shard.Open());
    ASSERT_OK(CommitRound(node.shard, 0));
    ASSERT_OK(node.shard.Checkpoint());
    for (int round = 1, durable_round = 0; round <= 12; ++round) {
      ASSERT_OK(CommitRound(node.shard, round));
      const bool has_errors = round % 4 != 0;
      node.file_system.set_error_percent(has_errors ? 10 : 0);
      const Status status = node.shard.Checkpoint();
      node.file_system.set_error_percent(0);
      ASSERT_TRUE(status.ok() || has_errors) << seed << ": " << status.ToString();
      if (status.ok()) durable_round = round;
      simulator::Disk restarted_disk = disk.CreateBackup(random);
      Node restarted(&restarted_disk);
      ASSERT_OK(restarted.shard.Open());
      const int restarted_round = std::stoi(restarted.shard.state());
      ASSERT_GE(restarted_round, durable_round) << seed;
      ASSERT_TRUE(HoldsRound(restarted.shard.database(), restarted_round)) << seed;
    }
  }
}

TEST(ShardCrashTest, PowerLossBetweenCheckpointStepsLeavesAWholeCommit) {
  constexpr int kRound = 1500;
  bool is_finished = false;
  int step_count = 1;
  for (; !is_finished; ++step_count) {
    simulator::Disk disk;
    Node node(&disk);
    ASSERT_OK(node.shard.Open());
    ASSERT_OK(CommitRound(node.shard, 0));
    PrepareLargeCheckpoint(node.shard, kRound);
    for (int index = 0; index < step_count; ++index) {
      // The last steps are small, so that several of them shrink the redo file.
      is_finished =
          Unwrap(node.shard.RunCheckpointStep(index < 3 ? 3 << 20 : 128 << 10, index == 0));
      if (index == 0) ASSERT_OK(CommitRound(node.shard, kRound + 2));
    }
    EXPECT_TRUE(HoldsRound(node.shard.database(), kRound + 2));
    simulator::Random random(step_count);
    disk.LosePower(random);
    Node restarted(&disk);
    ASSERT_OK(restarted.shard.Open());
    const int expected_round = step_count == 1 ? kRound : kRound + 1;
    EXPECT_TRUE(HoldsRound(restarted.shard.database(), expected_round)) << step_count;
  }
  EXPECT_GT(step_count, 6);
}

// Crashes at random disk operations of checkpoints, installs and recoveries. Returns false if the
// shard ever reopens at anything but one whole commit that includes the last checkpoint.
bool SurvivesCrashes(uint64_t seed) {
  simulator::Random random(seed);
  simulator::Disk disk;
  int durable_round = -1;
  for (int crash_count = 0; crash_count < 6; ++crash_count) {
    if (random.DrawPercent(70)) disk.LosePower(random);
    Node node(&disk, random.DrawBits());
    node.file_system.CrashAfterChanges(random.DrawBetween(0, 60), [] {});
    ShardFile& shard = node.shard;
    if (!shard.Open().ok()) {
      if (node.file_system.is_connected()) return false;
      continue;
    }
    int round = shard.state().empty() ? -1 : std::stoi(shard.state());
    if (round < durable_round || (round >= 0 && !HoldsRound(shard.database(), round))) return false;
    durable_round = round;
    while (CommitRound(shard, ++round).ok()) {
      if (random.DrawPercent(20)) {
        const auto pages = shard.CreateSnapshot()->ReadImage(0, 1 << 30);
        auto image = node.directory->CreateImageWriter();
        if (!pages.ok() || !image.ok() || !(*image)->Append(*pages).ok()) break;
        shard.Close();
        if (!shard.Install(*std::move(image)).ok() || !shard.Open().ok()) break;
      } else if (!shard.Checkpoint().ok()) {
        break;
      }
      durable_round = round;
    }
    if (node.file_system.is_connected()) return false;
  }
  return true;
}

TEST(ShardCrashTest, ReopensAtAWholeDurableCommit) {
  for (uint64_t seed = 0; seed < 300; ++seed) ASSERT_TRUE(SurvivesCrashes(seed)) << seed;
}

TEST(ShardCrashTest, CheckFailsWithoutTheRedoFile) {
  SafetyRule& rule = *GetSafetyRules().at("redo_before_overwrite");
  rule.set_enabled(false);
  uint64_t seed = 0;
  while (seed < 300 && SurvivesCrashes(seed)) ++seed;
  rule.set_enabled(true);
  EXPECT_LT(seed, 300);
}

TEST(ShardCrashTest, FileThatOpensAfterAFailedInstallIsDurable) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    simulator::Random random(seed);
    simulator::Disk disk;
    Node node(&disk, seed);
    ASSERT_OK(node.shard.Open());
    ASSERT_OK(CommitRound(node.shard, 0));
    auto image = CopyImage(*node.shard.CreateSnapshot(), *node.directory);
    ASSERT_OK(CommitRound(node.shard, 1));
    ASSERT_OK(node.shard.Checkpoint());
    node.shard.Close();
    node.file_system.set_error_percent(10);
    std::ignore = node.shard.Install(std::move(image));
    node.file_system.set_error_percent(0);
    ASSERT_OK(node.shard.Open());
    disk.LosePower(random);
    Node restarted(&disk);
    ASSERT_OK(restarted.shard.Open());
    ASSERT_EQ(restarted.shard.state(), node.shard.state()) << seed;
  }
}

}  // namespace
}  // namespace kintsugi::storage
