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
// off its tables, and is acknowledged once their counts are zero. A drain lock is acknowledged once
// the counts that were taken before it are released.
class TableLocks {
 public:
  struct HeldTable {
    TableId table_id;
    uint32_t generation;  // The number of metadata locks that the loop had seen.
    bool uses_snapshot;   // Its transaction is REPEATABLE READ. See LockPurpose.
  };
  // The tables that one transaction holds, in the order of acquisition.
  using Holder = absl::InlinedVector<HeldTable, 4>;

  explicit TableLocks(metadata::Client& metadata) : metadata_(metadata) {}

  // Takes all of `tables` or none. After a failure, try again when the metadata has changed.
  bool TryAcquire(std::span<const sql::TableAccess> tables, Holder& holder,
                  uint64_t own_operation_id, bool uses_snapshot);
  // Whether the pending operation of another transaction keeps `holder` off one of `tables`.
  bool IsReserved(std::span<const sql::TableAccess> tables, const Holder& holder,
                  uint64_t own_operation_id) const;
  // Whether a pending operation waits for one of the holder's tables.
  bool IsAwaited(const Holder& holder) const;
  // Releases all but the first `retained_count` tables.
  void Release(Holder& holder, size_t retained_count);

  // Must follow every change of the metadata.
  void AcknowledgeExclusiveLocks();

 private:
  struct Counts {
    uint32_t total = 0;
    uint32_t with_snapshot = 0;
  };
  struct Drain {
    uint32_t generation;  // It waits for the HeldTables of lower generations.
    uint32_t remaining_count;
  };

  bool IsBlocked(const sql::TableAccess& access, const Holder& holder) const;

  metadata::Client& metadata_;
  absl::flat_hash_map<TableId, Counts> counts_;
  absl::flat_hash_map<metadata::LockId, Drain> drains_;
  uint32_t generation_ = 0;
};

}  // namespace kintsugi::coordinator
