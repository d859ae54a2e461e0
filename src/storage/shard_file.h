#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "common/function.h"
#include "common/ids.h"
#include "common/memory_account.h"
#include "common/status.h"
#include "storage/execution/database.h"
#include "storage/image_writer.h"
#include "storage/pages/checkpoint.h"
#include "storage/pages/page_pool.h"
#include "storage/replaced_files.h"
#include "storage/shard_snapshot.h"

namespace kintsugi::storage {

class CacheBudget;
class PageStore;
struct ShardPaths;

// The directory of a worker's shard files, and the memory that they share. Thread-safe.
class ShardDirectory {
 public:
  struct Options {
    // Divided evenly among the open main connections. The connections of snapshots share
    // half as much again.
    uint64_t cache_bytes = 256 << 20;
    // For committed pages that wait for a checkpoint, journals and large transactions. The excess
    // spills to disk.
    uint64_t pool_bytes = 128 << 20;
    DiskLimits disk_limits;
    // Further open shards count toward the node's memory: see ReserveOpenShard().
    int64_t max_open_shard_count = INT32_MAX;
  };

  // The shards' attempts to open their files while the process has no free descriptor, or no memory
  // for another open shard.
  struct DescriptorShortage {
    // Until this running time, idle transactions give up their connections.
    int64_t end_time_us = 0;
    uint64_t successful_retry_count = 0;
    // Each resumes a shard that ReserveOpenShard() has refused, or that came after such a one.
    std::deque<Callback> memory_waiters;
  };

  // Blocking. Creates the directory if needed, and deletes temporary files.
  static Result<std::shared_ptr<ShardDirectory>> Open(FileSystem* file_system, std::string path,
                                                      const Options& options);
  ShardDirectory(FileSystem* file_system, std::string path, const Options& options);
  ~ShardDirectory();

  // The shards that had a file at Open, in increasing order.
  const std::vector<ShardId>& initial_shard_ids() const { return initial_shard_ids_; }
  // Whether the shard had a damage mark at Open: see ShardFile::MarkDamaged.
  bool WasDamaged(ShardId shard_id) const { return damaged_shard_ids_.contains(shard_id); }
  // Whether the shard's file may have been installed from an image with lost pages.
  bool HasLostPages(ShardId shard_id) const;
  // Returns the first shard after `previous_shard_id` that has been opened and needs
  // ShardFile::BackfillChecksums, or zero.
  ShardId FindIncompleteChecksumFile(ShardId previous_shard_id) const;
  int64_t CountIncompleteChecksumFiles() const;
  // Whether BackfillChecksums has recorded the shard's pages as they were, outdated or not, and
  // ShardFile::MarkVerified has not followed.
  bool IsUnverified(ShardId shard_id) const;
  std::set<ShardId> ListUnverifiedShards() const;

  // Blocking. With a `shard_id`, the image continues that shard's unfinished copy, if there is one.
  Result<std::unique_ptr<ImageWriter>> CreateImageWriter(ShardId shard_id = 0);
  PartialImages& partial_images() { return *partial_images_; }
  ReplacedFiles& replaced_files() { return replaced_files_; }

  const std::shared_ptr<PagePool>& pool() const { return pool_; }
  int64_t GetOpenShardCount() const { return open_shard_count_; }
  // Call it before a shard is opened for use. Returns false if the node has no memory for another
  // shard beyond max_open_shard_count.
  bool ReserveOpenShard();
  // For the event loop only.
  DescriptorShortage& descriptor_shortage() { return descriptor_shortage_; }
  // Checkpoint sooner when the first nears the second.
  uint64_t GetPoolUsedBytes() const { return pool_->GetUsedBytes(); }
  uint64_t GetPoolLimitBytes() const { return pool_->GetMemoryLimitBytes(); }

 private:
  friend class ShardFile;

  Status AdoptPartialImage(ShardId shard_id, const std::string& name);
  Status AdoptReplacedFile(const std::string& name);
  // Parses `<shard id>-<number>`, and keeps later files from getting that number.
  uint64_t ReserveFileNumber(const std::string& name);
  void SetUnverified(ShardId shard_id, bool is_unverified);
  void SetChecksumFileIncomplete(ShardId shard_id, bool is_incomplete);
  void SetHasLostPages(ShardId shard_id, bool has_lost_pages);
  size_t GetExcessShardBytes(int64_t open_shard_count) const;
  void ReleaseOpenShard();

  FileSystem* const file_system_;
  const std::string path_;
  const std::shared_ptr<PagePool> pool_;
  const std::shared_ptr<PartialImages> partial_images_ = std::make_shared<PartialImages>(pool_);
  ReplacedFiles replaced_files_{pool_};
  const std::unique_ptr<CacheBudget> cache_budget_;
  const std::shared_ptr<CacheBudget> snapshot_cache_budget_;
  std::vector<ShardId> initial_shard_ids_;
  std::set<ShardId> damaged_shard_ids_;
  std::atomic<uint64_t> image_count_ = 0;
  std::atomic<int64_t> open_shard_count_ = 0;
  const int64_t max_open_shard_count_;
  DescriptorShortage descriptor_shortage_;
  mutable std::mutex mutex_;  // Guards the next fields.
  NodeMemoryCharge excess_shard_charge_;
  std::set<ShardId> incomplete_checksum_shard_ids_;
  std::set<ShardId> unverified_shard_ids_;
  std::set<ShardId> lost_page_shard_ids_;
};

// One placement's data. Keep one object per shard, in a shared_ptr that background jobs hold too;
// while closed it is about 200 bytes and has no descriptor. A shard without a file is empty, with
// an empty state, and its first checkpoint creates the file.
//
// Commit is a memory copy that never waits for the disk or for a checkpoint. After a crash the
// shard reopens at the commit of its last checkpoint. Every error is a storage fault.
//
// The "main" methods and database() belong to one thread at a time. The others are thread-safe, and
// may run beside the main methods.
class ShardFile {
 public:
  ShardFile(std::shared_ptr<ShardDirectory> directory, ShardId shard_id);
  ~ShardFile();

  // Main methods.

  // Opens the main connection at the last commit, unless it is open. Reads a few pages.
  Status Open();
  // Discards uncommitted changes and frees the connection. Commits stay in memory, and the one
  // descriptor stays open, until a checkpoint has written them.
  void Close();
  bool is_open() const { return database_ != nullptr; }
  // Blocking. If the page of the last failed read is still unreadable, replaces all such pages as a
  // commit with the same rows and state: see page_recovery.h. Returns their count. Nothing has
  // changed after a failure. Requires !is_open().
  // With `checks_all_pages` it reads the whole file even if that page is readable again.
  Result<uint64_t> RecoverPages(bool checks_all_pages = false);

  // The rest require is_open().

  // Always inside a transaction, also after a result with `is_transaction_rolled_back`.
  Database& database() { return *database_; }
  // The argument of the last Commit.
  const std::string& state() const { return *state_; }
  // Commits all changes together with `state`. Requires that there is no savepoint or cursor.
  // In a NonBlockingScope it may fail with kNotCachedCode, which changes nothing and is no fault.
  Status Commit(std::string state);
  // Returns to the last commit, and drops all savepoints.
  Status Rollback();
  // Estimates the size of the pages that were changed since the last commit. Commit takes about
  // 1 us per KiB.
  uint64_t GetUncommittedBytes() const;
  // Whether the last commit has left free pages that are worth returning to the file system.
  bool needs_compaction() const { return needs_compaction_; }
  // Blocking. Removes the free pages, as a commit with the same rows and state. Requires that there
  // is no uncommitted change. It opens the connection anew, and may leave it closed after a
  // failure.
  Status Compact();
  // The same for `max_move_count` pages. Returns whether the compaction has ended. After 57014
  // nothing has changed, and the connection is open.
  Result<bool> RunCompactionRound(uint64_t max_move_count, const std::atomic<bool>& is_cancelled);
  // Whether the last commit has trees that wait to be freed: see dropped_trees.h.
  bool has_dropped_trees() const { return has_dropped_trees_; }
  // Blocking. Frees the trees of a complete `scan`, under the same conditions as Compact().
  Status FreeDroppedTrees(const TreeScan& scan);

  // Blocking. Closes the shard, and durably returns it to `snapshot`, which must be of this file.
  // After a failure the file has that commit or a later one.
  Status Rewind(const ShardSnapshot& snapshot);

  // Thread-safe methods.

  ShardId shard_id() const { return shard_id_; }
  const std::shared_ptr<PagePool>& pool() const { return directory_->pool(); }

  // Returns the last commit, in constant time. Requires is_open().
  // Use it for background reads, as the frozen image of a repair, and to verify and scrub.
  std::shared_ptr<const ShardSnapshot> CreateSnapshot();

  // The size of the committed pages that are not durable. Zero means that all commits are.
  uint64_t GetUncheckpointedBytes() const;
  // Whether the file is longer than the last commit, and a checkpoint can shorten it now.
  FileExcess GetFileExcess() const;
  // The size as of the last commit, or zero if the shard was never opened.
  uint64_t GetSizeBytes() const;

  // Blocking. See PageStore::StartPrefetch.
  void StartPrefetch(uint32_t page_number) const;
  void FinishPrefetch(uint32_t page_number) const;

  // Blocking. Makes every commit that preceded the call durable, whether the shard is open or not.
  // After a failure the commits stay in memory, and it may be called again. It fails
  // with kCheckpointPostponedCode, and writes nothing, if the disk has no room.
  Status Checkpoint();
  // Blocking. The same in steps that write about `size_bytes`. Returns whether the checkpoint has
  // finished; it covers the commits that preceded the step that `is_first`.
  Result<bool> RunCheckpointStep(int64_t size_bytes, bool is_first);
  // Blocking. See PageStore::EvictPages.
  uint64_t EvictPages();
  EvictionSizes GetEvictionSizes() const;
  // Whether a page has failed a read, unless RecoverPages() has failed for it in this schema.
  bool NeedsPageRecovery() const;
  // The unreadable pages that a scan could not recover and that are not marked as lost yet, if they
  // are so few that the rest of the file is worth a copy. Otherwise the device is at fault, and may
  // recover.
  std::set<PageNumber> ListLostPages() const;
  // Returns a blocking job that does the scan of RecoverPages() on a snapshot, while the shard
  // serves. It fails if a table's page is lost, and otherwise returns whether RecoverPages() must
  // follow. This object must outlive it. Returns null if the shard's file is not open.
  Function<Result<bool>()> PrepareDamageScan();
  // Blocking. Adds the missing ChecksumFile entries of the next `size_bytes` of the file.
  Status BackfillChecksums(uint64_t size_bytes);
  // Blocking. Durably notes that the shard is damaged, until its file is replaced or removed.
  Status MarkDamaged();
  // Blocking. Ends ShardDirectory::IsUnverified. A crash or an I/O error may undo that.
  void MarkVerified();
  // Blocking. Adds the file to ReplacedFiles, if that has the space. Install or Delete must follow.
  void KeepReplacedFile();

  // Blocking. These require !is_open() until they return, abandon an unfinished checkpoint, drop
  // the commits that are not durable, and are atomic and durable.

  // Replaces the shard's content and state. `quarantines` keeps the old file, as Quarantine does;
  // a crash may then leave the shard without a file. If `image` has lost pages, the old file may
  // have their rows, so the first such file is kept for good.
  Status Install(std::unique_ptr<ImageWriter> image, bool quarantines = false);
  // Gives the checkpointed file away, for another shard's Install. No call may follow.
  Result<std::unique_ptr<ImageWriter>> ConvertToImage();
  // Makes the shard empty.
  Status Delete();
  // Like Delete, but keeps the file for inspection, in place of the shard's last such file.
  Status Quarantine();

 private:
  std::string GetPathPrefix() const;
  // Requires file_mutex_.
  void RemoveUnverifiedMark();
  Status OpenConnection(const std::shared_ptr<PageStore>& store);
  // Decides from the last commit's header whether and how to compact.
  Status InspectHeader();
  // Commits one round of a compaction, and returns whether that was the last.
  Result<bool> MovePages(const std::shared_ptr<PageStore>& store, uint64_t max_count);
  std::shared_ptr<PageStore> GetStore() const;
  Result<bool> ScanDamage(const std::shared_ptr<PageSnapshot>& snapshot, uint64_t generation);
  // Requires mutex_.
  void ForgetDamagedPages();
  // Runs `change` on the shard's files, and drops the store. `has_lost_pages` describes the result.
  Status ChangeFiles(Function<Status(FileSystem*, const ShardPaths&)> change,
                     bool has_lost_pages = false);
  // Requires mutex_.
  void DropStoreIfUnused();

  const std::shared_ptr<ShardDirectory> directory_;
  const ShardId shard_id_;
  std::unique_ptr<Database> database_;
  uint32_t schema_cookie_ = 0;
  bool needs_compaction_ = false;
  bool has_dropped_trees_ = false;
  bool may_scan_leaves_ = false;
  // Of the last failed read, or zero. Stores outlive this object in their snapshots.
  const std::shared_ptr<std::atomic<PageNumber>> unreadable_page_number_ =
      std::make_shared<std::atomic<PageNumber>>();

  // A change of the files has failed, so the name of the visible one may not be durable.
  std::atomic<bool> needs_directory_sync_ = false;

  // Serializes the blocking methods.
  std::mutex file_mutex_;
  PageNumber next_backfill_page_number_ = 1;  // Guarded by file_mutex_.
  // Guards the fields below.
  mutable std::mutex mutex_;
  std::shared_ptr<PageStore> store_;
  // A store without commits to write may live on in its snapshots, and must then be reused.
  std::weak_ptr<PageStore> idle_store_;
  std::shared_ptr<const std::string> state_;
  bool has_connection_ = false;
  uint64_t closed_size_bytes_ = 0;
  std::set<PageNumber> unrecoverable_page_numbers_;
  std::set<PageNumber> marked_page_numbers_;       // Those of them that a copy has marked as lost.
  std::set<PageNumber> recoverable_page_numbers_;  // From ScanDamage(), for RecoverPages().
  uint64_t damage_generation_ = 0;                 // Counts the calls of ForgetDamagedPages().
};

}  // namespace kintsugi::storage
