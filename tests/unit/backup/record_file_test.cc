#include "backup/record_file.h"

#include <gtest/gtest.h>

#include "backup/archive.pb.h"
#include "simulator/io/file_system.h"

namespace kintsugi::backup {
namespace {

constexpr const char* kPath = "/archive/segment";
constexpr int kRecordCount = 3;

class RecordFileTest : public testing::Test {
 protected:
  void SetUp() override {
    Result<RecordWriter> writer = RecordWriter::Create(file_system_, kPath);
    ASSERT_TRUE(writer.ok());
    for (int index = 1; index <= kRecordCount; ++index) {
      MetadataPoint point;
      point.set_index(index);
      ASSERT_TRUE(writer->Append(point, MakePayload(index)).ok());
      end_offsets_.push_back(writer->size_bytes());
    }
  }

  static std::string MakePayload(uint64_t index) { return fmt::format("payload {:050}", index); }

  Result<int> CountRecords() {
    ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(file_system_, kPath));
    for (int count = 0;; ++count) {
      MetadataPoint point;
      ASSIGN_OR_RETURN(const bool has_record, reader.ReadNext(point));
      if (!has_record) return count;
      ASSIGN_OR_RETURN(const std::string payload, reader.ReadPayload());
      EXPECT_EQ(point.index(), count + 1);
      EXPECT_EQ(payload, MakePayload(count + 1));
    }
  }

  simulator::Disk disk_;
  simulator::SimulatedFileSystem file_system_{&disk_, /*seed=*/1};
  std::vector<uint64_t> end_offsets_;
};

TEST_F(RecordFileTest, EveryTruncationKeepsTheWholeRecords) {
  for (uint64_t size_bytes = end_offsets_.back(); size_bytes > 0; --size_bytes) {
    disk_.FindFile(kPath)->Resize(size_bytes);
    const Result<int> count = CountRecords();
    ASSERT_TRUE(count.ok()) << size_bytes;
    EXPECT_EQ(*count, std::ranges::upper_bound(end_offsets_, size_bytes) - end_offsets_.begin());
  }
}

TEST_F(RecordFileTest, EveryFlippedBitIsDamageOrEndsTheFileAtItsLastRecord) {
  for (uint64_t bit_index = 0; bit_index < 8 * end_offsets_.back(); ++bit_index) {
    disk_.FindFile(kPath)->FlipBit(bit_index);
    const Result<int> count = CountRecords();
    if (bit_index / 8 >= end_offsets_[kRecordCount - 2] && count.ok()) {
      EXPECT_EQ(*count, kRecordCount - 1) << bit_index;
    } else {
      EXPECT_TRUE(count.status().HasCode(sqlstate::kDataCorrupted)) << bit_index;
      EXPECT_TRUE(count.status().error().message.starts_with(fmt::format("{} is damaged", kPath)))
          << bit_index;
    }
    disk_.FindFile(kPath)->FlipBit(bit_index);
  }
}

}  // namespace
}  // namespace kintsugi::backup
