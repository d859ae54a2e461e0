#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>

#include "common/ids.h"
#include "metadata/client.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// One event loop's shared counts on tables. An exclusive lock in the metadata keeps new statements
// off its tables, and is acknowledged once their counts are zero.
class TableLocks {
 public:
  // The tables that one transaction holds, in the order of acquisition.
  using Holder = absl::InlinedVector<TableId, 4>;

  explicit TableLocks(metadata::Client& metadata) : metadata_(metadata) {}

  // Takes all of `tables` or none. After a failure, try again when the metadata has changed.
  bool TryAcquire(std::span<const sql::TableAccess> tables, Holder& holder);
  // Releases all but the first `retained_count` tables.
  void Release(Holder& holder, size_t retained_count);

  // Must follow every change of the metadata.
  void AcknowledgeExclusiveLocks();

 private:
  bool IsBlocked(const sql::TableAccess& access, const Holder& holder) const;

  metadata::Client& metadata_;
  absl::flat_hash_map<TableId, uint32_t> counts_;
};

}  // namespace kintsugi::coordinator
