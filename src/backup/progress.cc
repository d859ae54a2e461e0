#include "backup/progress.h"

#include <algorithm>
#include <vector>

namespace kintsugi::backup {
namespace {

struct Leaderships {
  uint64_t digest = 0;
  uint64_t shard_count = 0;
  uint64_t restoring_count = 0;
};

// The result is indexed by node id.
std::vector<Leaderships> CountLeaderships(const metadata::Snapshot& snapshot) {
  std::vector<Leaderships> workers;
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    if (shard.leader().node_id >= workers.size()) workers.resize(shard.leader().node_id + 1);
    Leaderships& worker = workers[shard.leader().node_id];
    worker.digest += HashLeadership(shard.id, shard.leader_epoch);
    ++worker.shard_count;
    if (snapshot.NeedsRestore(shard)) ++worker.restoring_count;
  });
  return workers;
}

}  // namespace

// The error of an earlier backup may concern another directory.
std::string_view GetBackupError(const metadata::Snapshot& snapshot, NodeId node_id) {
  const rpc::BackupReport* report = snapshot.observations.backups.Find(node_id);
  if (report == nullptr || report->backup_id() != snapshot.backup_settings.backup_id()) return "";
  return report->error();
}

ShardProgress CombineReports(const metadata::Snapshot& snapshot) {
  ShardProgress progress{.closed_index = snapshot.index + 1};
  const auto add_error = [&](NodeId node_id) {
    const std::string_view error = GetBackupError(snapshot, node_id);
    if (!error.empty())
      progress.error = fmt::format("{}: {}", snapshot.GetNodeName(node_id), error);
  };
  for (const metadata::Session& session : snapshot.sessions) add_error(session.node_id);
  const std::vector<Leaderships> workers = CountLeaderships(snapshot);
  for (NodeId node_id = 0; node_id < workers.size(); ++node_id) {
    const Leaderships& worker = workers[node_id];
    if (worker.shard_count == 0) continue;
    const rpc::BackupReport* found = snapshot.observations.backups.Find(node_id);
    const rpc::BackupReport& report = found ? *found : rpc::BackupReport::default_instance();
    const std::string_view name = snapshot.GetNodeName(node_id);
    add_error(node_id);
    progress.leader_node_ids.push_back(node_id);
    progress.restoring_shard_count += worker.restoring_count;
    if (worker.restoring_count != 0 && !report.restore_error().empty()) {
      progress.restore_error = fmt::format("{}: {}", name, report.restore_error());
    }
    if (report.backup_id() != snapshot.backup_settings.backup_id() ||
        report.leadership_digest() != worker.digest) {
      progress.closed_index = 0;
      progress.pending_shard_count += worker.shard_count;
      continue;
    }
    const bool covers_all_shards = report.covered_index() == report.metadata_index();
    progress.closed_index =
        std::min(progress.closed_index, covers_all_shards ? report.closed_index() : 0);
    progress.pending_shard_count += report.pending_shard_count();
    progress.pending_bytes += report.pending_bytes();
  }
  return progress;
}

}  // namespace kintsugi::backup
