#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "metadata/coordinator_health.h"
#include "metadata/primary/primary.h"
#include "metadata/raft_member.h"
#include "metadata/session_keeper.h"
#include "metadata/shared_state.h"
#include "metadata/standby_directory.h"

namespace kintsugi::metadata {

// The control loop's side of Service. It connects the log, the session and the primary's duties to
// the other coordinators, and publishes the state to the SQL loops.
class Replica {
 public:
  // `on_published` runs after each change of shared_state.publication.
  Replica(EventLoop& loop, EventLoop& probe_loop, const NodeConfig& config, FileSystem& file_system,
          SharedState& shared_state, AdminPassword admin_password, Callback on_published);

  Status Start(const rpc::Credentials& credentials);
  void Shutdown(Callback done);

  // `on_result` runs after the state that includes the command has been published.
  void Submit(Command command, SessionKeeper::ResultHandler on_result);
  // Call it when a SQL loop has changed its SharedState::LoopState.
  void ReportApplied(bool is_forced = false);
  void WaiveCoordinator(NodeId node_id);
  void WithdrawWaiver(NodeId node_id);
  rpc::ChannelServer& channel_server() { return *server_; }

 private:
  Status Listen(const rpc::Credentials& credentials);
  void AcceptInitializer(std::unique_ptr<rpc::Channel> channel);
  void Tick(bool is_heartbeat_due);
  void ContinueShutdown();
  void HandleMessage(const std::string& from, CoordinatorMessage& message);
  void HandleConnected(const std::string& peer_name);
  void AppendForwardedCommands(const std::string& from, CommandBatch& batch);
  // Returns 0 if the state has no such coordinator.
  NodeId FindCoordinatorId(const std::string& name) const;
  void IndexCoordinators();
  void AcceptWorker(std::unique_ptr<rpc::Channel> channel);
  // Whether this is a sole coordinator whose recovery has heard from no worker.
  bool AwaitsOnlyWorkers() const;
  bool AreMostWorkersSilent() const;
  bool IsCutOffFromWorkers() const;
  // Those that the primary requests, or all that are up while this voter is cut off from it.
  std::vector<NodeId> ListProbedWorkers() const;
  // Whether most workers that are up have just answered a probe, and one of each shard.
  bool ReachesWorkers() const;
  bool IsBecomingPrimary() const;
  // Whether this is the primary, and no node has shown that the voters' disks are current.
  bool MayHaveOldDisks() const;
  // Also delivers to this coordinator.
  void SendTo(const std::string& to, CoordinatorMessage message);

  void OnProgress(const Changes& changes, bool was_restored);
  // Keeps what a new primary needs current, so that its first failover waits for no scan.
  void UpdateStandbyState(const Snapshot& previous, const Changes& changes,
                          std::span<const ShardChange> shard_changes, bool was_restored);
  void BuildShardIndex();
  void UpdatePrimary(const Changes& changes, std::span<const ShardChange> shard_changes);
  void Publish();
  std::string DescribeUnavailability() const;

  EventLoop& loop_;
  EventLoop& probe_loop_;
  const NodeConfig& config_;
  FileSystem& file_system_;
  SharedState& shared_state_;
  AdminPassword admin_password_;
  Callback on_published_;
  PrimaryMetrics primary_metrics_;
  Metric& term_metric_;
  Metric& applied_index_metric_;
  Metric& is_recovering_metric_;
  Metric& is_write_failing_metric_;
  int64_t ready_at_us_;  // When it last served, or started.
  int64_t reached_workers_at_us_ = 0;

  std::unique_ptr<RaftMember> member_;
  ReplicatedLog* log_ = nullptr;  // Owned by member_.
  std::unique_ptr<SessionKeeper> session_;
  std::unique_ptr<CoordinatorHealth> health_;
  FeedHistory feed_history_;
  std::optional<ShardIndex> shard_index_;  // Of `snapshot_`, on a voter that is not the primary.
  std::unique_ptr<Primary> primary_;
  StandbyDirectory standby_workers_{loop_,
                                    [this](auto channel) { AcceptWorker(std::move(channel)); }};
  std::unique_ptr<rpc::ChannelServer> server_;
  // Workers that followed this coordinator's announcement, and wait for the end of its election.
  std::deque<std::unique_ptr<rpc::Channel>> waiting_workers_;
  std::list<std::unique_ptr<rpc::Channel>> initializers_;

  std::pair<consensus::Term, std::string> known_leader_;
  SnapshotPtr snapshot_;
  int64_t commit_time_offset_us_ = 0;  // The highest recent one of any SQL loop.
  int64_t commit_time_offset_expiry_us_ = 0;
  bool has_seen_live_session_ = false;
  bool are_observations_changed_ = false;
  AppliedReport sent_report_;
  AppliedReport cluster_report_;
  std::vector<Callback> finished_commands_;  // Run after the next publication.
  SessionClocks session_clocks_;

  std::map<std::string, NodeId> coordinator_ids_;
  // Learners' renewals share one entry per tick. An entry for each, sent to every learner, would
  // take a number of messages that is quadratic in the number of coordinators.
  std::vector<Command> batched_renewals_;

  Callback on_shutdown_;
  int64_t shutdown_deadline_us_ = 0;
};

}  // namespace kintsugi::metadata
