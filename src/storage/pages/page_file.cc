#include "storage/pages/page_file.h"

#include <cstring>

#include "common/probe.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kRedoHeaderSize = PageFile::kRedoMagic.size() + sizeof(uint64_t);
constexpr size_t kRedoEntrySize = sizeof(uint64_t) + kPageSize;

uint64_t ParseNumber(const char* bytes) {
  uint64_t number = 0;
  std::memcpy(&number, bytes, sizeof(number));
  return number;
}

}  // namespace

PageFile::PageFile(FileSystem* file_system, ShardPaths paths, std::unique_ptr<File> file,
                   ChecksumFile checksums)
    : file_system_(file_system),
      paths_(std::move(paths)),
      file_(std::move(file)),
      checksums_(std::move(checksums)) {
  // PageLoader decides what to read ahead.
  file_->Advise(0, 0, CacheAdvice::kRandom);
}

Result<std::unique_ptr<PageFile>> PageFile::Open(FileSystem* file_system, const ShardPaths& paths) {
  // A closed shard frees its descriptors only by a checkpoint, which needs further ones.
  auto file = file_system->Open(paths.GetDatabase(), OpenMode::kReadWriteIfSpare);
  if (file.status().HasCode(sqlstate::kUndefinedFile)) return std::unique_ptr<PageFile>();
  RETURN_IF_ERROR(file.status());
  ASSIGN_OR_RETURN(ChecksumFile checksums,
                   ChecksumFile::Open(file_system, paths.GetDatabase(), OpenMode::kCreate));
  RETURN_IF_ERROR(checksums.VerifyOwner(paths.GetDatabase()));
  auto page_file =
      std::make_unique<PageFile>(file_system, paths, *std::move(file), std::move(checksums));
  RETURN_IF_ERROR(page_file->ApplyRedoFile());
  char first_page[kPageSize];
  RETURN_IF_ERROR(page_file->ReadPages(1, first_page));
  RETURN_IF_ERROR(VerifyPageChecksum(1, first_page, paths.GetDatabase()));
  RETURN_IF_ERROR(page_file->checksums_.Verify(1, first_page, ReadMode::kCached));
  page_file->page_count_ = ParsePageCount(first_page);
  RETURN_IF_ERROR(page_file->Truncate(page_file->page_count_));
  return page_file;
}

Result<std::unique_ptr<PageFile>> PageFile::Create(FileSystem* file_system,
                                                   const ShardPaths& paths) {
  ASSIGN_OR_RETURN(auto file, file_system->Open(paths.GetTemporary(), OpenMode::kTruncateIfSpare));
  ASSIGN_OR_RETURN(ChecksumFile checksums,
                   ChecksumFile::Open(file_system, paths.GetTemporary(), OpenMode::kTruncate));
  return std::make_unique<PageFile>(file_system, paths, std::move(file), std::move(checksums));
}

Status PageFile::Remove(FileSystem* file_system, const ShardPaths& paths,
                        const std::string& new_path) {
  ASSIGN_OR_RETURN(bool has_database, file_system->Exists(paths.GetDatabase()));
  ASSIGN_OR_RETURN(bool has_redo, file_system->Exists(paths.GetRedo()));
  if (has_database) {
    RETURN_IF_ERROR(new_path.empty() ? file_system->Remove(paths.GetDatabase())
                                     : file_system->Rename(paths.GetDatabase(), new_path));
  }
  RETURN_IF_ERROR(file_system->Remove(ChecksumFile::FormatPath(paths.GetDatabase())));
  // The database must not reappear without the redo file that completes it.
  RETURN_IF_ERROR(file_system->SyncDirectory(paths.GetDirectory()));
  if (!has_redo) return {};
  RETURN_IF_ERROR(file_system->Remove(paths.GetRedo()));
  return file_system->SyncDirectory(paths.GetDirectory());
}

Status PageFile::Replace(FileSystem* file_system, const ShardPaths& paths,
                         const std::string& source_path) {
  ASSIGN_OR_RETURN(ChecksumFile checksums,
                   ChecksumFile::Open(file_system, source_path, OpenMode::kCreate));
  RETURN_IF_ERROR(checksums.StoreOwner(paths.GetDatabase()));
  RETURN_IF_ERROR(checksums.Sync());
  // No redo file of the old content may be left to be applied to the new content.
  ASSIGN_OR_RETURN(bool has_redo, file_system->Exists(paths.GetRedo()));
  if (has_redo) {
    const auto recovered_file = Open(file_system, paths);
    if (recovered_file.status().HasCode(sqlstate::kInsufficientResources)) {
      return recovered_file.status();
    }
    if (!recovered_file.ok() || *recovered_file == nullptr) {
      RETURN_IF_ERROR(Remove(file_system, paths, ""));
    }
  }
  // A crash may leave either content without checksums, but never with those of the other.
  const std::string checksum_path = ChecksumFile::FormatPath(paths.GetDatabase());
  RETURN_IF_ERROR(file_system->Remove(checksum_path));
  RETURN_IF_ERROR(file_system->SyncDirectory(paths.GetDirectory()));
  RETURN_IF_ERROR(file_system->Rename(source_path, paths.GetDatabase()));
  RETURN_IF_ERROR(file_system->SyncDirectory(paths.GetDirectory()));
  return file_system->Rename(ChecksumFile::FormatPath(source_path), checksum_path);
}

Status PageFile::ReadPages(PageNumber first_page_number, std::span<char> output,
                           ReadMode mode) const {
  ASSIGN_OR_RETURN(size_t size,
                   ReadWithMode(*file_, GetPageOffset(first_page_number), output, mode));
  std::memset(output.data() + size, 0, output.size() - size);
  return {};
}

Status PageFile::Truncate(PageNumber kept_page_count) {
  KINTSUGI_CHECK(kept_page_count >= page_count_);
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file_->GetSize());
  const uint64_t kept_bytes = uint64_t{kept_page_count} * kPageSize;
  return size_bytes > kept_bytes ? file_->Truncate(kept_bytes) : Status();
}

Status PageFile::ApplyRedoFile() {
  const std::string path = paths_.GetRedo();
  auto opened = file_system_->Open(path, OpenMode::kReadOnly);
  if (opened.status().HasCode(sqlstate::kUndefinedFile)) return {};
  ASSIGN_OR_RETURN(const auto redo, std::move(opened));
  KINTSUGI_PROBE("storage.redo_applied");

  char entry[kRedoEntrySize] = {};
  ASSIGN_OR_RETURN(uint64_t size_bytes, redo->GetSize());
  RETURN_IF_ERROR(redo->Read(0, {entry, kRedoHeaderSize}).status());
  const uint64_t entry_count = ParseNumber(entry + kRedoMagic.size());
  if (std::string_view(entry, kRedoMagic.size()) != kRedoMagic || entry_count > UINT32_MAX ||
      size_bytes != kRedoHeaderSize + entry_count * kRedoEntrySize) {
    return MakeError(sqlstate::kDataCorrupted, "invalid header or size of {}", path);
  }
  // The process that renamed the file may have died before it synced the directory.
  RETURN_IF_ERROR(file_system_->SyncDirectory(paths_.GetDirectory()));
  for (uint64_t offset = kRedoHeaderSize; offset < size_bytes; offset += kRedoEntrySize) {
    RETURN_IF_ERROR(redo->Read(offset, entry).status());
    const auto page_number = static_cast<PageNumber>(ParseNumber(entry));
    const char* page = entry + sizeof(uint64_t);
    RETURN_IF_ERROR(VerifyPageChecksum(page_number, page, path));
    RETURN_IF_ERROR(file_->Write(GetPageOffset(page_number), {page, kPageSize}));
    RETURN_IF_ERROR(checksums_.Store(page_number, {page, kPageSize}));
  }
  RETURN_IF_ERROR(file_->Sync());
  RETURN_IF_ERROR(checksums_.Sync());
  return file_system_->Remove(path);
}

}  // namespace kintsugi::storage
