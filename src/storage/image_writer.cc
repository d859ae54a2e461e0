#include "storage/image_writer.h"

#include <algorithm>

#include "common/shard_probe.h"
#include "storage/pages/checksum_sums.h"

namespace kintsugi::storage {
namespace {

// Bounds the dirty data that a sync of the statement log may have to wait for.
constexpr uint64_t kSyncIntervalBytes = 4 << 20;
// Direct writes can wait only in the device's cache.
constexpr uint64_t kDirectSyncIntervalBytes = 16 << 20;

void ReadOrZero(File* file, uint64_t offset, std::span<char> pages, ReadMode mode) {
  if (pages.empty()) return;
  const Result<size_t> size_bytes = file != nullptr ? ReadWithMode(*file, offset, pages, mode) : 0;
  std::ranges::fill(pages.subspan(size_bytes.ok() ? *size_bytes : 0), 0);
}

}  // namespace

ImageWriter::ImageWriter(std::shared_ptr<PagePool> pool, std::string path,
                         std::unique_ptr<File> file, ChecksumFile checksums, Base base)
    : pool_(std::move(pool)),
      path_(std::move(path)),
      file_(std::move(file)),
      checksums_(std::move(checksums)),
      base_(std::move(base)) {}

ImageWriter::~ImageWriter() {
  file_.reset();
  if (base_.partial_images) {
    base_.partial_images->Release(base_.shard_id, path_, is_reusable_);
  } else {
    DiscardImageFiles(*pool_, path_);
  }
}

void ImageWriter::ReadBasePages(uint64_t offset, std::span<char> pages) {
  KINTSUGI_CHECK(offset >= size_bytes_);
  const uint64_t stored_bytes =
      std::clamp(base_.stored_bytes, offset, offset + pages.size()) - offset;
  // These pages are not written again. After a failed sync, the cache may hold what the disk lacks.
  ReadOrZero(file_.get(), offset, pages.first(stored_bytes), ReadMode::kUncached);
  ReadOrZero(base_.shard_file.get(), offset + stored_bytes, pages.subspan(stored_bytes),
             ReadMode::kOnce);
  EraseDigest(offset / kPageSize + 1, pages);
}

Status ImageWriter::Append(std::string_view pages, bool should_cache,
                           const std::vector<bool>& is_from_base) {
  is_reusable_ = false;  // Until the call has succeeded.
  if (pages.size() % kPageSize != 0) {
    return MakeError(sqlstate::kDataCorrupted, "{} bytes for {} are not whole pages", pages.size(),
                     path_);
  }
  for (size_t offset = 0; offset < pages.size(); offset += kPageSize) {
    const PageNumber page_number = (size_bytes_ + offset) / kPageSize + 1;
    if (Status status = VerifyPageChecksum(page_number, &pages[offset], path_); !status.ok()) {
      if (!IsLostPageError(status)) return status;
      KINTSUGI_SHARD_PROBE("storage.lost_page_received", base_.shard_id);
      has_lost_pages_ = true;
    }
    if (page_number == 1) expected_size_bytes_ = uint64_t{ParsePageCount(pages.data())} * kPageSize;
  }
  RETURN_IF_ERROR(WritePages(pages, should_cache, is_from_base));
  RETURN_IF_ERROR(checksums_.Store(size_bytes_ / kPageSize + 1, pages));
  size_bytes_ += pages.size();
  if (base_.partial_images && size_bytes_ > base_.stored_bytes) {
    base_.partial_images->SetSizeBytes(base_.shard_id, path_, size_bytes_);
  }
  is_reusable_ = true;
  return {};
}

// Makes one write, from the first to the last page that the file lacks.
Status ImageWriter::WritePages(std::string_view pages, bool should_cache,
                               const std::vector<bool>& is_from_base) {
  const auto is_stored = [&](size_t offset) {
    return !is_from_base.empty() && is_from_base[offset / kPageSize] &&
           size_bytes_ + offset < base_.stored_bytes;
  };
  size_t start_offset = 0;
  size_t end_offset = pages.size();
  while (start_offset < end_offset && is_stored(start_offset)) start_offset += kPageSize;
  while (start_offset < end_offset && is_stored(end_offset - kPageSize)) end_offset -= kPageSize;
  pages = pages.substr(start_offset, end_offset - start_offset);
  if (pages.empty()) return {};
  const uint64_t file_offset = size_bytes_ + start_offset;
  if (should_cache) {
    RETURN_IF_ERROR(file_->Write(file_offset, pages));
    file_->Advise(file_offset, pages.size(), CacheAdvice::kStartWriteback);
  } else {
    RETURN_IF_ERROR(file_->WriteUncached(file_offset, pages));
  }
  unsynced_bytes_ += pages.size();
  if (unsynced_bytes_ < (should_cache ? kSyncIntervalBytes : kDirectSyncIntervalBytes)) return {};
  unsynced_bytes_ = 0;
  return file_->Sync();
}

Status ImageWriter::Finish(const std::string& database_path) {
  is_reusable_ = false;
  base_.shard_file.reset();
  if (size_bytes_ == 0 || size_bytes_ != expected_size_bytes_) {
    return MakeError(sqlstate::kDataCorrupted, "{} has {} bytes, expected {}", path_, size_bytes_,
                     expected_size_bytes_);
  }
  if (base_.stored_bytes > size_bytes_) RETURN_IF_ERROR(file_->Truncate(size_bytes_));
  ASSIGN_OR_RETURN(const ChecksumSums sums,
                   ChecksumSums::Read(checksums_, size_bytes_ / kPageSize));
  RETURN_IF_ERROR(WriteDigest(*file_, sums.ComputeDigest(database_path)));
  return file_->Sync();
}

}  // namespace kintsugi::storage
