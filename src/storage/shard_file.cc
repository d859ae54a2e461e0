#include "storage/shard_file.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <charconv>

#include "common/log.h"
#include "common/probe.h"
#include "common/shard_probe.h"
#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "io/file_system.h"
#include "storage/cache_budget.h"
#include "storage/execution/dropped_trees.h"
#include "storage/execution/pending_triggers.h"
#include "storage/execution/sqlite_connection.h"
#include "storage/page_recovery.h"
#include "storage/pages/compaction.h"
#include "storage/pages/database_header.h"
#include "storage/pages/non_blocking_scope.h"
#include "storage/pages/page_store.h"
#include "storage/pages/tree_scan.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

constexpr std::string_view kInitialSchema =
    "PRAGMA user_version=1; CREATE TABLE kintsugi_state(state BLOB);"
    "INSERT INTO kintsugi_state VALUES (x'')";
constexpr uint64_t kMaxSnapshotCacheBytes = 8 << 20;  // For each connection.
constexpr size_t kMaxLostPageCount = 256;
constexpr int64_t kUnpacedStepSizeBytes = 2 << 20;

// A compaction pauses the shard, so its work must be in proportion to what it frees. These are
// shares of the file's pages.
constexpr double kMinFreeShare = 1.0 / 64;
constexpr double kMinFreeShareForScan = 1.0 / 4;
const ShrinkableLimit<uint32_t> kMinFreePageCount("compaction.min_free_page_count", 16, 1);
const ShrinkableLimit<uint32_t> kMaxQuickScanPageCount("compaction.max_quick_scan_page_count",
                                                       (256 << 20) / kPageSize, 16);

// Returns the one value that `sql` selects.
Result<types::Value> SelectValue(Database& database, std::string sql) {
  rpc::Statement statement;
  statement.set_sql(std::move(sql));
  const ExecuteResult result = database.Execute(statement, {.is_read_only = true});
  RETURN_IF_ERROR(result.status);
  ASSIGN_OR_RETURN(std::vector<types::Value> values, types::DecodeValues(result.rows));
  if (values.size() != 1) {
    return MakeError(sqlstate::kDataCorrupted, "{} returned {} values", statement.sql(),
                     values.size());
  }
  return std::move(values[0]);
}

Status FinishCheckpoint(PageStore& store) {
  while (store.is_checkpointing()) RETURN_IF_ERROR(store.ContinueCheckpoint(kUnpacedStepSizeBytes));
  return {};
}

std::set<PageNumber> SelectMarkedPages(PageSnapshot& snapshot, std::set<PageNumber> page_numbers) {
  std::erase_if(page_numbers, [&](PageNumber page_number) {
    char page[kPageSize];
    return page_number > snapshot.GetPageCount() ||
           !IsLostPageError(snapshot.ReadPages(page_number, page));
  });
  return page_numbers;
}

Status QuarantineFile(FileSystem* file_system, const ShardPaths& paths) {
  RETURN_IF_ERROR(PageFile::Remove(file_system, paths, paths.GetQuarantine()));
  KINTSUGI_PROBE("placement.file_quarantined");
  return {};
}

Status BeginNextCheckpoint(PageStore& store) {
  RETURN_IF_ERROR(FinishCheckpoint(store));
  return store.BeginCheckpoint();
}

}  // namespace

ShardDirectory::ShardDirectory(FileSystem* file_system, std::string path, const Options& options)
    : file_system_(file_system),
      path_(std::move(path)),
      pool_(std::make_shared<PagePool>(file_system, path_ + "/spill.tmp", options.pool_bytes,
                                       options.disk_limits)),
      cache_budget_(std::make_unique<CacheBudget>(options.cache_bytes)),
      snapshot_cache_budget_(std::make_shared<CacheBudget>(
          std::max(options.cache_bytes / 2, kMaxSnapshotCacheBytes), kMaxSnapshotCacheBytes)),
      max_open_shard_count_(options.max_open_shard_count) {}

ShardDirectory::~ShardDirectory() = default;

size_t ShardDirectory::GetExcessShardBytes(int64_t open_shard_count) const {
  // A connection with a small schema, and a few pages.
  constexpr int64_t kOpenShardBytes = 256 << 10;
  return std::max<int64_t>(open_shard_count - max_open_shard_count_, 0) * kOpenShardBytes;
}

bool ShardDirectory::ReserveOpenShard() {
  // Statements keep the rest of the node's limit.
  constexpr int64_t kNodeMemoryDivisor = 4;
  const std::lock_guard lock(mutex_);
  const size_t size_bytes = GetExcessShardBytes(open_shard_count_ + 1);
  return std::cmp_less_equal(size_bytes, GetNodeMemoryLimitBytes() / kNodeMemoryDivisor) &&
         excess_shard_charge_.Resize(size_bytes).ok();
}

void ShardDirectory::ReleaseOpenShard() {
  const std::lock_guard lock(mutex_);
  std::ignore = excess_shard_charge_.Resize(GetExcessShardBytes(--open_shard_count_));
}

Result<std::shared_ptr<ShardDirectory>> ShardDirectory::Open(FileSystem* file_system,
                                                             std::string path,
                                                             const Options& options) {
  RETURN_IF_ERROR(file_system->CreateDirectories(path));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system->ListDirectory(path));
  auto directory = std::make_shared<ShardDirectory>(file_system, path, options);
  for (const std::string& name : names) {
    uint32_t shard_id = 0;
    const char* suffix = std::from_chars(name.data(), name.data() + name.size(), shard_id).ptr;
    if (name.ends_with(".tmp") || name.ends_with(ChecksumFile::FormatPath(".tmp")) ||
        name.ends_with(ChecksumFile::FormatPath(std::string(PartialImages::kSuffix)))) {
      RETURN_IF_ERROR(file_system->Remove(fmt::format("{}/{}", path, name)));
    } else if (shard_id != 0 && std::string_view(suffix) == ".db") {
      directory->initial_shard_ids_.push_back(shard_id);
    } else if (shard_id != 0 && std::string_view(suffix) == ".damaged") {
      directory->damaged_shard_ids_.insert(shard_id);
    } else if (shard_id != 0 && std::string_view(suffix) == ".lost") {
      directory->SetHasLostPages(shard_id, true);
    } else if (shard_id != 0 && name.ends_with(ReplacedFiles::kSuffix)) {
      // An unreadable one must not prevent the start.
      std::ignore = directory->AdoptReplacedFile(name);
    } else if (shard_id != 0 && name.ends_with(PartialImages::kSuffix)) {
      RETURN_IF_ERROR(directory->AdoptPartialImage(shard_id, name));
    }
  }
  std::sort(directory->initial_shard_ids_.begin(), directory->initial_shard_ids_.end());
  // The previous process may have died between a rename and its sync.
  RETURN_IF_ERROR(file_system->SyncDirectory(path));
  return directory;
}

uint64_t ShardDirectory::ReserveFileNumber(const std::string& name) {
  uint64_t file_number = 0;
  std::from_chars(name.data() + name.find('-') + 1, name.data() + name.size(), file_number);
  image_count_ = std::max<uint64_t>(image_count_, file_number);
  return file_number;
}

Status ShardDirectory::AdoptReplacedFile(const std::string& name) {
  const uint64_t file_number = ReserveFileNumber(name);
  std::string path = fmt::format("{}/{}", path_, name);
  ASSIGN_OR_RETURN(const auto file, file_system_->Open(path, OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSize());
  replaced_files_.Add(file_number, std::move(path), size_bytes);
  return {};
}

Status ShardDirectory::AdoptPartialImage(ShardId shard_id, const std::string& name) {
  ReserveFileNumber(name);
  const std::string path = fmt::format("{}/{}", path_, name);
  ASSIGN_OR_RETURN(const auto file, file_system_->Open(path, OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSize());
  if (size_bytes <= partial_images_->GetSizeBytes(shard_id)) return file_system_->Remove(path);
  partial_images_->Discard(shard_id);
  partial_images_->SetSizeBytes(shard_id, partial_images_->Acquire(shard_id, path), size_bytes);
  partial_images_->Release(shard_id, path, /*is_reusable=*/true);
  return {};
}

Result<std::unique_ptr<ImageWriter>> ShardDirectory::CreateImageWriter(ShardId shard_id) {
  const uint64_t image_number = ++image_count_;
  const std::string path =
      shard_id == 0
          ? fmt::format("{}/image-{}.tmp", path_, image_number)
          : partial_images_->Acquire(shard_id, fmt::format("{}/{}-{}{}", path_, shard_id,
                                                           image_number, PartialImages::kSuffix));
  absl::Cleanup discard = [&] { partial_images_->Release(shard_id, path, /*is_reusable=*/false); };
  ASSIGN_OR_RETURN(auto file, file_system_->Open(path, OpenMode::kCreate));
  ASSIGN_OR_RETURN(ChecksumFile checksums,
                   ChecksumFile::Open(file_system_, path, OpenMode::kTruncate));
  ImageWriter::Base base;
  if (shard_id != 0) {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSize());
    base = {shard_id, partial_images_, size_bytes / kPageSize * kPageSize};
    auto shard_file = file_system_->Open(
        ShardPaths(fmt::format("{}/{}", path_, shard_id)).GetDatabase(), OpenMode::kReadOnly);
    if (shard_file.ok()) base.shard_file = *std::move(shard_file);
  }
  std::move(discard).Cancel();
  return std::make_unique<ImageWriter>(pool_, path, std::move(file), std::move(checksums),
                                       std::move(base));
}

ShardId ShardDirectory::FindIncompleteChecksumFile(ShardId previous_shard_id) const {
  const std::lock_guard lock(mutex_);
  const auto next = incomplete_checksum_shard_ids_.upper_bound(previous_shard_id);
  return next == incomplete_checksum_shard_ids_.end() ? ShardId(0) : *next;
}

int64_t ShardDirectory::CountIncompleteChecksumFiles() const {
  const std::lock_guard lock(mutex_);
  return std::ssize(incomplete_checksum_shard_ids_);
}

void ShardDirectory::SetChecksumFileIncomplete(ShardId shard_id, bool is_incomplete) {
  const std::lock_guard lock(mutex_);
  if (is_incomplete) {
    incomplete_checksum_shard_ids_.insert(shard_id);
  } else {
    incomplete_checksum_shard_ids_.erase(shard_id);
  }
}

bool ShardDirectory::IsUnverified(ShardId shard_id) const {
  const std::lock_guard lock(mutex_);
  return unverified_shard_ids_.contains(shard_id);
}

std::set<ShardId> ShardDirectory::ListUnverifiedShards() const {
  const std::lock_guard lock(mutex_);
  return unverified_shard_ids_;
}

void ShardDirectory::SetUnverified(ShardId shard_id, bool is_unverified) {
  const std::lock_guard lock(mutex_);
  if (is_unverified) {
    unverified_shard_ids_.insert(shard_id);
  } else {
    unverified_shard_ids_.erase(shard_id);
  }
}

bool ShardDirectory::HasLostPages(ShardId shard_id) const {
  const std::lock_guard lock(mutex_);
  return lost_page_shard_ids_.contains(shard_id);
}

void ShardDirectory::SetHasLostPages(ShardId shard_id, bool has_lost_pages) {
  const std::lock_guard lock(mutex_);
  if (has_lost_pages) {
    lost_page_shard_ids_.insert(shard_id);
  } else {
    lost_page_shard_ids_.erase(shard_id);
  }
}

ShardFile::ShardFile(std::shared_ptr<ShardDirectory> directory, ShardId shard_id)
    : directory_(std::move(directory)), shard_id_(shard_id) {}

ShardFile::~ShardFile() { Close(); }

std::string ShardFile::GetPathPrefix() const {
  return fmt::format("{}/{}", directory_->path_, shard_id_);
}

Status ShardFile::Open() {
  if (is_open()) return {};
  if (needs_directory_sync_) {
    RETURN_IF_ERROR(directory_->file_system_->SyncDirectory(directory_->path_));
    needs_directory_sync_ = false;
  }
  std::unique_lock lock(mutex_);
  std::shared_ptr<PageStore> store = store_ ? store_ : idle_store_.lock();
  lock.unlock();
  if (!store) {
    ASSIGN_OR_RETURN(store, PageStore::Open(directory_->file_system_, ShardPaths(GetPathPrefix()),
                                            directory_->pool_));
    store->ReportUnreadablePagesTo(unreadable_page_number_);
    if (store->HasIncompleteChecksumFile()) directory_->SetChecksumFileIncomplete(shard_id_, true);
    const Result<bool> has_mark =
        directory_->file_system_->Exists(ShardPaths(GetPathPrefix()).GetUnverifiedMark());
    if (has_mark.ok() && *has_mark) directory_->SetUnverified(shard_id_, true);
  }
  if (Status status = OpenConnection(store); !status.ok()) {
    database_.reset();
    return status;
  }
  ++directory_->open_shard_count_;
  directory_->cache_budget_->AddConnection(&database_->connection());
  return {};
}

Status ShardFile::OpenConnection(const std::shared_ptr<PageStore>& store) {
  auto writer = std::make_shared<PageWriter>(store);
  ASSIGN_OR_RETURN(auto connection,
                   SqliteConnection::Open(directory_->pool_, writer, writer.get()));
  database_ = std::make_unique<Database>(std::move(connection));
  if (store->GetPageCount() == 0) {
    RETURN_IF_ERROR(database_->ExecuteScript(kInitialSchema).status);
    RETURN_IF_ERROR(writer->Commit(/*needs_checkpoint=*/false));
  }
  RETURN_IF_ERROR(database_->connection().RunControlStatement("BEGIN"));
  ASSIGN_OR_RETURN(const types::Value version, SelectValue(*database_, "PRAGMA user_version"));
  if (version.integer() != kShardFormatVersion &&
      version.integer() != kShardFormatVersionWithPendingTriggers) {
    return MakeError(sqlstate::kDataCorrupted, "{} has format version {}, expected {} or {}",
                     store->path(), version.integer(), kShardFormatVersion,
                     kShardFormatVersionWithPendingTriggers);
  }
  ASSIGN_OR_RETURN(const types::Value state,
                   SelectValue(*database_, "SELECT state FROM kintsugi_state"));
  RETURN_IF_ERROR(InspectHeader());
  needs_compaction_ = false;
  const std::lock_guard lock(mutex_);
  state_ = std::make_shared<const std::string>(state.bytes());
  store_ = store;
  has_connection_ = true;
  return {};
}

void ShardFile::Close() {
  if (!is_open()) return;
  directory_->ReleaseOpenShard();
  directory_->cache_budget_->RemoveConnection(&database_->connection());
  database_.reset();
  const std::lock_guard lock(mutex_);
  has_connection_ = false;
  state_.reset();
  DropStoreIfUnused();
}

Result<uint64_t> ShardFile::RecoverPages(bool checks_all_pages) {
  KINTSUGI_CHECK(!is_open());
  RETURN_IF_ERROR(Open());
  const std::shared_ptr<PageStore> store = GetStore();
  Close();
  WorkMeter meter(/*budget=*/0, /*is_cancelled=*/nullptr);
  meter.Attach();
  const auto is_readable = [&](PageNumber page_number) {
    return IsPageReadable(*store->CreateSnapshot(), page_number);
  };
  if (checks_all_pages) {
    std::unique_lock lock(mutex_);
    const std::set<PageNumber> known_page_numbers = unrecoverable_page_numbers_;
    lock.unlock();
    if (!known_page_numbers.empty() && std::ranges::none_of(known_page_numbers, is_readable)) {
      return MakeError(sqlstate::kDataCorrupted, "page {} of {} is still unreadable",
                       *known_page_numbers.begin(), store->path());
    }
    lock.lock();
    unrecoverable_page_numbers_.clear();
  }
  const PageNumber suspect_page_number = unreadable_page_number_->exchange(0);
  std::set<PageNumber> page_numbers;
  {
    const std::lock_guard lock(mutex_);
    page_numbers.swap(recoverable_page_numbers_);
  }
  std::erase_if(page_numbers, is_readable);
  const bool is_unscanned =
      !is_readable(suspect_page_number) && page_numbers.insert(suspect_page_number).second;
  if (checks_all_pages || is_unscanned) {
    page_numbers.merge(ListUnreadablePages(*store->CreateSnapshot()));
  }
  if (page_numbers.empty()) return 0;
  const Status status = ReplaceUnreadablePages(pool(), store, page_numbers);
  std::set<PageNumber> marked_page_numbers =
      SelectMarkedPages(*store->CreateSnapshot(), page_numbers);
  *unreadable_page_number_ = 0;
  const std::lock_guard lock(mutex_);
  if (!status.ok()) {
    marked_page_numbers_.merge(marked_page_numbers);
    unrecoverable_page_numbers_.merge(page_numbers);
    return status;
  }
  store_ = store;
  return page_numbers.size();
}

bool ShardFile::NeedsPageRecovery() const {
  const PageNumber page_number = *unreadable_page_number_;
  const std::lock_guard lock(mutex_);
  return page_number != 0 && !unrecoverable_page_numbers_.contains(page_number);
}

std::set<PageNumber> ShardFile::ListLostPages() const {
  const std::lock_guard lock(mutex_);
  std::set<PageNumber> page_numbers = unrecoverable_page_numbers_;
  for (const PageNumber page_number : marked_page_numbers_) page_numbers.erase(page_number);
  if (page_numbers.size() > kMaxLostPageCount || page_numbers.contains(1)) return {};
  return page_numbers;
}

Function<Result<bool>()> ShardFile::PrepareDamageScan() {
  const std::lock_guard lock(mutex_);
  if (!store_) return nullptr;
  return [this, snapshot = store_->CreateSnapshot(), generation = damage_generation_] {
    return ScanDamage(snapshot, generation);
  };
}

Result<bool> ShardFile::ScanDamage(const std::shared_ptr<PageSnapshot>& snapshot,
                                   uint64_t generation) {
  WorkMeter meter(/*budget=*/0, /*is_cancelled=*/nullptr);
  meter.Attach();
  PageNumber suspect_page_number = *unreadable_page_number_;
  if (IsPageReadable(*snapshot, suspect_page_number)) {
    unreadable_page_number_->compare_exchange_strong(suspect_page_number, 0);
    return false;
  }
  std::set<PageNumber> page_numbers = ListUnreadablePages(*snapshot);
  page_numbers.insert(suspect_page_number);
  const Status status = CheckTablePages(pool(), snapshot);
  std::set<PageNumber> marked_page_numbers = SelectMarkedPages(*snapshot, page_numbers);
  const std::lock_guard lock(mutex_);
  if (generation != damage_generation_) return false;
  if (!status.ok()) marked_page_numbers_.merge(marked_page_numbers);
  (status.ok() ? recoverable_page_numbers_ : unrecoverable_page_numbers_).merge(page_numbers);
  RETURN_IF_ERROR(status);
  return true;
}

void ShardFile::ForgetDamagedPages() {
  unrecoverable_page_numbers_.clear();
  marked_page_numbers_.clear();
  recoverable_page_numbers_.clear();
  ++damage_generation_;
}

void ShardFile::DropStoreIfUnused() {
  if (!store_ || has_connection_ || store_->GetUncheckpointedPageCount() != 0 ||
      store_->GetFileExcess() != FileExcess::kNone) {
    return;
  }
  closed_size_bytes_ = uint64_t{store_->GetPageCount()} * kPageSize;
  idle_store_ = std::exchange(store_, nullptr);
}

Status ShardFile::Commit(std::string state) {
  rpc::Statement update;
  update.set_sql("UPDATE kintsugi_state SET state = ?1");
  types::AppendValue(types::ValueView::Blob(state), update.mutable_parameters());
  RETURN_IF_ERROR(database_
                      ->Execute(update, {.avoids_disk_reads = NonBlockingScope::is_active(),
                                         .may_skip_triggers = true})
                      .status);

  SqliteConnection& connection = database_->connection();
  const SqliteConnection::Use use(connection);
  RETURN_IF_ERROR(connection.RunControlStatement("COMMIT"));
  RETURN_IF_ERROR(connection.RunControlStatement("BEGIN"));
  connection.written_row_bytes = 0;
  RETURN_IF_ERROR(InspectHeader());
  auto new_state = std::make_shared<const std::string>(std::move(state));
  // A snapshot must get the pages and the state of the same commit.
  const std::lock_guard lock(mutex_);
  if (Status status = connection.vfs().writer()->Commit(/*needs_checkpoint=*/true); !status.ok()) {
    connection.set_permanent_fault(status);
    return status;
  }
  state_ = std::move(new_state);
  return {};
}

// Pages that deletes have freed are left for later inserts, unless the disk is short of space.
Status ShardFile::InspectHeader() {
  char page[kPageSize];
  const ReadMode mode = NonBlockingScope::ChooseReadMode();
  const Status status = database_->connection().vfs().writer()->ReadPage(1, page, mode);
  // A header that this commit has changed is in memory.
  if (status.HasCode(kNotCachedCode)) return {};
  RETURN_IF_ERROR(status);
  const uint32_t page_count = GetHeaderField(page, HeaderField::kPageCount);
  const uint32_t free_count = GetHeaderField(page, HeaderField::kFreePageCount);
  const uint32_t cookie = GetHeaderField(page, HeaderField::kSchemaCookie);
  const bool has_new_schema = std::exchange(schema_cookie_, cookie) != cookie;
  if (has_new_schema) {
    // The table that owned them may have been dropped.
    const std::lock_guard lock(mutex_);
    ForgetDamagedPages();
  }
  const bool is_under_pressure = pool()->disk_budget().IsUnderPressure();
  has_dropped_trees_ = HasDroppedTrees(database_->connection().handle());
  needs_compaction_ = (has_new_schema || is_under_pressure) && !has_dropped_trees_ &&
                      free_count >= kMinFreePageCount && free_count >= kMinFreeShare * page_count;
  may_scan_leaves_ = is_under_pressure || page_count <= kMaxQuickScanPageCount ||
                     free_count >= kMinFreeShareForScan * page_count;
  return {};
}

Status ShardFile::Compact() {
  const std::shared_ptr<PageStore> store = GetStore();
  // On a nearly full disk, each round's checkpoint makes room for the next round.
  while (true) {
    // A moved page may need a slot in the spill file, and needs an entry in the redo file.
    const int64_t room_page_count =
        pool()->disk_budget().MeasureCheckpointLimitBytes() / int64_t{kPageSize} -
        static_cast<int64_t>(store->GetUncheckpointedPageCount());
    ASSIGN_OR_RETURN(const bool has_ended,
                     MovePages(store, std::max<int64_t>(room_page_count / 3, 0)));
    if (has_ended) break;
    const Status status = Checkpoint();
    if (status.HasCode(kCheckpointPostponedCode)) break;
    RETURN_IF_ERROR(status);
  }
  return Open();
}

Status ShardFile::FreeDroppedTrees(const TreeScan& scan) {
  KINTSUGI_CHECK(scan.is_complete());
  {
    SqliteConnection& connection = database_->connection();
    const SqliteConnection::Use use(connection);
    RETURN_IF_ERROR(connection.RunInternally(
        [&](sqlite3* handle) { return ForgetDroppedTrees(handle, scan.root_page_numbers()); }));
    RETURN_IF_ERROR(connection.RunControlStatement("COMMIT"));
    PageWriter& writer = *connection.vfs().writer();
    RETURN_IF_ERROR(AddFreePages(writer, scan.is_found()).status());
    RETURN_IF_ERROR(writer.Commit(/*needs_checkpoint=*/true));
  }
  Close();
  RETURN_IF_ERROR(Open());
  schema_cookie_ = 0;
  const SqliteConnection::Use use(database_->connection());
  return InspectHeader();
}

Result<bool> ShardFile::RunCompactionRound(uint64_t max_move_count,
                                           const std::atomic<bool>& is_cancelled) {
  WorkMeter meter(/*budget=*/0, &is_cancelled);
  meter.Attach();
  Result<bool> has_ended = MovePages(GetStore(), max_move_count);
  meter.Detach();
  RETURN_IF_ERROR(Open());
  return has_ended;
}

Result<bool> ShardFile::MovePages(const std::shared_ptr<PageStore>& store, uint64_t max_count) {
  PageWriter writer(store);
  ASSIGN_OR_RETURN(const CompactionOutcome outcome,
                   CompactPages(writer, max_count, may_scan_leaves_));
  Close();
  RETURN_IF_ERROR(writer.Commit(/*needs_checkpoint=*/true));
  const std::lock_guard lock(mutex_);
  store_ = store;
  return outcome != CompactionOutcome::kPartial;
}

Status ShardFile::Rollback() {
  SqliteConnection& connection = database_->connection();
  const SqliteConnection::Use use(connection);
  RETURN_IF_ERROR(connection.RunControlStatement("ROLLBACK"));
  connection.vfs().writer()->Rollback();
  connection.written_row_bytes = 0;
  return connection.RunControlStatement("BEGIN");
}

Status ShardFile::Rewind(const ShardSnapshot& snapshot) {
  RETURN_IF_ERROR(Open());
  const std::shared_ptr<PageStore> store = GetStore();
  Close();
  PageSnapshot& pages = *snapshot.pages_;
  KINTSUGI_CHECK(&pages.store() == store.get());
  PageWriter writer(store);
  for (const PageNumber page_number : pages.ListChangedPages()) {
    char page[kPageSize];
    RETURN_IF_ERROR(pages.ReadPage(page_number, page, ReadMode::kScan));
    RETURN_IF_ERROR(writer.WritePage(page_number, page));
  }
  writer.Truncate(pages.GetPageCount());
  RETURN_IF_ERROR(writer.Commit(/*needs_checkpoint=*/true));
  {
    const std::lock_guard lock(mutex_);
    store_ = store;
  }
  return Checkpoint();
}

// The journal holds the old pages that were changed. New pages are estimated from the rows.
uint64_t ShardFile::GetUncommittedBytes() const {
  SqliteConnection& connection = database_->connection();
  return std::max(connection.vfs().GetJournalBytes() + connection.written_row_bytes,
                  connection.vfs().writer()->GetUncommittedPageCount() * kPageSize);
}

std::shared_ptr<const ShardSnapshot> ShardFile::CreateSnapshot() {
  const std::lock_guard lock(mutex_);
  KINTSUGI_CHECK(has_connection_);
  return std::make_shared<const ShardSnapshot>(store_->CreateSnapshot(), directory_->pool_,
                                               directory_->snapshot_cache_budget_, state_);
}

std::shared_ptr<PageStore> ShardFile::GetStore() const {
  const std::lock_guard lock(mutex_);
  return store_;
}

uint64_t ShardFile::GetUncheckpointedBytes() const {
  const std::shared_ptr<PageStore> store = GetStore();
  return store ? store->GetUncheckpointedPageCount() * kPageSize : 0;
}

FileExcess ShardFile::GetFileExcess() const {
  const std::shared_ptr<PageStore> store = GetStore();
  return store ? store->GetFileExcess() : FileExcess::kNone;
}

uint64_t ShardFile::GetSizeBytes() const {
  const std::lock_guard lock(mutex_);
  return store_ ? uint64_t{store_->GetPageCount()} * kPageSize : closed_size_bytes_;
}

void ShardFile::StartPrefetch(uint32_t page_number) const {
  if (const std::shared_ptr<PageStore> store = GetStore()) store->StartPrefetch(page_number);
}

void ShardFile::FinishPrefetch(uint32_t page_number) const {
  if (const std::shared_ptr<PageStore> store = GetStore()) store->FinishPrefetch(page_number);
}

Status ShardFile::Checkpoint() {
  const std::lock_guard file_lock(file_mutex_);
  const std::shared_ptr<PageStore> store = GetStore();
  if (!store) return {};
  RETURN_IF_ERROR(BeginNextCheckpoint(*store));
  RETURN_IF_ERROR(FinishCheckpoint(*store));
  const std::lock_guard lock(mutex_);
  DropStoreIfUnused();
  return {};
}

Result<bool> ShardFile::RunCheckpointStep(int64_t size_bytes, bool is_first) {
  const std::lock_guard file_lock(file_mutex_);
  const std::shared_ptr<PageStore> store = GetStore();
  if (!store) return true;
  if (is_first) RETURN_IF_ERROR(BeginNextCheckpoint(*store));
  if (store->is_checkpointing()) RETURN_IF_ERROR(store->ContinueCheckpoint(size_bytes));
  const std::lock_guard lock(mutex_);
  DropStoreIfUnused();
  return !store->is_checkpointing();
}

uint64_t ShardFile::EvictPages() {
  const std::lock_guard file_lock(file_mutex_);
  const std::shared_ptr<PageStore> store = GetStore();
  return store ? store->EvictPages() : 0;
}

EvictionSizes ShardFile::GetEvictionSizes() const {
  const std::shared_ptr<PageStore> store = GetStore();
  return store ? store->GetEvictionSizes() : EvictionSizes();
}

// A checkpoint writes an entry before its page, so a page without one is as the last checkpoint of
// an earlier version left it.
Status ShardFile::BackfillChecksums(uint64_t size_bytes) {
  const std::lock_guard file_lock(file_mutex_);
  if (directory_->FindIncompleteChecksumFile(shard_id_ - 1) != shard_id_) return {};
  const ShardPaths paths(GetPathPrefix());
  FileSystem* file_system = directory_->file_system_;
  // Open() applies a redo file without file_mutex_.
  ASSIGN_OR_RETURN(const bool has_redo_file, file_system->Exists(paths.GetRedo()));
  if (has_redo_file && !GetStore()) {
    return MakeError(sqlstate::kObjectInUse, "{} has not been applied", paths.GetRedo());
  }
  ASSIGN_OR_RETURN(const auto file,
                   file_system->Open(paths.GetDatabase(), OpenMode::kReadWriteIfSpare));
  ASSIGN_OR_RETURN(ChecksumFile checksums,
                   ChecksumFile::Open(file_system, paths.GetDatabase(), OpenMode::kCreate));
  std::string pages(size_bytes, '\0');
  ASSIGN_OR_RETURN(
      const size_t read_bytes,
      ReadWithMode(*file, GetPageOffset(next_backfill_page_number_), pages, ReadMode::kOnce));
  EraseDigest(next_backfill_page_number_, pages);
  RETURN_IF_ERROR(checksums.StoreMissing(next_backfill_page_number_, {pages.data(), read_bytes}));
  if (read_bytes == size_bytes) {
    next_backfill_page_number_ += size_bytes / kPageSize;
    return {};
  }
  next_backfill_page_number_ = 1;  // A failed sync may have dropped any entry.
  RETURN_IF_ERROR(checksums.Sync());
  RETURN_IF_ERROR(PageFile::CreateUnverifiedMark(file_system, paths));
  directory_->SetUnverified(shard_id_, true);
  RETURN_IF_ERROR(checksums.StoreOwner(paths.GetDatabase()));
  RETURN_IF_ERROR(checksums.Sync());
  directory_->SetChecksumFileIncomplete(shard_id_, false);
  return {};
}

Status ShardFile::MarkDamaged() {
  const std::lock_guard file_lock(file_mutex_);
  const ShardPaths paths(GetPathPrefix());
  FileSystem& file_system = *directory_->file_system_;
  RETURN_IF_ERROR(file_system.Open(paths.GetDamageMark(), OpenMode::kCreate).status());
  return file_system.SyncDirectory(paths.GetDirectory());
}

void ShardFile::MarkVerified() {
  const std::lock_guard file_lock(file_mutex_);
  RemoveUnverifiedMark();
}

void ShardFile::RemoveUnverifiedMark() {
  if (!directory_->IsUnverified(shard_id_)) return;
  std::ignore = directory_->file_system_->Remove(ShardPaths(GetPathPrefix()).GetUnverifiedMark());
  directory_->SetUnverified(shard_id_, false);
}

// A second name, unlike a rename, leaves the replacement that follows atomic.
void ShardFile::KeepReplacedFile() {
  const uint64_t size_bytes = GetSizeBytes();
  // A file that could not be opened has no known size, so no limit would ever discard it.
  if (size_bytes == 0 || size_bytes > directory_->replaced_files_.GetLimitBytes()) return;
  const std::lock_guard file_lock(file_mutex_);
  const ShardPaths paths(GetPathPrefix());
  const uint64_t file_number = ++directory_->image_count_;
  std::string path = fmt::format("{}-{}{}", paths.prefix, file_number, ReplacedFiles::kSuffix);
  if (!directory_->file_system_->Link(paths.GetDatabase(), path).ok()) return;
  directory_->replaced_files_.Add(file_number, std::move(path), size_bytes);
}

Status ShardFile::ChangeFiles(Function<Status(FileSystem*, const ShardPaths&)> change,
                              bool has_lost_pages) {
  const std::lock_guard file_lock(file_mutex_);
  const ShardPaths paths(GetPathPrefix());
  const std::shared_ptr<PageStore> store = GetStore();  // Freed after mutex_ is released.
  if (store && store->is_checkpointing()) {
    std::ignore = directory_->file_system_->Remove(paths.GetTemporary());
    std::ignore = directory_->file_system_->Remove(ChecksumFile::FormatPath(paths.GetTemporary()));
  }
  Status status = change(directory_->file_system_, paths);
  if (!status.ok()) needs_directory_sync_ = true;
  if (status.ok()) RemoveUnverifiedMark();
  // A mark that reappears after a crash only costs another copy.
  if (status.ok()) status = directory_->file_system_->Remove(paths.GetDamageMark());
  if (status.ok() && !has_lost_pages && directory_->HasLostPages(shard_id_)) {
    status = directory_->file_system_->Remove(paths.GetLostPageMark());
    directory_->SetHasLostPages(shard_id_, !status.ok());
  }
  next_backfill_page_number_ = 1;
  directory_->SetChecksumFileIncomplete(shard_id_, false);
  const std::lock_guard lock(mutex_);
  KINTSUGI_CHECK(!has_connection_);
  *unreadable_page_number_ = 0;
  ForgetDamagedPages();
  store_.reset();
  idle_store_.reset();
  closed_size_bytes_ = 0;
  return status;
}

Status ShardFile::Install(std::unique_ptr<ImageWriter> image, bool quarantines) {
  RETURN_IF_ERROR(image->Finish(ShardPaths(GetPathPrefix()).GetDatabase()));
  // Delete() keeps it: a target's empty placement is removed between two attempts at a copy.
  directory_->partial_images_->Discard(shard_id_);
  quarantines |= image->has_lost_pages_;
  // After a digest mismatch the old file may be the correct one, so it keeps its last commits.
  if (const Status status = quarantines ? Checkpoint() : Status(); !status.ok()) {
    // Otherwise the image has every row, and a disk that is full or failing must not block it.
    if (image->has_lost_pages_) return status;
    LOG_WARNING("a quarantined shard file may lack its last commits", "shard_id", shard_id_,
                "reason", status.ToString());
  }
  return ChangeFiles(
      [&](FileSystem* file_system, const ShardPaths& paths) -> Status {
        KINTSUGI_SHARD_PROBE("storage.installation_began", shard_id_);
        if (image->has_lost_pages_) {
          directory_->SetHasLostPages(shard_id_, true);
          RETURN_IF_ERROR(file_system->Open(paths.GetLostPageMark(), OpenMode::kCreate).status());
          ASSIGN_OR_RETURN(const bool has_original, file_system->Exists(paths.GetOriginal()));
          if (!has_original)
            RETURN_IF_ERROR(PageFile::Remove(file_system, paths, paths.GetOriginal()));
        }
        if (quarantines) RETURN_IF_ERROR(QuarantineFile(file_system, paths));
        return PageFile::Replace(file_system, paths, image->path_);
      },
      image->has_lost_pages_);
}

Result<std::unique_ptr<ImageWriter>> ShardFile::ConvertToImage() {
  KINTSUGI_CHECK(!is_open() && GetUncheckpointedBytes() == 0);
  const std::string path = ShardPaths(GetPathPrefix()).GetDatabase();
  ASSIGN_OR_RETURN(auto file, directory_->file_system_->Open(path, OpenMode::kReadWrite));
  ASSIGN_OR_RETURN(ChecksumFile checksums,
                   ChecksumFile::Open(directory_->file_system_, path, OpenMode::kCreate));
  auto image = std::make_unique<ImageWriter>(pool(), path, std::move(file), std::move(checksums),
                                             ImageWriter::Base());
  image->size_bytes_ = image->expected_size_bytes_ = GetSizeBytes();
  return image;
}

Status ShardFile::Delete() {
  return ChangeFiles([](FileSystem* file_system, const ShardPaths& paths) {
    return PageFile::Remove(file_system, paths, "");
  });
}

Status ShardFile::Quarantine() { return ChangeFiles(QuarantineFile); }

}  // namespace kintsugi::storage
