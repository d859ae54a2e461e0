// A shard's work for each transaction must not grow with the number of waiters, holders or locks.
// These tests count that work with probes, on a simulated cluster.

#include <gmock/gmock.h>

#include <algorithm>
#include <list>
#include <set>
#include <string>
#include <vector>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr int64_t kSecondUs = kMicrosecondsPerSecond;
constexpr int kClientCount = 400;
constexpr std::string_view kLockCheckProbe = "transaction.locks_checked";
constexpr std::string_view kComparisonProbe = "lock_table.modes_compared";

// The hits of a probe since its construction.
class ProbeCounter {
 public:
  explicit ProbeCounter(std::string_view name) : probe_(*GetProbes().at(name)) {}

  int64_t GetCount() const { return static_cast<int64_t>(probe_.hit_count() - initial_count_); }

 private:
  const Probe& probe_;
  const uint64_t initial_count_ = probe_.hit_count();
};

std::string FormatUpdate(int id) {
  return fmt::format("UPDATE counters SET value = value + 1 WHERE id = {}", id);
}

// The parameter is the seed.
class LockOverloadTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Client {
    Client(Cluster* cluster, Verdict* verdict) : session(cluster, verdict, "client") {}

    Session session;
    std::optional<QueryResult> result;
  };

  void SetUp() override {
    for (const auto& [name, limit] : GetShrinkableLimits()) limit->set_shrunk(false);
    scheduler_.RunFor(10 * kSecondUs);
    // One clock then decides which transaction is the youngest.
    session_.PinCoordinator(cluster_.coordinators().front());
    session_.set_timeout_us(60 * kSecondUs);
    Execute("CREATE TABLE counters (id int PRIMARY KEY, value int NOT NULL)");
    Execute(fmt::format("INSERT INTO counters SELECT generate_series(0, {}), 0", kClientCount));
    scheduler_.RunFor(2 * kSecondUs);
  }
  void TearDown() override { EXPECT_FALSE(verdict_.has_violation()); }

  QueryResult Execute(const std::string& sql) {
    QueryResult result = session_.QueryBlocking(sql);
    EXPECT_TRUE(result.ok()) << sql << ": " << result.message;
    return result;
  }
  std::string FetchValue(const std::string& sql) { return Execute(sql).rows.at(0).at(0); }

  Client& ConnectClient(const std::string& first_sql = "BEGIN") {
    Client& client = clients_.emplace_back(&cluster_, &verdict_);
    client.session.PinCoordinator(cluster_.coordinators().front());
    client.session.set_timeout_us(60 * kSecondUs);
    EXPECT_TRUE(client.session.QueryBlocking(first_sql).ok()) << first_sql;
    return client;
  }
  // Runs the statements until one fails.
  static Task<> RunStatements(Client* client, std::vector<std::string> statements) {
    QueryResult result;
    for (const std::string& sql : statements) {
      auto query = client->session.Query(sql);
      result = co_await query;
      if (!result.ok()) break;
    }
    client->result = std::move(result);
  }
  void StartStatements(Client& client, std::vector<std::string> statements) {
    client.result.reset();
    tasks_.Spawn(RunStatements(&client, std::move(statements)));
  }
  // Waits for all clients, and returns how many ended with `sqlstate`.
  int CountResults(std::string_view sqlstate = "", int64_t timeout_us = 25 * kSecondUs) {
    scheduler_.RunUntil(
        [this] {
          return std::ranges::all_of(clients_, [](auto& client) { return !!client.result; });
        },
        timeout_us);
    return static_cast<int>(std::ranges::count_if(clients_, [&](const Client& client) {
      return client.result && client.result->sqlstate == sqlstate;
    }));
  }
  // Locks row 0, and makes kClientCount clients run `statements` behind it.
  void QueueWaiters(const std::vector<std::string>& statements,
                    const std::string& first_sql = "BEGIN") {
    for (int index = 0; index < kClientCount; ++index) ConnectClient(first_sql);
    Execute("BEGIN");
    Execute(FormatUpdate(0));
    for (Client& client : clients_) {
      StartStatements(client, statements);
      scheduler_.RunFor(kMillisecondUs / 10);
    }
    scheduler_.RunFor(100 * kMillisecondUs);
  }

  Scheduler scheduler_{GetParam()};
  Verdict verdict_;
  Cluster cluster_{&scheduler_, &verdict_};
  Session session_{&cluster_, &verdict_, "holder"};
  std::list<Client> clients_;
  TaskScope tasks_;
};

TEST_P(LockOverloadTest, ACommitWakesOnlyTheNextWaiterOfAHotRow) {
  QueueWaiters({FormatUpdate(0), "COMMIT"});
  const ProbeCounter checks(kLockCheckProbe);
  const int64_t start_time_us = scheduler_.now_us();
  Execute("COMMIT");
  EXPECT_EQ(CountResults(), kClientCount);
  const int64_t periodic_check_count = (scheduler_.now_us() - start_time_us) / 100;
  EXPECT_LT(checks.GetCount(), 4 * kClientCount + periodic_check_count);
  EXPECT_EQ(FetchValue("SELECT value FROM counters WHERE id = 0"),
            std::to_string(kClientCount + 1));
}

TEST_P(LockOverloadTest, TicksCheckOnlySomeOfManyWaiters) {
  QueueWaiters({FormatUpdate(0), "COMMIT"});
  const ProbeCounter checks(kLockCheckProbe);
  scheduler_.RunFor(kSecondUs);
  EXPECT_LT(checks.GetCount(), 225 * kClientCount);
}

TEST_P(LockOverloadTest, WaitersDoNotMakeTheirHoldersMessagesWaitForABatch) {
  QueueWaiters({FormatUpdate(0), "COMMIT"});
  for (Machine* worker : cluster_.workers()) worker->process().loop().TakeMaxBatchIntervalUs();
  Execute("COMMIT");
  scheduler_.RunFor(10 * kMillisecondUs);
  for (Machine* worker : cluster_.workers())
    EXPECT_EQ(worker->process().loop().TakeMaxBatchIntervalUs(), 0);
}

TEST_P(LockOverloadTest, AWriteOfSeveralShardsKeepsItsTurnWhenItRestarts) {
  constexpr int kWaiterCount = 40;
  Execute("SELECT create_distributed_table('counters', 'id', shard_count => 8)");
  Execute("CREATE TABLE events (id int PRIMARY KEY)");
  for (int id = 1; id <= kWaiterCount; ++id)
    ConnectClient(fmt::format("BEGIN; INSERT INTO events VALUES ({})", id));
  Execute("BEGIN");
  Execute(FormatUpdate(0));
  for (Client& client : clients_) {
    StartStatements(
        client, {"UPDATE counters SET value = value + 1 WHERE id IN (0, 101, 102, 103)", "COMMIT"});
    scheduler_.RunFor(50 * kMillisecondUs);
  }
  scheduler_.RunFor(kSecondUs);
  const ProbeCounter restarts("coordinator.statement_restarted");
  Execute("COMMIT");
  EXPECT_EQ(CountResults(), kWaiterCount);
  EXPECT_LE(restarts.GetCount(), 2 * kWaiterCount);
  EXPECT_EQ(FetchValue("SELECT sum(value) FROM counters"), std::to_string(4 * kWaiterCount + 1));
}

TEST_P(LockOverloadTest, ClaimsOnSeveralShardsBackOff) {
  Execute("SELECT create_distributed_table('counters', 'id', shard_count => 4)");
  for (int index = 0; index < kClientCount; ++index) ConnectClient();
  const ProbeCounter restarts("coordinator.statement_restarted");
  for (Client& client : clients_)
    StartStatements(client, {"SELECT id FROM counters ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"});
  EXPECT_EQ(CountResults(), kClientCount);
  std::set<std::string> claimed_ids;
  for (const Client& client : clients_) claimed_ids.insert(client.result.value().rows.at(0).at(0));
  EXPECT_EQ(claimed_ids.size(), kClientCount);
  EXPECT_LT(restarts.GetCount(), 25 * kClientCount);
}

TEST_P(LockOverloadTest, WaitersGetTheRowInTheirOrderOfArrival) {
  constexpr int kWaiterCount = 150;
  for (int index = 0; index < kWaiterCount; ++index) ConnectClient();
  Execute("BEGIN");
  Execute(FormatUpdate(0));
  int expected_value = 0;
  for (Client& client : clients_) {
    // It divides by zero unless exactly its predecessors have committed.
    StartStatements(client,
                    {"SELECT 1 FROM counters WHERE id = 0 FOR UPDATE",
                     fmt::format("UPDATE counters SET value = value + 1 / (value = {})::int "
                                 "WHERE id = 0",
                                 ++expected_value),
                     "COMMIT"});
    scheduler_.RunFor(50 * kMillisecondUs);
  }
  Execute("COMMIT");
  EXPECT_EQ(CountResults(), kWaiterCount);
}

TEST_P(LockOverloadTest, ACommitPassesTheStatementsThatWouldWaitForIt) {
  for (int index = 0; index < kClientCount; ++index) ConnectClient("SELECT 1");
  Client& holder = ConnectClient();
  ASSERT_TRUE(holder.session.QueryBlocking(FormatUpdate(0)).ok());
  const auto adjust_pause_counts = [this](int delta) {
    for (Machine* machine : cluster_.machines()) {
      if (!machine->is_coordinator())
        machine->AdjustCondition(&Machine::Conditions::pause_count, delta);
    }
  };
  const ProbeCounter undone_statements("row_locks.statement_undone");
  adjust_pause_counts(1);
  for (Client& client : clients_) {
    if (&client != &holder) StartStatements(client, {FormatUpdate(0)});
  }
  scheduler_.RunFor(10 * kMillisecondUs);
  StartStatements(holder, {"COMMIT"});
  scheduler_.RunFor(10 * kMillisecondUs);
  adjust_pause_counts(-1);
  EXPECT_EQ(CountResults(), kClientCount + 1);
  EXPECT_LT(undone_statements.GetCount(), kClientCount * 3 / 4);
}

TEST_P(LockOverloadTest, ManyWaitersTimeOutOnTime) {
  QueueWaiters({"BEGIN", FormatUpdate(0)}, "SET lock_timeout = 1000");
  scheduler_.RunFor(800 * kMillisecondUs);
  EXPECT_TRUE(std::ranges::none_of(clients_, [](auto& client) { return !!client.result; }));
  EXPECT_EQ(CountResults(sqlstate::kLockNotAvailable, 200 * kMillisecondUs), kClientCount);
}

TEST_P(LockOverloadTest, ADeadlockBehindManyWaitersIsFoundAtOnce) {
  QueueWaiters({FormatUpdate(0), "COMMIT"});
  Client& victim = ConnectClient();
  ASSERT_TRUE(victim.session.QueryBlocking(FormatUpdate(1)).ok());
  StartStatements(victim, {FormatUpdate(0)});
  scheduler_.RunFor(kSecondUs);
  const int64_t start_time_us = scheduler_.now_us();
  Execute(FormatUpdate(1));
  EXPECT_LT(scheduler_.now_us() - start_time_us, 100 * kMillisecondUs);
  Execute("COMMIT");
  EXPECT_EQ(CountResults(), kClientCount);
  EXPECT_EQ(CountResults(sqlstate::kDeadlockDetected), 1);
}

TEST_P(LockOverloadTest, AStatementIgnoresTheHoldersOfOtherRows) {
  for (int id = 1; id <= kClientCount; ++id) ConnectClient("BEGIN; " + FormatUpdate(id));
  const ProbeCounter comparisons(kComparisonProbe);
  Execute("BEGIN; " + FormatUpdate(0) + "; COMMIT");
  EXPECT_LT(comparisons.GetCount(), 50);
}

TEST_P(LockOverloadTest, SkipLockedIgnoresTheLocksOfOtherRows) {
  Execute("CREATE TABLE events (id int PRIMARY KEY)");
  ConnectClient("BEGIN; INSERT INTO events SELECT generate_series(1, 2000); " + FormatUpdate(0));
  const ProbeCounter comparisons(kComparisonProbe);
  Execute("BEGIN");
  EXPECT_EQ(FetchValue("SELECT id FROM counters ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"), "1");
  EXPECT_LT(comparisons.GetCount(), 50);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LockOverloadTest, testing::Values(1, 2));

}  // namespace
}  // namespace kintsugi::simulator
