#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "coordinator/execution/call_group.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/loop_context.h"
#include "io/event_loop.h"
#include "io/task.h"
#include "rpc/logical_time.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Whether a cascade from one of `tables`, or from any table if that is empty, is pending. It
// commits on shards before its reference rows are published.
bool HasCascade(const catalog::Catalog& catalog, std::span<const sql::TableAccess> tables);

// Whether the job may have committed on shards.
bool IsHalfCommitted(const catalog::SchemaJob& job);

// Whether a transaction may have committed on shards, and has not published its change of one of
// `tables` yet.
bool HasUnpublishedCommit(const catalog::Catalog& catalog,
                          std::span<const sql::TableAccess> tables);

// The coordinator's handle of an rpc::Snapshot. Workers retain the snapshot's data while the handle
// renews its lease.
class ClusterSnapshot {
 public:
  struct OpenOptions {
    std::vector<ShardId> shard_ids;            // Those that may be read.
    std::span<const sql::TableAccess> tables;  // Those that may be read. Empty means any.
    // The recovery of an interrupted cascade waits for shard locks, so their holder waits briefly.
    bool holds_shard_locks = false;
    bool prefers_restart = false;  // See rpc::Snapshot.
    Cancellation* cancellation = nullptr;
    bool tracks_writes = false;  // See rpc::OpenSnapshot.
    bool is_export = false;      // See rpc::Snapshot.
    // The writes of these columns of `tables` are included if a later shard write is.
    ColumnMask reference_column_mask = 0;
  };

  explicit ClusterSnapshot(LoopContext& context);
  ClusterSnapshot(const ClusterSnapshot&) = delete;
  ClusterSnapshot& operator=(const ClusterSnapshot&) = delete;
  ~ClusterSnapshot() { ReleaseWorkers(); }

  // Chooses a timestamp that includes every acknowledged or decided write of `options.shard_ids`.
  Task<Status> Open(const OpenOptions& options);
  // After Open(), a worker stamps writes within the snapshot until it first reads from it. This
  // excludes all writes that begin later, at the cost of another round trip.
  Task<Status> ExcludeLaterWrites(const OpenOptions& options);
  // Afterwards only the catalog and the reference tables can be read.
  void ReleaseWorkers();

  // Waits until the loop's metadata has reached `index`, and has no commit of `options.tables` that
  // shards may show before it is published.
  static Task<Status> WaitForMetadata(LoopContext& context, metadata::LogIndex index,
                                      const OpenOptions& options);

  // These require a successful Open().
  void AttachRequest(rpc::Request& request) const;
  const metadata::Snapshot& metadata() const { return *metadata_; }

 private:
  struct LeaderAnswers {
    LogicalTime timestamp;  // The highest.
    // A version of the metadata all of whose leaders have answered, or null.
    metadata::SnapshotPtr metadata;
    // The shards on other workers that decide a transaction which is prepared on a shard to read.
    std::vector<ShardId> deciding_shard_ids;
    std::map<NodeId, LogicalTime> timestamps;  // Of the workers that have answered.
  };

  // Chooses `metadata_` and the timestamp, which is at least `min_timestamp`.
  Task<Status> ChooseTimestamp(LogicalTime min_timestamp, const OpenOptions& options);

  // Sends OPEN_SNAPSHOT to the shards' leaders. It skips
  // unreachable workers, which is safe because those answer SNAPSHOT_LOST if they have later
  // writes.
  Task<Result<LeaderAnswers>> CollectTimestamps(const OpenOptions& options);
  // Includes the followers, which then serve the snapshot after a failover.
  Task<Result<LogicalTime>> OpenOnAllPlacements(const OpenOptions& options);
  void StartOpenCall(CallGroup& group, NodeId node_id, ShardId shard_id,
                     const CallOptions& options);
  // Such a shard would refuse this snapshot once retired, so it is taken with the children instead.
  Task<Status> WaitForCutovers(const OpenOptions& options);
  void ScheduleRenewal();

  LoopContext& context_;
  rpc::Snapshot message_;
  metadata::SnapshotPtr metadata_;
  metadata::SnapshotPtr leaders_metadata_;  // See LeaderAnswers.
  // At the end of ExcludeLaterWrites(), or null. These workers stamp later writes above the
  // snapshot.
  metadata::SnapshotPtr exclusion_metadata_;
  std::set<NodeId> excluding_node_ids_;
  bool has_open_announcements_ = false;  // In `metadata_`, for OpenOptions::reference_column_mask.
  std::set<NodeId> worker_ids_;          // Those that may retain the snapshot.
  std::vector<ShardId> stopped_shard_ids_;  // See rpc::Response.
  Timer renewal_timer_;
  bool tracks_writes_ = false;
};

}  // namespace kintsugi::coordinator
