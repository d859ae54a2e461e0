#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <span>

#include "coordinator/execution/cancellation.h"
#include "io/future.h"
#include "io/task.h"
#include "metadata/client.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Whether it is a cardinality violation, a data exception or a constraint violation.
bool MayRevealRows(const Status& status);

// Keeps the reads of one SQL loop from going backwards, although each node shows a change of the
// metadata as soon as it has applied it. See journal/reference-announcements.md.
//
// Reference rows change only after every coordinator has applied an announcement. A statement that
// such a change could affect first finds out whether it has committed.
//
// A shard write follows every reference write that its loop has applied, and may follow those whose
// announcements are open there. So a statement that also reads shards must find that out *after*
// the last shard write that it can see has arrived: see ClusterSnapshot::Open(). It needs no
// snapshot if no announcement concerns it, and it knows those of all the shard's writers: see
// rpc::UNKNOWN_ANNOUNCEMENT.
//
// A statement that may have seen a new table, the system catalogs, or the shard rows of a commit
// that also changes the metadata, ends only once every coordinator has applied that change.
class ReferenceVisibility {
 public:
  using LockIds = absl::InlinedVector<metadata::LockId, 2>;

  ReferenceVisibility(metadata::Client& metadata, int64_t timeout_ms)
      : metadata_(metadata), timeout_ms_(timeout_ms) {}

  // Must follow every change of the loop's metadata.
  void OnMetadataChanged();

  // Waits until this loop has the writes of those announcements that committed before the call.
  // Fails with 40001 after the timeout.
  Task<Status> WaitForAnnouncedWrites(LockIds announcement_ids, Cancellation* cancellation);

  // Returns an index that includes this loop's changes of `tables`, or zero if all coordinators
  // are known to have those.
  metadata::LogIndex FindUnconfirmedIndex(std::span<const sql::TableAccess> tables) const;
  // The same for one table.
  metadata::LogIndex FindUnconfirmedIndex(TableId table_id) const;
  // The same for the catalog.
  metadata::LogIndex FindUnconfirmedCatalogIndex() const {
    return catalog_index_ > confirmed_index_ ? catalog_index_ : metadata::LogIndex{0};
  }
  // Waits until all coordinators have applied `index`. Fails with 40001 after request_timeout_ms.
  Task<Status> ConfirmIndex(metadata::LogIndex index, Cancellation* cancellation);
  // Whether, within the last `duration_us`, shards may have had the rows of a cascade whose change
  // of the reference table was not published.
  bool HadUnpublishedCascade(TableId table_id, int64_t duration_us) const;

 private:
  struct Waiter {
    LockIds announcement_ids;
    Promise<> finished;
  };

  bool IsAnyAnnounced(const LockIds& ids) const;
  // Runs while there are waiters. One barrier serves all that arrived before its proposal.
  Task<> PassBarriers();
  void NoteCatalogChange(const metadata::Snapshot& snapshot);
  Task<> WaitForCoordinators(metadata::LogIndex index, Status& status, Promise<> finished);

  metadata::Client& metadata_;
  const int64_t timeout_ms_;
  std::map<uint64_t, Waiter> waiters_;  // By their order of arrival.
  uint64_t waiter_count_ = 0;
  metadata::LockId oldest_announcement_id_ = 0;
  int64_t first_barrier_time_us_ = 0;  // For that announcement.
  // As of the last OnMetadataChanged().
  catalog::CatalogPtr catalog_;
  metadata::LogIndex catalog_index_ = 0;    // At which this loop first saw `catalog_`.
  metadata::LogIndex confirmed_index_ = 0;  // The highest that ConfirmIndex() has confirmed.
  uint64_t session_id_ = 0;
  // By table: an index at or after its last change, until that is confirmed.
  absl::flat_hash_map<TableId, metadata::LogIndex> unconfirmed_indexes_;
  // By table: the monotonic time at which its last cascade ended.
  absl::flat_hash_map<TableId, int64_t> cascade_end_times_us_;
  TaskScope barrier_task_;
};

ColumnMask GetReferenceColumnMask(std::span<const sql::Step> steps);
// Whether the announced write may change `column_mask` of one of `tables`.
bool MayAffectRead(const metadata::Lock& announcement, std::span<const sql::TableAccess> tables,
                   ColumnMask column_mask);
// Returns the announcements for which that is true. Empty `tables` stand for all.
ReferenceVisibility::LockIds ListAnnouncements(const metadata::Snapshot& snapshot,
                                               std::span<const sql::TableAccess> tables,
                                               ColumnMask column_mask);

}  // namespace kintsugi::coordinator
