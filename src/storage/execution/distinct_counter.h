#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "common/status.h"
#include "storage/execution/temporary_file.h"
#include "types/type.h"

namespace kintsugi::storage {

// Counts the distinct values of one type by hybrid hashing. Once its set has reached the memory
// limit, values that are not in it go to temporary files by hash, each of which is counted in turn.
class DistinctCounter {
 public:
  DistinctCounter(types::Oid type, PagePool* pool, size_t memory_limit_bytes, uint64_t depth = 0);
  DistinctCounter(const DistinctCounter&) = delete;
  DistinctCounter& operator=(const DistinctCounter&) = delete;

  // `value` must not be NULL.
  Status Add(types::ValueView value);
  // Called once. It stops at the first error of `check_interruption`, which it calls regularly.
  Result<int64_t> Finish(const std::function<Status()>& check_interruption);

 private:
  static constexpr size_t kPartitionCount = 4;

  struct Entry {
    uint32_t hash;
    uint32_t offset;  // In `values_`.
  };
  struct EntryHash {
    size_t operator()(Entry entry) const { return absl::HashOf(entry.hash); }
  };
  struct EntryEquality {
    bool operator()(Entry left, Entry right) const;
    const DistinctCounter* counter;
  };

  Status Spill(uint64_t hash, std::string_view encoded_value);
  Status AddSpilledValues(TemporaryFile& file, const std::function<Status()>& check_interruption);

  const types::Oid type_;
  PagePool* const pool_;
  const size_t memory_limit_bytes_;
  const uint64_t depth_;  // The number of times that the values have been partitioned.
  std::string values_;    // Row codec.
  absl::flat_hash_set<Entry, EntryHash, EntryEquality> entries_;
  // Each record is a 4-byte size and a value in the row codec.
  std::array<std::unique_ptr<TemporaryFile>, kPartitionCount> partitions_;
};

class SqliteConnection;

// Installs the aggregate kintsugi_count_distinct(value, type OID). Returns SQLite's result code.
int InstallDistinctCount(SqliteConnection* connection);

}  // namespace kintsugi::storage
