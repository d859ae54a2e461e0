#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>

#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/shard_client.h"
#include "io/task.h"
#include "metadata/client.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Whether it is a cardinality violation, a data exception or a constraint violation.
bool MayRevealRows(const Status& status);

// Makes the reads of reference tables on one SQL loop linearizable. Each node shows a reference
// write as soon as it has applied it. So a statement that may have seen a write ends only once
// every coordinator has applied that write, as the writing statement does. The same holds
// for new tables, for the system catalogs, and for the shard rows of a commit that also changes the
// metadata.
class ReferenceVisibility {
 public:
  ReferenceVisibility(metadata::Client& metadata, const ShardClient& shard_client)
      : metadata_(metadata), shard_client_(shard_client) {}

  // Must follow every change of the loop's metadata.
  void OnMetadataChanged();

  // Whether a worker has answered with reference rows that this loop has not applied yet.
  bool IsBehindWorkers() const;
  // Waits for the rows that workers have used so far. Fails with 40001 after `timeout_us`.
  Task<Status> CatchUpWithWorkers(int64_t timeout_us, Cancellation* cancellation);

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
  void NoteCatalogChange(const metadata::Snapshot& snapshot);
  Task<> WaitForCoordinators(metadata::LogIndex index, Status& status, Promise<> finished);

  metadata::Client& metadata_;
  const ShardClient& shard_client_;
  // As of the last OnMetadataChanged().
  std::shared_ptr<const storage::ReferenceSnapshot> references_;
  catalog::CatalogPtr catalog_;
  metadata::LogIndex catalog_index_ = 0;    // At which this loop first saw `catalog_`.
  metadata::LogIndex confirmed_index_ = 0;  // The highest that ConfirmIndex() has confirmed.
  uint64_t session_id_ = 0;
  // By table: an index at or after its last change, until that is confirmed.
  absl::flat_hash_map<TableId, metadata::LogIndex> unconfirmed_indexes_;
  // By table: the monotonic time at which its last cascade ended.
  absl::flat_hash_map<TableId, int64_t> cascade_end_times_us_;
};

}  // namespace kintsugi::coordinator
