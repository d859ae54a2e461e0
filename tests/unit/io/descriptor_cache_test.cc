#include "io/descriptor_cache.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

#include "unit/io/temporary_directory.h"

namespace kintsugi {
namespace {

constexpr int kDescriptorLimit = 64;

class DescriptorCacheTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit_), 0);
    const rlimit limit = {kDescriptorLimit, original_limit_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  }
  void TearDown() override { EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit_), 0); }

  std::string GetPath(const std::string& name) const { return directory_.path() + "/" + name; }

  // The content of the file is its name.
  Result<std::unique_ptr<File>> CreateFile(const std::string& name, bool syncs = true) {
    ASSIGN_OR_RETURN(auto file, cache_->Open(GetPath(name), OpenMode::kTruncateIfSpare));
    RETURN_IF_ERROR(file->Write(0, name));
    if (syncs) RETURN_IF_ERROR(file->Sync());
    return file;
  }

  // Evicts every earlier file that can be evicted.
  std::vector<std::unique_ptr<File>> CreateManyFiles() {
    std::vector<std::unique_ptr<File>> files;
    files.reserve(size_t{2} * kDescriptorLimit);
    for (int index = 0; index < 2 * kDescriptorLimit; ++index) {
      files.push_back(*CreateFile(std::to_string(index)));
    }
    return files;
  }

  static std::string ReadContent(File& file) {
    std::string content(16, '\0');
    const Result<size_t> size = file.Read(0, content);
    return size.ok() ? content.substr(0, *size) : size.status().ToString();
  }

  rlimit original_limit_{};
  TemporaryDirectory directory_;
  std::unique_ptr<FileSystem> cache_ =
      CreateDescriptorCache(GetPosixFileSystem(), directory_.path());
};

TEST_F(DescriptorCacheTest, ThreadsReadMoreFilesThanThereAreDescriptors) {
  const std::vector<std::unique_ptr<File>> files = CreateManyFiles();
  const auto read_files = [&](size_t step) {
    for (size_t count = 0; count < 2000; ++count) {
      const size_t index = count * step % files.size();
      ASSERT_EQ(ReadContent(*files[index]), std::to_string(index));
    }
  };
  const std::array threads = {std::jthread(read_files, 1), std::jthread(read_files, 3),
                              std::jthread(read_files, 7)};
}

TEST_F(DescriptorCacheTest, EvictedFilesKeepTheirContentAfterTheirPathsChange) {
  const std::array files = {*CreateFile("renamed"), *CreateFile("replaced"),
                            *CreateFile("removed")};
  CreateManyFiles();
  ASSERT_TRUE(cache_->Rename(GetPath("renamed"), GetPath("replaced")).ok());
  ASSERT_TRUE(cache_->Remove(GetPath("removed")).ok());
  CreateManyFiles();
  EXPECT_EQ(ReadContent(*files[0]), "renamed");
  EXPECT_EQ(ReadContent(*files[1]), "replaced");
  EXPECT_EQ(ReadContent(*files[2]), "removed");
}

TEST_F(DescriptorCacheTest, FilesWithUnsyncedWritesKeepTheirDescriptors) {
  const std::array files = {*CreateFile("synced"), *CreateFile("unsynced", /*syncs=*/false)};
  CreateManyFiles();
  // Only a descriptor reaches a file that was removed outside the cache.
  ASSERT_TRUE(GetPosixFileSystem().Remove(GetPath("synced")).ok());
  ASSERT_TRUE(GetPosixFileSystem().Remove(GetPath("unsynced")).ok());
  EXPECT_TRUE(ReadContent(*files[0]).starts_with(sqlstate::kUndefinedFile));
  EXPECT_EQ(ReadContent(*files[1]), "unsynced");
}

}  // namespace
}  // namespace kintsugi
