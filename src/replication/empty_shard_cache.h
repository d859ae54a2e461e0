#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "replication/host.h"
#include "storage/execution/database.h"

namespace kintsugi::replication {

// One database with empty tables for each co-location group. It answers the reads of all shards
// that were never written, so that a query over them creates no file and logs no entry.
class EmptyShardCache {
 public:
  explicit EmptyShardCache(const ClusterView& cluster) : cluster_(cluster) {}

  // Returns null if `schema_version` has not arrived or is outdated, or if the schema is too large
  // to create on the event loop. The pointer is valid until the next call.
  storage::Database* GetDatabase(ColocationId colocation_id, uint64_t schema_version);

 private:
  struct Entry {
    uint64_t schema_version = 0;
    std::unique_ptr<storage::Database> database;
  };

  const ClusterView& cluster_;
  std::map<ColocationId, Entry> entries_;
};

}  // namespace kintsugi::replication
