#pragma once

#include <cstddef>
#include <cstdint>

#include "common/memory_account.h"
#include "common/status.h"

namespace kintsugi::storage {

// The memory of the logged statements that the calling thread replays. No setting may refuse those,
// so a replay waits for the node's memory instead, unless it is the oldest one with a large block.
// Replays thus exceed max_node_memory_bytes by at most one of them.
class ReplayMemory {
 public:
  static constexpr size_t kMinLargeBlockBytes = 8 << 20;

  ReplayMemory();
  ReplayMemory(const ReplayMemory&) = delete;
  ReplayMemory& operator=(const ReplayMemory&) = delete;
  ~ReplayMemory();

  // Call it before allocating `copy_count` blocks of `size_bytes`. It blocks, except in a
  // NonBlockingScope. It fails with 53200 if the process has no room for them, and does nothing
  // for small blocks, or if the thread has no ReplayMemory.
  static Status AdmitBlock(size_t size_bytes, size_t copy_count = 1);

 private:
  void AwaitCharge(size_t block_size_bytes);

  ReplayMemory* const outer_memory_;
  NodeMemoryCharge charge_;
  size_t max_block_bytes_ = 0;
  uint64_t ticket_ = 0;  // Zero until its first large block.
};

}  // namespace kintsugi::storage
