#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "io/resource_scheduler.h"
#include "repair/pacer.h"
#include "storage/shard_snapshot.h"

namespace kintsugi::repair {

// What a copy does about the pages that its source cannot read. It is shared between threads.
struct LostPages {
  std::set<storage::PageNumber> page_numbers;  // These may be marked as lost.
  std::atomic<bool> are_in_image = false;
};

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
    // The blocks that start below it are offered before their chunks.
    uint64_t base_size_bytes = 0;
    uint64_t hash_seed = 0;
    std::shared_ptr<LostPages> lost_pages;
  };
  struct Chunk {
    std::string_view payload;
    uint64_t size_bytes = 0;  // Before compression.
    bool was_cached = false;  // By the operating system.
    bool is_compressed = false;
    uint64_t omitted_page_mask = 0;  // See rpc::CopyRequest.
  };
  struct Offer {
    uint64_t offset = 0;
    std::string page_hashes;
  };

  ImageReader(const Pacer& pacer, ResourceScheduler& resources, Options options);

  // Null until the next chunk is ready. The result is valid until PopChunk().
  const Chunk* PeekChunk() const;
  void PopChunk();
  // Returns the next block's offer once it is ready. Its chunks wait for AnswerOffer().
  std::optional<Offer> TakeOffer();
  // For the oldest unanswered offer. Returns false if `has_page` does not fit that.
  bool AnswerOffer(std::span<const bool> has_page);
  // For the blocks that are read from now on.
  void set_compresses(bool compresses) { options_.compresses = compresses; }

 private:
  struct Block {
    // While kReading, the other members belong to the block's slice.
    enum class State { kReading, kHashed, kOffered, kReady };

    // Drops the pages that the target has, and divides the block into chunks.
    void MakeChunks(bool compresses, std::span<const bool> has_page = {});

    State state = State::kReading;
    uint64_t offset = 0;
    uint64_t chunk_size_bytes = 0;
    bool was_cached = false;
    std::vector<AlignedBlock> pages;
    std::string page_hashes;
    std::deque<std::string> compressed_chunks;
    std::deque<Chunk> chunks;
  };

  void StartRead(const std::shared_ptr<Block>& block);

  const Pacer& pacer_;
  ResourceScheduler& resources_;
  Options options_;
  std::deque<std::shared_ptr<Block>> blocks_;
  int unmatched_block_count_ = 0;  // Consecutive ones.
  Lifetime lifetime_;
};

}  // namespace kintsugi::repair
