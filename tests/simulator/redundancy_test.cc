// Three placements on a simulated cluster of six workers, in six racks and three zones.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <list>
#include <string>
#include <vector>

#include "simulator/faults.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr int64_t kSecondUs = kMicrosecondsPerSecond;
constexpr int kKeyCount = 24;

class ZonedCluster {
 public:
  explicit ZonedCluster(uint64_t seed) : scheduler_(seed) {
    scheduler_.RunFor(5 * kSecondUs);
    session_.set_timeout_us(60 * kSecondUs);
    Execute("CREATE TABLE items (id integer)");
    Execute("SELECT create_distributed_table('items', 'id', shard_count => 12)");
    SetPlacementCount(3);
    Execute(fmt::format("INSERT INTO items SELECT generate_series(1, {})", kKeyCount));
    scheduler_.RunFor(5 * kSecondUs);
    primary_ =
        cluster_.FindMachine(FetchValue("SELECT node_name FROM kintsugi.nodes WHERE is_primary"));
    survivor_ = cluster_.coordinators()[cluster_.coordinators()[0] == primary_ ? 1 : 0];
  }

  void Execute(const std::string& sql) {
    const QueryResult result = session_.QueryBlocking(sql);
    EXPECT_TRUE(result.ok()) << sql << ": " << result.message;
  }
  std::string FetchValue(const std::string& sql) {
    return session_.QueryBlocking(sql).rows.at(0).at(0);
  }
  std::string CountShardsWithWrongCount() {
    return FetchValue(
        "SELECT count(*) FROM kintsugi.shards WHERE active_placement_count <> placement_count");
  }
  void SetPlacementCount(int placement_count) {
    Execute(fmt::format("SELECT kintsugi.set_placement_count('items', {})", placement_count));
  }

  // Its delay causes a suspicion, and is too short to cost anything.
  void MakeMildlySlow(const Machine& worker) {
    cluster_.network().SetExtraDelay(worker.name(), 14 * kMillisecondUs);
    scheduler_.RunFor(10 * kSecondUs);
    ASSERT_EQ(primary_->process().loop().metrics().GetValue("kintsugi_workers_suspected"), 1);
    ASSERT_EQ(CountShardsWithWrongCount(), "0");
  }

  // Returns the time from `inject_fault` until one write of each key has returned.
  int64_t MeasureStallUs(Callback inject_fault) {
    std::list<Session> sessions;
    for (int key = 1; key <= kKeyCount; ++key) {
      sessions.emplace_back(&cluster_, &verdict_, "writer").PinCoordinator(survivor_);
      EXPECT_TRUE(sessions.back().QueryBlocking(FormatInsert(key)).ok());
    }
    inject_fault();
    const int64_t start_time_us = scheduler_.now_us();
    scheduler_.RunFor(5 * kMillisecondUs);  // A write that meets a reset has an unknown outcome.
    int key = 0;
    int finished_count = 0;
    TaskScope scope;
    for (Session& session : sessions) scope.Spawn(InsertRow(&session, ++key, &finished_count));
    EXPECT_TRUE(scheduler_.RunUntil([&] { return finished_count == kKeyCount; }, 10 * kSecondUs));
    return scheduler_.now_us() - start_time_us;
  }

  // Pauses the primary's zone, while each packet takes 1 ms more on average.
  int64_t MeasureZoneLossStallUs() {
    for (const Machine* machine : cluster_.machines()) {
      cluster_.network().SetExtraDelay(machine->name(), kMillisecondUs);
    }
    scheduler_.RunFor(2 * kSecondUs);
    return MeasureStallUs([this] {
      for (Machine* machine : cluster_.machines()) {
        if (machine->config().zone != primary_->config().zone) continue;
        machine->AdjustCondition(&Machine::Conditions::pause_count, 1);
      }
    });
  }

 protected:
  static std::string FormatInsert(int key) {
    return fmt::format("INSERT INTO items VALUES ({})", key);
  }
  static Task<> InsertRow(Session* session, int key, int* finished_count) {
    auto insert = session->Query(FormatInsert(key));
    const QueryResult result = co_await insert;
    EXPECT_TRUE(result.ok()) << result.message;
    ++*finished_count;
  }

  Scheduler scheduler_;
  Verdict verdict_;
  Cluster cluster_{&scheduler_, &verdict_, "three_detect_zone"};
  Session session_{&cluster_, &verdict_, "client"};
  Machine* primary_ = nullptr;
  Machine* survivor_ = nullptr;  // Another coordinator.
};

// The parameter is the seed.
class RedundancyTest : public testing::TestWithParam<uint64_t>, public ZonedCluster {
 protected:
  RedundancyTest() : ZonedCluster(GetParam()) {}
};

TEST_P(RedundancyTest, LoweringTheCountDoesNotWaitForAMildlySlowWorker) {
  MakeMildlySlow(*cluster_.workers()[0]);
  SetPlacementCount(2);
  EXPECT_EQ(CountShardsWithWrongCount(), "0");
}

TEST_P(RedundancyTest, MildlySlowWorkerReceivesPlacementsIfNoOtherCan) {
  SetPlacementCount(2);
  for (const int index : {3, 4, 5}) {
    Execute(fmt::format("SELECT kintsugi.drain_worker('{}')", cluster_.workers()[index]->name()));
  }
  MakeMildlySlow(*cluster_.workers()[0]);
  SetPlacementCount(3);
  EXPECT_EQ(CountShardsWithWrongCount(), "0");
}

TEST_P(RedundancyTest, CountChangesReturnAfterFaultsAndADrain) {
  Random& random = scheduler_.random();
  session_.PinCoordinator(survivor_);
  for (const int placement_count : {2, 3, 2, 3}) {
    Execute(fmt::format("SELECT kintsugi.set_placement_count('items', {}, wait => false)",
                        placement_count));
    const std::string& drained_name = random.DrawElement(cluster_.workers())->name();
    Execute(fmt::format("SELECT kintsugi.drain_worker('{}', wait => false)", drained_name));
    for (const std::string_view fault_name : {"crash", "pause", "partition"}) {
      scheduler_.RunFor(random.DrawLogarithmic(kMillisecondUs, kSecondUs));
      Callback heal =
          FindFault(fault_name).inject(cluster_, *random.DrawElement(cluster_.workers()));
      scheduler_.RunFor(random.DrawLogarithmic(50 * kMillisecondUs, 3 * kSecondUs));
      heal();
    }
    scheduler_.RunFor(5 * kSecondUs);  // A partition may have ended the coordinator's session.
    SetPlacementCount(placement_count);
    Execute(fmt::format("SELECT kintsugi.undrain_worker('{}')", drained_name));
  }
}

TEST_P(RedundancyTest, FailoverAfterTheCrashOfTwoRacksAndThePrimaryIsNotHeld) {
  // A third voter would take the majority with it.
  const QueryResult victims = session_.QueryBlocking(
      "SELECT min(node_name) FROM kintsugi.nodes WHERE role = 'worker' AND NOT is_voter "
      "GROUP BY zone ORDER BY 1 LIMIT 2");
  ASSERT_EQ(victims.rows.size(), 2);
  const int64_t stall_us = MeasureStallUs([&] {
    for (Machine* machine : {primary_, cluster_.FindMachine(victims.rows[0][0]),
                             cluster_.FindMachine(victims.rows[1][0])}) {
      machine->HoldDown();
      machine->Crash(/*is_power_loss=*/false);
    }
  });
  EXPECT_LT(stall_us, 550 * kMillisecondUs) << "a hold lasts for at least 600 ms";
}

INSTANTIATE_TEST_SUITE_P(Seeds, RedundancyTest, testing::Range<uint64_t>(1, 4));

TEST(ZoneLossTest, WritesUsuallyResumeWithinTheLatencyTarget) {
  constexpr int64_t kLatencyTargetUs = 100 * kMillisecondUs;
  std::vector<int64_t> stalls_us;
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    stalls_us.push_back(ZonedCluster(seed).MeasureZoneLossStallUs());
  }
  std::ranges::sort(stalls_us);
  RecordProperty("stalls_us", testing::PrintToString(stalls_us));
  EXPECT_LT(stalls_us[stalls_us.size() / 3], kLatencyTargetUs);
  // Open bug: journal/bugs/zone-loss-stall.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stalls_us.back(), kLatencyTargetUs), "stalls_us");
}

}  // namespace
}  // namespace kintsugi::simulator
