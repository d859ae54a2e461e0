#include "metadata/primary/backup_reports.h"

namespace kintsugi::metadata {
namespace {

// A worker that restarts sooner keeps its orders.
constexpr int64_t kRestoreRedirectionDelayUs = 10 * kMicrosecondsPerSecond;
// A smaller difference is within the delay of a report. Rounding to it also keeps reports from
// changing.
constexpr int64_t kClockResolutionUs = 100 * kMicrosecondsPerMillisecond;

int64_t RoundClockDifferenceUs(int64_t difference_us) {
  const int64_t step_count = difference_us / kClockResolutionUs;
  return step_count > 0 ? (step_count + 1) * kClockResolutionUs : 0;
}

int64_t MeasureClockLeadUs(const PrimaryContext& context, int64_t commit_time_us) {
  return RoundClockDifferenceUs(commit_time_us - context.loop.GetWallTimeUs());
}

void AddChangedReport(const State& state, rpc::BackupReport report,
                      ObservationUpdate& observations) {
  rpc::BackupReport empty_report;
  empty_report.set_node_id(report.node_id());
  const rpc::BackupReport* known = state.observations.backups.Find(report.node_id());
  if ((known != nullptr ? *known : empty_report).SerializeAsString() !=
      report.SerializeAsString()) {
    *observations.add_backups() = std::move(report);
  }
}

bool ShouldRedirect(const PrimaryContext& context, const Shard& shard) {
  if (!context.state().NeedsRestore(shard)) return false;
  const Node& node = *context.state().FindNode(shard.leader().node_id);
  if (node.is_up) return !shard.IsRestoring();
  return context.GetTimeUs() - context.GetHeardTimeUs(node.id) >= kRestoreRedirectionDelayUs;
}

}  // namespace

void HandleCoordinatorReport(const PrimaryContext& context, NodeId node_id,
                             const AppliedReport& applied, ObservationUpdate& observations) {
  if (node_id == 0) return;
  rpc::BackupReport report = applied.backup_report();
  report.set_node_id(node_id);
  report.set_clock_lead_us(MeasureClockLeadUs(context, applied.commit_time_us()));
  AddChangedReport(context.state(), std::move(report), observations);
}

void HandleBackupReports(PrimaryContext& context, NodeId node_id, const rpc::WorkerMessage& message,
                         ObservationUpdate& observations) {
  const State& state = context.state();
  for (const rpc::RestoredShard& restored : message.restored_shards()) {
    const Shard* shard = state.FindShard(restored.shard_id());
    if (shard == nullptr || !shard->IsRestoring() || shard->leader().node_id != node_id) continue;
    Command command;
    LossAcceptance& acceptance = *command.mutable_loss_acceptance();
    acceptance.set_shard_id(restored.shard_id());
    acceptance.set_expected_epoch(restored.epoch());
    acceptance.set_node_id(node_id);
    acceptance.set_is_rebuildable(state.restore_order.has_cut());
    context.Propose(std::move(command));
  }
  if (!message.written_shard_ids().empty()) {
    Command command;
    *command.mutable_restore_completion()->mutable_shard_ids() = message.written_shard_ids();
    context.Propose(std::move(command));
  }
  const rpc::BackupReport* known = state.observations.backups.Find(node_id);
  rpc::BackupReport report = message.backup_report();
  if (!message.has_backup_report() || (known == nullptr && report.ByteSizeLong() == 0)) return;
  report.set_node_id(node_id);
  report.set_clock_lead_us(MeasureClockLeadUs(context, report.commit_time_us()));
  report.clear_commit_time_us();
  report.set_clock_lag_us(RoundClockDifferenceUs(report.clock_lag_us()));
  AddChangedReport(state, std::move(report), observations);
}

void RedirectRestores(PrimaryContext& context) {
  const State& state = context.state();
  if (state.restore_order.directory().empty()) return;
  std::vector<Command> commands;
  size_t target_index = 0;
  bool has_rebuildable_shard = false;
  bool is_restoring = false;
  state.shards.Visit([&](const Shard& shard) {
    has_rebuildable_shard |= shard.is_rebuildable;
    is_restoring |= state.NeedsRestore(shard);
    if (!ShouldRedirect(context, shard)) return;
    const PlacementPolicy& policy = context.GetPolicy();
    for (size_t count = 0; count < policy.worker_ids().size(); ++count) {
      const NodeId target_id = policy.worker_ids()[target_index++ % policy.worker_ids().size()];
      if (!policy.CanReceive(state, target_id, state.GetShardSize(shard.id))) continue;
      ShardRestore& restore = *commands.emplace_back().mutable_shard_restore();
      restore.set_is_redirection(true);
      restore.set_keeps_witness(true);
      restore.set_requires_rebuildable(!shard.IsRestoring());
      restore.mutable_target()->set_shard_id(shard.id);
      restore.mutable_target()->set_expected_epoch(shard.epoch);
      restore.mutable_target()->set_node_id(target_id);
      break;
    }
  });
  if (has_rebuildable_shard && !is_restoring) commands.emplace_back().mutable_restore_completion();
  for (Command& command : commands) context.Propose(std::move(command));
}

}  // namespace kintsugi::metadata
