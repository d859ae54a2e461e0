#pragma once

#include <memory>
#include <string>

#include "replication/follower.h"
#include "replication/shard_store.h"
#include "shard/early_requests.h"
#include "shard/leader.h"
#include "shard/placement_protocol.h"

namespace kintsugi::shard {

// One copy of a shard on this worker. It carries out what its PlacementProtocol decides, and
// passes requests and entries to the object of its role.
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
  // Whether this is the follower of `epoch`, and has not sealed it.
  bool IsFollowing(Epoch epoch) const {
    return follower_ && is_active() && config().epoch() == epoch;
  }
  // The other active placement's worker, or zero.
  NodeId GetPeerNodeId() const { return protocol_.GetPeerNodeId(); }

  // A configuration that does not name this worker ends every role.
  void Configure(const rpc::ShardConfig& config);
  // Hands the leadership to the follower, now and after every later change.
  void StartStopping() { is_stopping_ = true; }

  void Submit(RequestPointer request);
  void Cancel(ConnectionId connection_id, uint64_t sequence);
  void DropConnection(ConnectionId connection_id);
  void HandleAppend(NodeId sender_node_id, ConnectionId connection_id, const rpc::Append& append);
  void HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report);
  // The connection to `node_id` was reset or silent for the failure timeout, or the primary
  // suspects that worker.
  void HandlePeerFailure(NodeId node_id, const std::string& reason, Evidence evidence);
  // The peer's worker is no longer suspected.
  void HandlePeerRecovery() { protocol_.HandleLeaderRecovery(); }

  NextPoll Poll();

  // For a repair target: stops or starts accepting the leader's entries for `repair_id`.
  void StopFollowing();
  void FollowAsTarget(RepairId repair_id);

  // Sends a result of PlacementProtocol::MakeProposal().
  void Propose(rpc::ShardProposal proposal);

 private:
  bool ShouldFollow() const;
  void UpdateRole();
  void RecoverFromFault();
  bool MayReplaceDownPeer();
  void ReportKnownDamage();
  void DispatchEarlyRequests();
  // These return whether they need a poll on every tick.
  bool StepProtocol();
  bool StepHandover();

  Host& host_;
  PlacementProtocol protocol_;
  ShardStore store_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<replication::Follower> follower_;
  RepairId followed_repair_id_ = 0;
  ShardHistory::Predecessor followed_leader_;

  EarlyRequests early_requests_;
  bool is_stopping_ = false;
  bool needs_epoch_mark_ = false;
  int64_t fault_retry_time_us_ = 0;
  Status last_cleared_fault_;
  Epoch damage_report_epoch_ = 0;
};

}  // namespace kintsugi::shard
