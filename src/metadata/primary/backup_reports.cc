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

}  // namespace

void HandleCoordinatorCommitTime(const PrimaryContext& context, NodeId node_id,
                                 int64_t commit_time_us, ObservationUpdate& observations) {
  const rpc::BackupReport* known = context.state().observations.backups.Find(node_id);
  const int64_t lead_us = MeasureClockLeadUs(context, commit_time_us);
  if (node_id == 0 || lead_us == (known != nullptr ? known->clock_lead_us() : 0)) return;
  rpc::BackupReport& report = *observations.add_backups();
  report.set_node_id(node_id);
  report.set_clock_lead_us(lead_us);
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
    context.Propose(std::move(command));
  }
  const rpc::BackupReport* known = state.observations.backups.Find(node_id);
  rpc::BackupReport report = message.backup_report();
  if (!message.has_backup_report() || (known == nullptr && report.ByteSizeLong() == 0)) return;
  report.set_node_id(node_id);
  report.set_clock_lead_us(MeasureClockLeadUs(context, report.commit_time_us()));
  report.clear_commit_time_us();
  report.set_clock_lag_us(RoundClockDifferenceUs(report.clock_lag_us()));
  if (known == nullptr || known->SerializeAsString() != report.SerializeAsString()) {
    *observations.add_backups() = std::move(report);
  }
}

void RedirectRestores(PrimaryContext& context) {
  const State& state = context.state();
  if (state.restore_order.directory().empty()) return;
  size_t target_index = 0;
  state.nodes.Visit([&](const Node& node) {
    if (node.role != NodeRole::kWorker || node.is_up ||
        context.GetTimeUs() - context.GetHeardTimeUs(node.id) < kRestoreRedirectionDelayUs) {
      return;
    }
    for (const ShardId shard_id : context.index.GetShardIds(node.id)) {
      const Shard& shard = *state.FindShard(shard_id);
      if (!shard.IsRestoring() || shard.leader().node_id != node.id) continue;
      const PlacementPolicy& policy = context.GetPolicy();
      for (size_t count = 0; count < policy.worker_ids().size(); ++count) {
        const NodeId target_id = policy.worker_ids()[target_index++ % policy.worker_ids().size()];
        if (!policy.CanReceive(state, target_id, state.GetShardSize(shard_id))) continue;
        Command command;
        command.mutable_shard_restore()->set_is_redirection(true);
        command.mutable_shard_restore()->set_keeps_witness(true);
        LossAcceptance& target = *command.mutable_shard_restore()->mutable_target();
        target.set_shard_id(shard_id);
        target.set_expected_epoch(shard.epoch);
        target.set_node_id(target_id);
        context.Propose(std::move(command));
        break;
      }
    }
  });
}

}  // namespace kintsugi::metadata
