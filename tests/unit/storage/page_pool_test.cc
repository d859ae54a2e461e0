#include "storage/pages/page_pool.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "simulator/io/file_system.h"
#include "unit/io/temporary_directory.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

class NearlyFullFileSystem : public simulator::SimulatedFileSystem {
 public:
  using SimulatedFileSystem::SimulatedFileSystem;
  Result<DiskSpace> GetDiskSpace(const std::string& /*path*/) override {
    return DiskSpace{.free_bytes = free_bytes, .total_bytes = 1 << 30};
  }

  uint64_t free_bytes = 2 << 20;
};

uint64_t GetAllocatedBytes(const std::string& path) {
  struct stat attributes {};
  EXPECT_EQ(stat(path.c_str(), &attributes), 0);
  return attributes.st_blocks * S_BLKSIZE;
}

TEST(PagePoolTest, FullDiskGetsTheUnusedSlotsOfTheSpillFileBack) {
  const TemporaryDirectory directory;
  const std::string path = directory.path() + "/spill.tmp";
  PagePool pool(&GetPosixFileSystem(), path, /*memory_limit_bytes=*/0,
                {.min_free_disk_bytes = INT64_MAX / 4});
  pool.DeferFileRemoval();
  const std::string content(kPageSize, 'x');
  std::vector<PageHandle> pages(1000);
  for (PageHandle& page : pages) page = Unwrap(pool.Store(content.data(), /*is_bulk=*/true));
  pages = {pages[500]};
  ASSERT_TRUE(pool.HasUnusedFiles());
  pool.RemoveUnusedFiles();
  EXPECT_LT(GetAllocatedBytes(path), 100 * kPageSize);

  pages.push_back(Unwrap(pool.Store(content.data(), /*is_bulk=*/true)));
  for (const PageHandle& page : pages) {
    std::string output(kPageSize, '\0');
    ASSERT_OK(page->Read(output.data()));
    EXPECT_EQ(output, content);
  }
  pages.clear();
  pool.RemoveUnusedFiles();
  EXPECT_FALSE(Unwrap(GetPosixFileSystem().Exists(path)));
}

TEST(PagePoolTest, SpilledPagesLeaveSpaceForTheLog) {
  simulator::Disk disk;
  NearlyFullFileSystem file_system(&disk, /*seed=*/1);
  ASSERT_OK(file_system.CreateDirectories("/shards"));
  PagePool pool(&file_system, "/shards/spill.tmp", /*memory_limit_bytes=*/0,
                {.min_free_disk_bytes = 16 << 20});
  const std::string content(kPageSize, 'x');
  const PageHandle page = Unwrap(pool.Store(content.data(), /*is_bulk=*/true));
  file_system.free_bytes = 1 << 20;
  EXPECT_TRUE(pool.Store(content.data(), /*is_bulk=*/true).status().HasCode(sqlstate::kDiskFull));
}

}  // namespace
}  // namespace kintsugi::storage
