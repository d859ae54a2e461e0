#include "storage/log/statement_log.h"

#include <map>

#include "common/log.h"
#include "common/probe.h"
#include "simulator/io/file_system.h"
#include "simulator/io/network.h"
#include "simulator/io/process.h"
#include "storage/log/log_format.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

// A machine that runs one StatementLog at a time.
class LogMachine {
 public:
  explicit LogMachine(uint64_t seed = 1) : scheduler(seed) {
    SetLogLevel(LogLevel::kOff);
    Start();
  }
  ~LogMachine() { Stop(); }

  void Stop() {
    file_system->Disconnect();
    process_->Kill(/*is_silent=*/false);
    log.reset();
    process_.reset();
  }
  void Start() {
    file_system =
        std::make_unique<simulator::SimulatedFileSystem>(&disk, scheduler.random().DrawBits());
    process_ = std::make_unique<simulator::Process>(&scheduler, &network_, "host", 1);
    log = Unwrap(StatementLog::Open(
        &process_->loop(), file_system.get(),
        {.directory = "/log",
         .segment_bytes = 4096,
         .retention_bytes = 16384,
         .on_durable = [this](SyncSequence sequence) { durable_sequences.push_back(sequence); },
         .on_failure = [this](const Status&) { ++failure_count; }}));
  }
  void Restart() {
    Stop();
    Start();
  }
  void Settle() { scheduler.RunFor(100'000); }
  void AppendSynced(ShardId shard_id, Lsn first_lsn, Lsn last_lsn) {
    for (Lsn lsn = first_lsn; lsn <= last_lsn; ++lsn) {
      log->Append(shard_id, lsn, 1, std::string(500, 'x'));
      Settle();
    }
  }
  // Flips a bit in the first batch.
  void DamageSegment(uint64_t number) {
    disk.FindFile(FormatSegmentPath("/log", number))->FlipBit(20 * 8);
  }

  simulator::Scheduler scheduler;
  simulator::Disk disk;
  std::unique_ptr<simulator::SimulatedFileSystem> file_system;
  std::unique_ptr<StatementLog> log;
  std::vector<SyncSequence> durable_sequences;
  int failure_count = 0;

 private:
  simulator::Network network_{&scheduler};
  std::unique_ptr<simulator::Process> process_;
};

std::string ReadAll(const StatementLog& log, ShardId shard_id) {
  const LogRange range = log.GetRange(shard_id).value_or(LogRange());
  std::string text = fmt::format("last {}@{}:", range.last_lsn, range.last_epoch);
  for (const LogRecord& record : Unwrap(log.Read(shard_id, range.first_lsn, UINT64_MAX))) {
    text += fmt::format(" {}@{}={}", record.lsn, record.epoch, record.payload);
  }
  return text;
}

TEST(StatementLogTest, ChangesOfOneIterationShareASync) {
  LogMachine machine;
  EXPECT_EQ(machine.log->Append(1, 1, 1, "a"), 1);
  EXPECT_EQ(machine.log->Append(2, 7, 3, "b"), 1);
  EXPECT_EQ(ReadAll(*machine.log, 2), "last 7@3: 7@3=b");
  EXPECT_EQ(machine.log->GetDurableSequence(), 0);
  machine.Settle();
  EXPECT_EQ(machine.durable_sequences, std::vector<SyncSequence>{1});
  EXPECT_EQ(machine.log->GetUnsyncedBytes(), 0);
}

TEST(StatementLogTest, TruncateResetAndRemoveSurviveARestart) {
  LogMachine machine;
  for (ShardId shard_id = 1; shard_id <= 3; ++shard_id) {
    for (Lsn lsn = 1; lsn <= 3; ++lsn) machine.log->Append(shard_id, lsn, uint64_t{lsn}, "old");
  }
  machine.log->Truncate(1, 1);
  machine.log->Append(1, 2, 5, "new");
  machine.log->Reset(2, 40, 6);
  machine.log->Remove(3);
  machine.Settle();
  machine.Restart();
  EXPECT_EQ(ReadAll(*machine.log, 1), "last 2@5: 1@1=old 2@5=new");
  EXPECT_EQ(ReadAll(*machine.log, 2), "last 40@6:");
  EXPECT_EQ(machine.log->ListShards(), (std::vector<ShardId>{1, 2}));
  EXPECT_TRUE(machine.log->Read(2, 40, 1).status().HasCode("55000"));
  EXPECT_EQ(Unwrap(machine.log->Read(1, 1, 0)).size(), 1);
}

TEST(StatementLogTest, PositionRisesWithSyncsButNotWithRestarts) {
  LogMachine machine;
  const uint64_t disk_id = machine.log->GetDiskId();
  machine.log->SetIncarnation(3);
  machine.Settle();
  machine.AppendSynced(1, 1, 2);
  machine.Restart();
  machine.Restart();
  EXPECT_EQ(machine.log->GetDurablePosition(), (uint64_t{3} << 40) + 3);
  EXPECT_EQ(machine.log->GetDiskId(), disk_id);
  EXPECT_NE(LogMachine(2).log->GetDiskId(), disk_id);
}

TEST(StatementLogTest, TrimKeepsWhatAShardNeedsAndNamesIt) {
  LogMachine machine;
  machine.AppendSynced(2, 1, 1);
  machine.AppendSynced(1, 1, 100);
  machine.log->SetTrimLsn(1, 100);
  EXPECT_EQ(machine.log->Trim(), std::vector<ShardId>{2});
  EXPECT_EQ(machine.log->GetRange(1)->first_lsn, 1);
  machine.log->SetTrimLsn(2, 1);
  for (int i = 0; i < 2; ++i) {
    EXPECT_TRUE(machine.log->Trim().empty());
    machine.Settle();
  }
  EXPECT_LE(machine.log->GetSizeBytes(), 16384);
  EXPECT_EQ(ReadAll(*machine.log, 2), "last 1@1:");
  const std::string kept_records = ReadAll(*machine.log, 1);
  EXPECT_LT(machine.log->GetRange(1)->first_lsn, 90);
  machine.Restart();
  ASSERT_OK(machine.log->GetRecoveryDamage());
  EXPECT_EQ(ReadAll(*machine.log, 1), kept_records);
}

TEST(StatementLogTest, TrimNamesTheShardsOfAllExcessSegments) {
  LogMachine machine;
  machine.AppendSynced(2, 1, 20);
  machine.AppendSynced(1, 1, 80);
  machine.AppendSynced(3, 1, 1);
  EXPECT_EQ(machine.log->Trim(), (std::vector<ShardId>{2, 1}));
}

TEST(StatementLogTest, DamagedOrMissingRequiredSegmentIsReported) {
  for (const uint64_t segment_number : {1, 2, 5}) {
    for (const bool is_missing : {false, true}) {
      LogMachine machine;
      machine.AppendSynced(1, 1, 40);
      const uint64_t disk_id = machine.log->GetDiskId();
      if (is_missing) {
        machine.disk.RemoveFile(FormatSegmentPath("/log", segment_number));
      } else {
        machine.DamageSegment(segment_number);
      }
      machine.Restart();
      EXPECT_TRUE(machine.log->GetRecoveryDamage().HasCode("XX001")) << segment_number;
      EXPECT_NE(machine.log->GetDiskId(), disk_id);
      EXPECT_TRUE(machine.log->ListShards().empty());
    }
  }
}

TEST(StatementLogTest, DamageInMerelyRetainedSegmentLosesOnlyThat) {
  LogMachine machine;
  machine.AppendSynced(1, 1, 20);
  machine.log->SetTrimLsn(1, 18);
  machine.log->Trim();
  machine.AppendSynced(1, 21, 21);
  machine.DamageSegment(1);
  machine.Restart();
  ASSERT_OK(machine.log->GetRecoveryDamage());
  EXPECT_EQ(machine.log->GetRange(1)->first_lsn, 7);
  EXPECT_EQ(machine.log->GetRange(1)->last_lsn, 21);
}

TEST(StatementLogTest, ReadVerifiesChecksums) {
  LogMachine machine;
  machine.AppendSynced(1, 1, 1);
  machine.disk.FindFile(FormatSegmentPath("/log", 1))->FlipBit(300 * 8);
  EXPECT_TRUE(machine.log->Read(1, 1, 1).status().HasCode("XX001"));
}

TEST(StatementLogTest, NothingBecomesDurableAfterAFailure) {
  LogMachine machine;
  machine.file_system->set_error_percent(100);
  machine.AppendSynced(1, 1, 1);
  machine.file_system->set_error_percent(0);
  machine.AppendSynced(1, 2, 3);
  EXPECT_EQ(machine.failure_count, 1);
  EXPECT_TRUE(machine.durable_sequences.empty());
}

TEST(StatementLogTest, WriteWaitsForDiskSpace) {
  LogMachine machine;
  machine.file_system->set_is_full(true);
  machine.log->Append(1, 1, 1, std::string(10'000, 'x'));
  machine.AppendSynced(1, 2, 3);
  EXPECT_TRUE(machine.log->IsOutOfSpace());
  EXPECT_TRUE(machine.durable_sequences.empty());
  machine.file_system->set_is_full(false);
  machine.AppendSynced(1, 4, 5);
  EXPECT_FALSE(machine.log->IsOutOfSpace());
  EXPECT_EQ(machine.failure_count, 0);
  machine.Restart();
  EXPECT_EQ(Unwrap(machine.log->Read(1, 1, UINT64_MAX)).size(), 5);
}

// Returns false if a crash at a random point loses a durable record or is taken for damage.
bool SurvivesCrashes(uint64_t seed) {
  LogMachine machine(seed);
  simulator::Random& random = machine.scheduler.random();
  const auto make_payload = [](Lsn lsn) { return std::string(lsn * 97 % 1500, 'a' + lsn % 26); };
  Lsn last_lsn = 0;
  Lsn durable_lsn = 0;
  for (int crash_count = 0; crash_count < 8; ++crash_count) {
    const Lsn trim_lsn = durable_lsn / 2;
    std::map<SyncSequence, Lsn> last_lsns = {{0, last_lsn}};
    machine.file_system->CrashAfterChanges(random.DrawBetween(0, 60), [] {});
    while (machine.file_system->is_connected()) {
      ++last_lsn;
      last_lsns[machine.log->Append(1, last_lsn, 1, make_payload(last_lsn))] = last_lsn;
      machine.log->SetTrimLsn(1, trim_lsn);
      machine.log->Trim();
      machine.scheduler.RunFor(random.DrawLogarithmic(10, 5000));
    }
    durable_lsn = std::prev(last_lsns.upper_bound(machine.log->GetDurableSequence()))->second;
    const uint64_t position = machine.log->GetDurablePosition();
    machine.Stop();
    if (random.DrawPercent(70)) machine.disk.LosePower(random);
    machine.Start();
    const LogRange range = machine.log->GetRange(1).value_or(LogRange());
    if (!machine.log->GetRecoveryDamage().ok() || machine.log->GetDurablePosition() < position ||
        range.last_lsn < durable_lsn || range.first_lsn > trim_lsn + 1) {
      return false;
    }
    for (const LogRecord& record : Unwrap(machine.log->Read(1, range.first_lsn, UINT64_MAX))) {
      if (record.payload != make_payload(record.lsn)) return false;
    }
    last_lsn = range.last_lsn;
  }
  return true;
}

TEST(StatementLogTest, CrashesAndTornWritesLoseNoDurableRecord) {
  for (uint64_t seed = 0; seed < 500; ++seed) ASSERT_TRUE(SurvivesCrashes(seed)) << seed;
}

TEST(StatementLogTest, CrashCheckFailsWithoutTheSync) {
  SafetyRule& rule = *GetSafetyRules().at("log_sync");
  rule.set_enabled(false);
  const bool has_survived = SurvivesCrashes(0);
  rule.set_enabled(true);
  EXPECT_FALSE(has_survived);
}

TEST(StatementLogTest, LastLsnOutlivesTrimmedRecordsAndRestarts) {
  LogMachine machine;
  machine.AppendSynced(2, 1, 3);
  machine.log->SetTrimLsn(2, 3);
  for (Lsn lsn = 1; lsn <= 200; ++lsn) {
    machine.AppendSynced(1, lsn, lsn);
    machine.log->SetTrimLsn(1, lsn);
    machine.log->Trim();
  }
  machine.Settle();
  machine.Restart();
  EXPECT_EQ(ReadAll(*machine.log, 2), "last 3@1:");
}

TEST(StatementLogTest, RelocatedRecordsSurviveCrashesAndPinNoOldSegment) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    LogMachine machine(seed);
    machine.log->Append(2, 1, 1, "checkpointed");
    machine.log->Append(2, 2, 1, "a");
    machine.log->Append(2, 3, 4, "b");
    machine.Settle();
    machine.log->SetTrimLsn(2, 1);
    machine.file_system->CrashAfterChanges(machine.scheduler.random().DrawBetween(0, 400), [] {});
    for (Lsn lsn = 1; machine.file_system->is_connected(); ++lsn) {
      machine.AppendSynced(1, lsn, lsn);
      machine.log->SetTrimLsn(1, lsn);
      machine.log->RelocateRecords(machine.log->Trim(), /*max_bytes=*/100);
      ASSERT_LT(machine.log->GetSizeBytes(), 30'000U);
    }
    machine.Stop();
    machine.disk.LosePower(machine.scheduler.random());
    machine.Start();
    ASSERT_OK(machine.log->GetRecoveryDamage());
    EXPECT_TRUE(ReadAll(*machine.log, 2).ends_with(" 2@1=a 3@4=b")) << seed;
    EXPECT_EQ(machine.log->GetEpoch(2, 1), Epoch(1));
  }
}

// Shards 2 to 5 change at random, and are idle in between. Shard 1 turns the log over.
TEST(StatementLogTest, IdleShardsKeepTheirRecordsAndPinNoLaterSegment) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    LogMachine machine(seed);
    simulator::Random& random = machine.scheduler.random();
    std::map<ShardId, Lsn> trim_lsns = {{2, 0}, {3, 0}, {4, 0}, {5, 0}};
    const auto read_required_records = [&](const std::map<ShardId, Lsn>& lsns) {
      std::string text;
      for (const auto& [shard_id, lsn] : lsns) {
        const auto records = machine.log->Read(shard_id, lsn + 1, UINT64_MAX);
        if (!records.ok()) return records.status().ToString();
        for (const LogRecord& record : *records) {
          text += fmt::format(" {}:{}@{}", shard_id, record.lsn, record.epoch);
        }
      }
      return text;
    };
    const auto get_last_lsn = [&](ShardId shard_id) {
      return machine.log->GetRange(shard_id).value_or(LogRange()).last_lsn;
    };
    for (uint64_t step = 1; step <= 600; ++step) {
      const std::string old_records = read_required_records(trim_lsns);
      const ShardId shard_id = random.DrawBetween(2, 5);
      const Lsn last_lsn = get_last_lsn(shard_id);
      if (random.DrawPercent(3)) {
        machine.log->Append(shard_id, last_lsn + 1, step, "entry");
      } else if (random.DrawPercent(2) && last_lsn > trim_lsns[shard_id]) {
        machine.log->Truncate(shard_id, last_lsn - 1);
      } else if (random.DrawPercent(1)) {
        trim_lsns[shard_id] = last_lsn;
      }
      const std::string new_records = read_required_records(trim_lsns);
      machine.log->SetTrimLsn(1, get_last_lsn(1));
      machine.log->Append(1, get_last_lsn(1) + 1, 1, std::string(1500, 'x'));
      for (const auto& [id, lsn] : trim_lsns) machine.log->SetTrimLsn(id, lsn);
      if (random.DrawPercent(3)) {
        machine.file_system->CrashAfterChanges(random.DrawBetween(0, 8), [] {});
      }
      machine.log->RelocateRecords(machine.log->Trim(), random.DrawPercent(1) ? 100 : 0);
      machine.Settle();
      ASSERT_EQ(
          machine.file_system->is_connected() ? read_required_records(trim_lsns) : new_records,
          new_records);
      if (machine.file_system->is_connected()) continue;
      machine.Stop();
      machine.disk.LosePower(random);
      machine.Start();
      ASSERT_OK(machine.log->GetRecoveryDamage());
      const std::string records = read_required_records(trim_lsns);
      ASSERT_TRUE(records == old_records || records == new_records) << seed << records;
    }
  }
}

// Leaves the only record of shard 2 in segment 1, followed by a gap.
void MakeIdleShard(LogMachine& machine) {
  machine.log->Append(2, 1, 1, "idle");
  for (Lsn lsn = 1; lsn <= 200; ++lsn) {
    machine.AppendSynced(1, lsn, lsn);
    machine.log->SetTrimLsn(1, lsn);
    machine.log->RelocateRecords(machine.log->Trim(), /*max_bytes=*/0);
  }
  machine.Settle();
  EXPECT_LT(machine.log->GetSizeBytes(), 30'000U);
}

TEST(StatementLogTest, IdleSegmentIsKeptUntilItsReleaseIsDurable) {
  LogMachine machine;
  MakeIdleShard(machine);
  machine.log->SetRetentionBytes(machine.log->GetActiveSizeBytes());
  const uint64_t size_bytes = machine.log->GetSizeBytes();
  machine.log->Reset(2, 1, 1);
  machine.log->Trim();
  EXPECT_EQ(machine.log->GetSizeBytes(), size_bytes);
  machine.Settle();
  machine.log->Trim();
  machine.Settle();
  EXPECT_FALSE(Unwrap(machine.file_system->Exists(FormatSegmentPath("/log", 1))));
}

TEST(StatementLogTest, IdleShardKeepsItsLastLsnIfItsSegmentIsLost) {
  LogMachine machine;
  MakeIdleShard(machine);
  machine.Restart();
  EXPECT_EQ(ReadAll(*machine.log, 2), "last 1@1: 1@1=idle");
  machine.DamageSegment(1);
  machine.Restart();
  ASSERT_OK(machine.log->GetRecoveryDamage());
  EXPECT_EQ(ReadAll(*machine.log, 2), "last 1@1:");
}

TEST(StatementLogTest, RelocationSkipsAShardThatChangesMeanwhile) {
  LogMachine machine;
  machine.log->Append(1, 1, 1, "old");
  machine.Settle();
  machine.log->RelocateRecords({1}, /*max_bytes=*/100);
  machine.log->Truncate(1, 0);
  machine.log->Append(1, 1, 2, "new");
  machine.Settle();
  EXPECT_EQ(ReadAll(*machine.log, 1), "last 1@2: 1@2=new");
}

}  // namespace
}  // namespace kintsugi::storage
