#pragma once

#include <memory>

#include "backup/shard_restorer.h"
#include "io/file_system.h"
#include "io/slice_queue.h"
#include "metadata/standby_voter.h"
#include "repair/copy_service.h"
#include "replication/empty_shard_cache.h"
#include "replication/snapshot_registry.h"
#include "worker/checkpoint_scheduler.h"
#include "worker/checksum_backfill.h"
#include "worker/cluster_metadata.h"
#include "worker/control_client.h"
#include "worker/data_service.h"
#include "worker/load_monitor.h"
#include "worker/migration_reservations.h"
#include "worker/offload_policy.h"
#include "worker/peer_network.h"
#include "worker/placement_table.h"
#include "worker/scheduler.h"
#include "worker/scrubber.h"
#include "worker/shard_client.h"
#include "worker/stall_supervisor.h"
#include "worker/worker_health.h"

namespace kintsugi::worker {

// Connects the parts of a running worker to each other, and applies the primary's updates to them.
class WorkerNode : public replication::Host {
 public:
  WorkerNode(const NodeConfig& config, EventLoop& loop, EventLoop& copy_loop, EventLoop& probe_loop,
             FileSystem& file_system, rpc::Credentials credentials,
             std::shared_ptr<storage::ShardDirectory> directory,
             Function<void(Status)> fatal_handler);
  ~WorkerNode() override;

  Status Start();
  void Shutdown(Callback done);

  EventLoop& loop() override { return loop_; }
  const NodeConfig& config() const override { return config_; }
  storage::StatementLog& log() override { return *log_; }
  const replication::ClusterView& cluster() const override { return cluster_; }
  replication::PeerTransport& peers() override { return peers_; }
  replication::ClientTransport& clients() override { return clients_; }
  replication::EmptyShardCache& empty_shards() override { return empty_shards_; }
  replication::SnapshotRegistry& snapshots() override { return snapshots_; }
  rpc::FencingTokens& fencing_tokens() override { return fencing_tokens_; }
  ResourceScheduler& resources() override { return resources_; }
  int64_t GetRunningTimeUs() const override { return scheduler_.running_time_us(); }
  int64_t GetPeakSyncWaitUs() const override {
    return std::max(placements_.GetPeakSyncWaitUs(), health_.GetBulkSyncWaitUs());
  }
  void SchedulePoll(ShardId shard_id) override { placements_.SchedulePoll(shard_id); }
  void SchedulePollAfterSync(ShardId shard_id) override {
    placements_.SchedulePollAfterSync(shard_id);
  }
  void StoreDurablePosition(ShardId shard_id) override {
    control_.RequestStoredPosition();
    placements_.SchedulePollAfterStoredPosition(shard_id);
  }
  void NoteCommit(ShardId shard_id) override {
    placements_.NoteResize(shard_id);
    checkpoints_.NoteCommit(shard_id);
  }
  void NoteFileOpened(ShardId shard_id) override { placements_.NoteFileOpened(shard_id); }
  size_t GetMinBatchSize() const override { return offload_policy_.GetMinBatchSize(); }
  bool AdmitDeferredMigration() override;
  void Propose(rpc::ShardProposal proposal) override { control_.Propose(std::move(proposal)); }
  void SendShardRequest(rpc::Request request, Function<void(const rpc::Response&)> done) override {
    shard_client_.Send(std::move(request), std::move(done));
  }

 private:
  Status OpenLog();
  void Flush();
  void ApplyUpdate(const rpc::PrimaryMessage& update);
  void FinishResumption();
  void ApplyNodeState(const rpc::NodeState& node);
  void SendHeartbeat();
  void WaitForHandover(int64_t deadline_us);
  // Returns whether ShardStore::RewindForExports() has finished for all placements.
  bool RewindForExports();
  std::unique_ptr<repair::Source> CreateSource(shard::Placement& placement,
                                               repair::OutdatedPlacements& outdated_placements);
  void Fail(const Status& status);

  const NodeConfig& config_;
  EventLoop& loop_;
  FileSystem& file_system_;
  const rpc::Credentials credentials_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  Function<void(Status)> fatal_handler_;
  bool has_started_ = false;
  bool has_failed_ = false;
  bool is_confirming_shards_ = false;  // See PrimaryMessage.
  int64_t next_migration_time_us_ = 0;
  OffloadPolicy offload_policy_{config_.loop_utilization_percent};

  Metric& placement_count_;
  Metric& snapshot_count_;
  Metric& snapshot_retained_bytes_;
  Metric& log_size_bytes_;
  Metric& free_disk_bytes_;

  ResourceBudget budget_{config_.repair_yields_to_traffic};
  SliceQueue resources_{loop_, budget_};
  LoadMonitor load_monitor_{loop_, file_system_, config_.data_directory, budget_};
  std::unique_ptr<storage::StatementLog> log_;
  replication::SnapshotRegistry snapshots_{static_cast<uint64_t>(config_.snapshot_retention_bytes)};
  ClusterMetadata cluster_{loop_, snapshots_, [this] { placements_.Tick(); }};
  replication::EmptyShardCache empty_shards_{loop_, cluster_, directory_};
  rpc::FencingTokens fencing_tokens_;
  Scheduler scheduler_;
  repair::CopyService copies_;
  PlacementTable placements_;
  MigrationReservations reservations_{directory_->pool()->disk_budget(), placements_};
  CheckpointScheduler checkpoints_;
  PeerNetwork peers_;
  DataService clients_;
  ControlClient control_;
  ShardClient shard_client_;
  WorkerHealth health_;
  StallSupervisor stalls_{*this, placements_};
  Scrubber scrubber_;
  ChecksumBackfill checksum_backfill_;
  backup::ShardArchiver archiver_{*this, file_system_,
                                  [this](ShardId id) { return placements_.Find(id); }};
  backup::ShardRestorer restorer_{*this, file_system_, directory_,
                                  [this](ShardId id) { return placements_.Find(id); }};
  metadata::StandbyVoter standby_voter_;
  rpc::ChannelServer server_;

  Timer heartbeat_timer_;
  Timer resumption_timer_{loop_};
  Timer shutdown_timer_;
  Callback shutdown_done_;
};

}  // namespace kintsugi::worker
