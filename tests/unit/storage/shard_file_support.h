#pragma once

#include "simulator/io/file_system.h"
#include "storage/shard_file.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {

inline constexpr std::string_view kSchema =
    "CREATE TABLE t(k INTEGER PRIMARY KEY, v INTEGER, padding); CREATE INDEX i ON t(v, k)";

// After round N, the state is N and each of the 100 + 10 N rows has v = N.
inline Status CommitRound(ShardFile& shard, int round) {
  Database& database = shard.database();
  if (round == 0) RETURN_IF_ERROR(database.ExecuteScript(kSchema).status);
  RETURN_IF_ERROR(
      database
          .ExecuteScript(fmt::format("INSERT OR IGNORE INTO t SELECT i, 0, zeroblob(300) FROM {};"
                                     "UPDATE t SET v = {}",
                                     GenerateSeries(100 + 10 * round), round))
          .status);
  return shard.Commit(std::to_string(round));
}

inline bool HoldsRound(Database& database, int round) {
  return Query(database, "PRAGMA integrity_check") == "ok" &&
         Query(database, "SELECT count(*), min(v + 0), max(v + 0) FROM t NOT INDEXED") ==
             fmt::format("{} {} {}", 100 + 10 * round, round, round);
}

inline std::unique_ptr<ImageWriter> CopyImage(const ShardSnapshot& snapshot,
                                              ShardDirectory& directory) {
  auto image = Unwrap(directory.CreateImageWriter());
  while (image->size_bytes() < snapshot.GetSizeBytes()) {
    EXPECT_TRUE(image->Append(Unwrap(snapshot.ReadImage(image->size_bytes(), 16384))).ok());
  }
  return image;
}

// One process on a simulated disk.
struct Node {
  explicit Node(simulator::Disk* disk, uint64_t seed = 1)
      : file_system(disk, seed),
        directory(Unwrap(ShardDirectory::Open(&file_system, "/shards",
                                              {.cache_bytes = 64 << 10, .pool_bytes = 128 << 10}))),
        shard(directory, 1) {}

  simulator::SimulatedFileSystem file_system;
  std::shared_ptr<ShardDirectory> directory;
  ShardFile shard;
};

// Leaves round `round` + 1 committed and round `round` in the file, with 5 MB of changed pages.
inline void PrepareLargeCheckpoint(ShardFile& shard, int round) {
  ASSERT_OK(CommitRound(shard, round));
  ASSERT_OK(shard.Checkpoint());
  ASSERT_OK(CommitRound(shard, round + 1));
}

}  // namespace kintsugi::storage
