#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "storage/pages/page_pool.h"

namespace kintsugi::storage {

// A byte string in a PagePool, so within its memory limit. Const methods may run concurrently.
class PooledBuffer {
 public:
  explicit PooledBuffer(std::shared_ptr<PagePool> pool) : pool_(std::move(pool)) {}

  // After a failure, any prefix of `bytes` may have been appended.
  Status Append(std::string_view bytes);
  // Pads this buffer to whole pages, and moves the pages of `other` to its end. Returns their
  // offset.
  Result<uint64_t> Splice(PooledBuffer other);
  // Appends a range that ends at or before size_bytes() to `output`.
  Status Read(uint64_t offset, uint64_t size_bytes, std::string* output) const;
  // Only shrinks. A failure changes nothing.
  Status Truncate(uint64_t size_bytes);
  uint64_t size_bytes() const { return pages_.size() * kPageSize + partial_page_.size(); }

 private:
  std::shared_ptr<PagePool> pool_;
  std::vector<PageHandle> pages_;
  std::string partial_page_;
};

}  // namespace kintsugi::storage
