// What a shard's clients wait for at a split's cutover, while a batch job updates all its rows.

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kSecondUs = kMicrosecondsPerSecond;
constexpr int kRowCount = 12'000;
constexpr std::string_view kMassUpdate = "UPDATE items SET version = version + 1";

// The parameter is the seed.
class SplitCutoverTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct ImportCounts {
    uint64_t while_writes_wait = 0;
    uint64_t while_reads_wait = 0;
  };

  SplitCutoverTest() {
    for (const auto& [name, limit] : GetShrinkableLimits()) limit->set_shrunk(false);
    scheduler_.RunFor(10 * kSecondUs);
    operator_.set_timeout_us(60 * kSecondUs);
    updater_.set_timeout_us(60 * kSecondUs);
    Execute("CREATE TABLE items (id int PRIMARY KEY, version int)");
    Execute("SELECT create_distributed_table('items', 'id', shard_count => 1)");
    Execute(
        fmt::format("INSERT INTO items SELECT id, 0 FROM generate_series(0, {}) AS id", kRowCount));
  }

  QueryResult Execute(const std::string& sql) {
    QueryResult result = operator_.QueryBlocking(sql);
    EXPECT_TRUE(result.ok()) << sql << ": " << result.message;
    return result;
  }

  ImportCounts SplitBeside(const std::string& sql) {
    const auto count_hits = [](std::string_view name) { return GetProbes().at(name)->hit_count(); };
    const std::vector<std::string_view> names = {"split.log_finalized", "split.stopped",
                                                 "split.outcome_proposed"};
    std::vector<uint64_t> earlier_hit_counts(names.size());
    std::ranges::transform(names, earlier_hit_counts.begin(), count_hits);
    TaskScope scope;
    scope.Spawn(RepeatUpdate(sql));
    scope.Spawn(SplitShard());
    std::vector<uint64_t> counts;
    for (size_t index = 0; index < names.size(); ++index) {
      const auto is_hit = [&] { return count_hits(names[index]) != earlier_hit_counts[index]; };
      EXPECT_TRUE(scheduler_.RunUntil(is_hit, 60 * kSecondUs)) << names[index];
      counts.push_back(count_hits("split.import_logged"));
    }
    EXPECT_TRUE(scheduler_.RunUntil([&] { return scope.empty(); }, 60 * kSecondUs));
    EXPECT_EQ(Execute("SELECT version, count(*) FROM items WHERE id > 0 GROUP BY 1").rows,
              (std::vector<std::vector<std::string>>{
                  {std::to_string(update_count_), std::to_string(kRowCount)}}));
    return {counts[2] - counts[0], counts[2] - counts[1]};
  }

  Task<> RepeatUpdate(std::string sql) {
    co_await updater_.EnsureConnected();
    while (!has_split_) {
      auto update = updater_.Query(sql);
      const QueryResult result = co_await update;
      EXPECT_TRUE(result.ok()) << result.message;
      if (!result.ok()) co_return;
      ++update_count_;
    }
  }

  Task<> SplitShard() {
    auto split = operator_.Query("SELECT alter_distributed_table('items', shard_count => 2)");
    const QueryResult result = co_await split;
    EXPECT_TRUE(result.ok()) << result.message;
    has_split_ = true;
  }

  Scheduler scheduler_{GetParam()};
  Verdict verdict_;
  Cluster cluster_{&scheduler_, &verdict_};
  Session operator_{&cluster_, &verdict_, "operator"};
  Session updater_{&cluster_, &verdict_, "updater"};
  int update_count_ = 0;
  bool has_split_ = false;
};

TEST_P(SplitCutoverTest, WritesDoNotWaitForTheImportOfAMassWrite) {
  EXPECT_EQ(SplitBeside(std::string(kMassUpdate)).while_writes_wait, 0);
}

TEST_P(SplitCutoverTest, WritesDoNotWaitForATransactionThatBeginsWithAMassWrite) {
  EXPECT_EQ(SplitBeside(fmt::format("BEGIN; {}; COMMIT", kMassUpdate)).while_writes_wait, 0);
}

TEST_P(SplitCutoverTest, ReadsDoNotWaitForAMassWriteThatCannotBeHeld) {
  const std::string sql =
      fmt::format("BEGIN; UPDATE items SET version = -1 WHERE id = 0; {}; COMMIT", kMassUpdate);
  EXPECT_EQ(SplitBeside(sql).while_reads_wait, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SplitCutoverTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace kintsugi::simulator
