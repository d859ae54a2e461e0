#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "backup/archive.h"
#include "backup/archive.pb.h"
#include "common/function.h"
#include "storage/shard_snapshot.h"

// An image is the copy of a shard file in an archive.
namespace kintsugi::backup {

Result<ImageHeader> MakeImageHeader(ShardId shard_id, const storage::ShardSnapshot& snapshot);

// All methods block.
class ImageFileWriter {
 public:
  ImageFileWriter(Archive archive, BackupId backup_id, NodeId node_id, ImageHeader header);

  // The image becomes durable and visible with its last pages. No call may follow a failure.
  Status Append(std::string_view pages);
  // Removes an unfinished image.
  Status Discard();
  const std::string& path() const { return path_; }

 private:
  const Archive archive_;
  const ImageHeader header_;
  const std::string path_;
  const std::string temporary_path_;
  std::unique_ptr<RecordWriter> writer_;
  uint64_t written_bytes_ = 0;
};

// Blocking.
Result<ImageHeader> ReadImageHeader(const Archive& archive, const std::string& path);
// Blocking. Passes all pages to `consume`, in order.
Status ReadImagePages(const Archive& archive, const std::string& path,
                      Function<Status(std::string_view pages)> consume);

}  // namespace kintsugi::backup
