#pragma once

#include <memory>
#include <string>

#include "io/working_set.h"
#include "replication/follower.h"
#include "replication/shard_store.h"
#include "replication/witness_log.h"
#include "shard/divergence_vote.h"
#include "shard/early_requests.h"
#include "shard/leader.h"
#include "shard/placement_protocol.h"
#include "shard/witness_supervisor.h"
#include "shard/witness_takeover.h"

namespace kintsugi::shard {

// One copy of a shard on this worker. It carries out what its PlacementProtocol decides, and
// passes requests and entries to the object of its role. On a worker that is only the shard's
// witness, the copy is empty.
//
// It is level-triggered: methods only record events, and Poll() acts on them. The worker polls
// after every call.
class Placement {
 public:
  Placement(Host& host, std::shared_ptr<storage::ShardDirectory> directory, ShardId shard_id,
            bool has_file);

  const rpc::ShardConfig& config() const { return protocol_.config(); }
  const Members& members() const { return protocol_.members(); }
  const PlacementProtocol& protocol() const { return protocol_; }
  ShardStore& store() { return store_; }
  // Null unless this placement serves requests.
  Leader* leader() { return leader_.get(); }
  const Status& last_cleared_fault() const { return last_cleared_fault_; }
  bool is_active() const { return protocol_.is_active(); }
  // Whether it has been active since this process created it.
  bool was_active() const { return was_active_; }
  // Whether this is a follower or the witness of `epoch`, and has not sealed it.
  bool IsFollowing(Epoch epoch) const {
    if (witness_log_) return witness_log_->IsFollowing(epoch);
    return follower_ && is_active() && config().epoch() == epoch;
  }
  // Also true for the previous witness.
  bool is_witness() const { return witness_log_ || previous_witness_log_; }
  bool HasWitnessLog(ShardId log_id) const;
  // Whether the configuration lists this worker as a former placement or the repair target.
  bool IsListedAsInactive() const;
  // False while it replaces a lost leader through the witness, or its file may be the right one.
  bool MayBeRepaired() const {
    return !IsTakingOver() && !(divergence_vote_ && divergence_vote_->is_open());
  }
  const Members& peers() const { return protocol_.peers(); }

  // A configuration that does not name this worker ends every role.
  void Configure(const rpc::ShardConfig& config);
  // Hands the leadership to a follower, now and after every later change.
  void StartStopping() { is_stopping_ = true; }
  // Requires leader().
  bool IsHandingOver() const {
    return config().is_swap_requested() || is_stopping_ || leader_->is_log_final();
  }

  void Submit(RequestPointer request);
  void Cancel(ConnectionId connection_id, uint64_t sequence);
  void DropConnection(ConnectionId connection_id);
  void HandleAppend(NodeId sender_node_id, ConnectionId connection_id, const rpc::Append& append);
  void HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report);
  void HandleTakeoverMessage(NodeId sender_node_id, const rpc::TakeoverMessage& message);
  void HandleDivergenceMessage(NodeId sender_node_id, const rpc::DivergenceMessage& message);
  // The connection to `node_id` was reset or silent for the failure timeout, or the primary
  // suspects that worker.
  void HandlePeerFailure(NodeId node_id, const std::string& reason, Evidence evidence);
  // The leader's worker is no longer suspected.
  void HandleLeaderRecovery() { protocol_.HandleLeaderRecovery(); }

  NextPoll Poll();
  // Adds the memory outside this object that Poll() reads.
  void AddToWorkingSet(WorkingSet& set);

  // For a repair target: stops or starts accepting the leader's entries for `repair_id`.
  void StopFollowing();
  void FollowAsTarget(RepairId repair_id);

  // For a placement that an operator has restored or chosen: appends the witness's entries if they
  // continue its log. Call it repeatedly in one epoch, until it returns true.
  bool FetchWitnessLog();

  // Sends a result of PlacementProtocol::MakeProposal().
  void Propose(rpc::ShardProposal proposal);

 private:
  bool IsTakingOver() const { return takeover_ && takeover_->has_begun(); }
  bool ShouldFollow() const;
  void UpdateRole();
  void UpdateWitnessLog();
  void RecoverFromFault();
  bool MayReplaceDownPeers();
  void ReportKnownDamage();
  void DispatchEarlyRequests();
  bool HasWitnessCandidate() const;
  // Whether the witness still has its log, as far as this worker knows.
  bool IsWitnessRunning() const;
  // Makes `proposal`, which leaves this placement as the only active one, ask for a new witness.
  void RequestWitness(rpc::ShardProposal& proposal);
  // Returns whether this leader is left without a working witness.
  bool SuperviseWitness();
  // A leader that loses witness after witness is cut off from the workers, and commits nothing.
  void NoteWitnessReplacement();
  bool IsTakeoverCandidate() const;
  bool IsLeaderLost() const;
  // No repair clears the fault of a former placement once the leader is lost.
  bool MayRetryForTakeover() const;
  // Lets the former placements replace this sole one. Returns whether it cannot recover.
  bool ReportRecoveryFault();
  NextPoll StepTakeover();
  // These return whether they need a poll on every tick.
  bool StepDivergenceVote();
  bool StepProtocol();
  bool StepHandover();

  Host& host_;
  PlacementProtocol protocol_;
  ShardStore store_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<replication::Follower> follower_;
  std::unique_ptr<replication::WitnessLog> witness_log_;
  std::unique_ptr<replication::WitnessLog> previous_witness_log_;
  std::unique_ptr<WitnessTakeover> takeover_;
  std::unique_ptr<DivergenceVote> divergence_vote_;
  WitnessSupervisor witness_supervisor_;
  Lsn known_commit_lsn_ = 0;  // Of the leader that this placement has proposed to replace.
  RepairId followed_repair_id_ = 0;
  ShardHistory::Predecessor followed_leader_;

  EarlyRequests early_requests_;
  bool was_active_ = false;
  bool was_sole_ = false;  // Configure() updates it after the role.
  bool is_stopping_ = false;
  int64_t fault_retry_time_us_ = 0;
  Status last_cleared_fault_;
  Epoch damage_report_epoch_ = 0;
  int64_t next_fault_report_time_us_ = 0;
  // Until then, and in this epoch, the leader counts as lost although its worker is up.
  int64_t leader_fault_expiry_time_us_ = 0;
  Epoch caught_up_appointment_epoch_ = 0;  // Of the last witness that reached its `min_position`.
  int witness_replacement_count_ = 0;      // In close succession, under one leader.
  int64_t witness_replacement_time_us_ = 0;
};

}  // namespace kintsugi::shard
