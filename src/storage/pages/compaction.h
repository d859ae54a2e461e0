#pragma once

#include <cstdint>
#include <vector>

#include "common/status.h"
#include "storage/pages/page_store.h"

namespace kintsugi::storage {

enum class CompactionOutcome : uint8_t {
  kComplete,  // No free page is left.
  kPartial,   // It stopped at `max_move_count`.
  kSkipped,   // Nothing was written.
};

// Adds unreferenced pages to the freelist, and returns their count. `is_free` is indexed by page
// number. A connection that has the database open must not be used afterwards.
Result<uint32_t> AddFreePages(PageWriter& writer, const std::vector<bool>& is_free);

// Shortens a SQLite database by moving its last pages into its free ones, and leaves the changes
// uncommitted in `writer`. Connections must close before the commit. Rows and rowids stay the same.
//
// It reads the interior pages and those that move. Only a scan of all leaves finds the reference to
// an overflow page whose row stays, so without `may_scan_leaves` it is then skipped.
Result<CompactionOutcome> CompactPages(PageWriter& writer, uint64_t max_move_count,
                                       bool may_scan_leaves);

}  // namespace kintsugi::storage
