#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "metadata/coordinator_network.h"
#include "metadata/primary/primary.h"
#include "metadata/replicated_log.h"
#include "metadata/session_keeper.h"
#include "metadata/shared_state.h"

namespace kintsugi::metadata {

// The control loop's side of Service. It connects the log, the session and the primary's duties to
// the other coordinators, and publishes the state to the SQL loops.
class Replica {
 public:
  // `on_published` runs after each change of shared_state.publication.
  Replica(EventLoop& loop, const NodeConfig& config, FileSystem& file_system,
          SharedState& shared_state, AdminPassword admin_password, Callback on_published);

  Status Start();
  void Shutdown(Callback done);

  // `on_result` runs after the state that includes the command has been published.
  void Submit(Command command, SessionKeeper::ResultHandler on_result);
  // Call it when a SQL loop has changed its SharedState::LoopState.
  void ReportApplied(bool is_forced = false);
  void WaiveCoordinator(NodeId node_id);

 private:
  void Tick();
  void SendHeartbeat();
  void UpdateLostPeers();
  void ContinueShutdown();
  void HandleMessage(NodeId from, CoordinatorMessage& message);
  void HandleConnected(NodeId peer_id);
  void AcceptWorker(std::unique_ptr<rpc::Channel> channel);
  // Also delivers to this coordinator.
  void SendTo(NodeId to, CoordinatorMessage message);
  void AnswerPositionQuery(NodeId from, PositionQuery query);

  void OnProgress(const Changes& changes, bool was_restored);
  void UpdatePrimary(const Changes& changes);
  void Publish();
  std::string DescribeUnavailability() const;

  EventLoop& loop_;
  const NodeConfig& config_;
  FileSystem& file_system_;
  SharedState& shared_state_;
  AdminPassword admin_password_;
  Callback on_published_;
  PrimaryMetrics primary_metrics_;
  Metric& term_metric_;
  Metric& applied_index_metric_;

  std::unique_ptr<CoordinatorNetwork> network_;
  std::unique_ptr<ReplicatedLog> log_;
  std::unique_ptr<SessionKeeper> session_;
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<rpc::ChannelServer> server_;

  std::pair<consensus::Term, NodeId> known_leader_;
  SnapshotPtr snapshot_;
  bool are_observations_changed_ = false;
  AppliedReport sent_report_;
  AppliedReport cluster_report_;
  std::vector<Callback> finished_commands_;  // Run after the next publication.
  SessionClocks session_clocks_;

  // Declared lost by this coordinator's operator, until they connect; and by each peer's.
  std::set<NodeId> waived_node_ids_;
  std::map<NodeId, std::set<NodeId>> lost_node_ids_by_peer_;

  int64_t started_at_us_ = 0;
  int64_t next_heartbeat_at_us_ = 0;
  Callback on_shutdown_;
  int64_t shutdown_deadline_us_ = 0;
  Timer tick_timer_;
};

}  // namespace kintsugi::metadata
