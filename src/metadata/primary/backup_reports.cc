#include "metadata/primary/backup_reports.h"

namespace kintsugi::metadata {

void HandleBackupReports(PrimaryContext& context, NodeId node_id, const rpc::WorkerMessage& message,
                         ObservationUpdate& observations) {
  const State& state = context.state();
  for (const rpc::RestoredShard& restored : message.restored_shards()) {
    const Shard* shard = state.FindShard(restored.shard_id());
    if (shard == nullptr || !shard->is_restoring || shard->leader.node_id != node_id) continue;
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
  if (known == nullptr || known->SerializeAsString() != report.SerializeAsString()) {
    *observations.add_backups() = std::move(report);
  }
}

}  // namespace kintsugi::metadata
