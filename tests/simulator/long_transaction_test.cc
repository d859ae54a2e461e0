// The work of a transaction grows linearly, although another client writes its shard meanwhile.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <list>
#include <map>
#include <string>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kSecondUs = kMicrosecondsPerSecond;

Task<> InsertForever(Session* session, int* last_id) {
  co_await session->EnsureConnected();
  while (true) {
    auto insert = session->Query(fmt::format("INSERT INTO prices VALUES ({}, 0)", --*last_id));
    const QueryResult result = co_await insert;
    EXPECT_TRUE(result.ok()) << result.message;
    if (!result.ok()) co_return;
  }
}

class TwoClients {
 protected:
  TwoClients(uint64_t seed, bool shrinks_limits) : scheduler_(seed) {
    for (const auto& [name, limit] : GetShrinkableLimits()) {
      // The clients would wait for each other's escalated locks.
      if (!shrinks_limits || name.find("lock") != std::string_view::npos) limit->set_shrunk(false);
    }
    scheduler_.RunFor(10 * kSecondUs);
    owner_.set_timeout_us(60 * kSecondUs);
    other_.set_timeout_us(60 * kSecondUs);
    Execute(other_, "CREATE TABLE counters (id int PRIMARY KEY, value int)");
    Execute(other_, "INSERT INTO counters VALUES (1, 0)");
    Execute(other_, "CREATE TABLE prices (id int PRIMARY KEY, amount int)");
  }

  static QueryResult Execute(Session& session, const std::string& sql) {
    QueryResult result = session.QueryBlocking(sql);
    EXPECT_TRUE(result.ok()) << sql << ": " << result.message;
    return result;
  }

  Scheduler scheduler_;
  Verdict verdict_;
  Cluster cluster_{&scheduler_, &verdict_};
  Session owner_{&cluster_, &verdict_, "owner"};
  Session other_{&cluster_, &verdict_, "other"};
};

// All nodes run on this thread, so GetThreadWork() counts all their SQLite instructions.
class LongTransactionTest : public testing::Test, public TwoClients {
 protected:
  LongTransactionTest() : TwoClients(/*seed=*/1, /*shrinks_limits=*/false) {}

  // Runs `sql` with {0} from `first_id`, each time after a write of the other client.
  int64_t MeasureWork(std::string_view sql, int first_id, int statement_count) {
    const int64_t earlier_work = GetThreadWork();
    for (int id = first_id; id < first_id + statement_count; ++id) {
      Execute(other_, "UPDATE counters SET value = value + 1 WHERE id = 1");
      Execute(owner_, fmt::format(fmt::runtime(sql), id));
    }
    return GetThreadWork() - earlier_work;
  }

  void ExpectLinearWork(std::string_view sql) {
    Execute(owner_, "BEGIN; INSERT INTO prices VALUES (0, 0)");
    MeasureWork(sql, 1, 100);
    const int64_t early_work = MeasureWork(sql, 101, 100);
    MeasureWork(sql, 201, 400);
    EXPECT_LT(MeasureWork(sql, 601, 100), 2 * early_work);
    Execute(owner_, "COMMIT");
  }

  void ExpectOneRepetition(std::string_view sql) {
    Execute(other_, "INSERT INTO prices SELECT id, 0 FROM generate_series(1, 20000) AS id");
    scheduler_.RunFor(5 * kSecondUs);
    Execute(owner_, "BEGIN");
    const int64_t mass_work = MeasureWork("UPDATE prices SET amount = amount + {0}", 1, 1);
    EXPECT_LT(MeasureWork(sql, 1, 40), 3 * mass_work);
    Execute(owner_, "COMMIT");
    EXPECT_EQ(Execute(other_, "SELECT sum(amount) FROM prices").rows.at(0).at(0), "19960");
  }
};

TEST_F(LongTransactionTest, PointUpdatesDoNotRepeatAMassUpdate) {
  ExpectOneRepetition("UPDATE prices SET amount = 0 WHERE id = {0}");
}

TEST_F(LongTransactionTest, IdleTransactionsGiveUpTheirViews) {
  const Probe& creations = *GetProbes().at("transaction_view.created");
  const uint64_t earlier_creation_count = creations.hit_count();
  std::list<Session> idle_sessions;
  for (int index = 0; index < 8; ++index) {
    Execute(other_, fmt::format("CREATE TABLE stock{0} (id int PRIMARY KEY, amount int);"
                                "INSERT INTO stock{0} SELECT generate_series(1, 20000), 0",
                                index));
    idle_sessions.emplace_back(&cluster_, &verdict_, "idle").set_timeout_us(60 * kSecondUs);
  }
  const auto update_rows = [&](std::string_view condition) {
    for (int index = 0; Session & session : idle_sessions) {
      Execute(other_, "UPDATE counters SET value = value + 1");
      Execute(session,
              fmt::format("UPDATE stock{} SET amount = amount + 1 {}", index++, condition));
    }
  };
  for (Session& session : idle_sessions) Execute(session, "BEGIN");
  update_rows("");
  update_rows("WHERE id = 1");
  update_rows("WHERE id = 1");
  ASSERT_GE(creations.hit_count(), earlier_creation_count + 8);

  ExpectOneRepetition("UPDATE prices SET amount = 0 WHERE id = {0}");
  update_rows("WHERE id = 1");
  for (int index = 0; Session & session : idle_sessions) {
    Execute(session, "COMMIT");
    const std::string sql = fmt::format("SELECT sum(amount) FROM stock{}", index++);
    EXPECT_EQ(Execute(other_, sql).rows.at(0).at(0), "20003");
  }
}

// Expected to fail: see journal/bugs/large-transaction-is-repeated.md.
TEST_F(LongTransactionTest, EightActiveTransactionsDoNotMakeANinthRepeatItsWrites) {
  std::list<Session> sessions;
  for (int index = 0; index < 9; ++index) {
    Execute(other_, fmt::format("CREATE TABLE stock{0} (id int PRIMARY KEY, amount int);"
                                "INSERT INTO stock{0} SELECT generate_series(1, 20000), 0",
                                index));
    sessions.emplace_back(&cluster_, &verdict_, "active").set_timeout_us(60 * kSecondUs);
  }
  const auto measure_updates = [&](std::string_view condition) {
    const int64_t earlier_work = GetThreadWork();
    for (int index = 0; Session & session : sessions) {
      Execute(other_, "UPDATE counters SET value = value + 1");
      Execute(session,
              fmt::format("UPDATE stock{} SET amount = amount + 1 {}", index++, condition));
    }
    return GetThreadWork() - earlier_work;
  };
  for (Session& session : sessions) Execute(session, "BEGIN");
  const int64_t mass_work = measure_updates("") / std::ssize(sessions);
  for (int round = 0; round < 2; ++round) measure_updates("WHERE id = 1");
  int64_t work = 0;
  for (int round = 0; round < 4; ++round) work += measure_updates("WHERE id = 1");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(work, mass_work), "mass_work");
}

TEST_F(LongTransactionTest, RollbacksToSavepointsDoNotRepeatAMassUpdate) {
  ExpectOneRepetition(
      "UPDATE prices SET amount = 0 WHERE id = {0}; SAVEPOINT attempt;"
      "UPDATE prices SET amount = 5 WHERE id = {0}; DELETE FROM prices WHERE id = {0} + 1;"
      "ROLLBACK TO attempt; RELEASE attempt");
}

TEST_F(LongTransactionTest, ReadsOfSeveralShardsDoNotRepeatAMassUpdate) {
  Execute(other_, "SELECT create_distributed_table('prices', 'id', shard_count => 2)");
  Execute(other_, "CREATE INDEX ON prices (amount)");
  Execute(other_, "INSERT INTO prices SELECT id, 0 FROM generate_series(1, 9000) AS id");
  scheduler_.RunFor(5 * kSecondUs);
  Execute(owner_, "BEGIN; UPDATE prices SET amount = id");

  // Some of their writes follow a read's snapshot.
  std::list<Session> writers;
  int last_id = 0;
  TaskScope scope;
  for (int count = 0; count < 8; ++count)
    scope.Spawn(InsertForever(&writers.emplace_back(&cluster_, &verdict_, "writer"), &last_id));
  const Probe& exclusions = *GetProbes().at("snapshot.later_writes_excluded");
  const Probe& repetitions = *GetProbes().at("snapshot.own_writes_replayed");
  const uint64_t last_exclusion_count = exclusions.hit_count() + 20;
  const uint64_t earlier_repetition_count = repetitions.hit_count();
  for (int id = 1; exclusions.hit_count() < last_exclusion_count; ++id) {
    ASSERT_LE(id, 9000);
    const std::string sql = fmt::format("SELECT id FROM prices WHERE amount = {}", id);
    EXPECT_EQ(Execute(owner_, sql).rows.at(0).at(0), std::to_string(id));
  }
  EXPECT_EQ(repetitions.hit_count(), earlier_repetition_count);
}

TEST_F(LongTransactionTest, ReadsOnAViewKeepTheTransactionsSnapshot) {
  Execute(other_, "INSERT INTO prices SELECT id, 0 FROM generate_series(1, 9000) AS id");
  Execute(owner_, "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE prices SET amount = 1");
  for (int id = 1; id <= 6; ++id) {
    Execute(other_, fmt::format("INSERT INTO prices VALUES (-{}, 100)", id));
    // This gives the view the later inserts.
    if (id == 4) Execute(owner_, "UPDATE prices SET amount = 1 WHERE id = 1");
    EXPECT_EQ(Execute(owner_, "SELECT sum(amount) FROM prices").rows.at(0).at(0), "9000");
  }
  Execute(owner_, "COMMIT");
}

TEST_F(LongTransactionTest, InsertsOfNewRowsTakeLinearWork) {
  ExpectLinearWork("INSERT INTO prices VALUES ({0}, 0)");
}

TEST_F(LongTransactionTest, UpdatesOfOneRowTakeLinearWork) {
  ExpectLinearWork("UPDATE prices SET amount = amount + {0} WHERE id = 0");
}

TEST_F(LongTransactionTest, AViewDoesNotRepeatAnotherClientsMassWrite) {
  Execute(other_, "CREATE TABLE notes (id int PRIMARY KEY, content text)");
  Execute(owner_, "BEGIN; INSERT INTO prices VALUES (0, 0)");
  MeasureWork("UPDATE prices SET amount = {0} WHERE id = 0", 1, 80);
  const int64_t earlier_work = GetThreadWork();
  Execute(other_, "INSERT INTO notes SELECT i, repeat('x', 500) FROM generate_series(1, 20000) i");
  scheduler_.RunFor(5 * kSecondUs);
  const int64_t mass_work = GetThreadWork() - earlier_work;
  EXPECT_LT(MeasureWork("UPDATE prices SET amount = {0} WHERE id = 0", 1, 1), mass_work / 20);
  Execute(owner_, "COMMIT");
}

TEST_F(LongTransactionTest, FewTransactionsGetAView) {
  const Probe& creations = *GetProbes().at("transaction_view.created");
  const uint64_t earlier_count = creations.hit_count();
  std::list<Session> sessions;
  for (int id = 0; id < 12; ++id) {
    Execute(sessions.emplace_back(&cluster_, &verdict_, "writer"),
            fmt::format("BEGIN; INSERT INTO prices VALUES ({}, 0)", id));
  }
  for (int round = 0; round < 80; ++round) {
    int id = 0;
    for (Session& session : sessions)
      Execute(session, fmt::format("UPDATE prices SET amount = amount + 1 WHERE id = {}", id++));
  }
  EXPECT_EQ(creations.hit_count() - earlier_count, 4);
  for (Session& session : sessions) Execute(session, "COMMIT");
  EXPECT_EQ(Execute(other_, "SELECT sum(amount) FROM prices").rows.at(0).at(0), "960");
}

TEST_F(LongTransactionTest, ThousandsOfWritesDoNotLockTheShard) {
  Execute(owner_, "BEGIN");
  for (int id = 0; id < 5100; ++id)
    Execute(owner_, fmt::format("INSERT INTO prices VALUES ({}, 0)", id));
  Execute(other_, "SET lock_timeout = 100; INSERT INTO prices VALUES (-1, 0)");
  Execute(owner_, "COMMIT");
}

// The parameter is the seed, which also shrinks limits. The owner writes the even ids of one table,
// and the other client the odd ones.
class RandomLongTransactionTest : public testing::TestWithParam<uint64_t>, public TwoClients {
 protected:
  using Rows = std::map<int64_t, int64_t>;

  RandomLongTransactionTest() : TwoClients(GetParam(), /*shrinks_limits=*/true) {}

  void WriteRandomRow(Session& session, int parity, Rows& rows) {
    Random& random = scheduler_.random();
    const int64_t id = 2 * random.DrawBetween(0, 20) + parity;
    const int64_t amount = random.DrawBetween(1, 1000);
    if (!rows.contains(id)) {
      Execute(session, fmt::format("INSERT INTO prices VALUES ({}, {})", id, rows[id] = amount));
    } else if (random.DrawPercent(20)) {
      rows.erase(id);
      Execute(session, fmt::format("DELETE FROM prices WHERE id = {}", id));
    } else {
      const QueryResult result = Execute(
          session,
          fmt::format("UPDATE prices SET amount = amount + {} WHERE id = {}{} RETURNING amount",
                      amount, id, random.DrawPercent(50) ? "" : " AND random() < 2"));
      EXPECT_EQ(result.rows.at(0).at(0), std::to_string(rows[id] += amount));
    }
  }

  static void ExpectRows(Session& session, Rows expected_rows, const Rows& other_rows) {
    expected_rows.insert(other_rows.begin(), other_rows.end());
    Rows rows;
    for (const auto& row : Execute(session, "SELECT id, amount FROM prices").rows)
      rows[std::stoll(row.at(0))] = std::stoll(row.at(1));
    EXPECT_EQ(rows, expected_rows);
  }
};

TEST_P(RandomLongTransactionTest, SeesItsOwnWritesAndLaterCommits) {
  Random& random = scheduler_.random();
  Rows own_rows;
  Rows saved_rows;
  Rows other_rows;
  Execute(owner_, "BEGIN; SAVEPOINT attempt");
  for (int step = 0; step < 500 && !HasFailure(); ++step) {
    const int64_t choice = random.DrawBetween(0, 99);
    if (choice < 45) {
      WriteRandomRow(owner_, /*parity=*/0, own_rows);
    } else if (choice < 75) {
      WriteRandomRow(other_, /*parity=*/1, other_rows);
    } else if (choice < 83) {
      Execute(owner_, "SAVEPOINT attempt");
      saved_rows = own_rows;
    } else if (choice < 86) {
      Execute(owner_, "ROLLBACK TO attempt");
      own_rows = saved_rows;
    } else if (choice < 87) {
      Execute(other_, fmt::format("CREATE INDEX index_{} ON counters (value)", step));
    } else if (choice < 96) {
      ExpectRows(owner_, own_rows, other_rows);
    } else {
      ExpectRows(other_, {}, other_rows);
    }
  }
  Execute(owner_, "COMMIT");
  ExpectRows(other_, own_rows, other_rows);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLongTransactionTest, testing::Range<uint64_t>(1, 17));

}  // namespace
}  // namespace kintsugi::simulator
