#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/table_lock_mode.h"
#include "coordinator/execution/shard_client.h"
#include "io/task.h"
#include "metadata/client.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// One event loop's shared counts on tables. An exclusive lock in the metadata keeps new statements
// off its tables, and is acknowledged once their counts are zero and the loop's abandoned writes
// are fenced. A drain lock is acknowledged once the counts that were taken before it are released.
// A lock of LOCK TABLE acts like an exclusive one, on the other sessions whose modes conflict with
// it.
class TableLocks {
 public:
  struct HeldTable {
    TableId table_id;
    uint32_t generation;  // The number of metadata locks that the loop had seen.
    // Its transaction is REPEATABLE READ, or AdmitRowChanges() has run. See LockPurpose.
    bool uses_snapshot;
    bool is_repeatable_read;
    TableLockMode mode;
    // The plan uses it only through a foreign key, so only LOCK TABLE waits for it.
    bool is_indirect = false;
  };
  // The tables that one transaction holds, in the order of acquisition.
  using Holder = absl::InlinedVector<HeldTable, 4>;

  TableLocks(metadata::Client& metadata, const ShardClient& shard_client)
      : metadata_(metadata), shard_client_(shard_client) {}

  // Takes all of `tables` or none. After a failure, try again when the metadata has changed.
  // `plan` determines the modes, which are those of a write if it is null.
  bool TryAcquire(std::span<const sql::TableAccess> tables, Holder& holder, uint64_t own_job_id,
                  bool uses_snapshot, const sql::Plan* plan = nullptr);
  // Whether the schema job of another transaction keeps `holder` off one of `tables`.
  bool IsReserved(std::span<const sql::TableAccess> tables, const Holder& holder,
                  uint64_t own_job_id) const;
  // Returns the metadata locks whose owners keep `holder` off one of `tables`.
  std::vector<metadata::LockId> ListBlockingLocks(std::span<const sql::TableAccess> tables,
                                                  const Holder& holder, uint64_t own_job_id,
                                                  const sql::Plan* plan) const;
  // Exempts `holder` from the explicit locks of `process_id`. Null ends that.
  void SetExplicitOwner(int32_t process_id, const Holder* holder);
  // Returns the drain locks and explicit locks that wait for `holder`.
  std::vector<metadata::LockId> ListWaitingDrains(const Holder& holder) const;
  // Makes the locks for LockPurpose::kRows ignore the holder's first `count` tables, which no
  // running statement may be using. Its later statements take them again.
  void AdmitRowChanges(Holder& holder, size_t count);
  // Releases all but the first `retained_count` tables.
  void Release(Holder& holder, size_t retained_count);
  // Releases all but the indirect tables.
  void ReleaseDirectTables(Holder& holder);

  // Must follow every change of the metadata.
  void AcknowledgeExclusiveLocks();

 private:
  struct Counts {
    uint32_t total = 0;  // Without the indirect ones, which only `by_mode` counts.
    uint32_t with_snapshot = 0;
    std::array<uint32_t, static_cast<size_t>(TableLockMode::kRowExclusive) + 1> by_mode{};
  };
  struct Drain {
    uint32_t generation;  // It waits for the HeldTables of lower generations.
    uint32_t remaining_count;
  };

  bool IsBlocked(const sql::TableAccess& access, const Holder& holder, const sql::Plan* plan) const;
  bool IsBlockedBy(const metadata::Lock& lock, const sql::TableAccess& access, const Holder& holder,
                   const sql::Plan* plan) const;
  bool AreIndirectTablesBlockedBy(const metadata::Lock& lock, const Holder& holder,
                                  const sql::Plan* plan) const;
  // Returns null unless `lock` is an explicit lock of a session of this loop.
  const Holder* FindOwner(const metadata::Lock& lock) const;
  // Returns how many HeldTables of this loop `lock` waits for.
  uint32_t CountAwaitedTables(const metadata::Lock& lock) const;
  // Whether `lock` is a drain lock whose `remaining_count` includes `held`.
  bool IsCounted(const metadata::Lock& lock, HeldTable held) const;
  Task<> FenceAbandonedWrites();

  metadata::Client& metadata_;
  const ShardClient& shard_client_;
  absl::flat_hash_map<TableId, Counts> counts_;
  absl::flat_hash_map<metadata::LockId, Drain> drains_;
  absl::flat_hash_map<int32_t, const Holder*> explicit_owners_;  // By process id.
  uint32_t generation_ = 0;
  bool is_fencing_ = false;
  TaskScope tasks_;
};

}  // namespace kintsugi::coordinator
