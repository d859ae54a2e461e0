#include "backup/shard_builder.h"

#include <gtest/gtest.h>

#include "backup/archive.pb.h"
#include "backup/record_file.h"
#include "rpc/peer.pb.h"
#include "rpc/schema_steps.h"
#include "simulator/io/file_system.h"
#include "unit/storage/test_support.h"

namespace kintsugi::backup {
namespace {

using storage::Unwrap;

constexpr int64_t kWriteTimeUs = 100;

// A table is created, a row is written, and a slice adds that row to a hidden index.
std::vector<rpc::LogEntry> MakeIndexBuildLog(storage::Database& leader) {
  rpc::LogEntry create;
  create.set_kind(rpc::LogEntry::SCHEMA_CHANGE);
  create.set_schema_version(1);
  rpc::LogEntry write = create;
  rpc::LogEntry slice = create;

  rpc::SchemaSteps& steps = *create.add_statements()->mutable_schema_steps();
  AddSchemaStep(steps, rpc::SchemaStep::CREATE_TABLE, "t").set_sql("CREATE TABLE t (v)");
  rpc::HiddenIndex& index =
      *AddSchemaStep(steps, rpc::SchemaStep::CREATE_HIDDEN_INDEX, "i").mutable_hidden_index();
  index.set_name("i");
  index.set_table_name("t");
  index.set_create_sql("CREATE INDEX i ON t (v)");

  write.set_kind(rpc::LogEntry::WRITE);
  write.set_timestamp_index(1);
  write.set_commit_time_us(kWriteTimeUs);
  rpc::LoggedStatement& insert = *write.add_statements();
  insert.mutable_statement()->set_sql("INSERT INTO t (rowid, v) VALUES (1, 7)");
  EXPECT_TRUE(leader.ExecuteScript(steps[0].sql()).ok());
  insert.set_effect_digest(leader.Execute(insert.statement()).effect_digest);

  AddSchemaStep(*slice.add_statements()->mutable_schema_steps(), rpc::SchemaStep::ADD_INDEX_ENTRIES,
                "i")
      .set_entries(storage::EncodeRow({types::Value::Integer(7), types::Value::Integer(1)}));
  return {create, write, slice};
}

// A row is prepared at schema version 1, and committed after version 2 has added a column.
std::vector<rpc::LogEntry> MakeMigratedCommitLog(storage::Database& leader) {
  const auto migrate = [&](uint64_t version, rpc::SchemaStep::Kind kind, const std::string& sql) {
    rpc::LogEntry entry;
    entry.set_kind(rpc::LogEntry::SCHEMA_CHANGE);
    entry.set_schema_version(version);
    AddSchemaStep(*entry.add_statements()->mutable_schema_steps(), kind, "t", sql);
    EXPECT_TRUE(leader.ExecuteScript(sql).ok());
    return entry;
  };
  const rpc::LogEntry create = migrate(1, rpc::SchemaStep::CREATE_TABLE, "CREATE TABLE t (v)");

  rpc::LogEntry prepare;
  prepare.set_kind(rpc::LogEntry::PREPARE);
  rpc::LoggedStatement& insert = *prepare.mutable_prepared()->add_statements();
  insert.mutable_statement()->set_sql("INSERT INTO t (rowid, v) VALUES (1, 7)");
  insert.set_effect_digest(leader.Execute(insert.statement()).effect_digest);
  storage::Query(leader, "DELETE FROM t");
  const rpc::LogEntry alter = migrate(2, rpc::SchemaStep::ADD_COLUMN, "ALTER TABLE t ADD w");

  rpc::LogEntry commit;
  commit.set_kind(rpc::LogEntry::COMMIT_PREPARED);
  commit.set_timestamp_index(1);
  commit.set_commit_time_us(kWriteTimeUs);
  commit.set_migrated_effect_digest(leader.Execute(insert.statement()).effect_digest);
  return {create, prepare, alter, commit};
}

// Restores the log of `make_log` at schema version 1, and returns the rows of `query`.
std::string QueryRestoredShard(std::vector<rpc::LogEntry> (*make_log)(storage::Database&),
                               int64_t max_commit_time_us, const std::string& query) {
  simulator::Disk disk;
  simulator::SimulatedFileSystem file_system(&disk, /*seed=*/1);
  const auto directory = Unwrap(storage::ShardDirectory::Open(&file_system, "/shards", {}));
  storage::ShardFile leader(directory, /*shard_id=*/2);
  EXPECT_TRUE(leader.Open().ok());
  const ShardId shard_id = 1;
  LogBatch batch;
  LogChunk& chunk = *batch.add_chunks();
  chunk.set_shard_id(1);
  chunk.set_first_lsn(1);
  std::string payload;
  for (const rpc::LogEntry& entry : make_log(leader.database())) {
    chunk.add_entry_sizes(entry.ByteSizeLong());
    payload += entry.SerializeAsString();
  }
  const auto path = std::make_shared<const std::string>("/archive/segment");
  EXPECT_TRUE(Unwrap(RecordWriter::Create(file_system, *path)).Append(batch, payload).ok());

  const auto cut = std::make_shared<rpc::RestoreCut>();
  cut->set_complete_index(1);
  cut->set_end_index(2);
  cut->set_max_commit_time_us(max_commit_time_us);
  cut->add_groups()->set_schema_version(1);
  const ShardBuild build{
      .archive = Archive(file_system, "/archive", /*cluster_id=*/1),
      .shard_id = shard_id,
      .plan = {.chunks = {{.path = path,
                           .last_lsn = static_cast<uint64_t>(chunk.entry_sizes_size())}}},
      .cut = cut};
  storage::ShardFile file(directory, shard_id);
  EXPECT_TRUE(file.Install(Unwrap(BuildShard(build, directory))).ok());
  EXPECT_TRUE(file.Open().ok());
  return storage::Query(file.database(), query);
}

// Returns the row counts of the table and of its index.
std::string CountRestoredRows(int64_t max_commit_time_us) {
  return QueryRestoredShard(MakeIndexBuildLog, max_commit_time_us,
                            "SELECT count(v) FROM t NOT INDEXED UNION ALL "
                            "SELECT count(v) FROM t INDEXED BY i WHERE v = 7");
}

TEST(ShardBuilderTest, CutsIndexSlicesWithTheWritesThatTheyRead) {
  EXPECT_EQ(CountRestoredRows(kWriteTimeUs), "1 1");
  EXPECT_EQ(CountRestoredRows(kWriteTimeUs - 1), "0 0");
}

TEST(ShardBuilderTest, KeepsACommitThatPassedAnExcludedMigration) {
  EXPECT_EQ(QueryRestoredShard(MakeMigratedCommitLog, kWriteTimeUs, "SELECT * FROM t"), "7");
}

}  // namespace
}  // namespace kintsugi::backup
