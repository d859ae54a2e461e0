#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/memory_account.h"
#include "storage/reference/row_list.h"

namespace kintsugi::storage {

// Consecutive rows of a reference table. Immutable, and shared by the versions that have them all.
struct RowChunk {
  explicit RowChunk(size_t size_bytes) : memory(size_bytes) {}

  MetadataMemoryCharge memory;
  std::string values;
  std::vector<RowView> rows;  // Not empty. They point into `values`.
};
using RowChunks = std::vector<std::shared_ptr<const RowChunk>>;

// Maps the hash of a key to a superset of the ids of its rows. It is built on first use for one
// version of a table, and later versions copy it and add only the rows that got a new key. The
// oldest indexes of the process are evicted beyond half of max_node_memory_bytes.
class ReferenceIndex {
 public:
  using Entry = std::pair<uint64_t, uint64_t>;  // The key's hash and the row id.

  // Both spans are in row id order, and may have ids in common.
  struct Candidates {
    // Removes the lowest id. Requires !IsEmpty().
    uint64_t TakeRowId();
    bool IsEmpty() const { return bucket.empty() && additions.empty(); }
    // Each row of another key would cost two cache misses.
    void SkipOtherHashes(uint64_t key_hash);

    std::span<const Entry> bucket;  // The first entry has the key's hash.
    std::span<const Entry> additions;
  };

  struct Buckets {
    // Bucket b has the `entries` from offsets[b] up to offsets[b + 1].
    uint64_t mask = 0;
    std::vector<uint32_t> offsets;
    std::vector<Entry> entries;
  };

  ReferenceIndex(ColumnIndexes columns, RowChunks chunks, uint64_t row_count);

  const ColumnIndexes& columns() const { return base_->columns; }
  bool is_evicted() const { return base_->is_evicted; }

  // Thread-safe. Returns null if the index is evicted. Fails if it is not built, and building it
  // exceeds the thread's work budget.
  Result<std::shared_ptr<const Buckets>> GetBuckets() const;
  // `buckets` is a result of GetBuckets(). The candidates point into it, and into the index.
  Candidates FindCandidates(const Buckets& buckets, uint64_t key_hash) const;

  // For a copy that is not shared yet. `old_row` is null for an insert.
  void NoteChangedRow(const RowView* old_row, const RowView& new_row);
  // Call it after the last change. Returns false if so many keys changed that it must be dropped.
  // The indexes of one version share that limit, and count their entries in `total_addition_count`.
  bool FinishChanges(size_t* total_addition_count);

 private:
  struct Base {
    std::shared_ptr<const Buckets> Build();

    ColumnIndexes columns;
    RowChunks chunks;  // Until it is built.
    uint64_t row_count = 0;
    std::mutex mutex;
    std::atomic<bool> is_built = false;
    std::atomic<bool> is_evicted = false;
    std::shared_ptr<const Buckets> buckets;  // Guarded by `mutex`.
  };

  // Counts the new buckets of `base_`. Returns whether that has evicted other indexes.
  bool AddToCache(int64_t size_bytes) const;

  std::shared_ptr<Base> base_ = std::make_shared<Base>();
  std::vector<Entry> additions_;  // Sorted.
};

// An index that stays usable after its eviction, so that a statement builds it at most once.
struct PinnedIndex {
  std::shared_ptr<const ReferenceIndex> index;
  std::shared_ptr<const ReferenceIndex::Buckets> buckets;
};

}  // namespace kintsugi::storage
