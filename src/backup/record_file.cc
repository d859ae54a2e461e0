#include "backup/record_file.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>

#include "storage/base/checksum.h"

namespace kintsugi::backup {
namespace {

using Header = RecordReader::Header;
static_assert(sizeof(Header) == 32 && std::endian::native == std::endian::little);

constexpr std::string_view kMagic = "KBAK";
constexpr size_t kChecksummedOffset = offsetof(Header, payload_checksum);
constexpr int kCompressionLevel = 1;
constexpr uint64_t kMaxPayloadSizeBytes = uint64_t{2} << 30;
constexpr uint64_t kSearchSizeBytes = 1 << 20;

std::string Compress(std::string_view input, std::string_view prefix) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  if (!prefix.empty()) {
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
    ZSTD_CCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  }
  std::string output(ZSTD_compressBound(input.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), output.data(), output.size(), input.data(), input.size());
  KINTSUGI_CHECK(ZSTD_isError(size) == 0);
  output.resize(size);
  return output;
}

std::optional<std::string> Decompress(std::string_view input, std::string_view prefix) {
  const uint64_t size_bytes = ZSTD_getFrameContentSize(input.data(), input.size());
  if (size_bytes > kMaxPayloadSizeBytes) return std::nullopt;
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  std::string output(size_bytes, '\0');
  if (ZSTD_decompressDCtx(context.get(), output.data(), output.size(), input.data(),
                          input.size()) != size_bytes) {
    return std::nullopt;
  }
  return output;
}

}  // namespace

Result<RecordWriter> RecordWriter::Create(FileSystem& file_system, std::string path) {
  const std::string directory = path.substr(0, path.rfind('/'));
  RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  RETURN_IF_ERROR(file_system.Open(path, OpenMode::kTruncate).status());
  RETURN_IF_ERROR(file_system.SyncDirectory(directory));
  return RecordWriter(file_system, std::move(path));
}

Status RecordWriter::Append(const google::protobuf::MessageLite& message, std::string_view payload,
                            std::string_view prefix) {
  const std::string compressed = payload.empty() ? "" : Compress(payload, prefix);
  std::string record(sizeof(Header), '\0');
  message.AppendToString(&record);
  Header header{.format_version = kFormatVersion,
                .payload_checksum = storage::ComputeChecksum(compressed, 0),
                .message_size = static_cast<uint32_t>(record.size() - sizeof(Header)),
                .payload_size = static_cast<uint32_t>(compressed.size())};
  kMagic.copy(header.magic, kMagic.size());
  std::memcpy(record.data(), &header, sizeof(header));
  header.checksum =
      storage::ComputeChecksum(std::string_view(record).substr(kChecksummedOffset), size_bytes_);
  std::memcpy(record.data(), &header, sizeof(header));
  record += compressed;
  ASSIGN_OR_RETURN(const auto file, file_system_->Open(path_, OpenMode::kReadWrite));
  RETURN_IF_ERROR(file->Write(size_bytes_, record));
  size_bytes_ += record.size();
  RETURN_IF_ERROR(file->Sync());
  file->Advise(0, size_bytes_, CacheAdvice::kDontNeed);
  return {};
}

Result<bool> RecordWriter::IsComplete() const {
  const auto file = file_system_->Open(path_, OpenMode::kReadOnly);
  if (file.status().HasCode(sqlstate::kUndefinedFile)) return false;
  RETURN_IF_ERROR(file.status());
  ASSIGN_OR_RETURN(const uint64_t size_bytes, (*file)->GetSize());
  return size_bytes >= size_bytes_;
}

Result<RecordReader> RecordReader::Open(FileSystem& file_system, std::string path) {
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, file_system.Open(path, OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSize());
  return RecordReader(std::move(path), std::move(file), size_bytes);
}

Result<bool> RecordReader::ReadNext(google::protobuf::MessageLite& message) {
  offset_ = next_offset_;
  ASSIGN_OR_RETURN(const std::optional<std::string> bytes, ReadMessageBytes(offset_));
  if (!bytes) {
    RETURN_IF_ERROR(CheckIsTail());
    return false;
  }
  if (format_version_ == 0) {
    format_version_ = std::clamp(header_.format_version, kMinFormatVersion, kFormatVersion);
  }
  if (header_.format_version != format_version_) {
    // No checksum covers the version, but all records of a file have the same.
    if (offset_ > 0) return MakeDamageError("a wrong format version");
    return MakeError(sqlstate::kDataCorrupted,
                     "{} is damaged or from another release: it has backup format version {}, "
                     "expected {} to {}",
                     path_, header_.format_version, kMinFormatVersion, kFormatVersion);
  }
  if (!message.ParseFromString(*bytes)) return MakeDamageError("a malformed message");
  next_offset_ = offset_ + sizeof(Header) + header_.message_size + header_.payload_size;
  if (next_offset_ < size_bytes_) return true;
  const Status status = VerifyPayload();
  if (!status.HasCode(sqlstate::kDataCorrupted)) RETURN_IF_ERROR(status);
  return status.ok();
}

Status RecordReader::ReadAt(uint64_t offset, google::protobuf::MessageLite& message) {
  next_offset_ = offset;
  ASSIGN_OR_RETURN(const bool exists, ReadNext(message));
  return exists ? Status() : MakeDamageError("a truncated or invalid record");
}

Result<std::string> RecordReader::ReadPayload(std::string_view prefix) {
  if (!has_payload()) return std::string();
  ASSIGN_OR_RETURN(const std::string compressed, ReadCompressedPayload());
  std::optional<std::string> payload = Decompress(compressed, prefix);
  if (!payload) return MakeDamageError("a payload that does not decompress");
  return *std::move(payload);
}

Result<std::string> RecordReader::ReadBytes(uint64_t offset, uint64_t size_bytes) {
  std::string bytes(std::min(size_bytes, size_bytes_ - std::min(offset, size_bytes_)), '\0');
  ASSIGN_OR_RETURN(const size_t size, file_->Read(offset, bytes));
  bytes.resize(size);
  return bytes;
}

Result<std::optional<std::string>> RecordReader::ReadMessageBytes(uint64_t offset) {
  ASSIGN_OR_RETURN(const std::string header, ReadBytes(offset, sizeof(Header)));
  if (header.size() < sizeof(Header) || !header.starts_with(kMagic)) return std::nullopt;
  std::memcpy(&header_, header.data(), sizeof(Header));
  if (header_.message_size > size_bytes_ - offset) return std::nullopt;
  ASSIGN_OR_RETURN(std::string message, ReadBytes(offset + sizeof(Header), header_.message_size));
  if (storage::ComputeChecksum(header.substr(kChecksummedOffset) + message, offset) !=
      header_.checksum) {
    return std::nullopt;
  }
  return message;
}

Result<std::string> RecordReader::ReadCompressedPayload() {
  ASSIGN_OR_RETURN(std::string bytes,
                   ReadBytes(next_offset_ - header_.payload_size, header_.payload_size));
  if (storage::ComputeChecksum(bytes, 0) == header_.payload_checksum) return bytes;
  return MakeDamageError("a wrong payload checksum");
}

Status RecordReader::CheckIsTail() {
  for (uint64_t start = offset_ + 1; start < size_bytes_; start += kSearchSizeBytes) {
    ASSIGN_OR_RETURN(const std::string bytes, ReadBytes(start, kSearchSizeBytes + kMagic.size()));
    for (size_t index = bytes.find(kMagic); index != std::string::npos;
         index = bytes.find(kMagic, index + 1)) {
      ASSIGN_OR_RETURN(const std::optional<std::string> message, ReadMessageBytes(start + index));
      if (message) return MakeDamageError("a wrong header checksum");
    }
  }
  return {};
}

Status RecordReader::MakeDamageError(std::string_view reason) const {
  return MakeError(sqlstate::kDataCorrupted, "{} is damaged: it has {} at offset {}", path_, reason,
                   offset_);
}

}  // namespace kintsugi::backup
