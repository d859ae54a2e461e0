// A migration whose coordinator is paused until another one has rolled back its schema job.

#include <gtest/gtest.h>

#include <optional>
#include <string>

#include "common/shrinkable_limit.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kSecondUs = kMicrosecondsPerSecond;
constexpr int64_t kDelayStepUs = 500;

class PausedMigrationTest : public testing::Test {
 protected:
  PausedMigrationTest() {
    for (const auto& [name, limit] : GetShrinkableLimits()) limit->set_shrunk(false);
    scheduler_.RunFor(5 * kSecondUs);
    session_.set_timeout_us(60 * kSecondUs);
    session_.PinCoordinator(&coordinator_);
  }

  void Execute(const std::string& sql) {
    const QueryResult result = session_.QueryBlocking(sql);
    ASSERT_TRUE(result.ok()) << sql << ": " << result.message;
  }

  // Restarts the workers `delay_us` after the start of `sql`, and pauses the coordinator while its
  // next request waits for them. Returns nullopt if `sql` succeeds within `delay_us`.
  std::optional<QueryResult> RunWithPause(const std::string& sql, int64_t delay_us) {
    std::optional<QueryResult> result;
    TaskScope tasks;
    tasks.Spawn(StoreResult(sql, &result));
    const auto has_result = [&] { return result.has_value(); };
    if (scheduler_.RunUntil(has_result, delay_us)) return result->ok() ? std::nullopt : result;
    for (Machine* worker : cluster_.workers()) {
      worker->HoldDown();
      worker->Crash(/*is_power_loss=*/false);
    }
    scheduler_.RunFor(kSecondUs / 10);
    coordinator_.AdjustCondition(&Machine::Conditions::pause_count, 1);
    for (Machine* worker : cluster_.workers()) worker->ReleaseHold();
    scheduler_.RunFor(6 * kSecondUs);
    coordinator_.AdjustCondition(&Machine::Conditions::pause_count, -1);
    EXPECT_TRUE(scheduler_.RunUntil(has_result, 61 * kSecondUs));
    return result;
  }

  Task<> StoreResult(std::string sql, std::optional<QueryResult>* result) {
    Task<QueryResult> query = session_.QueryAllowingErrors(std::move(sql), {});
    *result = co_await query;
  }

  Scheduler scheduler_{4};
  Verdict verdict_;
  Cluster cluster_{&scheduler_, &verdict_};
  Machine& coordinator_ = *cluster_.coordinators()[0];
  Session session_{&cluster_, &verdict_, "client"};
};

TEST_F(PausedMigrationTest, AnInterruptedTableCopyFailsWithSerializationFailure) {
  Execute("CREATE TABLE items (id int PRIMARY KEY, amount int)");
  Execute("SELECT create_distributed_table('items', 'id', shard_count => 1)");
  Execute("INSERT INTO items SELECT generate_series(1, 12), 1");
  int failure_count = 0;
  for (int64_t delay_us = 0; !HasFailure(); delay_us += kDelayStepUs) {
    Execute("BEGIN; ALTER TABLE items ALTER amount TYPE int USING amount + 1");
    const std::optional<QueryResult> result = RunWithPause("UPDATE items SET amount = 3", delay_us);
    if (!result) break;
    if (!result->ok()) {
      ++failure_count;
      EXPECT_EQ(result->sqlstate, "40001") << result->message << ", delay_us " << delay_us;
    }
    Execute("ROLLBACK");
    scheduler_.RunFor(2 * kSecondUs);
  }
  EXPECT_GT(failure_count, 0);
}

}  // namespace
}  // namespace kintsugi::simulator
