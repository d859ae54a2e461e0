#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <mutex>

namespace kintsugi::storage {

class SqliteConnection;

// Divides a part of a worker's page cache among open connections. Thread-safe.
class CacheBudget {
 public:
  explicit CacheBudget(uint64_t total_bytes, uint64_t max_share_bytes = UINT64_MAX)
      : total_bytes_(total_bytes), max_share_bytes_(max_share_bytes) {}

  void AddConnection(SqliteConnection* connection);
  void RemoveConnection(SqliteConnection* connection);

 private:
  uint64_t GetShareBytes() const;
  void ResizeShares(uint64_t share_count);

  const uint64_t total_bytes_;
  const uint64_t max_share_bytes_;
  std::mutex mutex_;
  // Their order must not depend on addresses: a new limit reads and frees shared pages, which the
  // simulator must repeat exactly.
  std::list<SqliteConnection*> connections_;
  absl::flat_hash_map<SqliteConnection*, std::list<SqliteConnection*>::iterator> positions_;
  // At least the number of connections. It changes in steps, because each change visits them all.
  uint64_t share_count_ = 1;
};

}  // namespace kintsugi::storage
