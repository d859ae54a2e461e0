#include "worker/worker_node.h"

#include "common/log.h"
#include "common/probe.h"
#include "worker/disk_identity.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kHeartbeatIntervalUs = 450 * kMicrosecondsPerMillisecond;
constexpr int64_t kDeferredMigrationIntervalUs = 200 * kMicrosecondsPerMillisecond;
constexpr int64_t kHandoverCheckIntervalUs = 10 * kMicrosecondsPerMillisecond;
// Keeps work that is not urgent out of a new primary's first failovers.
constexpr int64_t kResumptionDelayUs = 500 * kMicrosecondsPerMillisecond;
// A write and a flush.
constexpr DiskCost kLogSyncCost = {2, 4096};

}  // namespace

WorkerNode::WorkerNode(const NodeConfig& config, EventLoop& loop, EventLoop& copy_loop,
                       EventLoop& probe_loop, FileSystem& file_system, rpc::Credentials credentials,
                       std::shared_ptr<storage::ShardDirectory> directory,
                       Function<void(Status)> fatal_handler)
    : config_(config),
      loop_(loop),
      file_system_(file_system),
      credentials_(std::move(credentials)),
      directory_(std::move(directory)),
      fatal_handler_(std::move(fatal_handler)),
      placement_count_(
          loop.metrics().AddGauge("kintsugi_worker_placements", "Placements on this worker.")),
      snapshot_count_(loop.metrics().AddGauge("kintsugi_worker_snapshots",
                                              "Snapshots that are open on this worker.")),
      snapshot_retained_bytes_(loop.metrics().AddGauge(
          "kintsugi_worker_snapshot_retained_bytes",
          "The most that one snapshot retains, of snapshot_retention_bytes.")),
      log_size_bytes_(
          loop.metrics().AddGauge("kintsugi_worker_log_bytes", "Size of the statement log.")),
      free_disk_bytes_(loop.metrics().AddGauge("kintsugi_worker_free_disk_bytes",
                                               "Free space in the data directory.")),
      scheduler_(loop, {.on_flush = [this] { Flush(); },
                        .on_tick =
                            [this] {
                              scheduler_.AdaptTickInterval(placements_.GetPeakSyncWaitUs());
                              offload_policy_.RecordUtilization(loop_.MeasureUtilization());
                              const bool peers_wait = peers_.Tick(health_.GetPeerTimeoutUs());
                              return placements_.Tick() || peers_wait;
                            }}),
      copies_(*this, copy_loop, budget_, credentials_, directory_,
              [this](ShardId shard_id) { return placements_.Find(shard_id); }),
      placements_(*this, scheduler_, directory_,
                  {.create_source = std::bind_front(&WorkerNode::CreateSource, this),
                   .on_repair_report =
                       [this](const rpc::RepairReport& report) {
                         *control_.GetMessage().add_repair_reports() = report;
                       },
                   .needs_log =
                       [this](ShardId shard_id) {
                         return archiver_.NeedsLog(shard_id, free_disk_bytes_.value());
                       },
                   .on_import =
                       [this](ShardId child_id, Lsn parent_lsn) {
                         return archiver_.NoteImport(child_id, parent_lsn);
                       }}),
      checkpoints_(
          *this, budget_, directory_,
          [this](ShardId shard_id) {
            shard::Placement* placement = placements_.Find(shard_id);
            return placement == nullptr ? nullptr : &placement->store();
          },
          [this] { return clients_.GetRequestCount(); }),
      peers_(*this, scheduler_, credentials_, cluster_, placements_,
             directory_->pool()->disk_budget()),
      clients_(*this, scheduler_, placements_, peers_, load_monitor_),
      control_(*this, scheduler_, credentials_,
               {.on_update = [this](const auto& update) { ApplyUpdate(update); },
                .on_refusal = [this](const Status& status) { Fail(status); },
                .on_voter_awaited = [this] { standby_voter_.RequestMember(); }}),
      shard_client_(*this, credentials_, control_),
      health_(*this, probe_loop, peers_, placements_),
      scrubber_(*this, file_system, placements_),
      checksum_backfill_(*this, directory_, placements_),
      standby_voter_(copy_loop, config, file_system, credentials_),
      server_(loop, credentials_),
      heartbeat_timer_(loop),
      shutdown_timer_(loop) {}

// Placements use the members that are declared after their table.
WorkerNode::~WorkerNode() { placements_.Clear(); }

Status WorkerNode::Start() {
  RETURN_IF_ERROR(OpenLog());
  server_.SetHandler(rpc::Service::kData,
                     [this](auto channel) { clients_.Accept(std::move(channel)); });
  server_.SetHandler(rpc::Service::kPeer,
                     [this](auto channel) { peers_.Accept(std::move(channel)); });
  server_.SetHandler(
      rpc::Service::kCopy, [this](auto channel) { copies_.Accept(std::move(channel)); },
      &copies_.copy_loop());
  server_.SetHandler(
      rpc::Service::kRaft, [this](auto channel) { standby_voter_.Accept(std::move(channel)); },
      &copies_.copy_loop());
  RETURN_IF_ERROR(AttributeToSetting("listen_address", server_.Listen(config_.listen_address)));
  standby_voter_.Start();
  health_.Start();
  control_.Connect();
  SendHeartbeat();
  return {};
}

void WorkerNode::Shutdown(Callback done) {
  shutdown_done_ = std::move(done);
  control_.StartStopping();
  placements_.VisitAll([](shard::Placement& placement) {
    placement.StartStopping();
    return true;
  });
  SendHeartbeat();
  WaitForHandover(loop_.GetMonotonicTimeUs() +
                  config_.shutdown_timeout_ms * kMicrosecondsPerMillisecond);
}

bool WorkerNode::AdmitDeferredMigration() {
  if (GetRunningTimeUs() < next_migration_time_us_) return false;
  next_migration_time_us_ = GetRunningTimeUs() + kDeferredMigrationIntervalUs;
  return true;
}

Status WorkerNode::OpenLog() {
  storage::StatementLog::Options options;
  options.directory = config_.data_directory + "/log";
  options.retention_bytes = config_.log_retention_bytes;
  options.segment_bytes =
      std::clamp<uint64_t>(options.retention_bytes / 4, 16 << 10, options.segment_bytes);
  options.on_durable = [this](storage::SyncSequence sequence) {
    control_.HandleSync(sequence);
    const int64_t wait_us = placements_.HandleSync(sequence);
    if (wait_us != 0) resources_.RecordForegroundIo(kLogSyncCost, wait_us);
  };
  options.on_failure = [this](const Status& status) { Fail(status); };
  ASSIGN_OR_RETURN(log_, storage::StatementLog::Open(&loop_, &file_system_, std::move(options)));
  if (const Status damage = log_->GetRecoveryDamage(); !damage.ok()) {
    LOG_ERROR("the statement log was damaged, so this worker's placements will be repaired",
              "reason", damage.ToString());
  }
  return {};
}

void WorkerNode::Flush() {
  if (has_failed_) return;
  scheduler_.AlignNextTick(load_monitor_.next_sample_time_us());
  placements_.RunPolls();
  health_.NoteActivity();  // It must see what the polls have appended, before that is synced.
  peers_.Flush();
  clients_.Flush();
  control_.Flush();
  load_monitor_.NoteActivity(log_->GetLastSequence() + clients_.GetRequestCount());
}

void WorkerNode::ApplyUpdate(const rpc::PrimaryMessage& update) {
  if (update.is_complete() && cluster_.own_incarnation == 0 && !has_failed_) {
    const Status status = ClaimDataDirectory(file_system_, config_, update.cluster_id());
    if (!status.ok()) return Fail(status);
    KINTSUGI_PROBE("worker.registered");
    log_->SetIncarnation(update.incarnation());
    credentials_.cluster->set_id(update.cluster_id());
  }
  if (update.is_complete() && credentials_.cluster->IsForeign(update.cluster_id())) {
    Fail(MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "the primary belongs to cluster {:016x}, expected {:016x}", update.cluster_id(),
                   credentials_.cluster->id()));
  }
  if (has_failed_) return;

  const uint64_t previous_reference_version = cluster_.reference_version;
  cluster_.ApplyUpdate(update);
  if (update.has_only_references()) {
    placements_.Tick();
    return;
  }
  archiver_.HandleUpdate(update);
  placements_.HandleStoredPosition(cluster_.stored_position);
  copies_.SetRateLimit(update.repair_bytes_per_second());
  for (const rpc::NodeState& node : update.nodes()) ApplyNodeState(node);
  std::set<ShardId> shard_ids;
  for (const rpc::ShardConfig& config : update.shards()) {
    control_.DropObsoleteProposal(config.shard_id(), config.epoch());
    shard::Placement& placement = placements_.Configure(config);
    restorer_.HandleConfig(config);
    // The primary lets a removed placement rejoin as soon as it hears from this worker.
    if (!placement.is_active() && config.members().placements_size() < config.placement_count() &&
        !config.has_repair()) {
      control_.GetMessage();
    }
    if (shutdown_done_) placement.StartStopping();
    if (update.is_complete()) shard_ids.insert(config.shard_id());
  }
  for (const ShardId shard_id : update.removed_shard_ids()) {
    control_.DropObsoleteProposal(shard_id, 0);
    const shard::Placement* placement = placements_.Find(shard_id);
    if (placement == nullptr) continue;
    const rpc::ShardConfig& config = placement->config();
    const bool is_dropped =
        std::ranges::count(update.dropped_colocation_ids(), config.colocation_id()) != 0;
    placements_.Remove(shard_id, !is_dropped && config.split_parent_shard_id() == 0);
  }
  peers_.DispatchEarlyAppends();
  reservations_.ApplyUpdate(update);
  health_.ApplyUpdate(update);
  if (update.has_health()) stalls_.Configure(update.health());
  for (const rpc::ShardRoute& route : update.routes()) shard_client_.HandleRoute(route);
  // Requests may be waiting for these versions.
  if (cluster_.reference_version != previous_reference_version ||
      !update.schema_changes().empty()) {
    placements_.Tick();
  }
  if (update.is_complete()) placements_.UnlistAllExcept(shard_ids);
  if (update.metadata_index() != 0) is_confirming_shards_ = update.is_confirming_shards();
  if (!is_confirming_shards_) placements_.RemoveUnlisted();
  if (update.is_resumed()) {
    resumption_timer_.Start(kResumptionDelayUs, [this] { FinishResumption(); });
    return SendHeartbeat();
  }
  if (!update.is_complete()) return;
  control_.DropProposalsExcept(shard_ids);
  peers_.RenewLinks();
  SendHeartbeat();
}

void WorkerNode::FinishResumption() {
  peers_.RenewLinks();
  // The last reports to the previous primary may be lost.
  placements_.VisitAll([this](shard::Placement& placement) {
    placements_.NoteResize(placement.store().shard_id());
    return false;
  });
}

void WorkerNode::ApplyNodeState(const rpc::NodeState& node) {
  const rpc::NodeState previous = cluster_.ReplaceNode(node);
  if (node.node_id() == cluster_.own_node_id) {
    if (node.is_up() && !previous.is_up()) peers_.RenewLinks();
    return;
  }
  if (previous.incarnation() != 0 && previous.incarnation() != node.incarnation()) {
    peers_.HandleRestart(node.node_id());
  }
  if (!node.is_up()) peers_.HandleDownNode(node.node_id());
}

void WorkerNode::SendHeartbeat() {
  heartbeat_timer_.Start(kHeartbeatIntervalUs, [this] { SendHeartbeat(); });
  scheduler_.AdvanceClock();
  placements_.ScheduleDeferredPolls();
  stalls_.Poll(control_.is_synchronized());
  // An operator restarts the next voter once this one is ready, so it must count toward a quorum.
  has_started_ |= control_.is_synchronized() && !standby_voter_.is_recovering();
  loop_.metrics().set_ready(has_started_ && control_.is_synchronized() && !has_failed_ &&
                            !stalls_.is_disk_stalled() && !stalls_.IsUnreachable());
  storage::DiskBudget& disk_budget = directory_->pool()->disk_budget();
  disk_budget.Refresh();
  snapshots_.Poll(GetRunningTimeUs(), log_->GetSizeBytes(), disk_budget.GetRetentionLimitBytes());
  snapshot_count_.Set(static_cast<int64_t>(snapshots_.size()));
  snapshot_retained_bytes_.Set(static_cast<int64_t>(snapshots_.GetMaxRetainedBytes()));
  if (cluster_.own_incarnation != 0) checkpoints_.Poll();
  placement_count_.Set(static_cast<int64_t>(placements_.size()));
  log_size_bytes_.Set(static_cast<int64_t>(log_->GetSizeBytes()));
  free_disk_bytes_.Set(disk_budget.GetFreeBytes());
  peers_.RefreshDiskSpace(config_.min_free_disk_bytes);
  if (!control_.is_synchronized()) return;

  for (const NodeId node_id : cluster_.down_node_ids()) peers_.HandleDownNode(node_id);
  control_.RepeatProposals();
  rpc::WorkerMessage& message = control_.GetMessage();
  message.set_free_disk_bytes(std::max<int64_t>(free_disk_bytes_.value(), 1));  // 0 is no report.
  message.set_wall_time_us(loop_.GetWallTimeUs());
  reservations_.FillMessage(message);
  if (is_confirming_shards_) placements_.FillInventory(*message.mutable_inventory());
  placements_.AddRepairReports(message);
  placements_.AddShardSizes(message);
  message.mutable_load()->set_loop_delay_us(load_monitor_.TakeMeanDelayUs());
  placements_.AddRequestRates(*message.mutable_load());
  archiver_.FillReport(*message.mutable_backup_report());
  restorer_.FillMessage(message);
  placements_.AddFaults(*message.mutable_faults());
  message.mutable_faults()->set_is_disk_stalled(stalls_.is_disk_stalled());
}

void WorkerNode::WaitForHandover(int64_t deadline_us) {
  bool can_hand_over = false;
  placements_.VisitAll([&](shard::Placement& placement) {
    can_hand_over |= placement.leader() != nullptr && placement.members().HasFollower();
    return false;
  });
  const bool is_done = (!can_hand_over && !archiver_.IsHandingOver() && RewindForExports()) ||
                       !control_.is_synchronized() || loop_.GetMonotonicTimeUs() >= deadline_us;
  shutdown_timer_.Start(kHandoverCheckIntervalUs, [this, is_done, deadline_us] {
    is_done ? shutdown_done_() : WaitForHandover(deadline_us);
  });
}

bool WorkerNode::RewindForExports() {
  bool is_finished = true;
  placements_.VisitAll([&](shard::Placement& placement) {
    if (placement.leader() == nullptr) is_finished &= placement.store().RewindForExports();
    return false;
  });
  return is_finished;
}

std::unique_ptr<repair::Source> WorkerNode::CreateSource(
    shard::Placement& placement, repair::OutdatedPlacements& outdated_placements) {
  const rpc::NodeState* target = cluster_.FindNode(placement.config().repair().target_node_id());
  KINTSUGI_CHECK(target != nullptr);
  return std::make_unique<repair::Source>(*this, placement, copies_, *target, outdated_placements);
}

void WorkerNode::Fail(const Status& status) {
  if (!std::exchange(has_failed_, true)) fatal_handler_(status);
}

}  // namespace kintsugi::worker
