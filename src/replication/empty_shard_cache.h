#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "replication/host.h"
#include "storage/execution/database.h"

namespace kintsugi::storage {
class ShardDirectory;
class ShardSnapshot;
}  // namespace kintsugi::storage

namespace kintsugi::replication {

// A shard stores a smaller schema even on a full disk, so that a fence can pass it.
inline constexpr int64_t kMinCheckedSchemaBytes = 64 << 10;

// The empty tables of each co-location group. They answer the reads of all shards that were never
// written, so that a query over them creates no file and logs no entry.
class EmptyShardCache {
 public:
  struct Image {
    // Null while `is_building`, after a failure, and if the version has not arrived or is outdated.
    std::shared_ptr<const storage::ShardSnapshot> snapshot;
    bool is_building = false;
  };

  EmptyShardCache(EventLoop& loop, const ClusterView& cluster,
                  std::shared_ptr<storage::ShardDirectory> directory)
      : loop_(loop), cluster_(cluster), directory_(std::move(directory)) {}

  // Returns null if `schema_version` has not arrived or is outdated, or if the schema is too large
  // to create on the event loop. The pointer is valid until the next call.
  storage::Database* GetDatabase(ColocationId colocation_id, uint64_t schema_version);
  // For reads in the background. It is built there too, and is never written to a shard's file.
  Image GetImage(ColocationId colocation_id, uint64_t schema_version);
  // Whether the schema has at least kMinCheckedSchemaBytes.
  bool IsSchemaLarge(ColocationId colocation_id, uint64_t schema_version);

 private:
  struct Entry {
    uint64_t schema_version = 0;
    bool is_large = false;
    std::unique_ptr<storage::Database> database;
    std::shared_ptr<Image> image;  // Null until a read needs it.
    bool is_image_used = false;    // Since the last DropUnusedImages().
  };

  // Returns null if `schema_version` has not arrived or is outdated.
  Entry* FindEntry(ColocationId colocation_id, uint64_t schema_version);
  void DropUnusedImages();

  EventLoop& loop_;
  const ClusterView& cluster_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  std::map<ColocationId, Entry> entries_;
  Timer image_timer_{loop_};
};

}  // namespace kintsugi::replication
