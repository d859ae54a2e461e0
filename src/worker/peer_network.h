#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "replication/host.h"
#include "rpc/channel.h"
#include "worker/cached_map.h"
#include "worker/cluster_metadata.h"
#include "worker/placement_table.h"
#include "worker/scheduler.h"

namespace kintsugi::worker {

// The `peer` service, in both directions: one outgoing link to each worker that shares a shard with
// this one, and theirs to this one. Each carries one batch per loop iteration for all shards.
//
// A link fails when it is reset, when a confirmation is awaited and nothing arrives for the peer
// timeout, or when the primary deactivates its worker.
class PeerNetwork : public replication::PeerTransport {
 public:
  PeerNetwork(replication::Host& host, Scheduler& scheduler, const rpc::Credentials& credentials,
              const ClusterMetadata& cluster, PlacementTable& placements,
              const storage::DiskBudget& disk_budget)
      : host_(host),
        scheduler_(scheduler),
        credentials_(credentials),
        cluster_(cluster),
        placements_(placements),
        disk_budget_(disk_budget) {}

  void Accept(std::unique_ptr<rpc::Channel> channel);
  // Drops the link to a process that has been replaced.
  void HandleRestart(NodeId node_id);
  // Removes `node_id` from the shards that it shares with this worker.
  void FailPeer(NodeId node_id, const std::string& reason, shard::Evidence evidence);
  // Probes `node_id` if this worker has a link to it.
  void Suspect(NodeId node_id);
  // Call it repeatedly while the primary holds `node_id` to be down. It may have lost only its link
  // to the primary, so only the connections that are silent are dropped, in both directions.
  void HandleDownNode(NodeId node_id);
  // Call it after this worker may have been cut off, which leaves links in TCP's retransmission
  // backoff. It drops those that no placement uses, and probes the others.
  void RenewLinks();
  // Asks the peers that last had less than `threshold_bytes` of available disk space again.
  void RefreshDiskSpace(int64_t threshold_bytes);
  // Sets the durable position that `peer.node_id()` has last reported, if any.
  void FillPosition(rpc::ResponseBatch::PeerPosition& peer) const;
  // Call it after shards have been configured.
  void DispatchEarlyAppends();
  void Flush();
  // Returns whether another tick is needed.
  bool Tick(int64_t peer_timeout_us);

  rpc::Append& AddAppend(NodeId node_id) override;
  void SendReport(NodeId node_id, const rpc::PlacementReport& report) override;
  void SendTakeoverMessage(NodeId node_id, rpc::TakeoverMessage message) override;
  void SendDivergenceMessage(NodeId node_id, const rpc::DivergenceMessage& message) override;
  void SendAppendResult(replication::ConnectionId connection_id,
                        const rpc::AppendResult& result) override;
  void RequestConfirmation(NodeId node_id, ShardId shard_id) override;
  replication::Round GetCurrentRound() const override { return round_; }
  replication::Round GetConfirmedRound(NodeId node_id) const override;
  int64_t GetAvailableDiskBytes(NodeId node_id) const override;
  void WatchPeer(NodeId node_id) override;
  void ProbePeer(NodeId node_id) override;

 private:
  struct Link {
    bool is_awaiting() const { return requested_round > confirmed_round; }

    NodeId node_id = 0;
    std::unique_ptr<rpc::Channel> channel;
    int64_t reconnect_time_us = 0;
    rpc::PeerBatch batch;
    bool has_output = false;

    replication::Round requested_round = 0;
    replication::Round confirmed_round = 0;
    std::deque<std::pair<replication::Round, ShardId>> waiters;
    int64_t silent_since_us = 0;
    int64_t last_receive_time_us = 0;
    int64_t available_disk_bytes = INT64_MAX;
    int64_t sent_claim_bytes = 0;
    // As of the peer's last results.
    Incarnation incarnation = 0;
    uint64_t durable_position = 0;
  };
  struct Incoming {
    std::unique_ptr<rpc::Channel> channel;
    NodeId node_id = 0;  // Zero before the first batch.
    int64_t claimed_disk_bytes = 0;
    rpc::PeerReply reply;
    bool has_output = false;
  };

  // For a witness whose appointment has reached the leader first. A refusal would delay the shard's
  // failover by a round trip and a tick.
  struct EarlyAppend {
    replication::ConnectionId connection_id;
    rpc::Append append;
    size_t size_bytes;
    int64_t deadline_us;
  };

  // Fails the links that have timed out, and returns whether an open one awaits a confirmation.
  bool CheckAwaitedLinks(int64_t peer_timeout_us);
  // Whether that worker is the target of a repair from this one, and no peer or witness of it.
  bool IsOnlyRepairTarget(NodeId node_id);
  Link& GetLinkForOutput(NodeId node_id);
  void AwaitConfirmation(Link& link);
  int64_t GetRoundedClaimBytes(NodeId node_id);
  // Sends a batch to each peer for which that has changed.
  void SendClaims();
  // Sums the claims of all leaders. If they take much of the space, each leader gets a reply.
  void UpdateReceivedClaims();
  // Returns false if the link must wait before it reconnects.
  bool SendBatch(Link& link);
  void HandleReply(Link& link, std::string_view message);
  static void ResetLink(Link& link);
  void FailLink(Link& link, const std::string& reason,
                shard::Evidence evidence = shard::Evidence::kConfirmed);
  void HandleBatch(replication::ConnectionId connection_id, std::string_view message);
  bool IsEarly(const rpc::Append& append);
  // Returns false if too many bytes are held already.
  bool HoldAppend(replication::ConnectionId connection_id, const rpc::Append& append);
  void DispatchAppend(replication::ConnectionId connection_id, const rpc::Append& append);
  rpc::PeerReply* FindReply(replication::ConnectionId connection_id);

  int64_t checked_claim_bytes_ = 0;  // FollowerClaims::GetSumOfClaims() at the last SendClaims().
  int64_t received_claim_bytes_ = 0;
  bool has_new_claims_ = false;
  replication::Host& host_;
  Scheduler& scheduler_;
  const rpc::Credentials& credentials_;
  const ClusterMetadata& cluster_;
  PlacementTable& placements_;
  const storage::DiskBudget& disk_budget_;

  replication::Round round_ = 1;
  bool may_await_confirmation_ = false;  // On any link.
  CachedMap<NodeId, Link> links_;
  std::vector<Link*> links_with_output_;
  CachedMap<replication::ConnectionId, Incoming> incoming_;
  std::vector<replication::ConnectionId> incoming_with_output_;
  replication::ConnectionId last_connection_id_ = 0;
  std::vector<EarlyAppend> early_appends_;  // In the order of their arrival.
  size_t early_append_bytes_ = 0;
  // Reused, to keep their allocations.
  rpc::PeerBatch received_batch_;
  rpc::PeerReply received_reply_;
};

}  // namespace kintsugi::worker
