#include "coordinator/execution/spill_file.h"

#include <xxhash.h>

#include <span>

#include "common/shrinkable_limit.h"

namespace kintsugi::coordinator {
namespace {

// Smaller buffers are concatenated into writes of this size.
const ShrinkableLimit<size_t> kMinWriteSizeBytes("spill_file.min_write_size_bytes", 256 << 10, 64);

}  // namespace

Result<std::vector<SpillFile::Extent>> SpillFile::Append(const std::vector<std::string>& buffers) {
  if (file_ == nullptr) {
    ASSIGN_OR_RETURN(file_, file_system_.Open(path_, OpenMode::kTruncate));
    RETURN_IF_ERROR(file_system_.Remove(path_));
  }
  std::vector<Extent> extents;
  std::string pending;
  for (const std::string& buffer : buffers) {
    extents.push_back({.offset = size_bytes_ + pending.size(),
                       .size_bytes = buffer.size(),
                       .checksum = XXH3_64bits(buffer.data(), buffer.size())});
    const bool is_direct = pending.empty() && buffer.size() >= kMinWriteSizeBytes;
    const std::string& bytes = is_direct ? buffer : pending.append(buffer);
    if (bytes.size() >= kMinWriteSizeBytes || extents.size() == buffers.size()) {
      RETURN_IF_ERROR(account_->Add(std::ssize(bytes)));
      charged_bytes_ += std::ssize(bytes);
      RETURN_IF_ERROR(account_->budget().CheckTemporaryWrite(std::ssize(bytes)));
      RETURN_IF_ERROR(file_->Write(size_bytes_, bytes));
      size_bytes_ += bytes.size();
      pending.clear();
    }
  }
  return extents;
}

Status SpillFile::Read(const Extent& extent, std::string* output) const {
  const size_t start = output->size();
  output->resize(start + extent.size_bytes);
  const std::span<char> buffer(output->data() + start, extent.size_bytes);
  ASSIGN_OR_RETURN(const size_t read_size, file_->Read(extent.offset, buffer));
  if (read_size != buffer.size() || XXH3_64bits(buffer.data(), buffer.size()) != extent.checksum) {
    return MakeError(sqlstate::kDataCorrupted, "checksum mismatch at offset {} of {}",
                     extent.offset, path_);
  }
  return {};
}

}  // namespace kintsugi::coordinator
