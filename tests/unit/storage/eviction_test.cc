#include "simulator/io/file_system.h"
#include "storage/pages/page_store.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

constexpr PageNumber kPageCount = 3000;
constexpr char kEvictionPath[] = "/shards/spill.tmp-1.tmp";

class EvictionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(file_system_.CreateDirectories("/shards"));
    store_ = Unwrap(PageStore::Open(&file_system_, ShardPaths("/shards/1"), pool_));
    CommitPages(/*stride=*/1, 'a');
  }

  void CommitPages(PageNumber stride, char value) {
    PageWriter writer(store_);
    for (PageNumber page_number = stride; page_number <= kPageCount; page_number += stride) {
      std::string page(kPageSize, value);
      EraseDigest(page_number, page);
      ASSERT_OK(writer.WritePage(page_number, page.data()));
      expected_values_[page_number - 1] = value;
    }
    ASSERT_OK(writer.Commit(/*needs_checkpoint=*/true));
  }
  void EvictAll() {
    while (store_->EvictPages() != 0) {
    }
    ASSERT_EQ(store_->GetEvictionSizes().evictable_bytes, 0);
  }
  Status FinishCheckpoint() {
    if (!store_->is_checkpointing()) RETURN_IF_ERROR(store_->BeginCheckpoint());
    while (store_->is_checkpointing()) RETURN_IF_ERROR(store_->ContinueCheckpoint(1 << 20));
    return {};
  }
  static std::string ReadValues(PageSnapshot& snapshot) {
    std::string values;
    char page[kPageSize];
    for (PageNumber page_number = 1; page_number <= kPageCount; ++page_number) {
      values += snapshot.ReadPage(page_number, page, ReadMode::kCached).ok() ? page[200] : '?';
    }
    return values;
  }

  simulator::Disk disk_;
  simulator::SimulatedFileSystem file_system_{&disk_, 1};
  std::shared_ptr<PagePool> pool_ =
      std::make_shared<PagePool>(&file_system_, "/shards/spill.tmp", 64 << 20);
  std::shared_ptr<PageStore> store_;
  std::string expected_values_ = std::string(kPageCount, ' ');
};

TEST_F(EvictionTest, LeavesConsecutivePagesToACheckpoint) { EXPECT_EQ(store_->EvictPages(), 0); }

TEST_F(EvictionTest, KeepsEveryVersionThroughEvictionsAndCheckpoints) {
  ASSERT_OK(FinishCheckpoint());
  CommitPages(/*stride=*/3, 'b');
  EvictAll();
  EXPECT_EQ(pool_->GetMemoryBytes(), 0);
  auto snapshot = store_->CreateSnapshot();
  const std::string snapshot_values = expected_values_;
  CommitPages(/*stride=*/5, 'c');
  EXPECT_EQ(store_->GetEvictionSizes().evictable_bytes, kPageCount / 5 * kPageSize);
  EvictAll();
  ASSERT_OK(store_->BeginCheckpoint());
  CommitPages(/*stride=*/7, 'd');
  EvictAll();
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(FinishCheckpoint());
    EXPECT_EQ(ReadValues(*store_->CreateSnapshot()), expected_values_);
    EXPECT_EQ(ReadValues(*snapshot), snapshot_values);
  }
  snapshot.reset();
  EXPECT_EQ(pool_->GetUsedBytes(), 0);
  EXPECT_EQ(disk_.ListDirectory("/shards"), (std::vector<std::string>{"1.db", "1.db-checksums"}));
}

TEST_F(EvictionTest, CountsOnlyCurrentVersionsAsEvicted) {
  constexpr uint64_t kChangedBytes = kPageCount / 3 * kPageSize;
  ASSERT_OK(FinishCheckpoint());
  for (const char value : {'b', 'c', 'd'}) {
    CommitPages(/*stride=*/3, value);
    EvictAll();
  }
  EXPECT_EQ(store_->GetEvictionSizes().file_bytes, 3 * kChangedBytes);
  EXPECT_EQ(store_->GetEvictionSizes().evicted_bytes, kChangedBytes);
  EXPECT_EQ(ReadValues(*store_->CreateSnapshot()), expected_values_);
}

TEST_F(EvictionTest, NeverCheckpointsADamagedPage) {
  ASSERT_OK(FinishCheckpoint());
  CommitPages(/*stride=*/3, 'b');
  EvictAll();
  disk_.FindFile(kEvictionPath)->FlipBit(1000);
  EXPECT_NE(ReadValues(*store_->CreateSnapshot()).find('?'), std::string::npos);
  EXPECT_TRUE(FinishCheckpoint().HasCode(sqlstate::kDataCorrupted));
}

}  // namespace
}  // namespace kintsugi::storage
