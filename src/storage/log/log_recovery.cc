#include "storage/log/log_recovery.h"

#include "common/probe.h"

namespace kintsugi::storage {
namespace {

class LogScanner {
 public:
  LogScanner(FileSystem& file_system, const std::string& directory)
      : file_system_(file_system), directory_(directory) {}

  Status ScanSegment(uint64_t number);
  Result<RecoveredLog> Finish();

 private:
  Status ApplyBatch(const BatchHeader& header, std::string_view content, uint64_t segment_number,
                    uint64_t offset);

  FileSystem& file_system_;
  const std::string& directory_;
  RecoveredLog log_;
  // No batch is missing from the start of this segment onwards.
  uint64_t first_intact_segment_ = 0;
  uint64_t last_batch_offset_ = 0;
  std::string last_batch_bytes_;
  std::vector<uint64_t> unused_segment_numbers_;
};

Status LogScanner::ScanSegment(uint64_t number) {
  const std::string path = FormatSegmentPath(directory_, number);
  ASSIGN_OR_RETURN(const std::string content, file_system_.ReadFile(path));
  log_.next_segment_number = number + 1;
  bool has_batch = false;
  // The search goes on past an invalid batch: a later valid one shows that it was not merely torn.
  for (uint64_t offset = 0; offset < content.size();) {
    const std::optional<BatchHeader> header = ParseBatch(content, number, offset);
    if (!header) {
      offset += kBatchAlignment;
      continue;
    }
    RETURN_IF_ERROR(ApplyBatch(*header, content, number, offset));
    has_batch = true;
    last_batch_offset_ = offset;
    last_batch_bytes_.assign(content, offset, sizeof(BatchHeader) + header->records_size_bytes);
    offset += AlignBatchSize(last_batch_bytes_.size());
  }
  if (!has_batch) {
    unused_segment_numbers_.push_back(number);
    return {};
  }
  ASSIGN_OR_RETURN(auto file, file_system_.Open(path, OpenMode::kReadWrite));
  log_.segments.push_back({number, log_.end_offset, content.size(), std::move(file)});
  log_.end_offset += content.size();
  return {};
}

Status LogScanner::ApplyBatch(const BatchHeader& header, std::string_view content,
                              uint64_t segment_number, uint64_t offset) {
  if (header.version == 0 || header.version > BatchHeader::kVersion) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "log {} has format version {}, expected 1 to {}", directory_, header.version,
                     BatchHeader::kVersion);
  }
  if (header.disk_id != log_.last_batch.disk_id ||
      header.batch_number != log_.last_batch.batch_number + 1) {
    first_intact_segment_ = offset == 0 ? segment_number : segment_number + 1;
    if (header.disk_id != log_.last_batch.disk_id) log_.index = {};
    log_.index.NoteGap();
  }
  log_.last_batch = header;
  if (segment_number < first_intact_segment_) return {};
  offset += sizeof(header);
  const uint64_t end_offset = offset + header.records_size_bytes;
  while (offset < end_offset) {
    const std::optional<RecordHeader> record =
        ParseRecord(content.substr(offset, end_offset - offset));
    if (!record) {
      return MakeError(sqlstate::kDataCorrupted, "invalid record at offset {} of {}", offset,
                       FormatSegmentPath(directory_, segment_number));
    }
    log_.index.ApplyRecord(*record, log_.end_offset + offset);
    offset += sizeof(RecordHeader) + record->payload_size_bytes;
  }
  return {};
}

Result<RecoveredLog> LogScanner::Finish() {
  if (first_intact_segment_ > log_.last_batch.first_required_segment) {
    return MakeError(sqlstate::kDataCorrupted,
                     "log {} is intact only from segment {}, but is required from segment {}",
                     directory_, first_intact_segment_, log_.last_batch.first_required_segment);
  }
  log_.index.DropUnconfirmedShards();
  const LogOffset first_offset = log_.index.FindFirstOffset();
  while (!log_.segments.empty() && log_.segments.front().number < first_intact_segment_ &&
         log_.segments.front().start_offset + log_.segments.front().size_bytes <= first_offset) {
    KINTSUGI_PROBE("log.unneeded_damage_dropped");
    unused_segment_numbers_.push_back(log_.segments.front().number);
    log_.segments.pop_front();
  }
  // The last batch may exist only in the page cache. After a failed sync Linux marks its pages
  // clean, so they have to be written again.
  if (!log_.segments.empty()) {
    RETURN_IF_ERROR(log_.segments.back().file->Write(last_batch_offset_, last_batch_bytes_));
    RETURN_IF_ERROR(log_.segments.back().file->Sync());
    log_.last_batch_end_offset = log_.segments.back().start_offset + last_batch_offset_ +
                                 AlignBatchSize(last_batch_bytes_.size());
  }
  for (const uint64_t number : unused_segment_numbers_) {
    RETURN_IF_ERROR(file_system_.Remove(FormatSegmentPath(directory_, number)));
  }
  return std::move(log_);
}

}  // namespace

Result<RecoveredLog> RecoverLog(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(directory));
  LogScanner scanner(file_system, directory);
  for (const std::string& name : names) {
    if (const auto number = ParseSegmentName(name)) RETURN_IF_ERROR(scanner.ScanSegment(*number));
  }
  return scanner.Finish();
}

Result<LogSegment> CreateSegment(FileSystem& file_system, const std::string& directory,
                                 uint64_t number, uint64_t size_bytes) {
  // Syncing each part bounds the dirty data that a concurrent sync of the log may wait for.
  constexpr uint64_t kPartBytes = 1 << 20;
  // Linux caches each write as one folio, and walks all of it at every later write and sync.
  constexpr uint64_t kWriteBytes = 32 << 10;
  ASSIGN_OR_RETURN(auto file, file_system.Open(FormatSegmentPath(directory, number),
                                               OpenMode::kTruncateIfSpare));
  const std::string zeros(kWriteBytes, '\0');
  for (uint64_t offset = 0; offset < size_bytes;) {
    RETURN_IF_ERROR(file->Write(offset, std::string_view(zeros).substr(0, size_bytes - offset)));
    offset += kWriteBytes;
    if (offset % kPartBytes == 0 || offset >= size_bytes) RETURN_IF_ERROR(file->Sync());
  }
  RETURN_IF_ERROR(file_system.SyncDirectory(directory));
  return LogSegment{.number = number, .size_bytes = size_bytes, .file = std::move(file)};
}

}  // namespace kintsugi::storage
