#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/function.h"
#include "common/status.h"
#include "metadata/snapshot.h"

namespace kintsugi::metadata {

// The last position of each segment, oldest first.
using HistorySegments = std::vector<rpc::HistoryPosition>;

// The snapshot, and the counters that only the state machine needs.
struct State : Snapshot {
  SessionId last_session_id = 0;
  NodeId last_node_id = kFirstWorkerId - 1;
  ShardId last_shard_id = 0;
  RepairId last_repair_id = 0;
  std::shared_ptr<const HistorySegments> ended_segments = std::make_shared<HistorySegments>();
  std::vector<std::shared_ptr<const RestorePart>> restore_parts;  // Of one upload.
};

// What applied entries did, so that observers need not compare whole states.
struct Changes {
  struct SessionResult {
    SessionId session_id = 0;
    uint64_t sequence = 0;
    CommandResult result;
  };
  struct PlacementEvent {
    ShardId shard_id = 0;
    NodeId node_id = 0;
    std::string_view state;  // active, inactive, leader or distrusted.
    Epoch epoch = 0;
    std::string reason;
  };

  // These may repeat ids. A shard is also listed if a command of the primary for it was rejected.
  std::vector<ShardId> shard_ids;
  std::vector<NodeId> node_ids;
  std::vector<RepairId> repair_ids;
  std::vector<ColocationId> group_ids;
  std::vector<std::string> reference_changes;  // Serialized.
  // While backups run: the states before and after each entry that may change the ClusterContent.
  std::vector<SnapshotPtr> content_snapshots;
  std::vector<SessionResult> results;
  std::vector<PlacementEvent> placement_events;
  uint64_t primary_command_count = 0;  // See IsPrimaryCommand.
};

// Whether only the primary proposes `command`.
bool IsPrimaryCommand(const Command& command);

// The rules of rpc::ShardProposal.
bool IsProposalValid(const Snapshot& state, NodeId proposer_id, const rpc::ShardProposal& proposal);

// Fails with 55000 unless the cluster may take a ClusterRestore.
Status CheckClusterIsNew(const Snapshot& snapshot);

// The replicated metadata. Applying an entry is deterministic and does no I/O. A command that fails
// changes nothing.
class StateMachine {
 public:
  StateMachine();

  const State& state() const { return state_; }
  Observations& observations() { return state_.observations; }
  void set_voter_names(std::vector<std::string> names) { state_.voter_names = std::move(names); }

  void Apply(LogIndex index, const CommandBatch& batch);
  Changes TakeChanges() { return std::exchange(changes_, {}); }

  // Omits the observations and the voters. Thread-safe on a copy of state().
  static std::string Serialize(const State& state);
  // Keeps the observations, and records no changes.
  Status Restore(const std::string& image);

 private:
  // state_machine.cc
  void ApplyCommand(const Command& command);
  Status Dispatch(const Command& command, CommandResult& result);
  Status ApplyBootstrap(const Bootstrap& bootstrap);
  void AddCoordinator(NodeId id, const std::string& name, const std::string& address);
  Status RenewSession(const SessionRenewal& renewal);
  Status ExpireSession(const SessionExpiry& expiry);
  Node& EditNode(NodeId id);

  // state_schema.cc
  Status ApplySchemaChange(const SchemaChange& change);
  Status ValidateSchemaChange(const SchemaChange& change) const;
  void ApplyReferenceChange(const std::string& serialized_change,
                            ColumnMask changed_column_mask = kRowSetMask);
  void InstallCatalog(const SchemaChange& change);
  void CreateGroup(ColocationId id, uint32_t shard_count);
  void DropGroup(ColocationId id);
  Status ValidatePlacement(const GroupPlacement& placement, uint32_t shard_count) const;
  void PlaceShards(const GroupPlacement& placement);
  Status PlacePlainShard(const GroupPlacement& placement);
  Status ChangePlacementCount(const PlacementCountChange& change);
  // Copies each group's placement_count from the catalog to its shards.
  void UpdatePlacementCounts();
  Status ReserveSequenceValues(const SequenceReservation& reservation, CommandResult& result);
  Status ResetSequence(const SequenceReset& reset);

  // state_locks.cc
  Status RequestLock(SessionId session_id, const LockRequest& request);
  void ReleaseLock(LockId id);
  void RecordIndexBuildProgress(const IndexBuildProgress& progress);
  void GrantLocks();
  void GrantTableLocks();
  void GrantRepairLocks();
  void IndexLocks();
  std::vector<TableId> ListRepairTables(ColocationId id) const;

  // state_shards.cc
  Status RegisterWorker(const WorkerRegistration& command);
  // Skips the placements that the worker has confirmed since `first_trusted_incarnation`.
  void DistrustPlacements(NodeId node_id, const std::string& reason,
                          Incarnation first_trusted_incarnation = UINT64_MAX);
  // Leaves only the leader active, which serves nothing until an operator accepts the loss.
  void DistrustShard(ShardId id, const Members& members, const std::string& reason);
  Status ApplyWorkerEvent(const WorkerEvent& event);
  void ApplyProposal(NodeId proposer_id, const rpc::ShardProposal& proposal);
  Status RequestEviction(const PlacementReference& placement, CommandResult& result);
  Status RequestSwap(const PlacementReference& placement);
  Status AcceptLoss(const LossAcceptance& acceptance);
  void RecordVerdict(const PlacementVerdict& verdict);
  Status ChangeMembership(const MembershipChange& change);
  // Raises the epoch, and abandons the shard's repair.
  void SetPlacements(ShardId id, Members members, const std::string& reason);
  // With `is_only_displacement`, the placements stay listed, but are not moved back.
  void ForgetFormerPlacements(NodeId node_id, bool is_only_displacement = false);
  // Makes it the newest inactive placement, unless it is active.
  void ListFormerPlacement(ShardId id, NodeId node_id);
  Shard& EditShard(ShardId id);

  // state_restarts.cc
  // Call it when `node` has just registered a new incarnation.
  void RecordEndedProcess(Node& node, bool is_rolled_back);
  // By shard whose only placement is on `node`, which has just registered: the ended process whose
  // disk has all acknowledged writes. Call it before the placements are distrusted.
  std::map<ShardId, Incarnation> ListIntactIncarnations(const Node& node) const;
  // Call it afterwards. Each of these shards that is distrusted resumes if the worker has that disk
  // now, and otherwise waits for it. `previous` is the worker before its registration.
  void AwaitIntactDisks(const Node& previous, const std::map<ShardId, Incarnation>& incarnations);
  // Makes the running process of the worker the successor of that one.
  void AdoptSuccessor(NodeId node_id, Incarnation incarnation);
  // Call it before a proposal of the placement on `proposer_id` is applied.
  void RecordResumption(const Shard& shard, NodeId proposer_id);
  void ApplyPositionReport(const PositionReport& report);
  void StopRolledBackShards(const std::string& reason);
  EndedProcess& EditEndedProcess(NodeId node_id, Incarnation incarnation);

  // state_recovery.cc
  Status ApplyLostPosition(const LostPositionReport& report);
  void MarkWorkerChecked(NodeId id);
  void RecordLostJoins(const LostPositionReport& report);
  // Returns whether the state has awaited a worker of that name.
  bool ResolveLostJoin(std::string_view name);
  Status ConfirmShards(const ShardConfirmations& confirmations);
  void ConfirmShard(const ShardConfirmation& confirmation);

  // state_backups.cc
  Status ChangeBackupSettings(const rpc::BackupSettings& settings);
  Status AddRestorePart(const RestorePart& part);
  Status RestoreCluster(const ClusterRestore& restore);
  Status RestoreContent(const ClusterRestore& restore, const ClusterContent& content);
  void RestoreGroup(const ClusterContent::Group& group, const GroupPlacement& placement);
  Status RestoreShard(const ShardRestore& restore);
  void CompleteRestore(const RestoreCompletion& completion);
  void OrderRestore(ShardId shard_id, NodeId node_id, const Witness& witness = {},
                    const Witness& previous_witness = {});

  // state_splits.cc
  Status StartSplits(const SplitRequest& request);
  void StartSplit(const SplitRequest::Split& request, LockId lock_id);
  // Call it before the proposal raises the epoch of `shard_id`.
  void ApplySplitOutcome(ShardId shard_id, const rpc::SplitOutcome& outcome);
  void CompleteSplit(ShardId shard_id);
  void AbandonSplit(ShardId shard_id, const Status& reason);
  // Abandons the splits that can no longer complete. Call it at the end of each entry.
  void ReviewSplits();
  Status EraseRetiredShards(const ShardErasure& erasure);
  // Erases the splits of a group, with their shards that are not routed.
  void DropSplits(ColocationId id);
  void EraseShard(ShardId id);

  // state_repairs.cc
  Status RequestRepair(const RepairRequest& request, CommandResult& result);
  Status AdvanceRepair(RepairId id, Repair::Stage from, Repair::Stage to);
  Status AbandonRepair(RepairId id, const std::string& reason);
  Status RedirectRepair(const RepairRedirection& redirection);
  Status ApplyRepairEnd(const RepairEnd& end);
  void AbandonRepairsOfNode(NodeId node_id, const std::string& reason);
  void AbandonRepairs(Function<bool(const Repair&)> predicate, const std::string& reason);
  void AbandonMovesFromNode(NodeId node_id, const std::string& reason);
  Status RaiseClusterVersion(uint32_t version);
  // Ends the process if this binary does not support `version`.
  void SetClusterVersion(uint32_t version);
  bool AdmitsVersion(uint32_t max_cluster_version) const;
  Status ChangePrimary(NodeId node_id, bool keeps_copies);
  Repair& EndRepair(RepairId id, Repair::Stage stage, const std::string& reason);
  Repair& SetRepairStage(RepairId id, Repair::Stage stage);
  void IndexRepair(const Repair& repair, int delta);

  State state_;
  Changes changes_;
  int64_t wall_time_us_ = 0;  // Of the entry being applied.
  bool are_locks_changed_ = false;

  // Derived from state_.repairs.
  std::set<RepairId> open_repair_ids_;
  std::set<std::pair<LogIndex, RepairId>> waiting_repairs_;  // For a lock, in request order.
  std::set<std::pair<LogIndex, RepairId>> ended_repairs_;
  std::map<ColocationId, int> cutover_lock_counts_;
  std::map<ColocationId, int> write_block_counts_;
  // Derived from state_.splits: those that are not complete.
  std::set<ShardId> open_split_ids_;
};

}  // namespace kintsugi::metadata
