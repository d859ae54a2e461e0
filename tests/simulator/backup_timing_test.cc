// Backups in cases that need minutes, or a clock's exact timing.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/metadata_history.h"
#include "common/shrinkable_limit.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

using testing::HasSubstr;

constexpr int64_t kSecondUs = kMicrosecondsPerSecond;
constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr int64_t kMonthUs = 30 * 86'400 * kSecondUs;

// Returns the first seed whose cluster retains its log throughout a test.
uint64_t FindSeed() {
  for (uint64_t seed = 1;; ++seed) {
    Scheduler scheduler(seed);
    Verdict verdict;
    const Cluster cluster(&scheduler, &verdict);
    if (cluster.workers().front()->config().log_retention_bytes > 1 << 20) return seed;
  }
}

class BackupTimingTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const auto& [name, limit] : GetShrinkableLimits()) limit->set_shrunk(false);
    scheduler_.RunFor(kSecondUs / 10);
    SynchronizeClocks();
    scheduler_.RunFor(10 * kSecondUs);
    session_.set_timeout_us(60 * kSecondUs);
    Execute("CREATE TABLE notes (id int, body text)");
    Execute("SELECT create_distributed_table('notes', 'id', shard_count => 1)");
    Execute(fmt::format("SELECT kintsugi.start_backup('{}')", directory_));
    Execute("SELECT kintsugi.wait_for_backup()");
    scheduler_.RunFor(10 * kSecondUs);
  }

  int64_t GetTimeUs() const { return kStartWallTimeUs + scheduler_.now_us(); }

  QueryResult Execute(const std::string& sql) {
    QueryResult result = session_.QueryBlocking(sql);
    EXPECT_TRUE(result.ok()) << sql << ": " << result.message;
    return result;
  }

  void SetMounted(bool is_mounted) {
    const std::string hidden = directory_ + ".unmounted";
    ASSERT_TRUE(is_mounted ? file_system_.Rename(hidden, directory_).ok()
                           : file_system_.Rename(directory_, hidden).ok());
  }

  // Returns a time just after a write that has seen the workers' clocks ahead by `lead_us`.
  int64_t WriteWithClockLead(int64_t lead_us) {
    for (Machine* worker : cluster_.workers()) worker->process().ShiftWallClock(lead_us);
    Execute("INSERT INTO notes VALUES (1)");
    for (Machine* worker : cluster_.workers()) worker->process().ShiftWallClock(-lead_us);
    return GetTimeUs();
  }

  // Crashes all workers, runs `sql`, and starts them after `duration_us`.
  void StopWorkersFor(int64_t duration_us, const std::string& sql = "SELECT 1") {
    for (Machine* worker : cluster_.workers()) {
      worker->HoldDown();
      worker->Crash(/*is_power_loss=*/false);
    }
    Execute(sql);
    scheduler_.RunFor(duration_us);
    for (Machine* worker : cluster_.workers()) worker->ReleaseHold();
    scheduler_.RunFor(20 * kSecondUs);
  }

  Machine& FindPrimary() {
    return *cluster_.FindMachine(
        Execute("SELECT node_name FROM kintsugi.nodes WHERE is_primary").rows.at(0).at(0));
  }

  void ShiftPrimaryClockFor(int64_t shift_us, int64_t duration_us) {
    Machine& primary = FindPrimary();
    primary.process().ShiftWallClock(shift_us);
    scheduler_.RunFor(duration_us);
    primary.process().ShiftWallClock(-shift_us);
  }

  void RestartMachines(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) machine->Crash(/*is_power_loss=*/false);
    // A new process draws a clock skew.
    for (int count = 0; count < 10'000; ++count) {
      scheduler_.RunFor(kMillisecondUs);
      SynchronizeClocks();
    }
    while (!session_.QueryBlocking("SELECT kintsugi.wait_for_backup()").ok()) {
      scheduler_.RunFor(kSecondUs);
    }
  }

  void SynchronizeClocks() {
    for (Machine* machine : cluster_.machines()) {
      if (!machine->is_running()) continue;
      machine->process().ShiftWallClock(GetTimeUs() - machine->process().loop().GetWallTimeUs());
    }
  }

  backup::Archive OpenArchive() { return *backup::Archive::Open(file_system_, directory_); }

  Result<backup::RestorePoint> FindRestorePoint(int64_t time_us) {
    ASSIGN_OR_RETURN(const auto history, backup::MetadataHistory::Load(OpenArchive()));
    ASSIGN_OR_RETURN(backup::RestorePoint point, history.FindRestorePoint(time_us));
    RETURN_IF_ERROR(backup::CheckRestorePlans(OpenArchive(), point.ListShards(), point.cut));
    EXPECT_TRUE(point.time_us == time_us || !point.clock_warning.empty());
    return point;
  }

  // Returns the time up to which a restore to `time_us` has all writes.
  Result<int64_t> FindRestoredTimeUs(int64_t time_us) {
    ASSIGN_OR_RETURN(const backup::RestorePoint point, FindRestorePoint(time_us));
    return point.time_us;
  }

  // Removes the record of gaps and leads, which version 0.4 did not write, from all points.
  Status ConvertToLegacyPoints() {
    ASSIGN_OR_RETURN(const auto archive, backup::Archive::Open(file_system_, directory_));
    ASSIGN_OR_RETURN(const auto backup_ids, archive.ListBackups());
    using Section = backup::Archive::Section;
    for (const Section section : {Section::kMetadata, Section::kProgress}) {
      ASSIGN_OR_RETURN(const auto paths, archive.ListFiles(backup_ids.at(0), section));
      for (const std::string& path : paths) RETURN_IF_ERROR(ConvertFile(archive, path));
    }
    return {};
  }

  Status ConvertFile(const backup::Archive& archive, const std::string& path) {
    ASSIGN_OR_RETURN(auto reader, backup::RecordReader::Open(file_system_, path));
    ASSIGN_OR_RETURN(auto writer, archive.CreateFile(path + ".tmp"));
    std::string first_payload;
    for (backup::MetadataPoint point;;) {
      ASSIGN_OR_RETURN(const bool has_point, reader.ReadNext(point));
      if (!has_point) return archive.PublishFile(path);
      const std::string prefix = first_payload.substr(0, point.prefix_size_bytes());
      ASSIGN_OR_RETURN(const std::string payload, reader.ReadPayload(prefix));
      if (first_payload.empty()) first_payload = payload;
      point.clear_base_index();
      point.clear_clock_lead_us();
      point.clear_clock_reports();
      RETURN_IF_ERROR(writer.Append(point, payload, prefix));
    }
  }

  const std::string directory_ = fmt::format("{}/backups", kSharedDirectory);
  Scheduler scheduler_{FindSeed()};
  Verdict verdict_;
  Cluster cluster_{&scheduler_, &verdict_};
  Session session_{&cluster_, &verdict_, "test"};
  SimulatedFileSystem file_system_{&cluster_.shared_disk(), /*seed=*/0};
};

TEST_F(BackupTimingTest, LeadThatEndsBetweenTwoReportsIsReported) {
  // Each round has another phase within the interval of the reports.
  for (int round = 0; round < 5; ++round) {
    const int64_t time_us = WriteWithClockLead(200 * kMillisecondUs);
    scheduler_.RunFor(20'100 * kMillisecondUs);
    EXPECT_LT(*FindRestoredTimeUs(time_us), time_us) << round;
    EXPECT_EQ(*FindRestoredTimeUs(time_us + 12 * kSecondUs), time_us + 12 * kSecondUs) << round;
  }
}

TEST_F(BackupTimingTest, LagBetweenTwoUpdatesOfThePrimaryIsReported) {
  for (int round = 0; round < 5; ++round) {
    const int64_t time_us = GetTimeUs();
    for (const int64_t shift_us : {-kSecondUs, kSecondUs}) {
      for (Machine* worker : cluster_.workers()) worker->process().ShiftWallClock(shift_us);
      scheduler_.RunFor(30 * kMillisecondUs);
    }
    scheduler_.RunFor(12'100 * kMillisecondUs);
    EXPECT_LT(*FindRestoredTimeUs(time_us), time_us) << round;
  }
}

TEST_F(BackupTimingTest, LeadOfWorkersThatCrashAtOnceIsReported) {
  const int64_t time_us = WriteWithClockLead(300 * kMillisecondUs);
  StopWorkersFor(kSecondUs);
  EXPECT_LT(*FindRestoredTimeUs(time_us), time_us);
}

TEST_F(BackupTimingTest, LeadThatNoNodeHasReportedNeedsConfirmation) {
  std::vector<Machine*> machines = cluster_.workers();
  machines.push_back(&FindPrimary());
  const int64_t earlier_time_us = GetTimeUs() - 8 * kSecondUs;
  const int64_t time_us = WriteWithClockLead(300 * kMillisecondUs);
  RestartMachines(machines);
  const Result<backup::RestorePoint> point = FindRestorePoint(time_us);
  ASSERT_TRUE(point.ok()) << point.status().ToString();
  EXPECT_LT(point->time_us, time_us);
  EXPECT_THAT(point->clock_warning, HasSubstr("report is missing"));
  EXPECT_EQ(*FindRestoredTimeUs(earlier_time_us), earlier_time_us);
}

TEST_F(BackupTimingTest, StepOfThePrimaryClockStartsNoBackup) {
  const std::vector<backup::BackupId> backup_ids = *OpenArchive().ListBackups();
  const int64_t time_us = GetTimeUs() - 4 * kSecondUs;
  for (const int64_t shift_us : {kMonthUs, -kMonthUs}) {
    ShiftPrimaryClockFor(shift_us, 10 * kSecondUs);
    scheduler_.RunFor(10 * kSecondUs);
  }
  EXPECT_EQ(*OpenArchive().ListBackups(), backup_ids);
  EXPECT_EQ(*FindRestoredTimeUs(time_us), time_us);
}

TEST_F(BackupTimingTest, BackupIntervalContinuesAfterARestart) {
  Execute(fmt::format("SELECT kintsugi.start_backup('{}', '100 seconds')", directory_));
  scheduler_.RunFor(60 * kSecondUs);
  const backup::BackupId backup_id = OpenArchive().ListBackups()->back();
  RestartMachines(cluster_.machines());
  EXPECT_EQ(OpenArchive().ListBackups()->back(), backup_id);
  scheduler_.RunFor(45 * kSecondUs);
  EXPECT_GT(OpenArchive().ListBackups()->back(), backup_id);
}

TEST_F(BackupTimingTest, PinLastsForItsDurationWhateverTheClocksShow) {
  backup::RestorePin pin;
  pin.set_expiry_time_us(GetTimeUs() - kMonthUs);
  pin.set_duration_us(30 * kSecondUs);
  ASSERT_TRUE(OpenArchive().Pin(1, pin).ok());
  Execute(fmt::format("SELECT kintsugi.start_backup('{}', retained_count => 1)", directory_));
  scheduler_.RunFor(25 * kSecondUs);
  EXPECT_EQ(OpenArchive().ListBackups()->size(), 2);
  scheduler_.RunFor(25 * kSecondUs);
  EXPECT_EQ(OpenArchive().ListBackups()->size(), 1);
}

TEST_F(BackupTimingTest, CorrectionOfThePrimaryClockCoversNoTime) {
  const int64_t time_us = GetTimeUs();
  Machine& primary = FindPrimary();
  primary.process().ShiftWallClock(-kMonthUs);
  Execute(fmt::format("SELECT kintsugi.start_backup('{}', retained_count => 1)", directory_));
  scheduler_.RunFor(10 * kSecondUs);
  primary.process().ShiftWallClock(kMonthUs);
  scheduler_.RunFor(10 * kSecondUs);
  EXPECT_TRUE(FindRestorePoint(time_us).status().HasCode(sqlstate::kInvalidParameterValue));
}

TEST_F(BackupTimingTest, EveryTimeAroundAWrongPrimaryClockIsExactOrNeedsConfirmation) {
  Execute("CREATE SEQUENCE counter");
  std::vector<int64_t> times_us;  // The sequence has the value N + 1 at element N.
  const auto write_for = [&](int64_t duration_us) {
    for (const int64_t end_us = GetTimeUs() + duration_us; GetTimeUs() < end_us;) {
      Execute(fmt::format("SELECT setval('counter', {})", times_us.size() + 1));
      times_us.push_back(GetTimeUs() + 200 * kMillisecondUs);
      scheduler_.RunFor(400 * kMillisecondUs);
    }
  };
  Machine& primary = FindPrimary();
  for (const int64_t shift_us : {kSecondUs, -kSecondUs, 8 * kSecondUs, -8 * kSecondUs, -kMonthUs}) {
    for (const int64_t duration_us : {kSecondUs, 12 * kSecondUs}) {
      primary.process().ShiftWallClock(shift_us);
      write_for(duration_us);
      primary.process().ShiftWallClock(-shift_us);
      write_for(20 * kSecondUs);
    }
  }
  const auto history = backup::MetadataHistory::Load(OpenArchive());
  size_t exact_count = 0;
  for (size_t index = 0; index < times_us.size(); ++index) {
    const Result<backup::RestorePoint> point = history->FindRestorePoint(times_us[index]);
    if (!point.ok() || !point->clock_warning.empty()) continue;
    ++exact_count;
    EXPECT_EQ(point->content.sequences(0).value(), index + 1);
  }
  EXPECT_GT(exact_count, times_us.size() / 5);
}

TEST_F(BackupTimingTest, TimeBeforeDropIsRestorableAfterLongOutage) {
  Execute("INSERT INTO notes VALUES (1)");
  const int64_t time_us = GetTimeUs();
  StopWorkersFor(330 * kSecondUs, "DROP TABLE notes");
  const Result<int64_t> restored_time_us = FindRestoredTimeUs(time_us);
  ASSERT_TRUE(restored_time_us.ok()) << restored_time_us.status().ToString();
  EXPECT_EQ(*restored_time_us, time_us);
  EXPECT_TRUE(Execute("SELECT 1 FROM kintsugi.shards WHERE shard_id > 1").rows.empty());
}

TEST_F(BackupTimingTest, LeadInALegacyBackupIsReported) {
  std::vector<int64_t> times_us;
  for (int round = 0; round < 5; ++round) {
    times_us.push_back(WriteWithClockLead(round == 4 ? 3 * kSecondUs : 200 * kMillisecondUs));
    scheduler_.RunFor(10'100 * kMillisecondUs);
  }
  ASSERT_TRUE(ConvertToLegacyPoints().ok());
  const auto is_reported = [this](int64_t time_us) {
    return *FindRestoredTimeUs(time_us) < time_us;
  };
  EXPECT_TRUE(std::ranges::all_of(times_us, is_reported));
}

TEST_F(BackupTimingTest, GapInALegacyBackupIsRefusedWithTheNearestTimes) {
  SetMounted(false);
  Execute("INSERT INTO notes VALUES (1)");
  scheduler_.RunFor(2 * kSecondUs);
  const int64_t time_us = GetTimeUs();
  // Each worker in turn gets a new copy, which has none of the unarchived entries.
  for (int count = 0; count < 4; ++count) {
    Execute("INSERT INTO notes SELECT n FROM generate_series(1, 10) n");
    Machine* worker = cluster_.FindMachine(
        Execute("SELECT node_name FROM kintsugi.placements WHERE shard_id = 2 AND is_leader")
            .rows.at(0)
            .at(0));
    worker->ReplaceDisk(Disk());
    worker->Crash(/*is_power_loss=*/false);
    scheduler_.RunFor(20 * kSecondUs);
  }
  SetMounted(true);
  scheduler_.RunFor(20 * kSecondUs);
  ASSERT_TRUE(ConvertToLegacyPoints().ok());
  const Status status = FindRestoredTimeUs(time_us).status();
  ASSERT_TRUE(status.HasCode(sqlstate::kInvalidParameterValue)) << status.ToString();
  EXPECT_THAT(status.error().message,
              testing::ContainsRegex("nearest times that can be restored are .*\\+00 and .*\\+00"));
  EXPECT_THAT(status.error().message, HasSubstr("confirm_shards"));
}

}  // namespace
}  // namespace kintsugi::simulator
