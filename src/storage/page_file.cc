#include "storage/page_file.h"

#include <cstring>

#include "common/probe.h"

namespace kintsugi::storage {
namespace {

constexpr std::string_view kRedoMagic = "KREDO001";
constexpr size_t kRedoHeaderSize = kRedoMagic.size() + sizeof(uint64_t);
constexpr size_t kRedoEntrySize = sizeof(uint64_t) + kPageSize;
constexpr size_t kMaxWriteSize = 256 << 10;
// One more request costs a disk about as much as this many more bytes.
constexpr size_t kMaxGapSize = 32 << 10;
// Filling a gap from the disk costs more than it saves. Even the attempt starts a read.
constexpr int kGaplessRunCountAfterMiss = 256;
constexpr size_t kMaxUnsyncedSize = 2 << 20;

void AppendNumber(uint64_t number, std::string* output) {
  output->append(reinterpret_cast<const char*>(&number), sizeof(number));
}

uint64_t ParseNumber(const char* bytes) {
  uint64_t number = 0;
  std::memcpy(&number, bytes, sizeof(number));
  return number;
}

Status AppendPage(const PooledPage& page, std::string* output) {
  output->resize(output->size() + kPageSize);
  return page.Read(output->data() + output->size() - kPageSize);
}

// Syncs a large update in steps, so that the log's syncs never queue behind much of it.
class PacedWriter {
 public:
  explicit PacedWriter(File& file) : file_(file) {}

  Status Write(uint64_t offset, std::string_view bytes) {
    RETURN_IF_ERROR(file_.Write(offset, bytes));
    unsynced_bytes_ += std::max(bytes.size(), kMaxGapSize);
    if (unsynced_bytes_ < kMaxUnsyncedSize) return {};
    unsynced_bytes_ = 0;
    return file_.Sync();
  }

 private:
  File& file_;
  size_t unsynced_bytes_ = 0;
};

// Writes each run of nearby pages with one call. The pages in its gaps are rewritten as they are,
// which is harmless even if the write is torn.
Status WritePages(File& file, PageMap::const_iterator begin, PageMap::const_iterator end) {
  PacedWriter writer(file);
  std::string run;
  int gapless_run_count = 0;
  while (begin != end) {
    const size_t max_gap_size = gapless_run_count-- > 0 ? 0 : kMaxGapSize;
    const uint64_t run_offset = GetPageOffset(begin->first);
    uint64_t end_offset = run_offset;
    bool has_gaps = false;
    auto run_end = begin;
    for (; run_end != end && end_offset - run_offset < kMaxWriteSize; ++run_end) {
      const uint64_t offset = GetPageOffset(run_end->first);
      if (offset > end_offset + max_gap_size) break;
      has_gaps |= offset != end_offset;
      end_offset = offset + kPageSize;
    }
    run.resize(end_offset - run_offset);
    const Status status = has_gaps ? file.ReadIfCached(run_offset, run).status() : Status();
    if (status.HasCode(kNotCachedCode)) {
      gapless_run_count = kGaplessRunCountAfterMiss;
      continue;
    }
    RETURN_IF_ERROR(status);
    for (; begin != run_end; ++begin) {
      RETURN_IF_ERROR(begin->second->Read(&run[GetPageOffset(begin->first) - run_offset]));
    }
    RETURN_IF_ERROR(writer.Write(run_offset, run));
  }
  return {};
}

}  // namespace

PageFile::PageFile(FileSystem* file_system, ShardPaths paths, std::unique_ptr<File> file)
    : file_system_(file_system), paths_(std::move(paths)), file_(std::move(file)) {}

Result<std::unique_ptr<PageFile>> PageFile::Open(FileSystem* file_system, const ShardPaths& paths) {
  auto file = file_system->Open(paths.GetDatabase(), OpenMode::kReadWrite);
  if (file.status().HasCode(sqlstate::kUndefinedFile)) return std::unique_ptr<PageFile>();
  RETURN_IF_ERROR(file.status());
  auto page_file = std::make_unique<PageFile>(file_system, paths, *std::move(file));
  RETURN_IF_ERROR(page_file->ApplyRedoFile());
  char first_page[kPageSize];
  RETURN_IF_ERROR(page_file->ReadPages(1, first_page));
  RETURN_IF_ERROR(VerifyPageChecksum(1, first_page, paths.GetDatabase()));
  page_file->page_count_ = ParsePageCount(first_page);
  return page_file;
}

Result<std::unique_ptr<PageFile>> PageFile::Create(FileSystem* file_system, const ShardPaths& paths,
                                                   const PageMap& pages) {
  ASSIGN_OR_RETURN(auto file, file_system->Open(paths.GetTemporary(), OpenMode::kTruncate));
  RETURN_IF_ERROR(WritePages(*file, pages.begin(), pages.end()));
  RETURN_IF_ERROR(file->Sync());
  RETURN_IF_ERROR(Replace(file_system, paths, paths.GetTemporary()));
  auto page_file = std::make_unique<PageFile>(file_system, paths, std::move(file));
  page_file->page_count_ = pages.size();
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
  // The database must not reappear without the redo file that completes it.
  RETURN_IF_ERROR(file_system->SyncDirectory(paths.GetDirectory()));
  if (!has_redo) return {};
  RETURN_IF_ERROR(file_system->Remove(paths.GetRedo()));
  return file_system->SyncDirectory(paths.GetDirectory());
}

Status PageFile::Replace(FileSystem* file_system, const ShardPaths& paths,
                         const std::string& source_path) {
  // No redo file of the old content may be left to be applied to the new content.
  ASSIGN_OR_RETURN(bool has_redo, file_system->Exists(paths.GetRedo()));
  if (has_redo) {
    const auto recovered_file = Open(file_system, paths);
    if (!recovered_file.ok() || *recovered_file == nullptr) {
      RETURN_IF_ERROR(Remove(file_system, paths, ""));
    }
  }
  ASSIGN_OR_RETURN(bool has_database, file_system->Exists(paths.GetDatabase()));
  if (has_database) RETURN_IF_ERROR(file_system->SyncDirectory(paths.GetDirectory()));
  RETURN_IF_ERROR(file_system->Rename(source_path, paths.GetDatabase()));
  return file_system->SyncDirectory(paths.GetDirectory());
}

Status PageFile::ReadPages(PageNumber first_page_number, std::span<char> output,
                           ReadMode mode) const {
  ASSIGN_OR_RETURN(size_t size,
                   ReadWithMode(*file_, GetPageOffset(first_page_number), output, mode));
  std::memset(output.data() + size, 0, output.size() - size);
  return {};
}

Status PageFile::UpdatePages(const PageMap& pages) {
  RETURN_IF_ERROR(failure_);
  const auto first_new_page = pages.upper_bound(page_count_);
  RETURN_IF_ERROR(WritePages(*file_, first_new_page, pages.end()));
  RETURN_IF_ERROR(WriteRedoFile(pages.begin(), first_new_page));
  if (first_new_page != pages.end()) RETURN_IF_ERROR(file_->Sync());
  failure_ = PublishAndOverwrite(pages.begin(), first_new_page);
  RETURN_IF_ERROR(failure_);
  page_count_ = std::max(page_count_, pages.rbegin()->first);
  return {};
}

Status PageFile::WriteRedoFile(PageMap::const_iterator begin, PageMap::const_iterator end) {
  ASSIGN_OR_RETURN(auto redo, file_system_->Open(paths_.GetTemporary(), OpenMode::kTruncate));
  PacedWriter writer(*redo);
  std::string buffer(kRedoMagic);
  AppendNumber(std::distance(begin, end), &buffer);
  uint64_t offset = 0;
  for (auto entry = begin; entry != end; ++entry) {
    if (buffer.size() >= kMaxWriteSize) {
      RETURN_IF_ERROR(writer.Write(offset, buffer));
      offset += buffer.size();
      buffer.clear();
    }
    AppendNumber(entry->first, &buffer);
    RETURN_IF_ERROR(AppendPage(*entry->second, &buffer));
  }
  RETURN_IF_ERROR(redo->Write(offset, buffer));
  return redo->Sync();
}

Status PageFile::PublishAndOverwrite(PageMap::const_iterator begin, PageMap::const_iterator end) {
  if (KINTSUGI_SAFETY_RULE("redo_before_overwrite")) {
    RETURN_IF_ERROR(file_system_->Rename(paths_.GetTemporary(), paths_.GetRedo()));
    RETURN_IF_ERROR(file_system_->SyncDirectory(paths_.GetDirectory()));
  }
  RETURN_IF_ERROR(WritePages(*file_, begin, end));
  RETURN_IF_ERROR(file_->Sync());
  return file_system_->Remove(paths_.GetRedo());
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
  }
  RETURN_IF_ERROR(file_->Sync());
  return file_system_->Remove(path);
}

}  // namespace kintsugi::storage
