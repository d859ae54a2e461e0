#include <gtest/gtest.h>

#include <set>

#include "simulator/io/random.h"
#include "storage/pages/clean_page_cache.h"
#include "storage/pages/page_loader.h"
#include "test_support.h"

namespace kintsugi::storage {
namespace {

// An endless file of zeros under a page cache without eviction, which counts the disk's work.
class CountingFile : public File {
 public:
  Result<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    Advise(offset, buffer.size(), CacheAdvice::kWillNeed);
    return buffer.size();
  }
  Result<size_t> ReadIfCached(uint64_t offset, std::span<char> buffer) override {
    if (FindUncachedBlocks(offset, 1) != 0) return MakeError(kNotCachedCode, "not cached");
    return buffer.size();
  }
  uint64_t FindUncachedBlocks(uint64_t offset, int block_count) override {
    uint64_t blocks = 0;
    for (int index = 0; index < block_count; ++index) {
      if (!cached_blocks.contains(offset / kPageSize + index)) blocks |= uint64_t{1} << index;
    }
    return blocks;
  }
  void Advise(uint64_t offset, uint64_t size_bytes, CacheAdvice advice) override {
    const int64_t old_page_count = read_page_count;
    for (uint64_t block = offset / kPageSize; block < (offset + size_bytes) / kPageSize; ++block) {
      if (advice != CacheAdvice::kWillNeed) {
        cached_blocks.erase(block);
      } else if (cached_blocks.insert(block).second) {
        ++read_page_count;
      }
    }
    if (read_page_count != old_page_count) ++operation_count;
  }

  Result<size_t> ReadUncached(uint64_t, std::span<char>) override { return MakeUnusedError(); }
  Status Write(uint64_t, std::string_view) override { return MakeUnusedError(); }
  Status Sync() override { return MakeUnusedError(); }
  Result<uint64_t> GetSize() override { return MakeUnusedError(); }
  Status Truncate(uint64_t) override { return MakeUnusedError(); }
  Status Allocate(uint64_t) override { return MakeUnusedError(); }

  std::set<uint64_t> cached_blocks;
  int64_t operation_count = 0;
  int64_t read_page_count = 0;

 private:
  static Status MakeUnusedError() { return MakeError(sqlstate::kIoError, "unexpected call"); }
};

class PageLoaderTest : public testing::Test {
 protected:
  // Reads as a statement on the event loop does.
  void ReadAfterPrefetch(uint32_t page_number) {
    const int64_t operation_count = file_->operation_count;
    if (ReadPage(page_number, ReadMode::kOnlyCached).ok()) return;
    ASSERT_EQ(file_->operation_count, operation_count);
    loader_.StartPrefetch(file_, state_, page_number);
    ASSERT_OK(ReadPage(page_number, ReadMode::kPrefetch));
    ASSERT_EQ(file_->operation_count, operation_count + 1);
  }
  Status ReadPage(uint32_t page_number, ReadMode mode) {
    char page[kPageSize];
    return loader_.ReadPage(file_, state_, page_number, page, mode).status();
  }
  uint32_t DrawPageNumber() { return random_.DrawBetween(1, 1 << 30); }

  simulator::Random random_{1};
  std::shared_ptr<CountingFile> file_ = std::make_shared<CountingFile>();
  PageLoader loader_;
  PageLoader::FileState state_{loader_};
};

TEST_F(PageLoaderTest, ReadsNothingAheadWithoutLocality) {
  TakeThreadDiskReads();
  for (int index = 0; index < 5000; ++index) ReadAfterPrefetch(DrawPageNumber());
  EXPECT_EQ(file_->read_page_count, 5000);
  EXPECT_EQ(TakeThreadDiskReads().operation_count, 5000);
}

TEST_F(PageLoaderTest, ReadsClusteredPagesTogetherAndDropsTheUnusedOnes) {
  constexpr int kRequestCount = 5000;
  for (int index = 0; index < kRequestCount; ++index) {
    const uint32_t parent_number = DrawPageNumber();
    for (const int offset : {0, 9, 10}) ReadAfterPrefetch(parent_number + offset);
  }
  EXPECT_LT(file_->operation_count, 1.1 * kRequestCount);
  EXPECT_LE(file_->read_page_count, 11 * kRequestCount);
  EXPECT_LT(file_->cached_blocks.size(), 3.5 * kRequestCount);
}

TEST_F(PageLoaderTest, ScanReadsLongRunsAndLeavesFewPagesCached) {
  constexpr uint32_t kPageCount = 200'000;
  for (uint32_t page_number = 1; page_number <= kPageCount; ++page_number) {
    ASSERT_OK(ReadPage(page_number, ReadMode::kScan));
  }
  EXPECT_LT(file_->operation_count, kPageCount / 40);
  EXPECT_LT(file_->cached_blocks.size(), kPageCount / 10);
}

// Returns whether the page was cached.
bool AccessPage(CleanPageCache& cache, PageKey key, bool is_interior) {
  constexpr uint64_t kCapacity = 2000;
  const std::string content = fmt::format("{:{}}", key, kPageSize);
  std::string page(kPageSize, '\0');
  if (cache.ReadPage(key, page.data(), /*counts_as_reuse=*/true)) {
    EXPECT_EQ(page, content);
    return true;
  }
  cache.ShrinkTo(kCapacity - 1);
  cache.InsertPage(key, content.data(), is_interior, /*is_prefetched=*/false);
  EXPECT_LE(cache.page_count(), kCapacity);
  return false;
}

TEST(CleanPageCacheTest, LeavesThatAreReadOnceDisplaceNoInteriorOrReusedPage) {
  constexpr PageKey kInteriorCount = 1000;
  constexpr PageKey kReusedLeafKey = kInteriorCount;
  CleanPageCache cache;
  for (PageKey key = 0; key < kInteriorCount; ++key) AccessPage(cache, key, /*is_interior=*/true);
  AccessPage(cache, kReusedLeafKey, /*is_interior=*/false);
  for (PageKey key = kReusedLeafKey; key < 20'000; ++key) {
    AccessPage(cache, key, /*is_interior=*/false);
  }
  for (PageKey key = 0; key <= kReusedLeafKey; ++key) {
    ASSERT_TRUE(AccessPage(cache, key, key < kInteriorCount)) << key;
  }
  EXPECT_FALSE(AccessPage(cache, kReusedLeafKey + 1, /*is_interior=*/false));
}

}  // namespace
}  // namespace kintsugi::storage
