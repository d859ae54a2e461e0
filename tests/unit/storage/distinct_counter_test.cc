#include "storage/execution/distinct_counter.h"

#include <gtest/gtest.h>

#include "simulator/io/file_system.h"

namespace kintsugi::storage {
namespace {

class DistinctCounterTest : public testing::TestWithParam<size_t> {
 protected:
  DistinctCounterTest() { disk_.CreateDirectories("/d"); }

  simulator::Disk disk_;
  simulator::SimulatedFileSystem file_system_{&disk_, 1};
  std::shared_ptr<PagePool> pool_ = std::make_shared<PagePool>(&file_system_, "/d/spill", 1 << 20);
};

TEST_P(DistinctCounterTest, CountsEqualNumericsOnceUnderAnyMemoryLimit) {
  constexpr int kValueCount = 20000;
  DistinctCounter counter(types::oid::kNumeric, pool_.get(), GetParam());
  for (const char* fraction : {".5", ".50", ".500"}) {
    for (int i = 0; i < kValueCount; ++i) {
      ASSERT_TRUE(counter.Add(types::ValueView::Text(std::to_string(i) + fraction)).ok());
    }
  }
  EXPECT_EQ(*counter.Finish([] { return Status(); }), kValueCount);
}

INSTANTIATE_TEST_SUITE_P(MemoryLimits, DistinctCounterTest,
                         testing::Values(1 << 10, 1 << 16, 1 << 24));

TEST_F(DistinctCounterTest, CountingSpilledValuesCanBeInterrupted) {
  DistinctCounter counter(types::oid::kInt8, pool_.get(), /*memory_limit_bytes=*/100);
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(counter.Add(types::ValueView::Integer(i)).ok());
  const Result<int64_t> count =
      counter.Finish([] { return MakeError(sqlstate::kQueryCanceled, "cancelled"); });
  EXPECT_TRUE(count.status().HasCode(sqlstate::kQueryCanceled));
}

}  // namespace
}  // namespace kintsugi::storage
