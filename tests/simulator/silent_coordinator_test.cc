// Reference writes beside a silent coordinator, on six simulated workers in three racks.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <string>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr int64_t kSecondUs = kMicrosecondsPerSecond;

class SilentCoordinatorTest : public testing::Test {
 protected:
  SilentCoordinatorTest() {
    for (const auto& [name, limit] : GetShrinkableLimits()) limit->set_shrunk(false);
    scheduler_.RunFor(5 * kSecondUs);
    session_.set_timeout_us(60 * kSecondUs);
    primary_ =
        cluster_.FindMachine(FetchValue("SELECT node_name FROM kintsugi.nodes WHERE is_primary"));
    survivor_ = cluster_.coordinators()[cluster_.coordinators()[0] == primary_ ? 1 : 0];
    third_ = cluster_.coordinators()[cluster_.coordinators()[2] == primary_ ? 1 : 2];
    session_.Disconnect();
    session_.PinCoordinator(survivor_);
  }

  void CreateTables(int shard_count) {
    Execute("CREATE TABLE depots (id integer PRIMARY KEY, name text)");
    Execute("CREATE TABLE items (id integer, depot_id integer)");
    Execute(
        fmt::format("SELECT create_reference_table('depots'), create_distributed_table('items', "
                    "'id', shard_count => {})",
                    shard_count));
    Execute("INSERT INTO depots VALUES (1, 'north')");
    Execute(fmt::format("INSERT INTO items SELECT generate_series(1, {}), 1", 8 * shard_count));
    scheduler_.RunFor(5 * kSecondUs);
  }
  void Execute(const std::string& sql) {
    const QueryResult result = session_.QueryBlocking(sql);
    EXPECT_TRUE(result.ok()) << sql << ": " << result.message;
  }
  std::string FetchValue(const std::string& sql) {
    return session_.QueryBlocking(sql).rows.at(0).at(0);
  }
  static uint64_t GetHitCount(std::string_view probe_name) {
    return GetProbes().at(probe_name)->hit_count();
  }
  static void Pause(Machine& machine) {
    machine.AdjustCondition(&Machine::Conditions::pause_count, 1);
  }

  // Returns false unless the write hits the probe.
  bool RunWriteUntilProbe(const Machine& coordinator, const std::string& sql,
                          std::string_view probe_name) {
    writer_.PinCoordinator(&coordinator);
    writer_.QueryBlocking("SELECT 1");  // Connects.
    const uint64_t count = GetHitCount(probe_name);
    tasks_.Spawn(RunQuery(writer_, sql));
    return scheduler_.RunUntil([&] { return GetHitCount(probe_name) > count; }, kSecondUs);
  }
  // Returns false unless the write's announcement reaches every coordinator.
  bool AnnounceWrite(const Machine& coordinator, const std::string& sql) {
    return RunWriteUntilProbe(coordinator, sql, "metadata.reference_write_announced");
  }
  static Task<> RunQuery(Session& session, std::string sql) {
    Task<QueryResult> query = session.QueryAllowingErrors(std::move(sql), {});
    static_cast<void>(co_await query);
  }
  static Task<> RepeatQuery(Session& session, std::string sql) {
    co_await session.EnsureConnected();
    for (bool is_ok = true; is_ok;) {
      Task<QueryResult> query = session.Query(sql);
      const QueryResult result = co_await query;
      is_ok = result.ok();
    }
  }
  void ExpectPromptReads() {
    const int64_t start_time_us = scheduler_.now_us();
    EXPECT_EQ(FetchValue("SELECT name FROM depots WHERE id = 1"), "north");
    EXPECT_EQ(FetchValue("SELECT name FROM items, depots WHERE items.id = 1 AND depots.id = 1"),
              "north");
    EXPECT_LT(scheduler_.now_us() - start_time_us, 200 * kMillisecondUs);
  }

  Scheduler scheduler_{4};
  Verdict verdict_;
  Cluster cluster_{&scheduler_, &verdict_, "detect_rack"};
  Session session_{&cluster_, &verdict_, "client"};
  Machine* primary_ = nullptr;
  Machine* survivor_ = nullptr;  // Another coordinator.
  Machine* third_ = nullptr;
  Session writer_{&cluster_, &verdict_, "writer"};
  TaskScope tasks_;
};

TEST_F(SilentCoordinatorTest, ReadsOfAnAnnouncedRowDoNotWaitForTheSilentWriter) {
  CreateTables(6);
  ASSERT_TRUE(AnnounceWrite(*third_, "UPDATE depots SET name = 'east'"));
  Pause(*third_);
  ExpectPromptReads();
}

TEST_F(SilentCoordinatorTest, ReadsDoNotQueueBehindTheFragmentsOfTheirCoordinatorsWrite) {
  CreateTables(6);
  ASSERT_TRUE(AnnounceWrite(
      *survivor_, "INSERT INTO depots SELECT generate_series(2, 1000), repeat('x', 1000)"));
  Pause(*third_);
  ExpectPromptReads();
}

TEST_F(SilentCoordinatorTest, AnAnnouncementDoesNotFailAJoinThatPrecedesASideEffect) {
  CreateTables(6);
  Execute("BEGIN; UPDATE items SET depot_id = 1 WHERE id = 1");
  ASSERT_TRUE(AnnounceWrite(*third_, "UPDATE depots SET name = 'east'"));
  Pause(*third_);
  Execute(
      "UPDATE items SET depot_id = 2 WHERE id IN (2, 3, 4) AND (SELECT pg_advisory_xact_lock(8) IS "
      "NOT NULL FROM items i, depots d WHERE i.id = 1 AND d.id = i.depot_id AND d.name <> '')");
  Execute("COMMIT");
  EXPECT_EQ(FetchValue("SELECT count(*) FROM items WHERE depot_id = 2"), "3");
}

// A write commits while a coordinator with a lease, and the workers, have only its announcement.
class DelayedWriteTest : public SilentCoordinatorTest {
 protected:
  // `survivor_` and the workers hear of the write 300 ms after its announcement.
  void StartDelayedWrite(const std::string& sql) {
    EXPECT_TRUE(AnnounceWrite(*primary_, sql));
    Network& network = cluster_.network();
    std::vector<Machine*> receivers = cluster_.workers();
    receivers.push_back(survivor_);
    for (const Machine* machine : receivers) network.CutLink(primary_->name(), machine->name());
    scheduler_.Schedule(300 * kMillisecondUs, [this, &network, receivers] {
      for (const Machine* machine : receivers) network.HealLink(primary_->name(), machine->name());
    });
  }

  void ExpectDepotOnPrimary(std::string_view name) {
    Session reader(&cluster_, &verdict_, "reader");
    reader.PinCoordinator(primary_);
    scheduler_.RunFor(25 * kMillisecondUs);
    const std::string sql = fmt::format("SELECT id FROM depots WHERE name = '{}'", name);
    EXPECT_EQ(reader.QueryBlocking(sql).rows.size(), 1);
  }

  // Returns the result of `sql` on `survivor_`, after another client has read the write.
  QueryResult QueryBehindWrite(const std::string& sql) {
    StartDelayedWrite("UPDATE depots SET name = 'east'");
    ExpectDepotOnPrimary("east");
    return session_.QueryBlocking(sql);
  }

  // The workers get `sql` only after a depot has been inserted, and another connection has then
  // inserted an item of that depot. No foreign key orders the two inserts. The second follows the
  // first's acknowledgement if `awaits_answer`, and else a read of the depot.
  QueryResult QueryAcrossInserts(const Machine& coordinator, const std::string& sql,
                                 bool awaits_answer = true) {
    CreateTables(6);
    Session reader(&cluster_, &verdict_, "reader");
    reader.PinCoordinator(&coordinator);
    EXPECT_TRUE(reader.QueryBlocking("TABLE items").ok());  // Opens all connections.
    Network& network = cluster_.network();
    for (const Machine* worker : cluster_.workers())
      network.CutLink(coordinator.name(), worker->name());
    QueryResult result;
    TaskScope query;
    query.Spawn(StoreResult(reader, sql, result));
    scheduler_.RunFor(5 * kMillisecondUs);
    StartDelayedWrite("INSERT INTO depots VALUES (2, 'south')");
    if (awaits_answer) {
      EXPECT_TRUE(scheduler_.RunUntil([this] { return tasks_.empty(); }, kSecondUs));
    } else {
      ExpectDepotOnPrimary("south");
    }
    tasks_.Spawn(RunQuery(session_, "INSERT INTO items VALUES (1, 2)"));
    scheduler_.RunFor(25 * kMillisecondUs);
    for (const Machine* worker : cluster_.workers())
      network.HealLink(coordinator.name(), worker->name());
    EXPECT_TRUE(
        scheduler_.RunUntil([&] { return query.empty() && tasks_.empty(); }, 5 * kSecondUs));
    EXPECT_EQ(
        FetchValue("SELECT count(*) FROM items JOIN depots d ON d.id = depot_id AND d.id = 2"),
        "1");
    return result;
  }
  static Task<> StoreResult(Session& session, std::string sql, QueryResult& result) {
    Task<QueryResult> query = session.QueryAllowingErrors(std::move(sql), {});
    result = co_await query;
  }
};

TEST_F(DelayedWriteTest, AnAnnouncementDoesNotAbortAFirstWriteThatMeetsAFailover) {
  CreateTables(6);
  Machine& leader = *cluster_.FindMachine(
      FetchValue("SELECT node_name FROM get_shard_id_for_distribution_column('items', '1') "
                 "shard_id JOIN kintsugi.placements USING (shard_id) WHERE is_leader"));
  Execute("BEGIN; TABLE items");
  cluster_.network().CutLink(leader.name(), survivor_->name());
  QueryResult result;
  TaskScope query;
  query.Spawn(StoreResult(session_,
                          "UPDATE items SET depot_id = depot_id + 1 FROM depots d WHERE items.id = "
                          "1 AND d.name <> ''",
                          result));
  scheduler_.RunFor(5 * kMillisecondUs);
  ASSERT_TRUE(AnnounceWrite(*third_, "UPDATE depots SET name = 'east'"));
  Pause(*third_);
  Pause(leader);
  ASSERT_TRUE(scheduler_.RunUntil([&] { return query.empty(); }, 10 * kSecondUs));
  EXPECT_EQ(result.message, "");
  Execute("COMMIT");
  EXPECT_EQ(FetchValue("SELECT depot_id FROM items WHERE id = 1"), "2");
}

TEST_F(DelayedWriteTest, FailsASerializableCommit) {
  CreateTables(6);
  Execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE depots; DELETE FROM items WHERE id = 1");
  EXPECT_EQ(QueryBehindWrite("COMMIT").sqlstate, sqlstate::kSerializationFailure);
}

TEST_F(DelayedWriteTest, PrecedesTheValidationOfAConstraint) {
  CreateTables(6);
  Execute("BEGIN");
  EXPECT_EQ(QueryBehindWrite("ALTER TABLE depots ADD CHECK (name = 'east'); SELECT 1").message, "");
}

constexpr const char* kSelectOrphans =
    "SELECT depot_id FROM items WHERE depot_id NOT IN (SELECT id FROM depots)";

void ExpectNoRows(const QueryResult& result) {
  EXPECT_EQ(result.message, "");
  EXPECT_EQ(result.rows.size(), 0);
}

TEST_F(DelayedWriteTest, PrecedesALaterShardWriteForAJoinOnOneShard) {
  ExpectNoRows(QueryAcrossInserts(*third_, fmt::format("{} AND id = 1", kSelectOrphans)));
}

TEST_F(DelayedWriteTest, PrecedesALaterShardWriteForADelete) {
  ExpectNoRows(QueryAcrossInserts(*third_,
                                  "DELETE FROM items WHERE id = 1 AND depot_id NOT IN "
                                  "(SELECT id FROM depots) RETURNING depot_id"));
}

TEST_F(DelayedWriteTest, PrecedesALaterShardWriteForAStatementSnapshot) {
  ExpectNoRows(QueryAcrossInserts(*survivor_, kSelectOrphans));
}

TEST_F(DelayedWriteTest, PrecedesALaterShardWriteAtRepeatableRead) {
  ExpectNoRows(QueryAcrossInserts(
      *survivor_, fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ; {}", kSelectOrphans)));
}

TEST_F(DelayedWriteTest, PrecedesALaterShardWriteAtSerializable) {
  ExpectNoRows(QueryAcrossInserts(
      *survivor_, fmt::format("BEGIN ISOLATION LEVEL SERIALIZABLE; {}", kSelectOrphans)));
}

TEST_F(DelayedWriteTest, AReadOfItPrecedesALaterShardWrite) {
  ExpectNoRows(QueryAcrossInserts(*third_, fmt::format("{} AND id = 1", kSelectOrphans),
                                  /*awaits_answer=*/false));
}

TEST_F(DelayedWriteTest, AReadOfItPrecedesALaterShardWriteAtRepeatableRead) {
  ExpectNoRows(QueryAcrossInserts(
      *survivor_, fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ; {}", kSelectOrphans),
      /*awaits_answer=*/false));
}

TEST_F(DelayedWriteTest, IsAcknowledgedBeforeEveryCoordinatorHasIt) {
  CreateTables(6);
  StartDelayedWrite("UPDATE depots SET name = 'east'");
  EXPECT_TRUE(scheduler_.RunUntil([this] { return tasks_.empty(); }, 100 * kMillisecondUs));
  EXPECT_EQ(FetchValue("SELECT name FROM depots"), "east");
}

TEST_F(SilentCoordinatorTest, OverlappingReferenceWritesDoNotStarveASnapshot) {
  CreateTables(6);
  constexpr int kWriterCount = 12;
  for (int index = 0; index < kWriterCount; ++index) {
    Execute(fmt::format(
        "CREATE TABLE rates_{0} AS SELECT 0 AS value; SELECT create_reference_table('rates_{0}')",
        index));
  }
  std::deque<Session> writers;
  TaskScope writes;
  for (int index = 0; index < kWriterCount; ++index) {
    writes.Spawn(RepeatQuery(writers.emplace_back(&cluster_, &verdict_, "writer"),
                             fmt::format("UPDATE rates_{} SET value = value + 1", index)));
    scheduler_.RunFor(700);
  }
  // Each attempt of the snapshot now takes longer than a write.
  for (const Machine* worker : cluster_.workers())
    cluster_.network().SetExtraDelay(worker->name(), 20 * kMillisecondUs);
  scheduler_.RunFor(100 * kMillisecondUs);
  Execute("SET statement_timeout = '2s'; BEGIN ISOLATION LEVEL REPEATABLE READ");
  const std::string value = FetchValue("SELECT value FROM rates_0");
  Execute("COMMIT");
  scheduler_.RunFor(100 * kMillisecondUs);
  EXPECT_NE(FetchValue("SELECT value FROM rates_0"), value);
}

// The parameter has the transaction's earlier statements. Key 1 is on the unavailable shard.
class UnavailableShardTest : public SilentCoordinatorTest,
                             public testing::WithParamInterface<const char*> {};

TEST_P(UnavailableShardTest, FailsAReferenceDeletePromptly) {
  CreateTables(6);
  Execute("ALTER TABLE items ADD FOREIGN KEY (depot_id) REFERENCES depots ON DELETE CASCADE");
  Execute("INSERT INTO depots VALUES (2, 'south')");
  const auto list_workers = [this](int id) {
    return session_
        .QueryBlocking(fmt::format(
            "SELECT node_name FROM get_shard_id_for_distribution_column('items', '{}') shard_id "
            "JOIN kintsugi.placements USING (shard_id)",
            id))
        .rows;
  };
  const auto workers = list_workers(1);
  ASSERT_EQ(workers.size(), 2);
  int id = 2;  // Of a row that stays available.
  while (id < 48 && std::ranges::find_first_of(workers, list_workers(id)) != workers.end()) ++id;
  for (const auto& row : workers) Pause(*cluster_.FindMachine(row.at(0)));
  ASSERT_EQ(session_.QueryBlocking("TABLE items").sqlstate,
            sqlstate::kObjectNotInPrerequisiteState);
  Execute("SET statement_timeout = '8s'");
  const int64_t start_time_us = scheduler_.now_us();
  const std::string sql =
      fmt::format(fmt::runtime(GetParam()), id) + "DELETE FROM depots WHERE id = 2";
  EXPECT_EQ(session_.QueryBlocking(sql).sqlstate, sqlstate::kObjectNotInPrerequisiteState);
  EXPECT_LT(scheduler_.now_us() - start_time_us, 8 * kSecondUs);
}

INSTANTIATE_TEST_SUITE_P(Transactions, UnavailableShardTest,
                         testing::Values("", "DELETE FROM items WHERE id = {}; ",
                                         "CREATE TABLE notes (id integer); "));

// The parameter is the writer's probe at which another coordinator falls silent.
class SilenceInCascadeTest : public SilentCoordinatorTest,
                             public testing::WithParamInterface<const char*> {};

TEST_P(SilenceInCascadeTest, DoesNotDelayReaders) {
  CreateTables(6);
  Execute("ALTER TABLE items ADD FOREIGN KEY (depot_id) REFERENCES depots ON DELETE CASCADE");
  Execute("INSERT INTO depots VALUES (2, 'south')");
  Execute("INSERT INTO items SELECT generate_series(100, 120), 2");
  ASSERT_TRUE(RunWriteUntilProbe(*primary_, "DELETE FROM depots WHERE id = 2", GetParam()));
  Pause(*third_);
  while (!tasks_.empty()) {
    scheduler_.RunFor(20 * kMillisecondUs);
    ExpectPromptReads();
  }
  EXPECT_EQ(FetchValue("SELECT count(*) FROM items WHERE depot_id = 2"), "0");
}

INSTANTIATE_TEST_SUITE_P(Probes, SilenceInCascadeTest,
                         testing::Values("reference.keys_retiring", "reference.cascade_executed",
                                         "reference.cascade_decided"));

// An expected failure: see journal/bugs/cascade-stalls-readers.md.
TEST_F(SilentCoordinatorTest, SilenceInAMixedCommitDoesNotDelayReaders) {
  CreateTables(6);
  ASSERT_TRUE(RunWriteUntilProbe(
      *primary_, "INSERT INTO depots VALUES (2, 'south'); INSERT INTO items VALUES (100, 2)",
      "schema.locked"));
  Pause(*third_);
  EXPECT_NONFATAL_FAILURE(ExpectPromptReads(), "start_time_us");
}

TEST_F(SilentCoordinatorTest, WorkersGetOnlyTheReferenceWritesThatTheyMissed) {
  CreateTables(6);
  for (const Machine* worker : cluster_.workers())
    cluster_.network().CutLink(primary_->name(), worker->name());
  Execute("UPDATE depots SET name = 'east'");
  Execute("UPDATE depots SET name = name || 'ern'");
  const uint64_t reset_count = GetHitCount("metadata.all_references_sent");
  Pause(*primary_);
  for (int id = 1; id <= 20; ++id) {
    EXPECT_EQ(
        FetchValue(fmt::format(
            "SELECT name FROM items JOIN depots ON depots.id = depot_id WHERE items.id = {}", id)),
        "eastern");
  }
  EXPECT_EQ(GetHitCount("metadata.all_references_sent"), reset_count);
}

}  // namespace
}  // namespace kintsugi::simulator
