#include "storage/log/log_format.h"

#include <fmt/core.h>

#include <charconv>
#include <cstring>

#include "storage/base/checksum.h"

namespace kintsugi::storage {
namespace {

uint32_t ComputeRecordChecksum(const char* record, uint64_t payload_size_bytes) {
  constexpr size_t kSkip = sizeof(RecordHeader::checksum);
  return ComputeChecksum({record + kSkip, sizeof(RecordHeader) - kSkip + payload_size_bytes}, 0);
}

uint64_t ComputeBatchChecksum(const char* batch, uint64_t records_size_bytes,
                              uint64_t segment_number, uint64_t offset) {
  constexpr size_t kSkip = sizeof(BatchHeader::checksum);
  return ComputeChecksum({batch + kSkip, sizeof(BatchHeader) - kSkip + records_size_bytes},
                         (segment_number << 32) + offset);
}

}  // namespace

std::string FormatSegmentPath(const std::string& directory, uint64_t segment_number) {
  return fmt::format("{}/{:012}.log", directory, segment_number);
}

std::optional<uint64_t> ParseSegmentName(std::string_view name) {
  uint64_t number = 0;
  const char* suffix = std::from_chars(name.data(), name.data() + name.size(), number).ptr;
  if (number == 0 || name.substr(suffix - name.data()) != ".log") return std::nullopt;
  return number;
}

void AppendRecord(RecordHeader header, std::string_view payload, std::string* batch) {
  const size_t offset = batch->size();
  header.payload_size_bytes = payload.size();
  batch->append(reinterpret_cast<const char*>(&header), sizeof(header));
  batch->append(payload);
  header.checksum = ComputeRecordChecksum(batch->data() + offset, payload.size());
  std::memcpy(batch->data() + offset, &header.checksum, sizeof(header.checksum));
}

std::optional<RecordHeader> ParseRecord(std::string_view bytes) {
  RecordHeader header;
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.payload_size_bytes > bytes.size() - sizeof(header) ||
      header.checksum != ComputeRecordChecksum(bytes.data(), header.payload_size_bytes)) {
    return std::nullopt;
  }
  return header;
}

void SealBatch(BatchHeader header, uint64_t segment_number, uint64_t offset, std::string* batch) {
  std::memcpy(batch->data(), &header, sizeof(header));
  header.checksum =
      ComputeBatchChecksum(batch->data(), header.records_size_bytes, segment_number, offset);
  std::memcpy(batch->data(), &header.checksum, sizeof(header.checksum));
}

std::optional<BatchHeader> ParseBatch(std::string_view segment, uint64_t segment_number,
                                      uint64_t offset) {
  BatchHeader header;
  if (offset + sizeof(header) > segment.size()) return std::nullopt;
  std::memcpy(&header, segment.data() + offset, sizeof(header));
  if (header.magic != BatchHeader::kMagic ||
      header.records_size_bytes > segment.size() - offset - sizeof(header) ||
      header.checksum != ComputeBatchChecksum(segment.data() + offset, header.records_size_bytes,
                                              segment_number, offset)) {
    return std::nullopt;
  }
  return header;
}

}  // namespace kintsugi::storage
