#include "simulator/file_audit.h"

#include <gmock/gmock.h>

#include "simulator/io/file_system.h"
#include "storage/shard_file.h"

namespace kintsugi::simulator {
namespace {

Status RunScript(Disk& disk, const std::string& sql) {
  SimulatedFileSystem file_system(&disk, /*seed=*/0);
  ASSIGN_OR_RETURN(const auto directory,
                   storage::ShardDirectory::Open(&file_system, "/shards", {}));
  storage::ShardFile file(directory, /*shard_id=*/1);
  RETURN_IF_ERROR(file.Open());
  RETURN_IF_ERROR(file.database().ExecuteScript(sql).status);
  RETURN_IF_ERROR(file.Commit("state"));
  return file.Checkpoint();
}

TEST(FileAuditTest, FindsAnIndexThatLacksARow) {
  Disk disk;
  ASSERT_TRUE(
      RunScript(disk, "CREATE TABLE t(a, b); CREATE INDEX i ON t(a); INSERT INTO t VALUES (1, 2)")
          .ok());
  EXPECT_TRUE(AuditShardFiles(disk, "/shards").ok());
  ASSERT_TRUE(RunScript(disk,
                        "PRAGMA writable_schema = ON; "
                        "UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON t(b)' WHERE name = 'i'")
                  .ok());
  EXPECT_THAT(AuditShardFiles(disk, "/shards").ToString(),
              testing::HasSubstr("missing from index i"));
}

}  // namespace
}  // namespace kintsugi::simulator
