#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>

#include <deque>
#include <filesystem>

#include "io/file_system.h"
#include "storage/log/log_recovery.h"
#include "storage/shard_file.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

constexpr rlim_t kDescriptorLimit = 64;

// Shard 1 has a file and is closed with changes, so only a checkpoint releases its descriptors.
class DescriptorReserveTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit_), 0);
    ASSERT_NE(mkdtemp(path_.data()), nullptr);
    directory_ = Unwrap(ShardDirectory::Open(&GetPosixFileSystem(), path_,
                                             {.cache_bytes = 1 << 20, .pool_bytes = 16 << 20}));
    ShardFile& shard = shards_.emplace_back(directory_, 1);
    ASSERT_OK(shard.Open());
    ASSERT_OK(shard.Commit("first"));
    ASSERT_OK(shard.Checkpoint());
    ASSERT_OK(shard.Commit("second"));
    shard.Close();
    const rlimit limit = {kDescriptorLimit, original_limit_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  }

  void TearDown() override {
    EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit_), 0);
    std::filesystem::remove_all(path_);
  }

  rlimit original_limit_{};
  std::string path_ = testing::TempDir() + "kintsugi-descriptors-XXXXXX";
  std::shared_ptr<ShardDirectory> directory_;
  std::deque<ShardFile> shards_;
};

TEST_F(DescriptorReserveTest, NewShardFilesLeaveDescriptorsForCheckpoints) {
  Status status;
  for (ShardId shard_id = 2; shard_id <= kDescriptorLimit; ++shard_id) {
    ShardFile& shard = shards_.emplace_back(directory_, shard_id);
    ASSERT_OK(shard.Open());
    ASSERT_OK(shard.Commit("first"));
    status = shard.Checkpoint();
  }
  ASSERT_TRUE(status.HasCode(sqlstate::kInsufficientResources)) << status.ToString();
  for (ShardFile& shard : shards_) {
    shard.Close();
    ASSERT_OK(shard.Checkpoint());
  }
  ASSERT_OK(shards_.back().Open());
  EXPECT_EQ(shards_.back().state(), "first");
}

TEST_F(DescriptorReserveTest, LogSegmentsLeaveDescriptorsForCheckpoints) {
  std::vector<Result<LogSegment>> segments;
  for (uint64_t number = 1; number <= kDescriptorLimit; ++number) {
    segments.push_back(CreateSegment(GetPosixFileSystem(), path_, number, 4096));
  }
  ASSERT_TRUE(segments.back().status().HasCode(sqlstate::kInsufficientResources));
  ASSERT_OK(shards_.front().Checkpoint());
}

}  // namespace
}  // namespace kintsugi::storage
