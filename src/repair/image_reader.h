#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "io/resource_scheduler.h"
#include "repair/pacer.h"
#include "storage/shard_snapshot.h"

namespace kintsugi::repair {

// Reads, verifies and compresses an image ahead of its sender, in background slices of one block.
class ImageReader {
 public:
  struct Options {
    std::shared_ptr<const storage::ShardSnapshot> image;
    uint64_t offset = 0;  // Of the next block.
    bool compresses = false;
    WorkClass work_class = WorkClass::kRepair;
    // A block was read, or could not be. It must not destroy the reader.
    Function<void(const Status&)> on_block;
  };
  struct Chunk {
    std::string_view payload;
    uint64_t size_bytes = 0;  // Before compression.
    bool was_cached = false;  // By the operating system.
    bool is_compressed = false;
  };

  ImageReader(const Pacer& pacer, ResourceScheduler& resources, Options options);

  // Null until the next chunk is ready. The result is valid until PopChunk().
  const Chunk* PeekChunk() const;
  void PopChunk();
  // For the blocks that are read from now on.
  void set_compresses(bool compresses) { options_.compresses = compresses; }

 private:
  struct Block {
    Status Read(const storage::ShardSnapshot& image, uint64_t offset, uint64_t chunk_size_bytes,
                bool compresses);

    std::vector<AlignedBlock> pages;
    std::deque<std::string> compressed_chunks;
    std::deque<Chunk> chunks;
    bool is_ready = false;  // Until then, the other members belong to its slice.
  };

  void StartRead(const std::shared_ptr<Block>& block);

  const Pacer& pacer_;
  ResourceScheduler& resources_;
  Options options_;
  std::deque<std::shared_ptr<Block>> blocks_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::repair
