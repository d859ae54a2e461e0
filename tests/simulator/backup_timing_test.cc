// Backups in cases that need minutes, or a clock's exact timing.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "backup/metadata_history.h"
#include "common/shrinkable_limit.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

using testing::HasSubstr;

constexpr int64_t kSecondUs = kMicrosecondsPerSecond;
constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;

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
    for (Machine* machine : cluster_.machines()) {
      machine->process().ShiftWallClock(GetTimeUs() - machine->process().loop().GetWallTimeUs());
    }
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

  // Returns the time up to which a restore to `time_us` has all writes.
  Result<int64_t> FindRestoredTimeUs(int64_t time_us) {
    ASSIGN_OR_RETURN(const auto archive, backup::Archive::Open(file_system_, directory_));
    ASSIGN_OR_RETURN(const auto history, backup::MetadataHistory::Load(archive));
    ASSIGN_OR_RETURN(const backup::RestorePoint point, history.FindRestorePoint(time_us));
    RETURN_IF_ERROR(backup::CheckRestorePlans(archive, point.ListShards(), point.cut));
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

TEST_F(BackupTimingTest, LeadOfWorkersThatCrashAtOnceIsReported) {
  const int64_t time_us = WriteWithClockLead(300 * kMillisecondUs);
  StopWorkersFor(kSecondUs);
  EXPECT_LT(*FindRestoredTimeUs(time_us), time_us);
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

// Expected to fail: journal/bugs/timed-restore-after-fast-clock.md.
TEST_F(BackupTimingTest, ShortLeadInALegacyBackupIsReported) {
  std::vector<int64_t> times_us;
  for (int round = 0; round < 5; ++round) {
    times_us.push_back(WriteWithClockLead(200 * kMillisecondUs));
    scheduler_.RunFor(10'100 * kMillisecondUs);
  }
  ASSERT_TRUE(ConvertToLegacyPoints().ok());
  const auto is_reported = [this](int64_t time_us) {
    return *FindRestoredTimeUs(time_us) < time_us;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(std::ranges::all_of(times_us, is_reported)), "is_reported");
}

TEST_F(BackupTimingTest, LeadInALegacyBackupIsFoundInTheLog) {
  const int64_t exact_time_us = WriteWithClockLead(0);
  scheduler_.RunFor(10 * kSecondUs);
  const int64_t time_us = WriteWithClockLead(3 * kSecondUs);
  scheduler_.RunFor(10 * kSecondUs);
  ASSERT_TRUE(ConvertToLegacyPoints().ok());
  EXPECT_EQ(*FindRestoredTimeUs(exact_time_us), exact_time_us);
  EXPECT_LT(*FindRestoredTimeUs(time_us), time_us);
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
