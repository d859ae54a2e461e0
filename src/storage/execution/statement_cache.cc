#include "storage/execution/statement_cache.h"

#include "common/shrinkable_limit.h"
#include "storage/execution/sqlite_working_set.h"

namespace kintsugi::storage {
namespace {

const ShrinkableLimit<size_t> kMaxEntryCount("statement_cache.max_entry_count", 256, 2);
// A prepared statement takes about 20 times the memory of its text.
constexpr size_t kMaxSqlBytes = 128 << 10;
// A statement also holds a copy of each trigger that it fires, whatever the size of its text.
constexpr size_t kMaxMemoryBytes = 32 << 20;
// A connection may keep this much even if the node's caches are full.
constexpr size_t kMinMemoryBytes = 64 << 10;

}  // namespace

void StatementCache::Lease::Release() {
  owned_.reset();
  if (entry_ == nullptr) return;
  sqlite3_reset(entry_->handle.get());
  cache_->EndLease(*std::exchange(entry_, nullptr));
}

void StatementCache::EndLease(Entry& entry) {
  entry.is_leased = false;
  sqlite3_stmt* statement = entry.handle.get();
  const bool was_recompiled = sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_REPREPARE, 1) != 0;
  if (entry.memory_bytes != 0 && !was_recompiled) return;
  const size_t other_bytes = charge_.size_bytes() - entry.memory_bytes;
  entry.memory_bytes = MeasureStatement(statement, entry.working_set);
  charge_.Resize(other_bytes + entry.memory_bytes);
  EvictExcess();
}

int StatementCache::AcquireUncached(sqlite3* connection, std::string_view* sql, Lease* lease) {
  lease->Release();
  if (sql->empty()) return SQLITE_OK;
  if (sql->size() > INT32_MAX) return SQLITE_TOOBIG;
  sqlite3_stmt* statement = nullptr;
  const char* tail = nullptr;
  const int code = sqlite3_prepare_v2(connection, sql->data(), sql->size(), &statement, &tail);
  lease->owned_.reset(statement);
  if (code != SQLITE_OK) return code;
  // SQLite stops at a zero byte, and would never get past it.
  if (tail == sql->data()) return SQLITE_MISUSE;
  sql->remove_prefix(tail - sql->data());
  return SQLITE_OK;
}

int StatementCache::Acquire(sqlite3* connection, std::string_view sql, Lease* lease) {
  lease->Release();
  const auto found = entries_by_sql_.find(sql);
  if (found != entries_by_sql_.end() && !found->second->is_leased) {
    found->second->working_set.Prefetch();
    entries_.splice(entries_.begin(), entries_, found->second);
  } else {
    std::string_view tail = sql;
    if (const int code = AcquireUncached(connection, &tail, lease); code != SQLITE_OK) return code;
    if (tail.find_first_not_of(" \t\r\n;") != std::string_view::npos) return SQLITE_MISUSE;
    if (found != entries_by_sql_.end() || !lease->owned_ || sql.size() > kMaxSqlBytes) {
      return SQLITE_OK;
    }
    entries_.push_front({std::string(sql), std::move(lease->owned_)});
    entries_by_sql_.emplace(entries_.front().sql, entries_.begin());
    sql_bytes_ += sql.size();
  }
  lease->cache_ = this;
  lease->entry_ = &entries_.front();
  lease->entry_->is_leased = true;
  EvictExcess();
  return SQLITE_OK;
}

void StatementCache::AddToWorkingSet(WorkingSet& set) const {
  constexpr int kMaxListedEntryCount = 8;
  // The list's links, the entry's other fields and the first ranges of its working set.
  constexpr size_t kEntryHeadBytes = 224;
  int count = 0;
  for (auto entry = entries_.begin(); entry != entries_.end() && count++ < kMaxListedEntryCount;
       ++entry) {
    set.AddObject(*entries_by_sql_.find(entry->sql));
    set.AddRange(reinterpret_cast<const char*>(&*entry) - 2 * sizeof(void*), kEntryHeadBytes);
    set.AddBuffer(entry->sql);
  }
}

bool StatementCache::HasExcess() const {
  return entries_.size() > kMaxEntryCount || sql_bytes_ > kMaxSqlBytes ||
         charge_.size_bytes() > kMaxMemoryBytes ||
         (charge_.size_bytes() > kMinMemoryBytes && CacheMemoryCharge::IsLimitExceeded());
}

void StatementCache::EvictExcess() {
  auto entry = entries_.end();
  while (HasExcess() && entry != entries_.begin()) {
    if ((--entry)->is_leased) continue;
    sql_bytes_ -= entry->sql.size();
    charge_.Resize(charge_.size_bytes() - entry->memory_bytes);
    entries_by_sql_.erase(entry->sql);
    entry = entries_.erase(entry);
  }
}

}  // namespace kintsugi::storage
