#pragma once

#include <cstdint>

#include "common/shrinkable_limit.h"
#include "shard/replication_names.h"
#include "storage/execution/database.h"

namespace kintsugi::shard {

// For results that cannot stream: those of writes, and of reads that see a transaction's writes.
inline constexpr uint64_t kMaxResultBytes = 256 << 20;

// The work that a statement may do on the event loop: about 1 ms for a read. A write that overruns
// costs a replay, so it gets more.
inline const ShrinkableLimit<uint64_t> kReadWorkBudget("leader.read_work_budget", 50'000, 100);
inline const ShrinkableLimit<uint64_t> kWriteWorkBudget("leader.write_work_budget", 150'000, 300);

inline bool NeedsBackground(const storage::ExecuteResult& result) {
  return result.outcome == storage::ExecuteOutcome::kBudgetExceeded ||
         result.outcome == storage::ExecuteOutcome::kResultTooLarge;
}

inline bool NeedsPage(const storage::ExecuteResult& result) {
  return result.outcome == storage::ExecuteOutcome::kPageNotInMemory;
}

inline WriteResult TakeResult(storage::ExecuteResult& result) {
  return {std::move(result.rows), result.row_count, result.changed_row_count};
}

}  // namespace kintsugi::shard
