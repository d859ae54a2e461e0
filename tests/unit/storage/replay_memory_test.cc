#include "storage/execution/replay_memory.h"

#include <gtest/gtest.h>

#include <atomic>
#include <optional>
#include <thread>

#include "common/probe.h"
#include "storage/execution/database.h"

namespace kintsugi::storage {
namespace {

constexpr int64_t kNodeLimitBytes = 100 << 20;
constexpr size_t kValueBytes = 20 << 20;

class ReplayMemoryTest : public testing::Test {
 protected:
  ReplayMemoryTest() { SetMemoryLimits({.node_bytes = kNodeLimitBytes}); }
  ~ReplayMemoryTest() override { SetMemoryLimits({}); }
};

TEST_F(ReplayMemoryTest, AReplayThatBuildsALargeValueWaitsForAnOlderOne) {
  std::optional<ReplayMemory> older_memory(std::in_place);
  ASSERT_TRUE(ReplayMemory::AdmitBlock(kValueBytes).ok());
  EXPECT_EQ(GetStatementMemoryBytes(), kNodeLimitBytes / 2);

  const Probe& wait_probe = *GetProbes().at("replay.waits_for_memory");
  const uint64_t earlier_wait_count = wait_probe.hit_count();
  std::atomic<bool> has_ended = false;
  std::thread younger([&] {
    rpc::Statement statement;
    statement.set_sql(fmt::format("SELECT length(hex(zeroblob({})))", kValueBytes));
    const ReplayMemory memory;
    EXPECT_TRUE((*Database::OpenLocal())->Execute(statement).ok());
    has_ended = true;
  });
  while (!has_ended && wait_probe.hit_count() < earlier_wait_count + 2) std::this_thread::yield();
  EXPECT_FALSE(has_ended);
  older_memory.reset();
  younger.join();
  EXPECT_EQ(GetStatementMemoryBytes(), 0);
}

TEST_F(ReplayMemoryTest, TheOldestReplayDoesNotWaitForClients) {
  NodeMemoryCharge client_charge;
  ASSERT_TRUE(client_charge.Resize(kNodeLimitBytes).ok());
  const ReplayMemory memory;
  EXPECT_TRUE(ReplayMemory::AdmitBlock(kValueBytes).ok());
}

}  // namespace
}  // namespace kintsugi::storage
