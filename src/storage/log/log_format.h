#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"

// The statement log is a directory of segment files, `<number>.log`. A segment is a sequence of
// batches, followed by zeros. A batch is what one sync wrote: a BatchHeader, records, and padding
// to a multiple of 8 bytes. A record is a RecordHeader and its payload. Numbers are little-endian.
//
// A batch is written only after its predecessor is durable, and each process starts a new segment.
// So only the last batch can be torn, and a gap in the batch numbers is damage unless it precedes
// the first required segment.
namespace kintsugi::storage {

struct BatchHeader {
  static constexpr uint32_t kMagic = 0x474f4c4b;  // "KLOG"
  // Versions 3 and 4 have the layout of 2. They stop the releases that would misread newer entries
  // and shard files.
  static constexpr uint32_t kVersion = 4;

  // XXH3 of the rest of the batch without padding, seeded with (segment number << 32) + offset.
  uint64_t checksum = 0;
  uint32_t magic = kMagic;
  uint32_t version = kVersion;
  uint64_t records_size_bytes = 0;
  uint64_t disk_id = 0;
  uint64_t batch_number = 0;
  uint64_t durable_position = 0;
  // Only idle shards need segments below this one: see LogIndex::NoteGap.
  uint64_t first_required_segment = 0;
};

enum class RecordType : uint32_t { kAppend = 1, kReset = 2, kTruncate = 3, kRemove = 4 };

struct RecordHeader {
  // The low half of the XXH3 of the rest of the record.
  uint32_t checksum = 0;
  uint32_t payload_size_bytes = 0;
  RecordType type = RecordType::kAppend;
  ShardId shard_id = 0;
  // For kReset and kTruncate, the shard's last LSN and epoch afterwards.
  Lsn lsn = 0;
  Epoch epoch = 0;
};

static_assert(sizeof(BatchHeader) == 56 && sizeof(RecordHeader) == 32);
inline constexpr size_t kBatchAlignment = 8;

constexpr uint64_t AlignBatchSize(uint64_t size_bytes) {
  return (size_bytes + kBatchAlignment - 1) / kBatchAlignment * kBatchAlignment;
}

std::string FormatSegmentPath(const std::string& directory, uint64_t segment_number);
std::optional<uint64_t> ParseSegmentName(std::string_view name);

// Fills in the header's size and checksum.
void AppendRecord(RecordHeader header, std::string_view payload, std::string* batch);
// Returns the header of the record that `bytes` start with, if that record is whole and intact.
std::optional<RecordHeader> ParseRecord(std::string_view bytes);

// Stores `header`, with its checksum, at the start of `batch`. Changes no other byte.
void SealBatch(BatchHeader header, uint64_t segment_number, uint64_t offset, std::string* batch);
// Returns the header of the batch at `offset` of `segment`, if that batch is whole and intact.
std::optional<BatchHeader> ParseBatch(std::string_view segment, uint64_t segment_number,
                                      uint64_t offset);

}  // namespace kintsugi::storage
