#include "storage/execution/temporary_file.h"

#include <algorithm>
#include <cstring>

#include "storage/execution/statement_limits.h"

namespace kintsugi::storage {

Status TemporaryFile::Read(uint64_t offset, std::span<char> output) {
  while (!output.empty()) {
    const size_t start = offset % kPageSize;
    const size_t size = std::min(output.size(), kPageSize - start);
    ASSIGN_OR_RETURN(const char* block, LoadBlock(offset / kPageSize, /*is_for_writing=*/false));
    std::memcpy(output.data(), block + start, size);
    output = output.subspan(size);
    offset += size;
  }
  return {};
}

Status TemporaryFile::Write(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t start = offset % kPageSize;
    const size_t size = std::min(bytes.size(), kPageSize - start);
    ASSIGN_OR_RETURN(char* block, LoadBlock(offset / kPageSize, /*is_for_writing=*/true));
    std::memcpy(block + start, bytes.data(), size);
    bytes.remove_prefix(size);
    offset += size;
    size_bytes_ = std::max(size_bytes_, offset);
  }
  return {};
}

void TemporaryFile::Truncate(uint64_t size_bytes) {
  size_bytes_ = std::min(size_bytes_, size_bytes);
  const uint64_t block_count = (size_bytes_ + kPageSize - 1) / kPageSize;
  const uint64_t pooled_count = block_count - std::min(block_count, memory_block_limit_);
  if (memory_blocks_.size() > block_count) memory_blocks_.resize(block_count);
  if (pooled_blocks_.size() > pooled_count) pooled_blocks_.resize(pooled_count);
  if (buffered_index_ >= pooled_count) {
    buffered_index_ = kNoBlock;
    is_buffer_dirty_ = false;
  }
  const int64_t excess_bytes = charged_bytes_ - std::ssize(pooled_blocks_) * int64_t{kPageSize};
  if (excess_bytes <= 0) return;
  account_->Subtract(excess_bytes);
  charged_bytes_ -= excess_bytes;
}

Status TemporaryFile::UpdateAccount() {
  const int64_t size_bytes = std::ssize(pooled_blocks_) * int64_t{kPageSize};
  if (size_bytes > charged_bytes_) RETURN_IF_ERROR(account_->Add(size_bytes - charged_bytes_));
  charged_bytes_ = size_bytes;
  return {};
}

Result<PageHandle> TemporaryFile::StoreBuffer() {
  StatementLimits* limits = is_limited_ ? StatementLimits::GetCurrent() : nullptr;
  if (limits == nullptr) return pool_->Store(buffer_.get(), /*is_bulk=*/true);
  if (charged_bytes_ == 0) account_ = limits->GetTemporarySpace();
  RETURN_IF_ERROR(UpdateAccount());
  return pool_->StoreTemporary(buffer_.get());
}

Result<char*> TemporaryFile::LoadBlock(uint64_t index, bool is_for_writing) {
  if (index < memory_block_limit_) {
    if (index >= memory_blocks_.size()) memory_blocks_.resize(index + 1);
    if (!memory_blocks_[index]) memory_blocks_[index] = std::make_unique<char[]>(kPageSize);
    return memory_blocks_[index].get();
  }
  index -= memory_block_limit_;
  if (index != buffered_index_) {
    if (is_buffer_dirty_) {
      ASSIGN_OR_RETURN(pooled_blocks_[buffered_index_], StoreBuffer());
      is_buffer_dirty_ = false;
    }
    buffered_index_ = kNoBlock;
    if (!buffer_) buffer_ = std::make_unique<char[]>(kPageSize);
    if (index >= pooled_blocks_.size()) pooled_blocks_.resize(index + 1);
    if (pooled_blocks_[index]) {
      RETURN_IF_ERROR(pooled_blocks_[index]->Read(buffer_.get()));
    } else {
      std::memset(buffer_.get(), 0, kPageSize);
    }
    buffered_index_ = index;
  }
  is_buffer_dirty_ |= is_for_writing;
  return buffer_.get();
}

}  // namespace kintsugi::storage
