#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "storage/pages/page_pool.h"

namespace kintsugi::storage {

// A file of SQLite's that needs no durability.
class VolatileFile {
 public:
  virtual ~VolatileFile() = default;

  // Requires that the range ends at or before size_bytes().
  virtual Status Read(uint64_t offset, std::span<char> output) = 0;
  virtual Status Write(uint64_t offset, std::string_view bytes) = 0;
  // Only shrinks.
  virtual void Truncate(uint64_t size_bytes) = 0;
  virtual uint64_t size_bytes() const = 0;
};

// A statement journal, sort run or temporary database. The first `unpooled_bytes` are plain memory,
// and the rest goes through a PagePool. If the file `is_limited`, that rest counts against the
// StatementLimits of the thread that writes it.
class TemporaryFile final : public VolatileFile {
 public:
  TemporaryFile(PagePool* pool, uint64_t unpooled_bytes, bool is_limited = true)
      : pool_(pool), memory_block_limit_(unpooled_bytes / kPageSize), is_limited_(is_limited) {}
  ~TemporaryFile() override { Truncate(0); }

  Status Read(uint64_t offset, std::span<char> output) override;
  Status Write(uint64_t offset, std::string_view bytes) override;
  void Truncate(uint64_t size_bytes) override;
  uint64_t size_bytes() const override { return size_bytes_; }

 private:
  static constexpr uint64_t kNoBlock = UINT64_MAX;

  // The pointer is valid until the next call.
  Result<char*> LoadBlock(uint64_t index, bool is_for_writing);
  Result<PageHandle> StoreBuffer();
  // Charges the pooled blocks to the account.
  Status UpdateAccount();

  PagePool* pool_;
  const uint64_t memory_block_limit_;
  const bool is_limited_;
  std::shared_ptr<TemporarySpaceAccount> account_;
  int64_t charged_bytes_ = 0;
  uint64_t size_bytes_ = 0;
  std::vector<std::unique_ptr<char[]>> memory_blocks_;
  // Indexed from the first block beyond the memory limit. Null blocks are zero.
  std::vector<PageHandle> pooled_blocks_;
  // A write-back cache of one pooled block.
  std::unique_ptr<char[]> buffer_;
  uint64_t buffered_index_ = kNoBlock;
  bool is_buffer_dirty_ = false;
};

}  // namespace kintsugi::storage
