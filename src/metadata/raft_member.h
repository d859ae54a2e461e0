#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "metadata/loss_declarations.h"
#include "metadata/member_network.h"
#include "metadata/replicated_log.h"
#include "metadata/voter_manager.h"

namespace kintsugi::metadata {

// One node's part in the Raft group, on a coordinator or a worker. It drives the log, connects to
// the members that Raft needs, and while it leads, chooses the learners and the voters.
class RaftMember {
 public:
  // All are optional.
  struct Handlers {
    // Gets the messages that are not for Raft.
    Function<void(const std::string& from, CoordinatorMessage& message)> on_message;
    Function<void(const std::string& peer_name)> on_connected;
    ReplicatedLog::ProgressHandler on_progress;
    // Runs at least every 25 ms. `is_heartbeat_due` is true every 200 ms.
    Function<void(bool is_heartbeat_due)> on_tick;
    // Whether this coordinator could serve the shards as the primary. See IsCutOffFromLeader.
    Function<bool()> reaches_workers;
  };

  RaftMember(EventLoop& loop, const NodeConfig& config, rpc::Credentials credentials,
             Handlers handlers);

  // For a coordinator.
  Status Start(FileSystem& file_system);
  // Fails if `stored` is the log of another cluster than this node's.
  Status Start(ReplicatedLog::StoredLog stored, LossDeclarations declarations);
  // One recovery, here and on the peers, does not wait for that node, unless it sends a message.
  void WaiveMember(const std::string& name) { declarations_.AddCall(name, GetKnownGeneration()); }
  // Undoes one call of WaiveMember.
  void WithdrawWaiver(const std::string& name) { declarations_.WithdrawCall(name); }
  // The value of the setting lost_coordinator that would declare `name` lost at the next start.
  std::string FormatLossSetting(std::string_view name) const {
    return declarations_.FormatNextSetting(name, GetKnownGeneration());
  }
  // For the next second, empty voters that know no cluster may create one.
  void AuthorizeCreation();
  // Whether this node has no metadata, and no node of a cluster has reached it.
  bool IsAwaitingInit() { return network_.cluster().id() == 0 && log_->raft().last_index() == 0; }
  void set_awaits_first_worker(bool value) { awaits_first_worker_ = value; }
  // See Heartbeat.awaits_first_worker.
  bool IsPrimaryAwaitingFirstWorker() const;
  // The nodes that the recovery of this member or of a peer waits for.
  std::set<std::string> ListAwaitedNames() const;
  // Whether this voter has had no leader for a second, and hears a voting worker that has one.
  bool IsCutOffFromLeader() const;

  // Requires Start().
  ReplicatedLog& log() { return *log_; }
  MemberNetwork& network() { return network_; }

 private:
  struct PeerHeartbeat {
    Heartbeat heartbeat;
    int64_t received_at_us = 0;
  };

  void Tick();
  // The highest generation that this node has heard of.
  uint64_t GetKnownGeneration() const;
  void OnProgress(const Changes& changes, bool was_restored);
  void ConnectToPeers();
  void SendHeartbeat();
  // Returns null unless the last node of that name was removed or declared lost.
  const Node* FindRemovedNode(const std::string& name) const;
  void AddStandingDeclarations(Heartbeat& heartbeat);
  // Voting workers can give a majority to a primary that the other coordinators do not reach. If
  // most voting coordinators hear each other but no leader, those that reach the workers request a
  // handover. Each voting worker repeats that request, and the primary follows it once all that it
  // hears do.
  void AddHandoverRequest(Heartbeat& heartbeat);
  void HandOverIfRequested();
  const Heartbeat* FindHeartbeat(const std::string& name) const;
  void UpdateLostPeers();
  void StartGenerationIfOutdated();
  void UpdateVoters();
  // Whether this member leads, and lacks entries that the sender has stored as committed.
  bool HasOtherHistory(const Heartbeat& heartbeat) const;
  void UpdateLearners();
  void HandleMessage(const std::string& from, CoordinatorMessage& message);

  EventLoop& loop_;
  const NodeConfig& config_;
  Handlers handlers_;
  MemberNetwork network_;
  std::unique_ptr<ReplicatedLog> log_;
  std::optional<VoterManager> voter_manager_;
  std::map<std::string, std::string> configured_addresses_;
  std::set<std::string> learner_names_;
  LossDeclarations declarations_;
  std::set<std::string> returned_names_;  // Of removed nodes that have started again.
  RoleDigest stored_roles_;
  Heartbeat sent_heartbeat_;
  std::map<std::string, PeerHeartbeat> heartbeats_;

  int64_t creation_deadline_us_ = 0;
  bool awaits_first_worker_ = false;
  bool is_outdated_state_logged_ = false;
  int64_t ticked_at_us_ = 0;
  int64_t running_time_us_ = 0;  // Since Start(), without stalls, in which no peer can be heard.
  int64_t next_heartbeat_at_us_ = 0;
  int64_t leader_known_at_us_ = 0;  // In running time, like the next.
  int64_t next_handover_at_us_ = 0;
  Timer tick_timer_;
};

}  // namespace kintsugi::metadata
