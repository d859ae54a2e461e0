#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "metadata/admin_password.h"
#include "metadata/primary/balancer.h"
#include "metadata/primary/context.h"
#include "metadata/primary/progress_tracker.h"
#include "metadata/primary/repair_planner.h"
#include "metadata/primary/repair_scheduler.h"
#include "metadata/primary/shard_confirmer.h"
#include "metadata/primary/worker_clocks.h"
#include "metadata/primary/worker_directory.h"
#include "metadata/primary/zone_publisher.h"

namespace kintsugi::metadata {

// When this coordinator applied each session's last renewal. Followers keep this too, so a new
// primary need not wait a whole lease for its dead predecessor's locks.
struct SessionClock {
  LogIndex renewal_index = 0;
  int64_t applied_at_us = 0;
};
using SessionClocks = std::map<SessionId, SessionClock>;
void UpdateSessionClocks(const Snapshot& snapshot, int64_t now_us, SessionClocks& clocks);

// The duties of the Raft leader, for one term. It exists only after the leader has applied an entry
// of that term.
class Primary {
 public:
  Primary(EventLoop& loop, const NodeConfig& config, ReplicatedLog& log, PrimaryMetrics& metrics,
          const SessionClocks& session_clocks, health::Arbiter& arbiter,
          const FeedHistory& feed_history, PrimaryContext::Sender send);
  ~Primary();

  // `snapshot` is a copy of the log's state, here and in OnApplied. `index` describes it.
  void Start(SnapshotPtr snapshot, ShardIndex index, AdminPassword& admin_password);
  void OnApplied(SnapshotPtr snapshot, const Changes& changes,
                 std::span<const ShardChange> shard_changes);
  void Tick();
  // Call it after each update of the arbiter.
  void UpdateSuspicions();
  // The last call, when the term has ended.
  void Resign() { workers_.RedirectWorkers(); }
  // Sends all coordinators what bypasses the log.
  void BroadcastState();
  void SendAllObservations(NodeId to);

  void AcceptWorker(std::unique_ptr<rpc::Channel> channel);
  void HandleAppliedReport(NodeId from, const AppliedReport& report);
  void HandleRedirect(const std::string& worker_name);
  // A session must not expire despite a logged renewal, so a stalled holder's are not logged.
  bool AcceptsRenewals(NodeId coordinator_id) const {
    return !progress_.IsCoordinatorStalled(coordinator_id);
  }

  // A coordinator must not serve before the workers could show that the state is outdated, nor
  // without time zone rules.
  bool MayOpenSessions() {
    return context_.state().time_zones->has_current() && workers_.registrar().HasCheckedHistory();
  }
  WorkerRegistrar& registrar() { return workers_.registrar(); }
  consensus::Term term() const { return term_; }

 private:
  void HandleWorkerMessage(NodeId node_id, const rpc::WorkerMessage& message);
  void UpdateClusterReport(bool is_forced);
  void SendToCoordinators(const CoordinatorMessage& message);
  void ExpireSessions();
  void SuperviseProgress();
  void HandleRecovery(const std::vector<NodeId>& worker_ids);
  void PlacePlainShard();
  void LogPlacementEvents(const Changes& changes);
  void UpdateGauges();
  // Whether work that no request waits for must leave the loop to a large failover.
  bool IsYieldingToFailover() const;

  const consensus::Term term_;
  const SessionClocks& session_clocks_;
  PrimaryContext context_;
  SuspicionTracker suspicions_;
  ProgressTracker progress_{context_};
  WorkerDirectory workers_;
  ShardConfirmer confirmer_{context_};
  ZonePublisher zone_publisher_{context_};
  // These three start once the takeover has abandoned the cutovers of earlier terms.
  std::optional<RepairPlanner> planner_;
  std::optional<RepairScheduler> scheduler_;
  std::optional<Balancer> balancer_;
  PrimaryContext::Ticket takeover_ticket_ = 0;

  SnapshotPtr snapshot_;
  std::map<NodeId, AppliedReport> applied_reports_;
  AppliedReport cluster_report_;
  ObservationUpdate new_observations_;
  WorkerClocks worker_clocks_;
  std::map<SessionId, LogIndex> expiring_sessions_;  // With the renewal that was outlived.
  int64_t first_worker_at_us_ = 0;
  int64_t next_transfer_time_us_ = 0;
  int64_t planned_at_us_ = context_.started_at_us;
  PrimaryContext::Ticket plain_shard_ticket_ = 0;
  bool are_gauges_stale_ = true;
  int64_t next_gauge_time_us_ = 0;
};

}  // namespace kintsugi::metadata
