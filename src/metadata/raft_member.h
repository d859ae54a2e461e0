#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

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
  };

  RaftMember(EventLoop& loop, const NodeConfig& config, rpc::Credentials credentials,
             Handlers handlers);

  Status Start(FileSystem& file_system);
  // Fails if `stored` is the log of another cluster than this node's.
  Status Start(ReplicatedLog::StoredLog stored);
  // Leaves the group before the process exits, so that the next one recovers from a single peer.
  void Stop(Callback done);
  // Recovery, here and on the peers, does not wait for that node until it sends a message.
  void WaiveMember(const std::string& name) { waived_names_.insert(name); }
  // A cluster is created only after this call. A worker of an existing one brings that cluster's
  // id.
  void NoteWorkerConnection() { has_heard_worker_ = true; }
  void set_awaits_first_worker(bool value) { awaits_first_worker_ = value; }
  // See Heartbeat.awaits_first_worker.
  bool IsPrimaryAwaitingFirstWorker() const;
  // Whether all voters are empty, and create a cluster once an empty worker connects.
  bool IsBootstrapAwaitingWorker();
  // Undoes one call of WaiveMember.
  void WithdrawWaiver(const std::string& name);

  // Requires Start().
  ReplicatedLog& log() { return *log_; }
  MemberNetwork& network() { return network_; }

 private:
  struct PeerHeartbeat {
    Heartbeat heartbeat;
    int64_t received_at_us = 0;
  };

  void Tick();
  void WaitForFlush(int64_t deadline_us, Callback done);
  void OnProgress(const Changes& changes, bool was_restored);
  void ConnectToPeers();
  void SendHeartbeat();
  void UpdateLostPeers();
  void StartGenerationIfOutdated();
  void UpdateVoters();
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
  std::multiset<std::string> waived_names_;
  RoleDigest stored_roles_;
  Heartbeat sent_heartbeat_;
  std::map<std::string, PeerHeartbeat> heartbeats_;

  bool has_heard_worker_ = false;
  bool awaits_first_worker_ = false;
  bool is_outdated_state_logged_ = false;
  int64_t ticked_at_us_ = 0;
  int64_t running_time_us_ = 0;  // Since Start(), without stalls, in which no peer can be heard.
  int64_t next_heartbeat_at_us_ = 0;
  Timer tick_timer_;
  Timer stop_timer_{loop_};
};

}  // namespace kintsugi::metadata
