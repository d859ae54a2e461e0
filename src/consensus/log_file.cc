#include "consensus/log_file.h"

#include <xxhash.h>

#include <cstring>
#include <optional>
#include <string_view>

#include "consensus/generation.h"

namespace kintsugi::consensus {
namespace {

constexpr std::string_view kFileHeader = "KTRAFT03";
constexpr std::string_view kFileHeaderPrefix = "KTRAFT";
// Added to the seed of the size checksum. Formats 1 and 2 add nothing.
constexpr uint64_t kFormatSeed = uint64_t{3} << 56;

struct RecordHeader {
  uint32_t payload_size;
  uint32_t size_checksum;
  uint64_t payload_checksum;
};

uint32_t ComputeSizeChecksum(uint32_t payload_size, uint64_t seed) {
  return static_cast<uint32_t>(XXH3_64bits_withSeed(&payload_size, sizeof(payload_size), seed));
}

std::string EncodeRecord(const PersistentState& write, uint64_t offset) {
  StorageRecord record;
  record.set_term(write.term);
  record.set_voted_for(write.voted_for);
  if (write.image.data != nullptr) {
    record.set_snapshot_term(write.image.position.term);
    record.set_snapshot_index(write.image.position.index);
    record.set_snapshot_data(*write.image.data);
    *record.mutable_snapshot_configuration() = write.image.configuration;
  }
  record.mutable_entries()->Add(write.entries.begin(), write.entries.end());
  std::string bytes(sizeof(RecordHeader), '\0');
  record.AppendToString(&bytes);
  auto size = static_cast<uint32_t>(bytes.size() - sizeof(RecordHeader));
  RecordHeader header{size, ComputeSizeChecksum(size, kFormatSeed + offset),
                      XXH3_64bits(bytes.data() + sizeof(RecordHeader), size)};
  std::memcpy(bytes.data(), &header, sizeof(header));
  return bytes;
}

// Returns nullopt unless a record header with a valid size checksum starts at `offset`.
std::optional<RecordHeader> FindRecordHeader(std::string_view file, size_t offset) {
  RecordHeader header{};
  if (offset + sizeof(header) > file.size()) return std::nullopt;
  std::memcpy(&header, file.data() + offset, sizeof(header));
  for (const uint64_t seed : {kFormatSeed + offset, offset}) {
    if (header.size_checksum == ComputeSizeChecksum(header.payload_size, seed)) return header;
  }
  return std::nullopt;
}

// Returns nullopt unless a valid record starts at `offset`.
std::optional<std::string_view> FindPayload(std::string_view file, size_t offset) {
  const std::optional<RecordHeader> header = FindRecordHeader(file, offset);
  const size_t payload_offset = offset + sizeof(RecordHeader);
  if (!header || header->payload_size > file.size() - payload_offset) return std::nullopt;
  std::string_view payload = file.substr(payload_offset, header->payload_size);
  if (XXH3_64bits(payload.data(), payload.size()) != header->payload_checksum) return std::nullopt;
  return payload;
}

// No checksum covers the version. If a known record follows an unknown version, that is damaged.
bool HasUnsupportedFormat(std::string_view file) {
  return file.starts_with(kFileHeaderPrefix) && file.substr(0, kFileHeader.size()) > kFileHeader &&
         !FindRecordHeader(file, kFileHeader.size());
}

PersistentState DecodeRecord(StorageRecord record) {
  PersistentState write{.term = record.term(), .voted_for = record.voted_for()};
  if (record.snapshot_index() != 0) {
    write.image = {{record.snapshot_term(), record.snapshot_index()},
                   std::make_shared<const std::string>(std::move(*record.mutable_snapshot_data())),
                   record.snapshot_configuration()};
  }
  for (Entry& entry : *record.mutable_entries()) write.entries.push_back(std::move(entry));
  return write;
}

// Applies the valid records, and returns the offset at which they end.
size_t ReplayRecords(std::string_view file, PersistentState& state) {
  size_t offset = kFileHeader.size();
  while (std::optional<std::string_view> payload = FindPayload(file, offset)) {
    StorageRecord record;
    if (!record.ParseFromArray(payload->data(), static_cast<int>(payload->size()))) break;
    state.ApplyWrite(DecodeRecord(std::move(record)));
    offset += sizeof(RecordHeader) + payload->size();
  }
  return offset;
}

}  // namespace

Result<LogFile::Content> LogFile::Open(bool tolerates_damage) {
  Content content;
  ASSIGN_OR_RETURN(bool exists, file_system_.Exists(path_));
  size_t valid_size = kFileHeader.size();
  std::string file;
  if (exists) {
    ASSIGN_OR_RETURN(file, file_system_.ReadFile(path_));
    if (HasUnsupportedFormat(file)) {
      return MakeError(sqlstate::kDataCorrupted, "{} has an unsupported format version", path_);
    }
    valid_size = ReplayRecords(file, content.state);
    // The first record is written with the file, atomically, so it is never torn.
    content.was_damaged = valid_size == kFileHeader.size();
    for (size_t offset = valid_size; offset < file.size() && !content.was_damaged; ++offset) {
      content.was_damaged = FindPayload(file, offset).has_value();
    }
  }
  if (content.was_damaged) {
    if (!tolerates_damage) {
      return MakeError(sqlstate::kDataCorrupted, "{} has an invalid record at offset {}", path_,
                       valid_size);
    }
    RETURN_IF_ERROR(file_system_.WriteFileAtomically(path_ + ".damaged", file));
  }
  // Rewriting also makes durable what a killed process wrote but did not sync.
  RETURN_IF_ERROR(
      ReplaceFile(std::string(kFileHeader) + EncodeRecord(content.state, kFileHeader.size())));
  if (content.state.image.data != nullptr || !content.state.entries.empty()) {
    generation_ = GetGeneration(content.state.image.position.index);
  }
  return content;
}

Status LogFile::ReplaceFile(const std::string& content) {
  RETURN_IF_ERROR(file_system_.WriteFileAtomically(path_, content));
  ASSIGN_OR_RETURN(file_, file_system_.Open(path_, OpenMode::kReadWrite));
  size_bytes_ = content.size();
  return {};
}

Status LogFile::Write(const PersistentState& write) {
  if (write.image.data != nullptr) {
    const uint64_t generation = GetGeneration(write.image.position.index);
    if (generation_ && *generation_ < generation) {
      // It may be the only copy of the lost entries.
      ASSIGN_OR_RETURN(const std::string file, file_system_.ReadFile(path_));
      RETURN_IF_ERROR(file_system_.WriteFileAtomically(path_ + ".superseded", file));
    }
    generation_ = generation;
    return ReplaceFile(std::string(kFileHeader) + EncodeRecord(write, kFileHeader.size()));
  }
  if (!generation_ && !write.entries.empty()) generation_ = 0;
  std::string record = EncodeRecord(write, size_bytes_);
  RETURN_IF_ERROR(file_->Write(size_bytes_, record));
  RETURN_IF_ERROR(file_->Sync());
  size_bytes_ += record.size();
  return {};
}

}  // namespace kintsugi::consensus
