#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "common/column_mask.h"
#include "common/config.h"
#include "common/ids.h"
#include "common/members.h"
#include "common/version.h"
#include "metadata/command.pb.h"
#include "metadata/id_table.h"
#include "metadata/shard_map.h"
#include "rpc/control.pb.h"
#include "storage/reference/reference_snapshot.h"

namespace kintsugi::metadata {

// Rises with every session of any coordinator, and stays below 2^24 for practical purposes.
using SessionId = uint32_t;
using LockId = uint64_t;
// Position in the Raft log.
using LogIndex = uint64_t;

// The shard of the plain tables. Its epoch and leader are 0 until workers have registered.
inline constexpr ShardId kPlainShardId = 1;
// The first coordinators have the ids 1, 2, ... in the order of NodeConfig::coordinators. Workers
// and added coordinators follow them, but have no id below this.
inline constexpr NodeId kFirstWorkerId = 32;
// An incarnation's positions start at a multiple of it: see StatementLog::GetDurablePosition.
inline constexpr uint64_t kFirstRegisteredPosition = uint64_t{1} << 40;

struct Node {
  bool IsForgotten() const { return membership == (role == NodeRole::kWorker ? REMOVED : RETIRED); }
  bool IsCurrentCoordinator() const { return role == NodeRole::kCoordinator && !IsForgotten(); }
  // Returns null unless `ended_processes` has it.
  const EndedProcess* FindEndedProcess(Incarnation process_incarnation) const;
  // Identifies the rack. Zones may use the same rack names.
  using RackKey = std::pair<std::string_view, std::string_view>;
  RackKey GetRackKey() const { return {zone, rack}; }

  NodeId id = 0;
  NodeRole role = NodeRole::kWorker;
  std::string name;
  std::string rack;
  std::string zone;
  std::string address;  // Of the node port.
  // A coordinator's incarnation is its latest session id.
  Incarnation incarnation = 0;
  // A coordinator has a session. A worker sends heartbeats to the primary.
  bool is_up = false;
  bool is_stopping = false;
  Membership membership = MEMBER;
  uint64_t disk_id = 0;
  uint64_t process_id = 0;
  uint64_t durable_position = 0;        // The highest that Raft has stored.
  std::string admin_password_verifier;  // Of a coordinator's setting in its latest session.
  // Orders the values of that setting across coordinators: a later change has a higher version.
  uint64_t admin_password_version = 0;
  uint32_t voter_count = 0;  // A coordinator's setting in its latest session.
  // Of a worker: the previous one, and earlier ones that awaited a coordinator when that ended,
  // or whose disk a shard waits for.
  std::vector<std::shared_ptr<const EndedProcess>> ended_processes;
  // Of its latest process. Releases before 0.6 have neither.
  std::string release_name;
  uint32_t max_cluster_version = 0;
};

// A shard's part in a split. Only kNone and kParent are in their group's ShardMap.
enum class SplitRole : uint8_t { kNone, kParent, kChild, kRetired };

// See rpc::ShardConfig.
struct Shard {
  const Member& leader() const { return members.leader(); }
  int GetActiveCount() const { return static_cast<int>(members.placements().size()); }
  bool IsActiveOn(NodeId node_id) const { return members.IsActiveOn(node_id); }
  bool HasAllPlacements() const { return GetActiveCount() >= placement_count; }

  // Whether the leader's disk may lack acknowledged writes.
  bool IsDistrusted() const {
    return state == ServiceState::kDistrusted || state == ServiceState::kRestoring;
  }
  bool IsRestoring() const { return state == ServiceState::kRestoring; }
  // Whether the placement on that worker may replace the leader through the witness.
  bool MayTakeOver(NodeId node_id) const {
    return members.HasWitness() && state != ServiceState::kDiverged && node_id != 0 &&
           std::ranges::count(former_node_ids, node_id) != 0;
  }
  bool IsRouted() const { return split_role <= SplitRole::kParent; }
  // Whether its placements may neither serve nor propose.
  bool IsBlocked() const { return state != ServiceState::kServing || is_unconfirmed; }

  ShardId id = 0;
  ColocationId colocation_id = 0;
  Epoch epoch = 0;
  Epoch leader_epoch = 0;
  Members members;
  // Former placements, newest first, padded with zeros. Without the repair target.
  std::array<NodeId, 3> former_node_ids{};
  // A worker that was down when its placement was rebuilt on the substitute. It keeps its file, and
  // the placement moves back when it returns.
  NodeId displaced_node_id = 0;
  NodeId substitute_node_id = 0;
  // The last copy had lost pages, so the former placements, which may have their rows, are kept.
  bool is_damaged = false;
  RepairId repair_id = 0;  // The repair that has not ended, if any.
  NodeId evicted_node_id = 0;
  NodeId successor_node_id = 0;  // Valid only with is_swap_requested.
  bool is_swap_requested = false;
  uint8_t placement_count = kMinPlacementCount;  // That of its group in the catalog.
  ServiceState state = ServiceState::kServing;
  bool is_rebuildable = false;
  SplitRole split_role = SplitRole::kNone;
  ShardId split_parent_id = 0;  // Of a kChild.
  // From the start of a generation until the workers have reported who holds the newest log. It is
  // independent of `state`, which applies again afterwards.
  bool is_unconfirmed = false;
  // Meanwhile: the worker with the newest log if that is not an active one's, and the last epoch
  // before the generation.
  NodeId newest_copy_node_id = 0;
  Epoch last_kept_epoch = 0;
  Epoch disputed_until_epoch = 0;
  LogIndex loss_index = 0;  // See rpc::ShardConfig.
  // Of a distrusted shard: the leader's ended process whose disk has all acknowledged writes, or 0.
  Incarnation intact_incarnation = 0;
};

// A co-location group.
struct Group {
  ColocationId id = 0;
  ShardMap shard_map;
  uint64_t schema_version = 0;
  // See rpc/schema_versions.h. Never null.
  std::shared_ptr<const std::vector<std::shared_ptr<const rpc::SchemaChange>>> schema_history;
};

// The replacement of a shard by new shards with consecutive ids. See state_splits.cc.
struct Split {
  enum class Stage : uint8_t { kRunning, kComplete, kAbandoned };

  uint32_t GetChildCount() const { return static_cast<uint32_t>(boundaries.size()) + 1; }

  ShardId shard_id = 0;
  ColocationId colocation_id = 0;
  ShardId first_child_id = 0;
  std::vector<uint64_t> boundaries;  // See rpc::SplitOrder.
  // Of the parent and its group at the start.
  Epoch epoch = 0;
  uint64_t schema_version = 0;
  LockId lock_id = 0;
  Stage stage = Stage::kRunning;
  LogIndex end_index = 0;
  // Why it was abandoned.
  std::string sqlstate;
  std::string message;
};

// A repair or move, which is also the record of its locks.
struct Repair {
  // In order. The locks of the copy are held from kCopying on, and the cutover lock from
  // kCutoverLocked on.
  enum class Stage : uint8_t {
    kQueued,
    kAwaitingCopyLock,
    kCopying,
    kAwaitingCutoverLock,
    kCutoverLocked,
    kCutoverGranted,
    kDone,
    kAbandoned
  };

  bool has_ended() const { return stage >= Stage::kDone; }
  bool holds_locks() const { return stage >= Stage::kCopying && !has_ended(); }

  RepairId id = 0;
  ShardId shard_id = 0;
  ColocationId colocation_id = 0;
  NodeId source_node_id = 0;
  Member target;
  NodeId replaced_node_id = 0;  // Set in a move.
  Stage stage = Stage::kQueued;
  bool blocks_writes = false;
  bool is_manual = false;
  LogIndex stage_index = 0;  // Of the entry that set `stage`.
  // Wall times, or 0.
  int64_t started_at_us = 0;
  int64_t cutover_at_us = 0;
  int64_t ended_at_us = 0;
  uint64_t bytes_copied = 0;  // Final. See Snapshot::GetRepairStatus.
  uint64_t cutover_wait_us = 0;
  std::string end_reason;
};

// One request for a whole set of table locks, or for an advisory lock.
struct Lock {
  LockId id = 0;
  SessionId session_id = 0;
  LockMode mode = LOCK_SCHEMA;
  std::vector<TableId> table_ids;  // Sorted.
  LogIndex request_index = 0;
  LogIndex grant_index = 0;  // 0 while it waits.
  int64_t acquired_at_us = 0;
  AdvisoryLock advisory;  // For LOCK_ADVISORY.
  std::optional<IndexBuildProgress> index_build;
  ExplicitLock explicit_lock;          // For LOCK_TABLE.
  ColumnMask changed_column_mask = 0;  // For LOCK_ANNOUNCEMENT.
};

struct Session {
  SessionId id = 0;
  NodeId node_id = 0;
  uint64_t nonce = 0;
  LogIndex renewal_index = 0;
  int64_t renewal_sent_at_us = 0;
  uint64_t last_sequence = 0;
  int64_t lease_ms = 0;  // The holder's session_lease_ms, or 0 if version 0.4 opened the session.
  uint32_t fencing_count = 0;  // Of its commands with `raises_fencing_token`.
  // Of the command whose last CommandFragment is not applied yet.
  std::vector<std::shared_ptr<const std::string>> fragments;
};

struct SequenceCounter {
  catalog::ObjectId id = 0;
  int64_t last_value = 0;  // The last reserved value, or the next one if !is_called.
  bool is_called = false;
  // Raised by setval and RESTART. Values reserved under an older count should be dropped.
  uint64_t reset_count = 0;
  bool needs_reset = false;  // Lost entries may have reserved values after last_value.
  uint64_t cycle_count = 0;  // How often it has wrapped around since the last reset.
};

// A row of kintsugi.repairs.
struct RepairStatus {
  rpc::RepairPhase phase = rpc::QUEUED;
  uint64_t bytes_copied = 0;
  uint64_t bytes_total = 0;
};

// A row of kintsugi.locks.
struct LockDescription {
  // "table parcels", or "shard 7 table parcels" for one shard of a table.
  std::string resource;
  // schema, exclusive, repair, shared, cutover or block_writes.
  std::string_view mode;
  NodeId owner_node_id = 0;
  bool is_granted = false;
  int64_t acquired_at_us = 0;  // Since the Unix epoch; 0 unless granted.
  RepairId repair_id = 0;
};

// What the primary has heard from workers. It bypasses Raft, and lags by up to a second.
struct Observations {
  struct ShardSize {
    ShardId shard_id = 0;
    uint64_t size_bytes = 0;
  };
  struct RepairProgress {
    RepairId repair_id = 0;
    RepairStatus status;
  };
  struct FreeDisk {
    NodeId node_id = 0;
    uint64_t free_bytes = 0;
    // See rpc::WorkerMessage.
    uint64_t reserved_bytes = 0;
    uint64_t reserved_catalog_version = 0;
  };

  IdTable<ShardSize, 512> shard_sizes;
  IdTable<RepairProgress> repairs;
  IdTable<FreeDisk> free_disk;
  IdTable<rpc::WorkerFaults, 32> faults;   // By node id.
  IdTable<rpc::BackupReport, 32> backups;  // By node id.
  // The clocks of most running workers have reached this time. Updated only for expiry.
  int64_t worker_time_us = 0;
};

// The cluster's metadata as of one Raft index. A published snapshot is immutable and thread-safe;
// share it by pointer and never copy it. Successive snapshots share what has not changed.
struct Snapshot {
  // O(1). These return null if there is no match.
  const Node* FindNode(NodeId id) const { return nodes.Find(id); }
  const Shard* FindShard(ShardId id) const { return shards.Find(id); }
  const Group* FindGroup(ColocationId id) const { return groups.Find(id); }
  // O(node count). Ignores forgotten nodes.
  const Node* FindNode(std::string_view name) const;
  // Returns "" for an unknown id.
  std::string_view GetNodeName(NodeId id) const;
  const Session* FindSession(SessionId id) const;
  const Lock* FindLock(LockId id) const;

  // See LossRecovery.later_node_name.
  bool IsOutdated() const { return !loss_recovery.later_node_name().empty(); }
  // The workers that joined in lost entries, and are neither back nor removed.
  uint64_t CountUnknownWorkers() const {
    return std::ranges::count(loss_recovery.lost_joins(), false, &LostJoin::is_resolved);
  }
  // Whether a worker may yet show what this generation has lost.
  bool AwaitsWorkerPositions() const {
    return !loss_recovery.unchecked_worker_ids().empty() || CountUnknownWorkers() != 0;
  }

  // Whether a granted lock of `mode` includes the table.
  bool IsTableLocked(TableId table_id, LockMode mode) const;
  // repair_mode = 'block_writes': a write to such a table waits for a newer snapshot.
  bool AreWritesBlocked(TableId table_id) const;

  // The limits that an operator has set at run time, or else the configured ones.
  uint64_t GetRepairBytesPerSecond(const NodeConfig& config) const;
  uint64_t GetRepairConcurrency(const NodeConfig& config) const;

  // Why the placement cannot load its file or replay its log, or "".
  std::string_view GetPlacementFault(ShardId shard_id, NodeId node_id) const;
  // The worker's last report of that placement, or null.
  const rpc::InactivePlacement* FindInactivePlacement(ShardId shard_id, NodeId node_id) const;
  // Why the active `placement` of `shard` cannot serve, or "" if it can.
  std::string DescribeUnavailability(const Shard& shard, const Member& placement) const;
  // Why no active placement of `shard` can serve, or "" if one can.
  std::string DescribeUnavailability(const Shard& shard) const;

  // Whether a restore has yet to rebuild `shard`, or to do so again because its worker has failed.
  bool NeedsRestore(const Shard& shard) const;
  // Returns a witness that has gone down since an operator chose the leader, which has not resumed
  // yet. Null if there is none.
  const Node* FindAwaitedWitness(const Shard& shard) const;

  // The placements that `shard` will have once its repair or move, if any, is done.
  Members GetPlannedMembers(const Shard& shard) const;

  // For the system views.
  uint64_t GetShardSize(ShardId id) const;
  std::vector<NodeId> ListInactiveNodeIds(const Shard& shard) const;  // With the repair target.
  RepairStatus GetRepairStatus(const Repair& repair) const;
  std::vector<LockDescription> DescribeLocks() const;

  LogIndex index = 0;
  int64_t wall_time_us = 0;      // The primary's, when it proposed the last commands.
  NodeId wall_time_node_id = 0;  // Whose clock that is, or zero. An image does not keep it.
  uint64_t cluster_id = 0;       // Random.
  // The highest Command.commit_time_us. A restore to an earlier time cannot use this content.
  int64_t commit_time_us = 0;
  NodeId primary_node_id = 0;
  // Never null. Until the cluster is bootstrapped, an empty catalog of version 0.
  catalog::CatalogPtr catalog;
  std::shared_ptr<const storage::ReferenceSnapshot> references;  // Never null.
  uint64_t reference_version = 0;
  // A worker needs this reference version for every statement that reads a reference table or
  // checks a foreign key. It needs a later one only for a statement that reads the changed columns.
  uint64_t min_reference_version = 0;
  // By table and one bit of a ColumnMask.
  std::map<std::pair<TableId, ColumnMask>, uint64_t> later_reference_versions;

  IdTable<Node, 32> nodes;  // Views should skip forgotten nodes.
  IdTable<Group, 32> groups;
  IdTable<Shard> shards;
  IdTable<Repair, 64> repairs;  // With the most recently ended ones.
  // By the parent's id. A complete one lasts as long as the retired parent, and an abandoned one as
  // long as its lock.
  IdTable<Split, 16> splits;
  IdTable<SequenceCounter> sequences;
  std::vector<Session> sessions;
  std::vector<std::shared_ptr<const Lock>> locks;  // Granted and waiting, in request order.
  // The granted locks of the modes LOCK_DRAIN, LOCK_EXCLUSIVE and LOCK_TABLE; usually empty. Each
  // SQL loop calls Client::AcknowledgeLock once the statements that were running on their tables
  // have ended.
  std::vector<std::shared_ptr<const Lock>> draining_locks;
  std::vector<std::shared_ptr<const Lock>> announcements;  // LOCK_ANNOUNCEMENT; usually empty.
  std::vector<TableId> write_blocked_table_ids;            // Sorted.
  RepairSettings repair_settings;
  bool is_expiry_paused = false;
  uint32_t cluster_version = kFirstClusterVersion;
  std::vector<std::shared_ptr<const SubscriptionStatus>> subscription_statuses;
  bool is_rebalancing = false;
  std::shared_ptr<const rpc::TimeZones> time_zones = std::make_shared<const rpc::TimeZones>();
  rpc::BackupSettings backup_settings;
  rpc::RestoreOrder restore_order;  // Of the shards that are restoring.

  rpc::HistoryPosition history_position;  // Of the last entry that has a segment id.
  LossRecovery loss_recovery;
  // A worker's disk has a position at or after this index. An image does not keep it.
  LogIndex stored_history_index = 0;

  Observations observations;
  // From Raft's configuration. During a change, both the old and the new voters.
  std::vector<std::string> voter_names;
};

using SnapshotPtr = std::shared_ptr<const Snapshot>;

// The values of kintsugi.repairs.phase.
std::string_view GetPhaseName(rpc::RepairPhase phase);

}  // namespace kintsugi::metadata
