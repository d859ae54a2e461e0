#include "storage/pages/non_blocking_scope.h"

#include <gtest/gtest.h>

#include "simulator/io/file_system.h"
#include "storage/shard_file.h"
#include "test_support.h"

namespace kintsugi::storage {
namespace {

// A checkpointed shard whose rows have all been changed since.
class NonBlockingScopeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(shard_.Open());
    Query(shard_.database(),
          "CREATE TABLE t AS SELECT 1 v, zeroblob(1000) FROM " + GenerateSeries(40));
    ASSERT_OK(shard_.Commit(""));
    ASSERT_OK(shard_.Checkpoint());
    ASSERT_OK(shard_.database().PushSavepoint());
    file_system_.set_wait_observer([this](const std::string& /*path*/) { ++wait_count_; });
    ASSERT_EQ(Query(shard_.database(), "UPDATE t SET v = 2", {.avoids_disk_reads = true}), "");
  }

  std::string SumValues() { return Query(shard_.database(), "SELECT sum(v) FROM t"); }

  int wait_count_ = 0;
  simulator::Disk disk_;
  simulator::SimulatedFileSystem file_system_{&disk_, 1};
  ShardFile shard_{Unwrap(ShardDirectory::Open(&file_system_, "/shards", {})), 1};
};

TEST_F(NonBlockingScopeTest, SavepointIsUndoneWithoutTheDisk) {
  ASSERT_OK(shard_.database().RollBackSavepoint());
  EXPECT_EQ(wait_count_, 0);
  EXPECT_EQ(SumValues(), "40");
}

TEST_F(NonBlockingScopeTest, LostTransactionFailsTheConnectionInsteadOfReadingTheDisk) {
  ASSERT_OK(shard_.database().ReleaseSavepoint());
  const ExecuteResult result = shard_.database().Execute(
      MakeStatement("INSERT INTO t(v) SELECT i FROM " + GenerateSeries(100'000)),
      {.work_budget = 20'000, .avoids_disk_reads = true});
  EXPECT_EQ(result.outcome, ExecuteOutcome::kBudgetExceeded);
  EXPECT_TRUE(result.is_transaction_rolled_back);
  EXPECT_EQ(wait_count_, 0);
  EXPECT_EQ(SumValues(), "XX000");
  EXPECT_FALSE(shard_.Commit("").ok());
  shard_.Close();
  ASSERT_OK(shard_.Open());
  EXPECT_EQ(SumValues(), "40");
}

}  // namespace
}  // namespace kintsugi::storage
