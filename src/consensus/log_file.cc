#include "consensus/log_file.h"

#include <xxhash.h>

#include <cstring>
#include <optional>
#include <string_view>

#include "common/check.h"
#include "common/shrinkable_limit.h"
#include "consensus/generation.h"

namespace kintsugi::consensus {
namespace {

constexpr std::string_view kFileHeader = "KTRAFT03";
constexpr std::string_view kFileHeaderPrefix = "KTRAFT";
// Added to the seed of the size checksum. Formats 1 and 2 add nothing.
constexpr uint64_t kFormatSeed = uint64_t{3} << 56;
// A record ends with the image or the entry that passes this.
const ShrinkableLimit<size_t> kMaxRecordBytes("consensus.max_record_bytes", 64 << 20, 1 << 10);

struct RecordHeader {
  uint32_t payload_size;
  uint32_t size_checksum;
  uint64_t payload_checksum;
};

uint32_t ComputeSizeChecksum(uint32_t payload_size, uint64_t seed) {
  return static_cast<uint32_t>(XXH3_64bits_withSeed(&payload_size, sizeof(payload_size), seed));
}

// Without the image and the entries.
StorageRecord MakeRecord(const PersistentState& write) {
  StorageRecord record;
  record.set_term(write.term);
  record.set_voted_for(write.voted_for);
  record.set_commit_index(write.commit_index);
  record.set_has_lost_entries(write.has_lost_entries);
  return record;
}

// `bytes` starts at `file_offset`.
void AppendRecord(const StorageRecord& record, uint64_t file_offset, std::string& bytes) {
  const size_t header_offset = bytes.size();
  const size_t payload_offset = header_offset + sizeof(RecordHeader);
  bytes.resize(payload_offset);
  KINTSUGI_CHECK(record.AppendToString(&bytes));
  auto size = static_cast<uint32_t>(bytes.size() - payload_offset);
  RecordHeader header{size, ComputeSizeChecksum(size, kFormatSeed + file_offset + header_offset),
                      XXH3_64bits(bytes.data() + payload_offset, size)};
  std::memcpy(bytes.data() + header_offset, &header, sizeof(header));
}

std::string EncodeFile(const PersistentState& state) {
  std::string bytes(kFileHeader);
  StorageRecord record = MakeRecord(state);
  size_t size_bytes = 0;
  if (state.image.data != nullptr) {
    record.set_snapshot_term(state.image.position.term);
    record.set_snapshot_index(state.image.position.index);
    record.set_snapshot_term_id(state.image.term_id);
    record.set_snapshot_data(*state.image.data);
    *record.mutable_snapshot_configuration() = state.image.configuration;
    size_bytes = state.image.data->size();
  }
  for (const Entry& entry : state.entries) {
    if (size_bytes >= kMaxRecordBytes.value()) {
      AppendRecord(record, 0, bytes);
      record = MakeRecord(state);
      size_bytes = 0;
    }
    *record.add_entries() = entry;
    size_bytes += sizeof(Entry) + entry.data().size();
  }
  const bool has_several_records = bytes.size() > kFileHeader.size();
  AppendRecord(record, 0, bytes);
  // Damage of the last record would be taken for a torn write.
  if (has_several_records) AppendRecord(MakeRecord(state), 0, bytes);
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
  PersistentState write{.term = record.term(),
                        .voted_for = record.voted_for(),
                        .commit_index = record.commit_index(),
                        .has_lost_entries = record.has_lost_entries()};
  if (record.snapshot_index() != 0) {
    write.image = {{record.snapshot_term(), record.snapshot_index()},
                   std::make_shared<const std::string>(std::move(*record.mutable_snapshot_data())),
                   record.snapshot_configuration(),
                   record.snapshot_term_id()};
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
    content.state.has_lost_entries = true;
  }
  file = std::string();
  // Rewriting also makes durable what a killed process wrote but did not sync.
  RETURN_IF_ERROR(ReplaceFile(content.state));
  if (content.state.image.data != nullptr || !content.state.entries.empty()) {
    generation_ = GetGeneration(content.state.image.position.index);
  }
  return content;
}

Status LogFile::ReplaceFile(const PersistentState& state) {
  const std::string content = EncodeFile(state);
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
    return ReplaceFile(write);
  }
  if (!generation_ && !write.entries.empty()) generation_ = 0;
  StorageRecord record = MakeRecord(write);
  record.mutable_entries()->Add(write.entries.begin(), write.entries.end());
  std::string bytes;
  AppendRecord(record, size_bytes_, bytes);
  RETURN_IF_ERROR(file_->Write(size_bytes_, bytes));
  RETURN_IF_ERROR(file_->Sync());
  RETURN_IF_ERROR(file_->CheckPath());
  size_bytes_ += bytes.size();
  return {};
}

}  // namespace kintsugi::consensus
