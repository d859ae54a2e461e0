#include "consensus/log_file.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "common/shrinkable_limit.h"
#include "unit/io/temporary_directory.h"

namespace kintsugi::consensus {
namespace {

PersistentState MakeWrite(Term term, Index index, const std::string& data) {
  PersistentState write{.term = term, .voted_for = "2"};
  Entry& entry = write.entries.emplace_back();
  entry.set_term(term);
  entry.set_index(index);
  entry.set_data(data);
  return write;
}

class LogFileTest : public testing::Test {
 protected:
  void WriteAll(const std::vector<PersistentState>& writes) {
    LogFile file(file_system_, path_);
    ASSERT_TRUE(file.Open(false).ok());
    for (const PersistentState& write : writes) ASSERT_TRUE(file.Write(write).ok());
  }
  Result<LogFile::Content> Reopen(bool tolerates_damage) {
    return LogFile(file_system_, path_).Open(tolerates_damage);
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.path() + "/log";
  FileSystem& file_system_ = GetPosixFileSystem();
};

TEST_F(LogFileTest, LaterWritesReplaceEntriesAndImageReplacesEverything) {
  PersistentState with_image = MakeWrite(2, 8, "after image");
  with_image.image = {{2, 7}, std::make_shared<const std::string>("image")};
  with_image.image.configuration.add_voters()->set_id("voter");
  WriteAll({MakeWrite(1, 1, "a"), with_image, MakeWrite(2, 9, "old"), MakeWrite(3, 9, "new")});
  PersistentState state = Reopen(false)->state;
  EXPECT_EQ(state.term, 3);
  EXPECT_EQ(state.voted_for, "2");
  EXPECT_EQ(*state.image.data, "image");
  EXPECT_TRUE(IsVoter(state.image.configuration, "voter"));
  ASSERT_EQ(state.entries.size(), 2);
  EXPECT_EQ(state.entries[1].data(), "new");
}

TEST_F(LogFileTest, RewrittenLogHasRecordsOfBoundedSizeAndNoneIsTakenForTorn) {
  const LimitSwitch& limit = *GetShrinkableLimits().at("consensus.max_record_bytes");
  limit.set_shrunk(true);
  absl::Cleanup restore_limit = [&] { limit.set_shrunk(false); };
  const std::string data(2000, 'x');
  WriteAll({MakeWrite(1, 1, data), MakeWrite(1, 2, data), MakeWrite(1, 3, data + "last")});
  ASSERT_TRUE(Reopen(false).ok());
  EXPECT_EQ(Reopen(false)->state.entries.size(), 3);

  std::string content = *file_system_.ReadFile(path_);
  content[content.find("last")] ^= 1;
  ASSERT_TRUE(file_system_.WriteFileAtomically(path_, content).ok());
  EXPECT_FALSE(Reopen(false).ok());
  EXPECT_EQ(Reopen(true)->state.entries.size(), 2);
  EXPECT_TRUE(Reopen(false)->state.has_lost_entries);
}

TEST_F(LogFileTest, TornLastRecordIsCutOffAtEveryLength) {
  WriteAll({MakeWrite(1, 1, "kept"), MakeWrite(1, 2, "torn")});
  const std::string content = *file_system_.ReadFile(path_);
  for (size_t size = content.find("kept") + 4; size < content.size(); ++size) {
    ASSERT_TRUE(file_system_.WriteFileAtomically(path_, content.substr(0, size)).ok());
    WriteAll({MakeWrite(1, 2, "next")});
    PersistentState state = Reopen(false)->state;
    ASSERT_EQ(state.entries.size(), 2);
    EXPECT_EQ(state.entries[1].data(), "next");
  }
}

TEST_F(LogFileTest, FlippedBitBeforeLastRecordIsDamage) {
  WriteAll({MakeWrite(1, 1, "first"), MakeWrite(1, 2, "second"), MakeWrite(1, 3, "third")});
  const std::string content = *file_system_.ReadFile(path_);
  for (size_t offset = content.find("first") + 5; offset < content.find("second") + 6; ++offset) {
    std::string damaged = content;
    damaged[offset] ^= 4;
    ASSERT_TRUE(file_system_.WriteFileAtomically(path_, damaged).ok());
    EXPECT_TRUE(Reopen(false).status().HasCode(sqlstate::kDataCorrupted));
    Result<LogFile::Content> tolerated = Reopen(true);
    EXPECT_TRUE(tolerated->was_damaged);
    EXPECT_EQ(tolerated->state.entries.size(), 1);
    EXPECT_EQ(*file_system_.ReadFile(path_ + ".damaged"), damaged);
  }
}

TEST_F(LogFileTest, FlippedBitInFileHeaderIsRepaired) {
  WriteAll({MakeWrite(1, 1, "first"), MakeWrite(1, 2, "second")});
  const std::string content = *file_system_.ReadFile(path_);
  for (size_t bit_index = 0; bit_index < 64; ++bit_index) {
    std::string damaged = content;
    damaged[bit_index / 8] = static_cast<char>(damaged[bit_index / 8] ^ (1 << (bit_index % 8)));
    ASSERT_TRUE(file_system_.WriteFileAtomically(path_, damaged).ok());
    const Result<LogFile::Content> reopened = Reopen(false);
    ASSERT_TRUE(reopened.ok()) << "bit_index " << bit_index;
    EXPECT_EQ(reopened->state.entries.size(), 2);
    EXPECT_TRUE(file_system_.ReadFile(path_)->starts_with("KTRAFT03"));
  }
}

TEST_F(LogFileTest, NewerFormatIsRefused) {
  ASSERT_TRUE(file_system_.WriteFileAtomically(path_, "KTRAFT04" + std::string(64, 'x')).ok());
  EXPECT_FALSE(Reopen(true).ok());
  ASSERT_TRUE(file_system_.WriteFileAtomically(path_, "KTRAFT04").ok());
  EXPECT_FALSE(Reopen(true).ok());
}

}  // namespace
}  // namespace kintsugi::consensus
