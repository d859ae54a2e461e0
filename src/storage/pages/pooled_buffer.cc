#include "storage/pages/pooled_buffer.h"

#include <algorithm>
#include <iterator>

#include "io/allowed_disk_wait.h"
#include "storage/pages/non_blocking_scope.h"

namespace kintsugi::storage {

Status PooledBuffer::Append(std::string_view bytes) {
  const AllowedDiskWait allowed_wait;  // Only if the pool is full, and without a sync.
  while (partial_page_.size() + bytes.size() >= kPageSize) {
    PageBlock block = AllocatePageBlock();
    const size_t old_size = partial_page_.copy(block.get(), kPageSize);
    bytes.remove_prefix(bytes.copy(block.get() + old_size, kPageSize - old_size));
    ASSIGN_OR_RETURN(PageHandle page, pool_->Store(std::move(block), /*is_bulk=*/true));
    pages_.push_back(std::move(page));
    partial_page_.clear();
  }
  partial_page_.append(bytes);
  return {};
}

Result<uint64_t> PooledBuffer::Splice(PooledBuffer other) {
  RETURN_IF_ERROR(Append(std::string((kPageSize - partial_page_.size()) % kPageSize, '\0')));
  const uint64_t offset = size_bytes();
  std::ranges::move(other.pages_, std::back_inserter(pages_));
  partial_page_ = std::move(other.partial_page_);
  return offset;
}

Status PooledBuffer::Read(uint64_t offset, uint64_t size_bytes, std::string* output) const {
  const uint64_t end_offset = offset + size_bytes;
  KINTSUGI_CHECK(end_offset <= this->size_bytes());
  const AllowedDiskWait allowed_wait;  // Only for pages that did not fit in the pool.
  char page[kPageSize];
  while (offset < end_offset) {
    std::string_view part = partial_page_;
    if (offset / kPageSize < pages_.size()) {
      RETURN_IF_ERROR(pages_[offset / kPageSize]->Read(page, NonBlockingScope::ChooseReadMode()));
      part = {page, kPageSize};
    }
    part = part.substr(offset % kPageSize, end_offset - offset);
    output->append(part);
    offset += part.size();
  }
  return {};
}

Status PooledBuffer::Truncate(uint64_t size_bytes) {
  const uint64_t page_count = size_bytes / kPageSize;
  std::string partial_page;
  RETURN_IF_ERROR(Read(page_count * kPageSize, size_bytes % kPageSize, &partial_page));
  pages_.resize(page_count);
  partial_page_ = std::move(partial_page);
  return {};
}

}  // namespace kintsugi::storage
