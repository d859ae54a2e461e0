// The replay of a transaction that was prepared before a migration, and committed after it.

#include <gtest/gtest.h>

#include "replication/replay.h"
#include "simulator/io/file_system.h"
#include "storage/shard_file.h"
#include "unit/storage/test_support.h"

namespace kintsugi::replication {
namespace {

class MigratedPlacement {
 public:
  explicit MigratedPlacement(int value) {
    EXPECT_TRUE(file_.Open().ok());
    storage::Query(file_.database(), "CREATE TABLE t1 (c1)");
    storage::Query(file_.database(), fmt::format("INSERT INTO t1 VALUES ({})", value));
    rpc::LogEntry entry;
    entry.set_kind(rpc::LogEntry::PREPARE);
    entry.mutable_prepared()->mutable_id()->set_sequence(7);
    rpc::LoggedStatement logged;
    logged.mutable_statement()->set_sql("UPDATE t1 SET c1 = c1 + 1");
    logged.set_effect_digest(1);
    StatementList statements;
    EXPECT_TRUE(statements.Add(logged, file_.pool()).ok());
    state_.Record(1, entry, {}, std::move(statements));
    storage::Query(file_.database(), "ALTER TABLE t1 ADD c2");
    entry.set_kind(rpc::LogEntry::SCHEMA_CHANGE);
    state_.Record(2, entry, {});
  }

  rpc::LogEntry CommitAsLeader() {
    uint64_t digest = 0;
    EXPECT_TRUE(ReplayPrepared(file_.database(), 1, state_.prepared().at({0, 7}), &digest).ok());
    rpc::LogEntry entry;
    entry.set_kind(rpc::LogEntry::COMMIT_PREPARED);
    entry.mutable_transaction()->set_sequence(7);
    entry.set_migrated_effect_digest(digest);
    return entry;
  }

  Status Replay(const rpc::LogEntry& entry) {
    return ReplayEntry(file_, state_, 3, entry.SerializeAsString()).status();
  }

 private:
  simulator::Disk disk_;
  simulator::SimulatedFileSystem file_system_{&disk_, /*seed=*/1};
  storage::ShardFile file_{
      storage::Unwrap(storage::ShardDirectory::Open(&file_system_, "/shards", {})), 1};
  ShardState state_;
};

TEST(MigratedCommitTest, ReplayComparesTheEffectWithTheLeaders) {
  const rpc::LogEntry entry = MigratedPlacement(10).CommitAsLeader();
  EXPECT_TRUE(MigratedPlacement(10).Replay(entry).ok());
  EXPECT_TRUE(MigratedPlacement(11).Replay(entry).HasCode(sqlstate::kDataCorrupted));
}

}  // namespace
}  // namespace kintsugi::replication
