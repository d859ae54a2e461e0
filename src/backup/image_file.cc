#include "backup/image_file.h"

#include "replication/shard_state.h"

namespace kintsugi::backup {

Result<ImageHeader> MakeImageHeader(ShardId shard_id, const storage::ShardSnapshot& snapshot) {
  ASSIGN_OR_RETURN(const auto state, replication::ShardState::Parse(snapshot.state()));
  ImageHeader header;
  header.set_shard_id(shard_id);
  header.set_epoch(state.applied_epoch());
  header.set_lsn(state.applied_lsn());
  state.max_timestamp().CopyTo(header.mutable_max_timestamp());
  header.mutable_max_timestamp()->set_commit_time_us(state.max_commit_time_us());
  header.set_schema_version(state.schema_version());
  header.set_size_bytes(snapshot.GetSizeBytes());
  return header;
}

ImageFileWriter::ImageFileWriter(Archive archive, BackupId backup_id, NodeId node_id,
                                 ImageHeader header)
    : archive_(std::move(archive)),
      header_(std::move(header)),
      path_(archive_.GetPath(
          backup_id, Archive::Section::kImages, node_id,
          fmt::format("{}-{}-{}", header_.shard_id(), header_.epoch(), header_.lsn()))),
      temporary_path_(std::string(path_).append(Archive::kTemporarySuffix)) {}

Status ImageFileWriter::Append(std::string_view pages) {
  if (!writer_) {
    ASSIGN_OR_RETURN(RecordWriter writer, archive_.CreateFile(temporary_path_));
    writer_ = std::make_unique<RecordWriter>(std::move(writer));
    RETURN_IF_ERROR(writer_->Append(header_));
  }
  RETURN_IF_ERROR(writer_->Append(ImageHeader(), pages));
  written_bytes_ += pages.size();
  return written_bytes_ == header_.size_bytes() ? archive_.PublishFile(path_) : Status();
}

Status ImageFileWriter::Discard() { return archive_.file_system().Remove(temporary_path_); }

Result<ImageHeader> ReadImageHeader(const Archive& archive, const std::string& path) {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive.file_system(), path));
  ImageHeader header;
  RETURN_IF_ERROR(reader.ReadAt(0, header));
  return header;
}

Status ReadImagePages(const Archive& archive, const std::string& path,
                      Function<Status(std::string_view pages)> consume) {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive.file_system(), path));
  ImageHeader header;
  RETURN_IF_ERROR(reader.ReadAt(0, header));
  for (uint64_t size_bytes = 0; size_bytes < header.size_bytes();) {
    ImageHeader empty_message;
    RETURN_IF_ERROR(reader.ReadAt(reader.next_offset(), empty_message));
    ASSIGN_OR_RETURN(const std::string pages, reader.ReadPayload());
    RETURN_IF_ERROR(consume(pages));
    size_bytes += pages.size();
  }
  return {};
}

}  // namespace kintsugi::backup
