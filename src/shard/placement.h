#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/follower.h"
#include "replication/shard_store.h"
#include "shard/leader.h"

namespace kintsugi::shard {

// One copy of a shard on this worker. It takes the role that the shard's configuration gives it,
// and proposes a new configuration when its peer fails or when both have restarted.
//
// It is level-triggered: methods only record events, and Poll() acts on them. The worker polls
// after every call.
class Placement {
 public:
  Placement(Host& host, std::shared_ptr<storage::ShardDirectory> directory, ShardId shard_id,
            bool has_file);

  const rpc::ShardConfig& config() const { return config_; }
  ShardStore& store() { return store_; }
  // Null unless this placement serves requests.
  Leader* leader() { return leader_.get(); }
  bool is_active() const;
  // Whether this is the follower of `epoch`, and has not sealed it.
  bool IsFollowing(Epoch epoch) const {
    return follower_ && is_active() && config_.epoch() == epoch;
  }
  // The other active placement's worker, or zero.
  NodeId GetPeerNodeId() const;

  // A configuration that does not name this worker ends every role.
  void Configure(const rpc::ShardConfig& config);
  // Hands the leadership to the follower, now and after every later change.
  void StartStopping() { is_stopping_ = true; }

  void Submit(RequestPointer request);
  void Cancel(ConnectionId connection_id, uint64_t sequence);
  void DropConnection(ConnectionId connection_id);
  void HandleAppend(NodeId sender_node_id, ConnectionId connection_id, const rpc::Append& append);
  void HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report);
  // The connection to `node_id` was reset, or it has been silent for the failure timeout.
  void HandlePeerFailure(NodeId node_id, const std::string& reason);

  NextPoll Poll();

  // For a repair target: stops or starts accepting the leader's entries for `repair_id`.
  void StopFollowing();
  void FollowAsTarget(RepairId repair_id);

  // Returns a proposal for the current epoch in which this placement leads.
  rpc::ShardProposal MakeProposal(NodeId follower_node_id, Incarnation follower_incarnation,
                                  std::string reason) const;
  // Whether this placement has proposed anything in the current epoch.
  bool has_proposed() const { return has_proposed_; }
  void Propose(rpc::ShardProposal proposal);

 private:
  bool IsConfiguredLeader() const;
  Incarnation GetOwnConfiguredIncarnation() const;
  Incarnation GetPeerConfiguredIncarnation() const;
  bool HasRestarted() const;
  bool HasPeerRestarted() const;
  bool ShouldFollow() const;

  void UpdateRole();
  void RecoverFromFault();
  // These return whether they need a poll on every tick.
  bool SupervisePeer();
  bool SuperviseReplicas();
  bool Reconcile();
  void ReconcileWith(const rpc::PlacementReport& peer);
  void RemovePeer(const std::string& reason, bool is_cooperative);
  void ProposeSwap();
  void SendReport();
  rpc::PlacementReport MakeReport() const;
  void DispatchWaitingRequests();

  Host& host_;
  rpc::ShardConfig config_;
  ShardStore store_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<replication::Follower> follower_;
  RepairId followed_repair_id_ = 0;
  ShardHistory::Predecessor followed_leader_;

  // Requests that are ahead of this placement's configuration or start-up, with their deadlines.
  std::vector<std::pair<RequestPointer, int64_t>> waiting_requests_;
  bool is_stopping_ = false;
  bool needs_epoch_mark_ = false;
  int64_t fault_retry_time_us_ = 0;
  int64_t next_report_time_us_ = 0;

  // These last for one epoch.
  bool has_proposed_ = false;
  // The peer's removal is proposed. A follower has then sealed the epoch.
  bool is_removing_peer_ = false;
  std::string peer_failure_;
  std::optional<rpc::PlacementReport> peer_report_;
};

}  // namespace kintsugi::shard
