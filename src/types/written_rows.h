#pragma once

#include <absl/container/btree_set.h>
#include <absl/numeric/int128.h>
#include <sqlite3.h>

#include <string_view>
#include <vector>

#include "common/memory_account.h"
#include "types/context.h"

namespace kintsugi::types {

// The rows that an upsert has written on a shard, if it runs there in batches. They are kept as
// hashes of their identities, which count as a statement's memory. One thread may use it at a time.
class UpsertedRows {
 public:
  // Makes the calling thread's statement the batch `index` of `rows`, which may be null. An earlier
  // execution of the same batch must have been undone.
  class BatchScope {
   public:
    BatchScope(UpsertedRows* rows, uint64_t index);
    BatchScope(const BatchScope&) = delete;
    BatchScope& operator=(const BatchScope&) = delete;
    ~BatchScope();

    // 53200 if the earlier batches have written too many rows.
    Status status() const { return rows_ == nullptr ? Status() : rows_->memory_.failure(); }

   private:
    UpsertedRows* const rows_;
    UpsertedRows* const outer_rows_;
  };

  void AddRow(std::string_view identity);
  bool IsInEarlierBatch(std::string_view identity) const;

 private:
  absl::btree_set<absl::uint128> earlier_hashes_;
  std::vector<absl::uint128> batch_hashes_;
  uint64_t batch_index_ = 0;
  MemoryAccount memory_;
};

// Installs two functions that share a set of row identities for one execution of a statement:
//   kintsugi_mark_written(identity...)  adds to the set and returns NULL.
//   kintsugi_is_written(identity...)    tests for a member with exactly these stored values.
// The set includes the earlier batches of an UpsertedRows::BatchScope.
// Two more share counters by the distribution hash of `key`, whose type has the OID `type`:
//   kintsugi_count_skipped(type, key)      increments the counter and returns NULL.
//   kintsugi_get_skipped_count(type, key)  returns it.
// Returns SQLite's result code.
int InstallWrittenRowFunctions(sqlite3* handle, EvaluationContext* context);

}  // namespace kintsugi::types
