#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "storage/pages/checkpoint.h"
#include "storage/pages/page_deltas.h"
#include "storage/pages/page_file_update.h"

namespace kintsugi::storage {

// What a SQLite connection sees as its database file.
class PageSource {
 public:
  virtual ~PageSource() = default;
  virtual PageNumber GetPageCount() const = 0;
  // Verifies the checksum. Requires 1 <= page_number <= GetPageCount().
  virtual Status ReadPage(PageNumber page_number, char* output, ReadMode mode) = 0;
};

class PageSnapshot;

// The committed pages of a shard, in three layers: the commits since the last checkpoint began, the
// pages that a checkpoint is writing, and the file. It replaces SQLite's WAL, whose checkpoints
// must not overlap a commit. Thread-safe, with one writer and one checkpoint at a time; the mutex
// is never held during I/O.
class PageStore : public std::enable_shared_from_this<PageStore> {
 public:
  static Result<std::shared_ptr<PageStore>> Open(FileSystem* file_system, const ShardPaths& paths,
                                                 std::shared_ptr<PagePool> pool);
  PageStore(FileSystem* file_system, ShardPaths paths, std::shared_ptr<PagePool> pool,
            std::unique_ptr<PageFile> file);

  // `page_number` gets the number of each page that cannot be read from the file or fails a
  // checksum. Call it before the store is shared.
  void ReportUnreadablePagesTo(std::shared_ptr<std::atomic<PageNumber>> page_number) {
    unreadable_page_number_ = std::move(page_number);
  }
  // As of Open().
  bool HasIncompleteChecksumFile() const;

  // For the writer.
  Status ReadPage(PageNumber page_number, char* output, ReadMode mode) const;
  // Unless `needs_checkpoint`, the commit is not worth writing by itself.
  void Commit(PageMap pages, PageNumber page_count, bool needs_checkpoint);

  std::shared_ptr<PageSnapshot> CreateSnapshot();
  // Selects all commits so far for a checkpoint, if they need one. Requires !is_checkpointing().
  Status BeginCheckpoint();
  // Writes about `size_bytes` of it. A failure ends the checkpoint. Requires is_checkpointing().
  Status ContinueCheckpoint(int64_t size_bytes);
  // For the checkpointing thread.
  bool is_checkpointing() const { return update_ != nullptr; }
  // Moves up to 1 MiB of committed pages from memory to an EvictionFile, and returns their size.
  // That is zero if a checkpoint would be about as cheap, or the file cannot be written. Call it on
  // the checkpointing thread.
  uint64_t EvictPages();
  EvictionSizes GetEvictionSizes() const;
  bool IsCached(uint64_t offset, uint64_t size_bytes) const;
  // These load a page that a read with kOnlyCached has missed: the first submits the read, and the
  // second waits for it. Errors are left to the page's next read.
  void StartPrefetch(PageNumber page_number) const;
  void FinishPrefetch(PageNumber page_number) const;

  PageNumber GetPageCount() const;
  uint64_t GetUncheckpointedPageCount() const;
  FileExcess GetFileExcess();
  PagePool& pool() const { return *pool_; }
  const std::string& path() const { return path_; }

 private:
  friend class PageSnapshot;

  // These three require mutex_. A null page is in the file.
  uint64_t CountUncheckpointedPages() const;
  PageHandle FindPage(PageNumber page_number) const;
  std::vector<std::shared_ptr<PageSnapshot>> CollectLiveSnapshots();
  const PageFile* GetFile() const;
  // Returns the page if it has changed, and whether a reader may need the file's version.
  std::pair<PageHandle, bool> FindPrefetchSources(PageNumber page_number) const;
  // Reads and verifies the file's version of a page, through the caches.
  Status ReadFilePage(PageNumber page_number, char* output, ReadMode mode) const;
  // Returns `status`, the result of reading or verifying that page.
  Status NoteReadStatus(PageNumber page_number, Status status) const;
  // Caches a page whose read began after `checkpoint_count` checkpoints, unless it is outdated.
  void CachePage(PageNumber page_number, const char* page, ReadMode mode,
                 uint64_t checkpoint_count) const;
  // The most pages that the last commit or a snapshot has.
  PageNumber GetNeededPageCount();
  Status ReleaseFileExcess();
  PageMap SelectEvictablePages();
  Status LoadEvictedPages();
  // Requires mutex_.
  void UpdateReservation();

  FileSystem* const file_system_;
  const ShardPaths paths_;
  const std::string path_;
  const std::shared_ptr<PagePool> pool_;
  mutable PageLoader::FileState read_state_{pool_->loader()};
  std::shared_ptr<std::atomic<PageNumber>> unreadable_page_number_;

  mutable std::mutex mutex_;
  std::unique_ptr<PageFile> file_;  // Null until the first checkpoint of a new shard.
  // The pool's clean pages include no page of these two maps.
  PageMap committed_pages_;
  uint64_t evicted_page_count_ = 0;  // In committed_pages_.
  std::shared_ptr<EvictionFile> eviction_file_;
  PageNumber last_evicted_page_number_ = 0;
  // Changed only by a checkpoint, which therefore reads it without the mutex.
  PageMap checkpointing_pages_;
  uint64_t checkpoint_count_ = 0;
  PageNumber page_count_ = 0;
  // The file's length, which a compaction leaves above page_count_.
  PageNumber file_page_count_ = 0;
  DiskReservation reservation_{pool_->disk_budget()};
  bool needs_checkpoint_ = false;
  std::vector<std::weak_ptr<PageSnapshot>> snapshots_;
  std::weak_ptr<PageSnapshot> current_snapshot_;  // Reset by each commit.

  // These belong to the running checkpoint.
  std::unique_ptr<PageFile> new_file_;
  std::vector<PageNumber> unloaded_page_numbers_;  // Evicted ones, by descending location.
  std::unique_ptr<PageFileUpdate> update_;
};

// The pages of one commit: the store, under the old version of each page that was committed since.
// Checkpoints turn a long-lived snapshot's old versions into PageDeltas. The snapshot then tracks
// the delta's base as it tracked the page. Thread-safe.
class PageSnapshot : public PageSource {
 public:
  PageSnapshot(std::shared_ptr<PageStore> store, PageNumber page_count);

  PageNumber GetPageCount() const override { return page_count_; }
  Status ReadPage(PageNumber page_number, char* output, ReadMode mode) override;
  // Reads and verifies consecutive pages.
  Status ReadPages(PageNumber first_page_number, std::span<char> output,
                   ReadMode mode = ReadMode::kCached);
  // The size of the old versions that it keeps.
  uint64_t GetRetainedBytes() const;
  // Its pages that later commits have replaced or cut off.
  std::set<PageNumber> ListChangedPages() const;
  const PageStore& store() const { return *store_; }

 private:
  friend class PageStore;

  // Copies those of a checkpoint's `pages` that it needs from the file. A failure breaks only this
  // snapshot.
  void PreservePages(const PageMap& pages);
  Status PreservePage(PageNumber page_number);
  // Replaces the old versions of `page_numbers`, which are preserved, by deltas from `pages`.
  Status ConvertToDeltas(std::span<const PageNumber> page_numbers, const PageMap& pages);
  Status ReadBasePage(PageNumber page_number, char* output, ReadMode mode);
  // Fills in the null elements of `pages`, except those that are in the file.
  Status FindPages(PageNumber first_page_number, std::span<PageHandle> pages) const;

  const std::shared_ptr<PageStore> store_;
  const PageNumber page_count_;
  // The store's mutex guards these. A null page is in the file until a checkpoint preserves it.
  PageMap replaced_pages_;
  Status failure_;
  // Held throughout a read, so that it gets a delta with its own base. Precedes the store's mutex.
  std::shared_timed_mutex deltas_mutex_;
  PageDeltas deltas_;  // Changed only by a checkpoint, which holds both mutexes.
};

// The store's last commit or a snapshot, under a connection's uncommitted pages.
class PageWriter : public PageSource {
 public:
  explicit PageWriter(std::shared_ptr<PageStore> store);
  // Such a writer must never commit.
  explicit PageWriter(std::shared_ptr<PageSnapshot> snapshot);

  PageNumber GetPageCount() const override { return page_count_; }
  Status ReadPage(PageNumber page_number, char* output, ReadMode mode) override;
  Status WritePage(PageNumber page_number, const char* page);
  void Truncate(PageNumber page_count);

  Status Commit(bool needs_checkpoint);
  void Rollback();
  uint64_t GetUncommittedPageCount() const { return pages_.size(); }
  Status ReadCommittedPage(PageNumber page_number, char* output, ReadMode mode) const;

 private:
  PageNumber GetCommittedPageCount() const;

  // Exactly one of these is null.
  const std::shared_ptr<PageStore> store_;
  const std::shared_ptr<PageSnapshot> snapshot_;
  PageMap pages_;
  PageNumber page_count_;
};

}  // namespace kintsugi::storage
