#include "io/file_system.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <filesystem>

#include "io/file_descriptor.h"
#include "unit/io/temporary_directory.h"

namespace kintsugi {
namespace {

int64_t GetDiskReadBytes() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock * 512;
}

class FileSystemTest : public testing::Test {
 protected:
  std::string GetPath(const std::string& name) const { return directory_.path() + "/" + name; }

  FileSystem& file_system_ = GetPosixFileSystem();
  TemporaryDirectory directory_;
};

TEST_F(FileSystemTest, FreesARemovedFileInStepsOnceNothingRefersToIt) {
  constexpr uint64_t kSizeBytes = 100 << 20;
  const auto create_file = [this](const std::string& name) {
    std::unique_ptr<File> file = *file_system_.Open(GetPath(name), OpenMode::kCreate);
    EXPECT_TRUE(file->Allocate(kSizeBytes).ok());
    return file;
  };
  const DiskSpace space = *file_system_.GetDiskSpace(directory_.path());
  if (space.free_bytes < space.total_bytes / 8) GTEST_SKIP() << "a full disk is freed at once";
  const std::unique_ptr<File> open_file = create_file("open");
  create_file("linked");
  create_file("unused");
  ASSERT_EQ(link(GetPath("linked").c_str(), GetPath("link").c_str()), 0);
  // O_PATH does not open the file.
  const FileDescriptor unused(open(GetPath("unused").c_str(), O_PATH));
  for (const char* name : {"open", "linked", "unused"}) {
    ASSERT_TRUE(file_system_.Remove(GetPath(name)).ok());
  }
  const std::string unused_path = fmt::format("/proc/self/fd/{}", unused.get());
  for (int count = 0; count < 60'000 && std::filesystem::file_size(unused_path) != 0; ++count) {
    usleep(1000);
  }
  EXPECT_EQ(std::filesystem::file_size(unused_path), 0);
  EXPECT_EQ(*open_file->GetSize(), kSizeBytes);
  EXPECT_EQ(std::filesystem::file_size(GetPath("link")), kSizeBytes);
}

TEST_F(FileSystemTest, ReadsZerosInHolesAndStopsAtTheEnd) {
  std::unique_ptr<File> file = *file_system_.Open(GetPath("file"), OpenMode::kCreate);
  ASSERT_TRUE(file->Write(2, "abc").ok());
  ASSERT_TRUE(file->Allocate(6).ok());
  ASSERT_TRUE(file->Allocate(1).ok());
  std::string buffer(10, 'x');
  EXPECT_EQ(*file->Read(0, buffer), 6);
  EXPECT_EQ(buffer, std::string("\0\0abc\0xxxx", 10));
}

TEST_F(FileSystemTest, UncachedWriteAcceptsAlignedAndUnalignedData) {
  std::unique_ptr<File> file = *file_system_.Open(GetPath("file"), OpenMode::kCreate);
  const AlignedBlock block{"aligned"};
  const std::string_view aligned(block.bytes, sizeof(block));
  ASSERT_TRUE(file->Write(0, "cached").ok());
  ASSERT_TRUE(file->WriteUncached(0, aligned).ok());
  ASSERT_TRUE(file->WriteUncached(aligned.size(), "tail").ok());
  EXPECT_EQ(*file_system_.ReadFile(GetPath("file")), std::string(aligned) + "tail");
}

TEST_F(FileSystemTest, UncachedReadOfARenamedFileReachesTheDisk) {
  std::unique_ptr<File> file = *file_system_.Open(GetPath("file"), OpenMode::kCreate);
  const std::string content(4 * kDirectIoAlignment, 'a');
  ASSERT_TRUE(file->Write(0, content).ok() && file->Sync().ok());
  ASSERT_TRUE(file_system_.Rename(GetPath("file"), GetPath("renamed")).ok());
  std::string buffer(2 * content.size(), 'x');
  file->Advise(0, 0, CacheAdvice::kDontNeed);
  const int64_t initial_bytes = GetDiskReadBytes();
  ASSERT_EQ(*file->Read(0, buffer), content.size());
  const int64_t bytes_after_caching = GetDiskReadBytes();

  buffer.assign(buffer.size(), 'x');
  ASSERT_EQ(*file->ReadUncached(0, buffer), content.size());
  EXPECT_EQ(buffer.substr(0, content.size()), content);
  if (bytes_after_caching == initial_bytes) GTEST_SKIP() << "the file system has no disk";
  EXPECT_GE(GetDiskReadBytes() - bytes_after_caching, content.size());
}

TEST_F(FileSystemTest, ReadIfCachedSucceedsAfterARead) {
  std::unique_ptr<File> file = *file_system_.Open(GetPath("file"), OpenMode::kCreate);
  ASSERT_TRUE(file->Write(0, "abc").ok() && file->Sync().ok());
  file->Advise(0, 0, CacheAdvice::kDontNeed);
  std::string buffer(4, 'x');
  const Result<size_t> size = file->ReadIfCached(0, buffer);
  EXPECT_TRUE(size.ok() ? *size == 3 : size.status().HasCode(kNotCachedCode));
  ASSERT_EQ(*file->Read(0, buffer), 3);
  buffer = "xxxx";
  EXPECT_EQ(*file->ReadIfCached(0, buffer), 3);
  EXPECT_EQ(buffer, "abcx");
}

TEST_F(FileSystemTest, ReplacesAFileWithoutLeavingATemporaryOne) {
  ASSERT_TRUE(file_system_.CreateDirectories(GetPath("a/b/")).ok());
  ASSERT_TRUE(file_system_.WriteFileAtomically(GetPath("a/b/file"), "old content").ok());
  ASSERT_TRUE(file_system_.WriteFileAtomically(GetPath("a/b/file"), "new").ok());
  EXPECT_EQ(*file_system_.ReadFile(GetPath("a/b/file")), "new");
  EXPECT_EQ(*file_system_.ListDirectory(GetPath("a/b")), std::vector<std::string>{"file"});
}

TEST_F(FileSystemTest, DistinguishesAMissingFile) {
  EXPECT_TRUE(file_system_.ReadFile(GetPath("none")).status().HasCode(sqlstate::kUndefinedFile));
  EXPECT_TRUE(file_system_.Remove(GetPath("none")).ok());
}

TEST_F(FileSystemTest, DirectoryLockIsExclusiveUntilReleased) {
  auto lock = file_system_.LockDirectory(directory_.path());
  ASSERT_TRUE(lock.ok());
  EXPECT_FALSE(file_system_.LockDirectory(directory_.path()).ok());
  lock->reset();
  EXPECT_TRUE(file_system_.LockDirectory(directory_.path()).ok());
}

}  // namespace
}  // namespace kintsugi
