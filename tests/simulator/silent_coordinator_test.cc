// Reference writes beside a silent coordinator, on six simulated workers in three racks.

#include <gtest/gtest.h>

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

  // Returns false unless the write's announcement reaches every coordinator.
  bool AnnounceWrite(const Machine& coordinator, const std::string& sql) {
    writer_.PinCoordinator(&coordinator);
    writer_.QueryBlocking("SELECT 1");  // Connects.
    const uint64_t count = GetHitCount("metadata.reference_write_announced");
    tasks_.Spawn(RunQuery(writer_, sql));
    return scheduler_.RunUntil(
        [count] { return GetHitCount("metadata.reference_write_announced") > count; }, kSecondUs);
  }
  static Task<> RunQuery(Session& session, std::string sql) {
    Task<QueryResult> query = session.QueryAllowingErrors(std::move(sql), {});
    static_cast<void>(co_await query);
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

// A write is acknowledged while a coordinator with a lease has only its announcement.
class AcknowledgedWriteTest : public SilentCoordinatorTest {
 protected:
  // Returns the result of `sql` on that coordinator, which hears of the write 300 ms later.
  QueryResult QueryBehindWrite(const std::string& write_sql, const std::string& sql) {
    EXPECT_TRUE(AnnounceWrite(*primary_, write_sql));
    Network& network = cluster_.network();
    std::vector<Machine*> receivers = cluster_.workers();
    receivers.push_back(survivor_);
    for (const Machine* machine : receivers) network.CutLink(primary_->name(), machine->name());
    EXPECT_TRUE(scheduler_.RunUntil([this] { return tasks_.empty(); }, 25 * kMillisecondUs));
    scheduler_.Schedule(300 * kMillisecondUs, [this, &network, receivers] {
      for (const Machine* machine : receivers) network.HealLink(primary_->name(), machine->name());
    });
    return session_.QueryBlocking(sql);
  }
};

TEST_F(AcknowledgedWriteTest, FailsASerializableCommit) {
  CreateTables(6);
  Execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE depots; DELETE FROM items WHERE id = 1");
  EXPECT_EQ(QueryBehindWrite("UPDATE depots SET name = 'east'", "COMMIT").sqlstate,
            sqlstate::kSerializationFailure);
}

TEST_F(AcknowledgedWriteTest, PrecedesTheValidationOfAConstraint) {
  CreateTables(6);
  Execute("BEGIN");
  EXPECT_EQ(QueryBehindWrite("UPDATE depots SET name = 'east'",
                             "ALTER TABLE depots ADD CHECK (name = 'east'); SELECT 1")
                .message,
            "");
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
