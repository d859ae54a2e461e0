#include "backup/archive.h"

#include <gtest/gtest.h>

#include "simulator/io/file_system.h"

namespace kintsugi::backup {
namespace {

Status CreateSegment(const Archive& archive, BackupId backup_id) {
  return archive
      .CreateFile(archive.GetPath(backup_id, Archive::Section::kMetadata, /*node_id=*/1,
                                  MakeSegmentName(backup_id, 1, 0)))
      .status();
}

TEST(ArchiveTest, RemovedBackupIsNotListedAfterLateWrite) {
  simulator::Disk disk;
  simulator::SimulatedFileSystem file_system(&disk, /*seed=*/1);
  const Archive archive(file_system, "/archive", /*cluster_id=*/1);
  ASSERT_TRUE(archive.Initialize(/*new_archive_id=*/1).ok());
  for (const BackupId backup_id : {10, 20, 30}) ASSERT_TRUE(CreateSegment(archive, backup_id).ok());

  ASSERT_TRUE(archive.RemoveBackupsThrough(10).ok());
  ASSERT_TRUE(CreateSegment(archive, 10).ok());
  EXPECT_EQ(*archive.ListBackups(), (std::vector<BackupId>{20, 30}));

  ASSERT_TRUE(archive.RemoveBackupsThrough(20).ok());
  EXPECT_EQ(*file_system.ListDirectory("/archive"),
            (std::vector<std::string>{"30", "identity", "removed"}));
  EXPECT_EQ(*file_system.ListDirectory("/archive/removed"), std::vector<std::string>{"20"});
}

}  // namespace
}  // namespace kintsugi::backup
