#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "common/members.h"
#include "rpc/control.pb.h"
#include "rpc/peer.pb.h"

namespace kintsugi::shard {

// A suspicion may be false, so it must cost no more than time.
enum class Evidence { kSuspicion, kConfirmed };

// Decides a placement's role, when it seals its epoch, and what it proposes when peers fail or
// when it has restarted. It does no I/O and reads no clock: the owner passes events and
// observations in, and carries out the Output.
class PlacementProtocol {
 public:
  enum class Role { kNone, kLeader, kFollower };

  struct PeerInput {
    Incarnation incarnation = 0;      // The latest that the primary has announced.
    std::string_view stream_failure;  // Of a leader's replication stream.
  };
  struct Input {
    int64_t now_us = 0;
    Epoch last_entry_epoch = 0;
    Lsn last_lsn = 0;
    bool is_log_durable = true;
    bool is_faulty = false;
    bool is_damaged = false;                           // The fault is corruption.
    bool has_diverged = false;                         // See PlacementHealth::HasDiverged().
    std::array<PeerInput, kMaxMemberCount - 1> peers;  // In the order of peers().
    bool has_leader_transactions = false;              // A follower's takeover would abort one.
  };
  // Take the role of GetRole() before sending `proposal`: a follower must seal first.
  struct Output {
    std::optional<rpc::ShardProposal> proposal;
    std::optional<rpc::PlacementReport> report;  // For each peer.
    bool needs_tick = false;
  };

  PlacementProtocol(NodeId node_id, Incarnation incarnation)
      : node_id_(node_id), incarnation_(incarnation) {}

  const rpc::ShardConfig& config() const { return config_; }
  const Members& members() const { return members_; }
  bool is_active() const { return members_.IsActiveOn(node_id_); }
  bool is_configured_leader() const { return members_.leader().node_id == node_id_; }
  // Whether this placement has proposed anything in the current epoch.
  bool has_proposed() const { return has_proposed_; }
  // Whether this worker has restarted since the active placement was last confirmed.
  bool HasRestarted() const { return GetOwnConfiguredIncarnation() != incarnation_; }
  // The other active placements. Empty unless is_active().
  const Members& peers() const { return peers_; }
  // Whether another placement may have an entry that the leader lacked when its leadership began.
  bool NeedsEpochMark() const { return !were_logs_equal_ || !members_.HasFollower(); }
  // The role of an active placement whose storage is healthy.
  Role GetRole() const;
  // Whether a faulty placement should serve whatever it can read, because no healthy peer can.
  bool MayServeDespiteFault() const;
  // Whether that peer has reported a fault in this epoch.
  bool IsPeerFaulty(NodeId node_id) const;
  // Whether an operator has accepted the loss of data. Call Step() only after salvaging the file.
  bool NeedsSalvage() const;
  // Whether the leader may start or continue to hand its role over.
  bool MaySwap() const;
  // The follower that leads after a swap.
  NodeId GetSuccessorNodeId() const;

  void Configure(const rpc::ShardConfig& config);
  void HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report);
  void HandleLeaderFailure(NodeId node_id, const std::string& reason,
                           Evidence evidence = Evidence::kConfirmed);
  // Withdraws a failure that was only suspected, unless the takeover has begun.
  void HandleLeaderRecovery();
  Output Step(const Input& input);

  // Returns a proposal for the current epoch.
  rpc::ShardProposal MakeProposal(const Members& members, std::string_view reason) const;
  // Call it before sending such a proposal.
  void RecordProposal() { has_proposed_ = true; }
  // Requires MaySwap(), and that all logs are equal and final. The result must be sent.
  rpc::ShardProposal ProposeSwap();

 private:
  struct Removal {
    std::string_view reason;
    bool is_cooperative = true;
  };

  Member GetOwnMember() const { return {node_id_, incarnation_}; }
  Incarnation GetOwnConfiguredIncarnation() const;
  const rpc::PlacementReport* FindReport(NodeId node_id) const;

  rpc::ShardProposal Propose(const Members& members, std::string_view reason);
  void StopShard(Output& output);
  void SupervisePeers(const Input& input, Output& output);
  // Returns why this placement, whose worker has not restarted, would remove `peer`.
  std::optional<Removal> FindRemoval(const Member& peer, const PeerInput& observed,
                                     const Input& input) const;
  void Reconcile(const Input& input, Output& output);
  void CompareLogs(const Input& input, Output& output);
  void AddReport(const Input& input, Output& output);
  rpc::PlacementReport MakeReport(const Input& input) const;

  const NodeId node_id_;
  const Incarnation incarnation_;
  rpc::ShardConfig config_;
  Members members_;
  Members peers_;
  bool were_logs_equal_ = false;  // When the leadership began.

  // These last for one epoch.
  bool has_proposed_ = false;
  bool is_removing_peer_ = false;
  bool is_sealed_ = false;  // That peer is the leader.
  bool is_stopping_shard_ = false;
  std::string leader_failure_;
  bool is_leader_failure_confirmed_ = false;
  std::map<NodeId, rpc::PlacementReport> peer_reports_;
  int64_t next_report_time_us_ = 0;
};

}  // namespace kintsugi::shard
