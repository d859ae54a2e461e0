#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "common/status.h"
#include "storage/execution/row_change.h"

namespace kintsugi::storage {

// The rows that one statement changes, those of its triggers and cascades included. It is the only
// reader of SQLite's pre-update hook. A mass write would not fit in memory, so the set keeps only
// totals, and passes each change to its consumers, which keep what they need.
class WriteSet {
 public:
  // `consumer` gets the later changes, and must outlive them.
  void AddConsumer(RowChangeConsumer& consumer) { consumers_.push_back(&consumer); }
  bool has_consumers() const { return !consumers_.empty(); }
  // Version 0.3 left row ids out of its digests.
  void set_digests_row_ids(bool digests_row_ids) { digests_row_ids_ = digests_row_ids; }

  // Reads the values of `change`. It does nothing else if their page is not in memory.
  Status AddChange(RowChange& change);

  uint64_t digest() const { return digest_; }  // See ExecuteResult::effect_digest.
  uint64_t change_count() const { return change_count_; }
  bool has_only_inserts() const { return has_only_inserts_; }

 private:
  absl::InlinedVector<RowChangeConsumer*, 4> consumers_;
  bool digests_row_ids_ = false;
  uint64_t digest_ = 0;
  uint64_t change_count_ = 0;
  bool has_only_inserts_ = true;
};

}  // namespace kintsugi::storage
