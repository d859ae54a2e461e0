#include "storage/pages/page_store.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <chrono>
#include <cstring>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "storage/pages/btree_page.h"
#include "storage/pages/eviction_file.h"
#include "storage/pages/non_blocking_scope.h"

namespace kintsugi::storage {
namespace {

// A transaction with more pages than this is bulk work for the PagePool.
constexpr size_t kBulkPageCount = 4096;
// A snapshot that retains less is not worth the CPU time of deltas.
const ShrinkableLimit<uint64_t> kMinDeltaRetainedBytes("snapshot.min_delta_retained_bytes",
                                                       256 << 10, 1);
constexpr size_t kDeltaBatchPageCount = 256;
// Overlapping reads must not stall a checkpoint.
constexpr std::chrono::milliseconds kDeltaLockTimeout{20};

PageHandle FindInMap(const PageMap& pages, PageNumber page_number) {
  const auto entry = pages.find(page_number);
  return entry == pages.end() ? nullptr : entry->second;
}

// Leaves in `newer_pages` only what it replaced, so that the caller chooses when to free that.
void MergePages(PageMap& newer_pages, PageMap& pages) {
  if (pages.empty()) {
    pages.swap(newer_pages);
    return;
  }
  for (auto& [page_number, page] : newer_pages) pages[page_number].swap(page);
}

// Moves the pages after `page_count` to `dropped_pages`.
void DropPagesAfter(PageNumber page_count, PageMap& pages, std::vector<PageHandle>& dropped_pages) {
  const auto first = pages.upper_bound(page_count);
  for (auto page = first; page != pages.end(); ++page) dropped_pages.push_back(page->second);
  pages.erase(first, pages.end());
}

}  // namespace

Result<std::shared_ptr<PageStore>> PageStore::Open(FileSystem* file_system, const ShardPaths& paths,
                                                   std::shared_ptr<PagePool> pool) {
  ASSIGN_OR_RETURN(auto file, PageFile::Open(file_system, paths));
  return std::make_shared<PageStore>(file_system, paths, std::move(pool), std::move(file));
}

PageStore::PageStore(FileSystem* file_system, ShardPaths paths, std::shared_ptr<PagePool> pool,
                     std::unique_ptr<PageFile> file)
    : file_system_(file_system),
      paths_(std::move(paths)),
      path_(paths_.GetDatabase()),
      pool_(std::move(pool)),
      file_(std::move(file)),
      page_count_(file_ ? file_->page_count() : 0),
      file_page_count_(page_count_) {}

PageHandle PageStore::FindPage(PageNumber page_number) const {
  PageHandle page = FindInMap(committed_pages_, page_number);
  return page ? std::move(page) : FindInMap(checkpointing_pages_, page_number);
}

Status PageStore::ReadPage(PageNumber page_number, char* output, ReadMode mode) const {
  std::unique_lock lock(mutex_);
  const PageHandle page = FindPage(page_number);
  lock.unlock();
  // No checkpoint can write this page meanwhile, because the writer would have to commit it first.
  return page ? page->Read(output, mode)
              : NoteReadStatus(page_number, ReadFilePage(page_number, output, mode));
}

Status PageStore::NoteReadStatus(PageNumber page_number, Status status) const {
  if (!status.ok() && !status.HasCode(kNotCachedCode) && unreadable_page_number_) {
    *unreadable_page_number_ = page_number;
  }
  return status;
}

bool PageStore::HasIncompleteChecksumFile() const {
  const PageFile* file = GetFile();
  return file != nullptr && file->checksums().is_incomplete();
}

Status PageStore::ReadFilePage(PageNumber page_number, char* output, ReadMode mode) const {
  const bool is_reuse = mode != ReadMode::kScan && mode != ReadMode::kPrefetch;
  if (pool_->clean_pages().ReadPage(read_state_.MakeKey(page_number), output, is_reuse)) {
    if (mode != ReadMode::kPrefetch) read_state_.NoteRead(page_number);
    return {};
  }
  std::unique_lock lock(mutex_);
  const PageFile* file = file_.get();
  const uint64_t checkpoint_count = checkpoint_count_;
  lock.unlock();
  ASSIGN_OR_RETURN(const size_t size,
                   pool_->loader().ReadPage(file->file(), read_state_, page_number, output, mode));
  std::memset(output + size, 0, kPageSize - size);
  EraseDigest(page_number, {output, kPageSize});
  RETURN_IF_ERROR(VerifyPageChecksum(page_number, output, path_));
  RETURN_IF_ERROR(file->VerifyVersion(page_number, output, mode));
  CachePage(page_number, output, mode, checkpoint_count);
  return {};
}

void PageStore::CachePage(PageNumber page_number, const char* page, ReadMode mode,
                          uint64_t checkpoint_count) const {
  CleanPageCache& cache = pool_->clean_pages();
  const uint64_t page_limit = pool_->GetCleanPageLimit();
  if (mode == ReadMode::kScan || page_limit == 0) return;
  // A leaf of a file that the operating system caches whole is not worth a second copy.
  const bool is_interior = IsInteriorPage(page_number, page);
  if (!is_interior && !read_state_.has_recent_miss()) return;
  cache.ShrinkTo(page_limit - 1);
  const std::lock_guard lock(mutex_);
  if (checkpoint_count != checkpoint_count_ || page_number > page_count_ || FindPage(page_number)) {
    return;
  }
  cache.InsertPage(read_state_.MakeKey(page_number), page, is_interior,
                   /*is_prefetched=*/mode == ReadMode::kPrefetch);
}

void PageStore::Commit(PageMap pages, PageNumber page_count, bool needs_checkpoint) {
  if (pages.empty()) return;
  std::vector<std::shared_ptr<PageSnapshot>> snapshots;  // Freed after the lock is released.
  std::vector<PageHandle> dropped_pages;
  const std::lock_guard lock(mutex_);
  snapshots = CollectLiveSnapshots();
  for (const auto& snapshot : snapshots) {
    const auto keep_old_pages = [&](const PageMap& map, PageNumber first_page_number) {
      for (auto page = map.lower_bound(first_page_number);
           page != map.end() && page->first <= snapshot->page_count_; ++page) {
        const auto [replaced, is_new] = snapshot->replaced_pages_.try_emplace(page->first);
        if (is_new) replaced->second = FindPage(page->first);
      }
    };
    keep_old_pages(pages, 1);
    // What a compaction cuts off may never reach the file.
    keep_old_pages(committed_pages_, page_count + 1);
    keep_old_pages(checkpointing_pages_, page_count + 1);
  }
  DropPagesAfter(page_count, committed_pages_, dropped_pages);
  for (const auto& page : pages) pool_->clean_pages().ErasePage(read_state_.MakeKey(page.first));
  MergePages(pages, committed_pages_);
  if (evicted_page_count_ != 0) {
    for (const PageHandle& page : dropped_pages) evicted_page_count_ -= page->is_evicted();
    for (const auto& [page_number, page] : pages) evicted_page_count_ -= page && page->is_evicted();
  }
  page_count_ = page_count;
  needs_checkpoint_ |= needs_checkpoint;
  current_snapshot_.reset();
  UpdateReservation();
}

void PageStore::UpdateReservation() {
  reservation_.Resize(static_cast<int64_t>(CountUncheckpointedPages() * kPageSize));
}

PageNumber PageStore::GetNeededPageCount() {
  std::unique_lock lock(mutex_);
  const std::vector<std::shared_ptr<PageSnapshot>> snapshots = CollectLiveSnapshots();
  PageNumber page_count = page_count_;
  lock.unlock();
  for (const auto& snapshot : snapshots) page_count = std::max(page_count, snapshot->page_count_);
  return page_count;
}

FileExcess PageStore::GetFileExcess() {
  std::unique_lock lock(mutex_);
  const PageNumber file_page_count = file_page_count_;
  if (file_page_count <= page_count_) return FileExcess::kNone;
  lock.unlock();
  return GetNeededPageCount() < file_page_count ? FileExcess::kReleasable : FileExcess::kPinned;
}

// A later commit or snapshot has its pages after file_->page_count() in committed_pages_.
Status PageStore::ReleaseFileExcess() {
  if (!file_) return {};
  const PageNumber page_count =
      std::max(file_->page_count(), std::min(file_page_count_, GetNeededPageCount()));
  if (page_count < file_page_count_) RETURN_IF_ERROR(file_->Truncate(page_count));
  pool_->disk_budget().Refresh();
  const std::lock_guard lock(mutex_);
  file_page_count_ = page_count;
  UpdateReservation();
  return {};
}

std::shared_ptr<PageSnapshot> PageStore::CreateSnapshot() {
  const std::lock_guard lock(mutex_);
  if (auto snapshot = current_snapshot_.lock()) return snapshot;
  auto snapshot = std::make_shared<PageSnapshot>(shared_from_this(), page_count_);
  std::erase_if(snapshots_, [](const auto& other) { return other.expired(); });
  snapshots_.push_back(snapshot);
  current_snapshot_ = snapshot;
  return snapshot;
}

std::vector<std::shared_ptr<PageSnapshot>> PageStore::CollectLiveSnapshots() {
  std::vector<std::shared_ptr<PageSnapshot>> snapshots;
  for (const auto& weak_snapshot : snapshots_) {
    if (auto snapshot = weak_snapshot.lock()) snapshots.push_back(std::move(snapshot));
  }
  return snapshots;
}

Status PageStore::BeginCheckpoint() {
  const uint64_t size_bytes = GetUncheckpointedPageCount() * kPageSize;
  if (size_bytes == 0) return ReleaseFileExcess();
  if (std::cmp_greater(size_bytes, pool_->disk_budget().MeasureCheckpointLimitBytes())) {
    KINTSUGI_PROBE("storage.checkpoint_postponed");
    return MakeError(kCheckpointPostponedCode, "no disk space for a checkpoint of {} bytes of {}",
                     size_bytes, path_);
  }
  PageNumber page_count = 0;
  PageMap obsolete_pages;
  std::vector<PageHandle> dropped_pages;
  std::vector<std::shared_ptr<PageSnapshot>> snapshots;
  std::shared_ptr<EvictionFile> eviction_file;
  {
    const std::lock_guard lock(mutex_);
    eviction_file.swap(eviction_file_);
    evicted_page_count_ = 0;
    page_count = page_count_;
    DropPagesAfter(page_count, checkpointing_pages_, dropped_pages);
    MergePages(committed_pages_, checkpointing_pages_);
    obsolete_pages.swap(committed_pages_);
    needs_checkpoint_ = false;
    // Later snapshots get the checkpointing pages in their overlay.
    snapshots = CollectLiveSnapshots();
  }
  obsolete_pages.clear();
  for (const auto& snapshot : snapshots) snapshot->PreservePages(checkpointing_pages_);
  unloaded_page_numbers_.clear();
  for (const auto& [page_number, page] : checkpointing_pages_) {
    if (page->is_evicted()) unloaded_page_numbers_.push_back(page_number);
  }
  std::ranges::sort(unloaded_page_numbers_, [this](PageNumber left, PageNumber right) {
    return EvictionFile::HasEarlierLocation(*checkpointing_pages_.at(right),
                                            *checkpointing_pages_.at(left));
  });
  if (!file_) {
    ASSIGN_OR_RETURN(new_file_, PageFile::Create(file_system_, paths_));
  }
  update_ = std::make_unique<PageFileUpdate>(file_ ? *file_ : *new_file_, checkpointing_pages_,
                                             page_count);
  return {};
}

Status PageStore::ContinueCheckpoint(int64_t size_bytes) {
  Status status =
      unloaded_page_numbers_.empty() ? update_->RunStep(size_bytes) : LoadEvictedPages();
  if (status.ok() && !update_->is_finished()) return {};
  update_.reset();
  if (!status.ok()) {
    new_file_.reset();  // The next checkpoint creates it again, and needs its descriptors.
    return status;
  }
  PageMap obsolete_pages;  // Freed after the lock is released.
  std::unique_lock lock(mutex_);
  if (!file_) file_ = std::move(new_file_);
  obsolete_pages.swap(checkpointing_pages_);
  ++checkpoint_count_;
  lock.unlock();
  return ReleaseFileExcess();
}

bool PageStore::IsCached(uint64_t offset, uint64_t size_bytes) const {
  const PageFile* file = GetFile();
  return file == nullptr || file->IsCached(offset, size_bytes);
}

std::pair<PageHandle, bool> PageStore::FindPrefetchSources(PageNumber page_number) const {
  const std::lock_guard lock(mutex_);
  PageHandle page = FindPage(page_number);
  // A snapshot may need the file's version of a page that has changed since.
  const bool reads_file =
      page_number <= file_page_count_ &&
      (!page || !std::ranges::all_of(snapshots_, &std::weak_ptr<PageSnapshot>::expired));
  return {std::move(page), reads_file};
}

// The miss of a spilled or evicted page has already started its read.
void PageStore::StartPrefetch(PageNumber page_number) const {
  if (!FindPrefetchSources(page_number).second) return;
  pool_->loader().StartPrefetch(GetFile()->file(), read_state_, page_number);
}

void PageStore::FinishPrefetch(PageNumber page_number) const {
  char bytes[kPageSize];
  const auto [page, reads_file] = FindPrefetchSources(page_number);
  if (page) std::ignore = page->Read(bytes);
  // Beside a checkpoint, a read may see a torn page.
  if (reads_file) std::ignore = ReadFilePage(page_number, bytes, ReadMode::kPrefetch);
}

PageNumber PageStore::GetPageCount() const {
  const std::lock_guard lock(mutex_);
  return page_count_;
}

uint64_t PageStore::GetUncheckpointedPageCount() const {
  const std::lock_guard lock(mutex_);
  return CountUncheckpointedPages();
}

uint64_t PageStore::CountUncheckpointedPages() const {
  return (needs_checkpoint_ ? committed_pages_.size() : 0) + checkpointing_pages_.size();
}

const PageFile* PageStore::GetFile() const {
  const std::lock_guard lock(mutex_);
  return file_.get();
}

PageSnapshot::PageSnapshot(std::shared_ptr<PageStore> store, PageNumber page_count)
    : store_(std::move(store)), page_count_(page_count) {}

Status PageSnapshot::FindPages(PageNumber first_page_number, std::span<PageHandle> pages) const {
  const std::lock_guard lock(store_->mutex_);
  for (size_t index = 0; index < pages.size(); ++index) {
    if (pages[index]) continue;
    const PageNumber page_number = first_page_number + index;
    const auto replaced = replaced_pages_.find(page_number);
    pages[index] =
        replaced != replaced_pages_.end() ? replaced->second : store_->FindPage(page_number);
  }
  return failure_;
}

Status PageSnapshot::ReadPage(PageNumber page_number, char* output, ReadMode mode) {
  const std::shared_lock lock(deltas_mutex_);
  RETURN_IF_ERROR(ReadBasePage(page_number, output, mode));
  return deltas_.Apply(page_number, output, mode);
}

Status PageSnapshot::ReadBasePage(PageNumber page_number, char* output, ReadMode mode) {
  PageHandle page;
  RETURN_IF_ERROR(FindPages(page_number, {&page, 1}));
  if (!page) {
    Status status = store_->ReadFilePage(page_number, output, mode);
    // A checkpoint may have overwritten the page meanwhile, but only after preserving it.
    RETURN_IF_ERROR(FindPages(page_number, {&page, 1}));
    if (!page) return store_->NoteReadStatus(page_number, std::move(status));
  }
  RETURN_IF_ERROR(page->Read(output, mode));
  return VerifyPageChecksum(page_number, output, store_->path());
}

Status PageSnapshot::ReadPages(PageNumber first_page_number, std::span<char> output,
                               ReadMode mode) {
  const std::shared_lock lock(deltas_mutex_);
  absl::InlinedVector<PageHandle, 1> pages(output.size() / kPageSize);
  RETURN_IF_ERROR(FindPages(first_page_number, pages));
  const PageFile* file = store_->GetFile();
  std::vector<uint32_t> entries(pages.size());
  if (std::find(pages.begin(), pages.end(), nullptr) != pages.end()) {
    const bool has_failed = !file->ReadPages(first_page_number, output, mode).ok();
    // Single reads locate a bad sector, and skip it if its page has been replaced.
    for (size_t index = 0; has_failed && index < pages.size(); ++index) {
      if (pages[index]) continue;
      const PageNumber page_number = first_page_number + index;
      RETURN_IF_ERROR(store_->NoteReadStatus(
          page_number,
          file->ReadPages(page_number, output.subspan(index * kPageSize, kPageSize), mode)));
    }
    RETURN_IF_ERROR(file->ReadVerifiedEntries(first_page_number, entries, mode));
    // A checkpoint may have overwritten pages during the read, but only after preserving them.
    RETURN_IF_ERROR(FindPages(first_page_number, pages));
  }
  for (size_t index = 0; index < pages.size(); ++index) {
    char* page = &output[index * kPageSize];
    if (pages[index]) RETURN_IF_ERROR(pages[index]->Read(page));
    const PageNumber page_number = first_page_number + index;
    Status status = VerifyPageChecksum(page_number, page, store_->path());
    if (status.ok() && !pages[index]) {
      status = file->checksums().VerifyEntry(page_number, page, entries[index]);
    }
    RETURN_IF_ERROR(store_->NoteReadStatus(page_number, std::move(status)));
    RETURN_IF_ERROR(deltas_.Apply(page_number, page, ReadMode::kCached));
  }
  return {};
}

uint64_t PageSnapshot::GetRetainedBytes() const {
  const std::lock_guard lock(store_->mutex_);
  return replaced_pages_.size() * kPageSize + deltas_.GetSizeBytes();
}

std::set<PageNumber> PageSnapshot::ListChangedPages() const {
  const std::lock_guard lock(store_->mutex_);
  std::set<PageNumber> page_numbers = deltas_.ListPages();
  for (const auto& [page_number, page] : replaced_pages_) page_numbers.insert(page_number);
  for (PageNumber page_number = page_count_; page_number > store_->page_count_; --page_number) {
    page_numbers.insert(page_number);
  }
  return page_numbers;
}

void PageSnapshot::PreservePages(const PageMap& pages) {
  const uint64_t retained_bytes = GetRetainedBytes();
  if (retained_bytes == 0) return;
  bool makes_deltas = retained_bytes >= kMinDeltaRetainedBytes;
  std::vector<PageNumber> page_numbers;
  for (auto page = pages.begin(); page != pages.end() && page->first <= page_count_; ++page) {
    std::unique_lock lock(store_->mutex_);
    const auto replaced = replaced_pages_.find(page->first);
    if (replaced == replaced_pages_.end()) continue;
    const bool is_in_file = replaced->second == nullptr;
    lock.unlock();
    if (Status status = is_in_file ? PreservePage(page->first) : Status(); !status.ok()) {
      lock.lock();
      failure_ = std::move(status);
      return;
    }
    if (makes_deltas && deltas_.AcceptsDelta(page->first)) page_numbers.push_back(page->first);
    if (page_numbers.size() == kDeltaBatchPageCount) {
      makes_deltas = ConvertToDeltas(std::exchange(page_numbers, {}), pages).ok();
    }
  }
  std::ignore = ConvertToDeltas(page_numbers, pages);  // A failure leaves whole pages.
}

Status PageSnapshot::ConvertToDeltas(std::span<const PageNumber> page_numbers,
                                     const PageMap& pages) {
  PageDeltas::Batch batch(store_->pool());
  for (const PageNumber page_number : page_numbers) {
    char old_page[kPageSize];
    char base_page[kPageSize];
    RETURN_IF_ERROR(ReadPage(page_number, old_page, ReadMode::kCached));
    RETURN_IF_ERROR(pages.at(page_number)->Read(base_page));
    RETURN_IF_ERROR(batch.Add(page_number, old_page, base_page));
  }
  RETURN_IF_ERROR(batch.Flush());
  if (!batch.SavesSpace()) return {};
  std::vector<PageHandle> obsolete_pages;  // Freed after the locks are released.
  const std::unique_lock deltas_lock(deltas_mutex_,
                                     std::chrono::system_clock::now() + kDeltaLockTimeout);
  if (!deltas_lock) return MakeError(sqlstate::kObjectInUse, "the snapshot is being read");
  const std::lock_guard lock(store_->mutex_);
  deltas_.AddBatch(std::move(batch), [&](PageNumber page_number) {
    // The base must be the store's current version, which its next commit then retains.
    if (page_number > store_->page_count_ || store_->committed_pages_.contains(page_number)) {
      return false;
    }
    obsolete_pages.push_back(std::move(replaced_pages_.extract(page_number).mapped()));
    return true;
  });
  return {};
}

Status PageSnapshot::PreservePage(PageNumber page_number) {
  KINTSUGI_PROBE("storage.page_preserved_for_snapshot");
  char bytes[kPageSize];
  const PageFile* file = store_->GetFile();
  RETURN_IF_ERROR(file->ReadPages(page_number, bytes));
  RETURN_IF_ERROR(file->VerifyVersion(page_number, bytes, ReadMode::kCached));
  ASSIGN_OR_RETURN(PageHandle page, store_->pool().Store(bytes, /*is_bulk=*/true));
  const std::lock_guard lock(store_->mutex_);
  replaced_pages_[page_number] = std::move(page);
  return {};
}

PageWriter::PageWriter(std::shared_ptr<PageStore> store)
    : store_(std::move(store)), page_count_(store_->GetPageCount()) {}

PageWriter::PageWriter(std::shared_ptr<PageSnapshot> snapshot)
    : snapshot_(std::move(snapshot)), page_count_(snapshot_->GetPageCount()) {}

Status PageWriter::ReadCommittedPage(PageNumber page_number, char* output, ReadMode mode) const {
  return store_ ? store_->ReadPage(page_number, output, mode)
                : snapshot_->ReadPage(page_number, output, mode);
}

PageNumber PageWriter::GetCommittedPageCount() const {
  return store_ ? store_->GetPageCount() : snapshot_->GetPageCount();
}

Status PageWriter::ReadPage(PageNumber page_number, char* output, ReadMode mode) {
  if (const auto entry = pages_.find(page_number); entry != pages_.end()) {
    return entry->second->Read(output, mode);
  }
  if (page_number <= GetCommittedPageCount()) return ReadCommittedPage(page_number, output, mode);
  std::memset(output, 0, kPageSize);
  return {};
}

Status PageWriter::WritePage(PageNumber page_number, const char* page) {
  PageBlock bytes = AllocatePageBlock();
  std::memcpy(bytes.get(), page, kPageSize);
  SetPageChecksum(page_number, bytes.get());
  PagePool& pool = store_ ? store_->pool() : snapshot_->store().pool();
  ASSIGN_OR_RETURN(PageHandle stored, pool.Store(std::move(bytes), pages_.size() > kBulkPageCount));
  pages_[page_number] = std::move(stored);
  page_count_ = std::max(page_count_, page_number);
  return {};
}

void PageWriter::Truncate(PageNumber page_count) {
  pages_.erase(pages_.upper_bound(page_count), pages_.end());
  page_count_ = page_count;
}

Status PageWriter::Commit(bool needs_checkpoint) {
  KINTSUGI_CHECK(store_ != nullptr);
  // SQLite never writes its lock-byte page, nor pages that one transaction allocates and frees.
  static constexpr char kZeroPage[kPageSize] = {};
  const PageNumber committed_page_count = store_->GetPageCount();
  for (PageNumber page_number = committed_page_count + 1; page_number <= page_count_;
       ++page_number) {
    if (!pages_.contains(page_number)) RETURN_IF_ERROR(WritePage(page_number, kZeroPage));
  }
  // A NonBlockingScope may have stored pages beyond the pool's limit.
  for (auto& [page_number, page] : pages_) {
    if (NonBlockingScope::is_active() || store_->pool().HasFreeMemory(/*is_bulk=*/false)) break;
    if (!page->is_in_memory()) continue;
    char bytes[kPageSize];
    RETURN_IF_ERROR(page->Read(bytes));
    ASSIGN_OR_RETURN(page, store_->pool().Store(bytes, /*is_bulk=*/false));
  }
  store_->Commit(std::exchange(pages_, {}), page_count_, needs_checkpoint);
  return {};
}

void PageWriter::Rollback() {
  pages_.clear();
  page_count_ = GetCommittedPageCount();
}

}  // namespace kintsugi::storage
