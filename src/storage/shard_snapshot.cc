#include "storage/shard_snapshot.h"

#include "io/file_system.h"
#include "storage/cache_budget.h"
#include "storage/execution/dropped_trees.h"
#include "storage/execution/hidden_index.h"
#include "storage/execution/internal_sql.h"
#include "storage/execution/logged_write.h"
#include "storage/execution/pending_triggers.h"
#include "storage/execution/posting_writer.h"
#include "storage/execution/sqlite_connection.h"
#include "storage/pages/page_store.h"
#include "storage/pages/tree_scan.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

constexpr uint64_t kFetchBytes = 256 << 10;

// Returns the sum of the hashes of the rows of `sql`.
Result<uint64_t> HashRows(Database& database, const std::string& sql, uint64_t seed,
                          const ExecuteOptions& options) {
  rpc::Statement statement;
  statement.set_sql(sql);
  const auto cursor = database.OpenCursor(std::move(statement), options);
  uint64_t digest = 0;
  ExecuteResult part;
  do {
    part = cursor->Fetch(kFetchBytes);
    RETURN_IF_ERROR(part.status);
    for (types::RowReader reader(part.rows); !reader.at_end();) {
      const std::string_view start = reader.remaining();
      KINTSUGI_CHECK(reader.SkipValues(part.column_count));
      digest += ComputeChecksum(start.substr(0, start.size() - reader.remaining().size()), seed);
    }
  } while (part.has_more_rows);
  return digest;
}

// The result does not depend on which triggers are pending.
Result<uint64_t> HashSchema(Database& database, const ExecuteOptions& options) {
  std::string sql = "SELECT type, name, sql FROM sqlite_schema";
  const uint64_t seed = ComputeChecksum(sql, 0);
  sql += fmt::format(" WHERE name NOT GLOB '{}*' AND name <> '{}'", kPreparedTablePrefix,
                     kDroppedTreeTable);
  if (HasPendingTriggers(database.connection().handle())) {
    sql += fmt::format(" AND name <> '{0}' UNION ALL SELECT 'trigger', name, sql FROM {0}",
                       kPendingTriggerTable);
  }
  return HashRows(database, sql, seed, options);
}

// Reads the index's own B-tree. It omits rowids, and the encoding of a whole real number, which
// depends on whether a write or an index build made the entry.
Result<uint64_t> HashIndex(Database& database, const std::string& name,
                           const ExecuteOptions& options) {
  std::string table_name;
  std::string columns;
  {
    SqliteConnection& connection = database.connection();
    const SqliteConnection::Use use(connection);
    RETURN_IF_ERROR(connection.RunInternally([&](sqlite3* handle) {
      const int code = OpenImposterTable(handle, name, &table_name);
      if (code != SQLITE_OK) return code;
      return RunStatement(
          handle,
          "SELECT group_concat(replace('iif(typeof(e#) = ''real'' AND e# = round(e#) AND abs(e#) < "
          "9e18, CAST(e# AS INTEGER), e#)', '#', seqno)) FROM pragma_index_xinfo(?) WHERE cid <> "
          "-1",
          {name}, &columns);
    }));
  }
  return HashRows(database, fmt::format("SELECT {} FROM {}", columns, table_name),
                  ComputeChecksum(name, 0), options);
}

// An index that is being built has no defined content.
Result<uint64_t> HashIndexes(Database& database, const ExecuteOptions& options) {
  rpc::Statement list_indexes;
  list_indexes.set_sql(
      "SELECT name FROM sqlite_schema WHERE type = 'index' AND name NOT GLOB 'hidden*'");
  const ExecuteResult indexes = database.Execute(list_indexes, options);
  RETURN_IF_ERROR(indexes.status);
  uint64_t digest = 0;
  types::RowReader reader(indexes.rows);
  for (types::ValueView name; reader.ReadValue(&name);) {
    ASSIGN_OR_RETURN(const uint64_t index_digest,
                     HashIndex(database, std::string(name.bytes()), options));
    digest += index_digest;
  }
  return digest;
}

}  // namespace

ShardSnapshot::ShardSnapshot(std::shared_ptr<PageSnapshot> pages, std::shared_ptr<PagePool> pool,
                             std::shared_ptr<CacheBudget> cache_budget,
                             std::shared_ptr<const std::string> state)
    : pages_(std::move(pages)),
      pool_(std::move(pool)),
      cache_budget_(std::move(cache_budget)),
      state_(std::move(state)) {}

void ShardSnapshot::ShareCache(SqliteConnection& connection) const {
  cache_budget_->AddConnection(&connection);
  connection.on_close = [budget = cache_budget_, &connection] {
    budget->RemoveConnection(&connection);
  };
}

uint64_t ShardSnapshot::GetSizeBytes() const {
  return uint64_t{pages_->GetPageCount()} * kPageSize;
}

uint64_t ShardSnapshot::GetRetainedBytes() const { return pages_->GetRetainedBytes(); }

Result<std::unique_ptr<Database>> ShardSnapshot::OpenReader(std::string_view only_query) const {
  ASSIGN_OR_RETURN(auto connection, SqliteConnection::Open(pool_, pages_, nullptr));
  auto database = std::make_unique<Database>(std::move(connection));
  // Setting the size of its cache would load the whole schema.
  if (!only_query.empty()) RETURN_IF_ERROR(database->RestrictSchema(only_query));
  ShareCache(database->connection());
  return database;
}

Result<std::unique_ptr<Database>> ShardSnapshot::OpenPrivateWriter() const {
  const auto writer = std::make_shared<PageWriter>(pages_);
  ASSIGN_OR_RETURN(auto connection, SqliteConnection::Open(pool_, writer, writer.get()));
  RETURN_IF_ERROR(connection->RunControlStatement("BEGIN"));
  ShareCache(*connection);
  return std::make_unique<Database>(std::move(connection));
}

Result<std::string> ShardSnapshot::ReadImage(uint64_t offset, uint64_t max_bytes) const {
  if (offset % kPageSize != 0 || max_bytes < kPageSize || offset > GetSizeBytes()) {
    return MakeError(sqlstate::kInternalError, "cannot read {} bytes at offset {} of {} bytes",
                     max_bytes, offset, GetSizeBytes());
  }
  std::string pages(std::min(max_bytes / kPageSize * kPageSize, GetSizeBytes() - offset), '\0');
  RETURN_IF_ERROR(pages_->ReadPages(offset / kPageSize + 1, pages));
  return pages;
}

Status ShardSnapshot::ReadImageOnce(uint64_t offset, std::span<char> pages) const {
  KINTSUGI_CHECK(offset % kPageSize == 0 && offset + pages.size() <= GetSizeBytes());
  return pages_->ReadPages(offset / kPageSize + 1, pages, ReadMode::kOnce);
}

Result<bool> ShardSnapshot::ReadImageWithLostPages(
    uint64_t offset, std::span<char> pages, ReadMode mode,
    const std::set<PageNumber>& lost_page_numbers) const {
  KINTSUGI_CHECK(offset % kPageSize == 0 && offset + pages.size() <= GetSizeBytes());
  if (pages_->ReadPages(offset / kPageSize + 1, pages, mode).ok()) return false;
  bool has_lost_page = false;
  for (size_t start = 0; start < pages.size(); start += kPageSize) {
    const PageNumber page_number = (offset + start) / kPageSize + 1;
    const Status status = pages_->ReadPages(page_number, pages.subspan(start, kPageSize), mode);
    if (status.ok()) continue;
    if (!IsLostPageError(status) && !lost_page_numbers.contains(page_number)) return status;
    MarkPageAsLost(page_number, &pages[start]);
    has_lost_page = true;
  }
  return has_lost_page;
}

bool ShardSnapshot::IsCached(uint64_t offset, uint64_t size_bytes) const {
  return pages_->store().IsCached(offset, size_bytes);
}

Status ShardSnapshot::Scrub(uint64_t offset, uint64_t max_bytes) const {
  KINTSUGI_CHECK(offset < GetSizeBytes());
  std::string pages(std::min(max_bytes, GetSizeBytes() - offset), '\0');
  return ReadImageWithLostPages(offset, pages, ReadMode::kUncached, {}).status();
}

Result<uint64_t> ShardSnapshot::ComputeContentDigest(const std::atomic<bool>* is_cancelled) const {
  ASSIGN_OR_RETURN(const auto database, OpenReader());
  const ExecuteOptions options{.is_cancelled = is_cancelled};
  ASSIGN_OR_RETURN(uint64_t digest, HashSchema(*database, options));
  // Placements may differ in the rowids of postings.
  // A scan that is free to choose may read a covering index instead of the table.
  rpc::Statement list_scans;
  list_scans.set_sql(fmt::format(
      "SELECT format('SELECT %s FROM \"%w\" ', iif(name GLOB '{}*', 'token', '*'), name) || "
      "ifnull((SELECT format('INDEXED BY \"%w\"', "
      "name) FROM pragma_index_list(s.name) WHERE origin = 'pk'), 'NOT INDEXED') "
      "FROM sqlite_schema s WHERE type = 'table' AND name NOT IN ('kintsugi_state', '{}', '{}') "
      "AND name NOT GLOB '{}*' AND name NOT GLOB '{}hidden*'",
      kPostingTablePrefix, kPendingTriggerTable, kDroppedTreeTable, kPreparedTablePrefix,
      kPostingTablePrefix));
  const ExecuteResult scans = database->Execute(list_scans, options);
  RETURN_IF_ERROR(scans.status);
  types::RowReader reader(scans.rows);
  for (types::ValueView scan; reader.ReadValue(&scan);) {
    const std::string sql(scan.bytes());
    ASSIGN_OR_RETURN(const uint64_t table_digest,
                     HashRows(*database, sql, ComputeChecksum(sql, 0), options));
    digest += table_digest;
  }
  ASSIGN_OR_RETURN(const uint64_t index_digest, HashIndexes(*database, options));
  return digest + index_digest;
}

Status ShardSnapshot::ScanDroppedTrees(std::unique_ptr<TreeScan>& scan,
                                       uint64_t max_page_count) const {
  if (!scan) {
    ASSIGN_OR_RETURN(const auto database, OpenReader());
    rpc::Statement query;
    query.set_sql(fmt::format("SELECT root_page FROM {}", kDroppedTreeTable));
    const ExecuteResult roots = database->Execute(query);
    RETURN_IF_ERROR(roots.status);
    std::vector<PageNumber> root_page_numbers;
    types::RowReader reader(roots.rows);
    for (types::ValueView root; reader.ReadValue(&root);)
      root_page_numbers.push_back(root.integer());
    scan = std::make_unique<TreeScan>(std::move(root_page_numbers));
  }
  return scan->ReadNextPages(*pages_, max_page_count);
}

}  // namespace kintsugi::storage
