#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "io/file_system.h"

// Every file of an archive is a sequence of records. Integers are little-endian.
//   "KBAK"
//   uint32  format version
//   uint64  XXH3 of the next three fields and the message, seeded with the record's offset
//   uint64  XXH3 of the payload
//   uint32  message size
//   uint32  payload size
//   bytes   a message of archive.proto
//   bytes   the payload: empty, or one Zstandard frame
// Each record is synced before the next is written, so only the last can be torn.
// All calls block.
namespace kintsugi::backup {

inline constexpr uint32_t kFormatVersion = 4;
// Version 2 lacks MetadataPoint.prefix_size_bytes. A reader of version 3 would ignore splits.
inline constexpr uint32_t kMinFormatVersion = 2;

// It holds no descriptor between calls, so an event loop may destroy it: close() can block too.
class RecordWriter {
 public:
  // Creates the file and its directories, durably.
  static Result<RecordWriter> Create(FileSystem& file_system, std::string path);

  // Appends durably, and evicts the file from the page cache. `prefix` is data similar to
  // `payload`, which the reader must have too. Fails if the file was removed. No call may follow a
  // failure.
  Status Append(const google::protobuf::MessageLite& message, std::string_view payload = {},
                std::string_view prefix = {});
  uint64_t size_bytes() const { return size_bytes_; }
  const std::string& path() const { return path_; }
  // Whether the file exists, and is as long as this writer has made it.
  Result<bool> IsComplete() const;

 private:
  RecordWriter(FileSystem& file_system, std::string path)
      : file_system_(&file_system), path_(std::move(path)) {}

  FileSystem* file_system_;
  std::string path_;
  uint64_t size_bytes_ = 0;
};

// Damage is reported as XX001, with the path and the offset.
class RecordReader {
 public:
  static Result<RecordReader> Open(FileSystem& file_system, std::string path);

  // Reads the message of the next record. Returns false at the end, or at a torn last record.
  Result<bool> ReadNext(google::protobuf::MessageLite& message);
  // Reads the message of the record at `offset`, which must exist.
  Status ReadAt(uint64_t offset, google::protobuf::MessageLite& message);

  // These refer to the record that was read last.
  uint64_t offset() const { return offset_; }
  uint64_t next_offset() const { return next_offset_; }
  bool has_payload() const { return header_.payload_size != 0; }
  Result<std::string> ReadPayload(std::string_view prefix = {});
  Status VerifyPayload() { return ReadCompressedPayload().status(); }

  struct Header {
    char magic[4];
    uint32_t format_version;
    uint64_t checksum;
    uint64_t payload_checksum;
    uint32_t message_size;
    uint32_t payload_size;
  };

 private:
  RecordReader(std::string path, std::unique_ptr<File> file, uint64_t size_bytes)
      : path_(std::move(path)), file_(std::move(file)), size_bytes_(size_bytes) {}

  Result<std::string> ReadBytes(uint64_t offset, uint64_t size_bytes);
  // Sets header_ and returns the message, if a record with a valid header starts at `offset`.
  Result<std::optional<std::string>> ReadMessageBytes(uint64_t offset);
  Result<std::string> ReadCompressedPayload();
  // Fails if a valid record follows the invalid one at offset_.
  Status CheckIsTail();
  Status MakeDamageError(std::string_view reason) const;

  std::string path_;
  std::unique_ptr<File> file_;
  uint64_t size_bytes_;
  Header header_{};
  uint32_t format_version_ = 0;  // Of the first record that was read.
  uint64_t offset_ = 0;
  uint64_t next_offset_ = 0;
};

}  // namespace kintsugi::backup
