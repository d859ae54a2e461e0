#include "storage/pages/page_file.h"

#include <algorithm>
#include <cstring>

#include "common/probe.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kRedoHeaderSize = PageFile::kRedoMagic.size() + sizeof(uint64_t);
constexpr size_t kRedoEntrySize = sizeof(uint64_t) + kPageSize;
constexpr std::string_view kLegacyRedoMagic = "KREDO001";
constexpr PageNumber kBlockSize = ChecksumSums::kBlockSize;
// The entry of a page is odd, and zero accepts any page.
constexpr uint32_t kUnmatchedEntry = 2;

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
  RETURN_IF_ERROR(page_file->VerifyVersion(1, first_page, ReadMode::kCached));
  page_file->page_count_ = ParsePageCount(first_page);
  RETURN_IF_ERROR(page_file->VerifyDigest());
  RETURN_IF_ERROR(page_file->Truncate(page_file->page_count_));
  return page_file;
}

Result<std::unique_ptr<PageFile>> PageFile::Create(FileSystem* file_system,
                                                   const ShardPaths& paths) {
  ASSIGN_OR_RETURN(auto file, file_system->Open(paths.GetTemporary(), OpenMode::kTruncateIfSpare));
  ASSIGN_OR_RETURN(ChecksumFile checksums,
                   ChecksumFile::Open(file_system, paths.GetTemporary(), OpenMode::kTruncate));
  auto page_file =
      std::make_unique<PageFile>(file_system, paths, std::move(file), std::move(checksums));
  page_file->SetSums(ChecksumSums(/*page_count=*/0));
  return page_file;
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

Status PageFile::CreateUnverifiedMark(FileSystem* file_system, const ShardPaths& paths) {
  RETURN_IF_ERROR(file_system->Open(paths.GetUnverifiedMark(), OpenMode::kCreate).status());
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
  EraseDigest(first_page_number, output);
  return {};
}

Status PageFile::ReadVerifiedEntries(PageNumber first_page_number, std::span<uint32_t> entries,
                                     ReadMode mode) const {
  for (PageNumber page_number = first_page_number; !entries.empty();) {
    const std::shared_ptr<const ChecksumSums> sums = GetSums();
    if (!sums) return checksums_.ReadEntries(page_number, entries, mode);
    const PageNumber block_index = page_number / kBlockSize;
    ChecksumSums::Block stored;
    RETURN_IF_ERROR(checksums_.ReadEntries(block_index * kBlockSize, stored, mode));
    ChecksumSums::Block confirmed = stored;
    ASSIGN_OR_RETURN(const bool is_confirmed, ConfirmBlock(*sums, block_index, confirmed, mode));
    // An update may have begun during the read.
    if (!is_confirmed && sums != GetSums()) continue;
    for (size_t index = page_number % kBlockSize; index < kBlockSize && !entries.empty(); ++index) {
      const bool is_current =
          is_confirmed && (stored[index] == confirmed[index] || stored[index] == 0);
      entries[0] = is_current || !sums->Covers(page_number) ? confirmed[index] : kUnmatchedEntry;
      entries = entries.subspan(1);
      ++page_number;
    }
  }
  return {};
}

Status PageFile::VerifyVersion(PageNumber page_number, const char* page, ReadMode mode) const {
  uint32_t entry = 0;
  RETURN_IF_ERROR(ReadVerifiedEntries(page_number, {&entry, 1}, mode));
  return checksums_.VerifyEntry(page_number, page, entry);
}

Status PageFile::DeriveBlock(PageNumber block_index, ChecksumSums::Block& entries,
                             ReadMode mode) const {
  const PageNumber first_index = block_index == 0 ? 1 : 0;
  std::string pages((kBlockSize - first_index) * kPageSize, '\0');
  RETURN_IF_ERROR(ReadPages(block_index * kBlockSize + first_index, pages,
                            mode == ReadMode::kOnlyCached ? mode : ReadMode::kCached));
  for (PageNumber index = first_index; index < kBlockSize; ++index) {
    entries[index] = ChecksumFile::MakePageEntry(&pages[(index - first_index) * kPageSize]);
  }
  return {};
}

// One damaged entry must not make the other pages of its block unreadable.
Result<bool> PageFile::ConfirmBlock(const ChecksumSums& sums, PageNumber block_index,
                                    ChecksumSums::Block& entries, ReadMode mode) const {
  if (sums.MatchesBlock(block_index, entries)) return true;
  ChecksumSums::Block derived = entries;
  RETURN_IF_ERROR(DeriveBlock(block_index, derived, mode));
  if (!sums.MatchesBlock(block_index, derived)) return false;
  entries = derived;
  return true;
}

Status PageFile::VerifyDigest() {
  const std::string path = paths_.GetDatabase();
  ASSIGN_OR_RETURN(const uint64_t digest, ReadDigest(*file_));
  const bool has_digest = digest >> 32 == page_count_;
  if (!checksums_.is_incomplete()) {
    ASSIGN_OR_RETURN(ChecksumSums sums, ChecksumSums::Read(checksums_, page_count_));
    // The file is valid with and without them, so a failure must not keep it from opening.
    if (!has_digest) {
      std::ignore = CreateUnverifiedMark(file_system_, paths_);
      std::ignore = WriteDigest(*file_, sums.ComputeDigest(path));
    }
    if (!has_digest || sums.ComputeDigest(path) == digest) {
      SetSums(std::move(sums));
      return {};
    }
  } else if (!has_digest) {
    return {};
  }
  KINTSUGI_PROBE("storage.digest_checked_against_pages");
  ChecksumSums sums(page_count_);
  std::vector<uint32_t> entries;
  ChecksumSums::Block block = {};
  for (PageNumber page_number = 1; page_number <= page_count_; ++page_number) {
    if (page_number == 1 || page_number % kBlockSize == 0) {
      RETURN_IF_ERROR(DeriveBlock(page_number / kBlockSize, block, ReadMode::kCached));
    }
    sums.AddEntry(page_number, entries.emplace_back(block[page_number % kBlockSize]));
  }
  if (sums.ComputeDigest(path) != digest) {
    return MakeError(sqlstate::kDataCorrupted,
                     "{} does not match its digest: a page is outdated, or of another file", path);
  }
  SetSums(std::move(sums));
  if (!checksums_.is_incomplete()) return {};
  RETURN_IF_ERROR(checksums_.WriteEntries(1, entries));
  RETURN_IF_ERROR(checksums_.Sync());
  RETURN_IF_ERROR(checksums_.StoreOwner(path));
  RETURN_IF_ERROR(checksums_.Sync());
  return checksums_.VerifyOwner(path);
}

Result<std::optional<ChecksumSums>> PageFile::ExcludeFromSums(const PageMap& pages,
                                                              PageNumber page_count) {
  const std::shared_ptr<const ChecksumSums> old_sums = GetSums();
  if (!old_sums) return std::optional<ChecksumSums>();
  ChecksumSums sums = *old_sums;
  sums.Resize(std::min(page_count, old_sums->page_count()));
  ChecksumSums::Block block;
  std::optional<PageNumber> block_index;
  const auto subtract_entry = [&](PageNumber page_number) -> Status {
    // After a failed update, the entries of its pages are undefined.
    if (!old_sums->Covers(page_number)) return {};
    if (std::exchange(block_index, page_number / kBlockSize) != page_number / kBlockSize) {
      RETURN_IF_ERROR(checksums_.ReadEntries(*block_index * kBlockSize, block, ReadMode::kCached));
      // A block that does not match its sum keeps the difference.
      RETURN_IF_ERROR(ConfirmBlock(*old_sums, *block_index, block, ReadMode::kCached).status());
    }
    sums.SubtractEntry(page_number, block[page_number % kBlockSize]);
    return {};
  };
  std::vector<PageNumber> page_numbers;
  for (auto page = pages.begin(); page != pages.end() && page->first <= sums.page_count(); ++page) {
    RETURN_IF_ERROR(subtract_entry(page_numbers.emplace_back(page->first)));
  }
  KINTSUGI_CHECK(pages.size() - page_numbers.size() == page_count - sums.page_count());
  for (PageNumber number = sums.page_count() + 1; number % kBlockSize != 0; ++number) {
    RETURN_IF_ERROR(subtract_entry(number));
  }
  sums.SetExcludedPages(std::move(page_numbers));
  SetSums(sums);
  sums.SetExcludedPages({});
  sums.Resize(page_count);
  return std::optional(std::move(sums));
}

std::shared_ptr<const ChecksumSums> PageFile::GetSums() const {
  const std::lock_guard lock(mutex_);
  return sums_;
}

void PageFile::SetSums(ChecksumSums sums) {
  auto shared = std::make_shared<const ChecksumSums>(std::move(sums));
  const std::lock_guard lock(mutex_);
  sums_.swap(shared);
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
  const std::string_view magic(entry, kRedoMagic.size());
  const uint64_t trailer_offset = kRedoHeaderSize + entry_count * kRedoEntrySize;
  uint64_t digest = 0;
  if ((magic != kRedoMagic && magic != kLegacyRedoMagic) || entry_count > UINT32_MAX ||
      size_bytes != trailer_offset + (magic == kRedoMagic ? sizeof(digest) : 0)) {
    return MakeError(sqlstate::kDataCorrupted, "invalid header or size of {}", path);
  }
  // The process that renamed the file may have died before it synced the directory.
  RETURN_IF_ERROR(file_system_->SyncDirectory(paths_.GetDirectory()));
  for (uint64_t offset = kRedoHeaderSize; offset < trailer_offset; offset += kRedoEntrySize) {
    RETURN_IF_ERROR(redo->Read(offset, entry).status());
    const auto page_number = static_cast<PageNumber>(ParseNumber(entry));
    const char* page = entry + sizeof(uint64_t);
    RETURN_IF_ERROR(VerifyPageChecksum(page_number, page, path));
    RETURN_IF_ERROR(file_->Write(GetPageOffset(page_number), {page, kPageSize}));
    RETURN_IF_ERROR(checksums_.Store(page_number, {page, kPageSize}));
  }
  RETURN_IF_ERROR(
      redo->Read(trailer_offset, {reinterpret_cast<char*>(&digest), sizeof(digest)}).status());
  RETURN_IF_ERROR(WriteDigest(*file_, digest));
  RETURN_IF_ERROR(file_->Sync());
  RETURN_IF_ERROR(checksums_.Sync());
  return file_system_->Remove(path);
}

}  // namespace kintsugi::storage
