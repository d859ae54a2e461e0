#include "storage/replaced_files.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/io/file_system.h"
#include "storage/shard_file.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

using ::testing::ElementsAre;

class SmallFileSystem : public simulator::SimulatedFileSystem {
 public:
  using SimulatedFileSystem::SimulatedFileSystem;
  Result<DiskSpace> GetDiskSpace(const std::string& /*path*/) override {
    return DiskSpace{.free_bytes = 25 * ReplacedFiles::kSpaceDivisor, .total_bytes = 1 << 30};
  }
  Status Link(const std::string& /*from*/, const std::string& /*to*/) override {
    ++link_count;
    return {};
  }

  int link_count = 0;
};

TEST(ReplacedFilesTest, OldestFilesAreDiscardedForSpaceOrAge) {
  simulator::Disk disk;
  SmallFileSystem file_system(&disk, /*seed=*/1);
  ASSERT_OK(file_system.CreateDirectories("/shards"));
  const auto pool = std::make_shared<PagePool>(&file_system, "/shards/spill.tmp",
                                               /*memory_limit_bytes=*/0, DiskLimits());
  pool->disk_budget().Refresh();
  ReplacedFiles files(pool);
  for (const int number : {1, 2, 3}) {
    const std::string path = fmt::format("/shards/7-{}.replaced", number);
    ASSERT_OK(file_system.Open(path, OpenMode::kCreate).status());
    files.Add(number, path, /*size_bytes=*/10);
    files.DiscardExpiredFiles(/*now_us=*/number);
  }
  EXPECT_THAT(disk.ListDirectory("/shards"), ElementsAre("7-2.replaced", "7-3.replaced"));
  files.DiscardExpiredFiles(ReplacedFiles::kExpiryUs + 2);
  EXPECT_THAT(disk.ListDirectory("/shards"), ElementsAre("7-3.replaced"));
}

TEST(ReplacedFilesTest, FileOfUnknownSizeIsNotKept) {
  simulator::Disk disk;
  SmallFileSystem file_system(&disk, /*seed=*/1);
  ShardFile file(Unwrap(ShardDirectory::Open(&file_system, "/shards", {})), 7);
  ASSERT_OK(file_system.Open("/shards/7.db", OpenMode::kCreate).status());
  file.KeepReplacedFile();
  EXPECT_EQ(file_system.link_count, 0);
}

}  // namespace
}  // namespace kintsugi::storage
