#pragma once

#include <absl/container/flat_hash_map.h>
#include <sqlite3.h>

#include <list>
#include <memory>
#include <string>
#include <string_view>

#include "common/memory_account.h"
#include "io/working_set.h"

namespace kintsugi::storage {

struct StatementFinalizer {
  void operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }
};
using StatementHandle = std::unique_ptr<sqlite3_stmt, StatementFinalizer>;

// The prepared statements of one connection, by SQL text. Evicts the least recently used.
class StatementCache {
 private:
  struct Entry {
    std::string sql;
    StatementHandle handle;
    bool is_leased = false;
    size_t memory_bytes = 0;
    WorkingSet working_set{};
  };

 public:
  // The exclusive use of a statement, which is reset when the lease ends.
  class Lease {
   public:
    Lease() = default;
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() { Release(); }

    // Null if the text holds no statement.
    sqlite3_stmt* get() const { return entry_ != nullptr ? entry_->handle.get() : owned_.get(); }
    void Release();

   private:
    friend class StatementCache;

    StatementCache* cache_ = nullptr;
    Entry* entry_ = nullptr;
    StatementHandle owned_;
  };

  // Both return SQLite's result code. Acquire takes one statement. AcquireUncached takes the first
  // of `*sql`, and removes it from there.
  int Acquire(sqlite3* connection, std::string_view sql, Lease* lease);
  static int AcquireUncached(sqlite3* connection, std::string_view* sql, Lease* lease);
  // Adds what Acquire reads to find one of the most recently used statements.
  void AddToWorkingSet(WorkingSet& set) const;

 private:
  // Measures the entry if SQLite has compiled it since its last use, and may then evict it.
  void EndLease(Entry& entry);
  bool HasExcess() const;
  void EvictExcess();

  std::list<Entry> entries_;  // Most recently used first.
  absl::flat_hash_map<std::string_view, std::list<Entry>::iterator> entries_by_sql_;
  size_t sql_bytes_ = 0;
  CacheMemoryCharge charge_;
};

}  // namespace kintsugi::storage
