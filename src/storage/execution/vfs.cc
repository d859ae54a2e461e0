#include "storage/execution/vfs.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <optional>

#include "common/shrinkable_limit.h"
#include "io/allowed_disk_wait.h"
#include "storage/execution/rollback_journal.h"
#include "storage/execution/short_index_cells.h"
#include "storage/execution/sqlite_working_set.h"
#include "storage/execution/statement_limits.h"
#include "storage/pages/page_cache.h"

namespace kintsugi::storage {
namespace {

// Every open shard may have a statement journal, but only running statements have other files.
const ShrinkableLimit<uint64_t> kUnpooledJournalBytes("vfs.unpooled_journal_bytes", 128 << 10,
                                                      4 << 10);
const ShrinkableLimit<uint64_t> kUnpooledTemporaryFileBytes("vfs.unpooled_temporary_file_bytes",
                                                            4 << 20, 4 << 10);

// SQLite allocates this struct. `content` is owned, and null for the database file.
struct OpenFile {
  sqlite3_file base;
  Vfs* vfs;
  VolatileFile* content;
  bool is_sort_or_table;  // Only one statement depends on it.
};

// Aggregates call the VFS from inside a scope in which allocations throw. Neither the page pool nor
// a destructor is exception-safe.
template <auto kCallback, typename... Arguments>
int CallWithoutThrowing(Arguments... arguments) {
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  return kCallback(arguments...);
}

OpenFile& GetOpenFile(sqlite3_file* file) { return *reinterpret_cast<OpenFile*>(file); }

// These settings only affect speed, so it is harmless that they fail if SQLite is already in use.
void ConfigureSqlite() {
  sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
  sqlite3_config(SQLITE_CONFIG_STMTJRNL_SPILL, 0);
  sqlite3_config(SQLITE_CONFIG_PAGECACHE, nullptr, 0, 0);
  InstallPageCache();
  InstallLimitedAllocator();
  InstallBlockRecorder();
}

}  // namespace

struct VfsCallbacks {
  static int ReportStatus(OpenFile& file, Status status) {
    if (status.ok()) return SQLITE_OK;
    StatementLimits* limits = StatementLimits::GetCurrent();
    if (limits != nullptr && (file.is_sort_or_table || status.HasCode(sqlstate::kDiskFull))) {
      limits->Fail(status);
      return ReportRefusal(file);
    }
    file.vfs->fault_ = std::move(status);
    return SQLITE_IOERR;
  }

  // Requires that the StatementLimits have failed.
  static int ReportRefusal(OpenFile& file) {
    file.vfs->has_refused_write_ |= !file.is_sort_or_table;
    return SQLITE_IOERR;
  }

  static uint64_t GetSizeBytes(const OpenFile& file) {
    return file.content != nullptr ? file.content->size_bytes()
                                   : uint64_t{file.vfs->source_->GetPageCount()} * kPageSize;
  }

  static bool IsDiscarded(const OpenFile& file) {
    return file.vfs->discards_statement_journal_ && file.content != nullptr &&
           file.content == file.vfs->statement_journal_;
  }

  static int ReadDatabase(OpenFile& file, uint64_t offset, std::span<char> output) {
    KINTSUGI_CHECK(offset % kPageSize + output.size() <= kPageSize);
    Vfs& vfs = *file.vfs;
    const PageNumber page_number = offset / kPageSize + 1;
    const ReadMode mode = vfs.page_read_observer_();
    char page[kPageSize];
    const bool is_partial = output.size() < kPageSize;
    Status status = vfs.source_->ReadPage(page_number, is_partial ? page : output.data(), mode);
    if (is_partial && status.ok())
      std::memcpy(output.data(), page + offset % kPageSize, output.size());
    if (!is_partial && status.ok()) RepairFragmentCount(output.data(), vfs.source_->GetPageCount());
    if (status.HasCode(kNotCachedCode)) {
      vfs.missing_page_number_ = page_number;
    } else if ((vfs.tolerates_lost_pages_ && IsLostPageError(status)) ||
               (vfs.tolerates_damage_ && status.HasCode(sqlstate::kDataCorrupted))) {
      vfs.lost_page_error_ = std::move(status);
    } else {
      return ReportStatus(file, std::move(status));
    }
    // This code fails only the statement. SQLITE_IOERR would roll back the whole transaction.
    return SQLITE_PROTOCOL;
  }

  static int Read(sqlite3_file* handle, void* buffer, int amount, sqlite3_int64 offset) {
    OpenFile& file = GetOpenFile(handle);
    if (IsDiscarded(file)) {
      return ReportStatus(
          file, MakeError(sqlstate::kDataCorrupted, "a write that cannot be undone has failed"));
    }
    const int64_t remaining = static_cast<int64_t>(GetSizeBytes(file)) - offset;
    const std::span<char> output(static_cast<char*>(buffer),
                                 std::clamp<int64_t>(remaining, 0, amount));
    if (!output.empty()) {
      const int code = file.content != nullptr
                           ? ReportStatus(file, file.content->Read(offset, output))
                           : ReadDatabase(file, offset, output);
      if (code != SQLITE_OK) return code;
    }
    if (remaining >= amount) return SQLITE_OK;
    std::memset(output.data() + output.size(), 0, amount - output.size());
    return SQLITE_IOERR_SHORT_READ;
  }

  static int Write(sqlite3_file* handle, const void* buffer, int amount, sqlite3_int64 offset) {
    OpenFile& file = GetOpenFile(handle);
    if (IsDiscarded(file)) return SQLITE_OK;
    const std::string_view bytes(static_cast<const char*>(buffer), amount);
    if (file.content != nullptr) {
      // The statement journal may continue a block that a large transaction has spilled.
      std::optional<AllowedDiskWait> allowed_wait;
      if (file.content == file.vfs->statement_journal_) allowed_wait.emplace();
      return ReportStatus(file, file.content->Write(offset, bytes));
    }
    KINTSUGI_CHECK(bytes.size() == kPageSize && offset % kPageSize == 0);
    if (!file.vfs->page_write_observer_()) return ReportRefusal(file);
    return ReportStatus(file, file.vfs->writer_->WritePage(offset / kPageSize + 1, bytes.data()));
  }

  static int Truncate(sqlite3_file* handle, sqlite3_int64 size_bytes) {
    OpenFile& file = GetOpenFile(handle);
    if (file.content != nullptr) {
      file.content->Truncate(size_bytes);
      // The transaction has ended. In exclusive mode SQLite would keep its statement journal.
      if (file.content == file.vfs->journal_ && file.vfs->writer_ != nullptr &&
          file.vfs->statement_journal_ != nullptr) {
        file.vfs->statement_journal_->Truncate(0);
      }
    } else {
      file.vfs->writer_->Truncate(size_bytes / kPageSize);
    }
    return SQLITE_OK;
  }

  static int Close(sqlite3_file* handle) {
    OpenFile& file = GetOpenFile(handle);
    if (file.vfs->journal_ == file.content) file.vfs->journal_ = nullptr;
    if (file.vfs->statement_journal_ == file.content) file.vfs->statement_journal_ = nullptr;
    delete file.content;
    return SQLITE_OK;
  }

  static VolatileFile* CreateContent(const Vfs& vfs, int open_flags, bool is_sort_or_table) {
    if ((open_flags & SQLITE_OPEN_MAIN_DB) != 0 && vfs.has_shard()) return nullptr;
    if ((open_flags & SQLITE_OPEN_MAIN_JOURNAL) != 0 && vfs.writer_ != nullptr) {
      return new RollbackJournal(*vfs.writer_);
    }
    const bool is_journal = (open_flags & SQLITE_OPEN_SUBJOURNAL) != 0;
    return new TemporaryFile(vfs.pool_.get(),
                             is_journal ? kUnpooledJournalBytes : kUnpooledTemporaryFileBytes,
                             /*is_limited=*/is_sort_or_table);
  }

  static int Open(sqlite3_vfs* base, const char* /*name*/, sqlite3_file* handle, int flags,
                  int* output_flags) {
    static constexpr sqlite3_io_methods kMethods = {
        .iVersion = 1,
        .xClose = CallWithoutThrowing<Close>,
        .xRead = CallWithoutThrowing<Read>,
        .xWrite = CallWithoutThrowing<Write>,
        .xTruncate = CallWithoutThrowing<Truncate>,
        .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
        .xFileSize =
            [](sqlite3_file* file, sqlite3_int64* size_bytes) {
              *size_bytes = GetSizeBytes(GetOpenFile(file));
              return SQLITE_OK;
            },
        .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
        .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
        .xCheckReservedLock =
            [](sqlite3_file*, int* is_locked) {
              *is_locked = 0;
              return SQLITE_OK;
            },
        .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
        .xSectorSize = [](sqlite3_file*) { return int{RollbackJournal::kSectorSize}; },
        .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; },
    };
    OpenFile& file = GetOpenFile(handle);
    file.base.pMethods = &kMethods;
    file.vfs = static_cast<Vfs*>(base->pAppData);
    file.is_sort_or_table = (flags & (SQLITE_OPEN_TEMP_JOURNAL | SQLITE_OPEN_TRANSIENT_DB)) != 0;
    file.content = CreateContent(*file.vfs, flags, file.is_sort_or_table);
    if ((flags & SQLITE_OPEN_MAIN_JOURNAL) != 0) file.vfs->journal_ = file.content;
    if ((flags & SQLITE_OPEN_SUBJOURNAL) != 0) file.vfs->statement_journal_ = file.content;
    if (output_flags != nullptr) *output_flags = flags;
    return SQLITE_OK;
  }
};

Vfs::Vfs(std::shared_ptr<PagePool> pool, std::shared_ptr<PageSource> source, PageWriter* writer)
    : pool_(std::move(pool)),
      source_(std::move(source)),
      writer_(writer),
      name_(fmt::format("kintsugi-{}", static_cast<void*>(this))),
      vfs_{
          .iVersion = 1,
          .szOsFile = sizeof(OpenFile),
          .mxPathname = 32,
          .zName = name_.c_str(),
          .pAppData = this,
          .xOpen = CallWithoutThrowing<VfsCallbacks::Open>,
          .xDelete = [](sqlite3_vfs*, const char*, int) { return SQLITE_OK; },
          .xAccess =
              [](sqlite3_vfs*, const char*, int, int* exists) {
                *exists = 0;
                return SQLITE_OK;
              },
          .xFullPathname =
              [](sqlite3_vfs*, const char* name, int size, char* output) {
                sqlite3_snprintf(size, output, "%s", name);
                return SQLITE_OK;
              },
          .xSleep = [](sqlite3_vfs*, int microseconds) { return microseconds; },
          // SQLite's own date functions must not see a clock.
          .xCurrentTime = [](sqlite3_vfs*, double*) { return SQLITE_ERROR; },
      } {}

void Vfs::DropSavepointPages() {
  if (journal_ == nullptr || writer_ == nullptr) return;
  static_cast<RollbackJournal*>(journal_)->DropKeptPages();
}

void Vfs::DiscardJournal() {
  if (journal_ != nullptr && writer_ != nullptr) journal_->Truncate(0);
}

bool Vfs::HasSkippedRollback() const {
  if (writer_ == nullptr) return false;
  return has_refused_write_ ||
         (journal_ != nullptr &&
          static_cast<const RollbackJournal*>(journal_)->has_skipped_rollback());
}

int Vfs::OpenConnection(sqlite3** connection) {
  static std::once_flag is_configured;
  std::call_once(is_configured, ConfigureSqlite);
  const bool is_read_only = has_shard() && writer_ == nullptr;
  const int flags =
      SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_EXRESCODE |
      (is_read_only ? SQLITE_OPEN_READONLY : SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
  // The connection keeps a pointer to the VFS, so the process-wide list can stay short.
  sqlite3_vfs_register(&vfs_, /*makeDflt=*/0);
  const int code = sqlite3_open_v2(has_shard() ? "shard" : "", connection, flags, name_.c_str());
  sqlite3_vfs_unregister(&vfs_);
  return code;
}

}  // namespace kintsugi::storage
