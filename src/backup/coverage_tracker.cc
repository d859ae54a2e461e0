#include "backup/coverage_tracker.h"

#include <algorithm>
#include <utility>

namespace kintsugi::backup {

Coverage CoverageTracker::Update(const metadata::Snapshot& snapshot) {
  const rpc::BackupSettings& settings = snapshot.backup_settings;
  // A generation blocks shards without a new epoch, and begins a backup.
  const bool is_new_backup = backup_id_ != settings.backup_id();
  // A restore to the previous snapshot needs nothing of a new shard.
  const Coverage new_shard{.closed_index = index_ == 0 ? 0 : index_ + 1,
                           .imaged_backup_id = backup_id_};
  index_ = snapshot.index;
  backup_id_ = settings.backup_id();

  Coverage total{.closed_index = snapshot.index + 1,
                 .base_index = settings.min_base_index(),
                 .imaged_backup_id = settings.backup_id()};
  const std::vector<ShardCoverage> previous = std::exchange(shards_, {});
  shards_.reserve(previous.size());
  auto next = previous.begin();
  snapshot.shards.Visit([&](const metadata::Shard& shard) {
    while (next != previous.end() && next->shard_id < shard.id) ++next;
    const bool is_known = next != previous.end() && next->shard_id == shard.id;
    ShardCoverage& entry = shards_.emplace_back(
        is_known ? *next : ShardCoverage{.shard_id = shard.id, .coverage = new_shard});
    if (std::exchange(entry.epoch, shard.epoch) != shard.epoch || is_new_backup ||
        shard.IsBlocked()) {
      entry.first_index = UINT64_MAX;
    }
    if (!shard.IsBlocked()) entry.first_index = std::min(entry.first_index, snapshot.index);

    // The leader may have handed the shard over before a report that is ahead of `snapshot`.
    const rpc::BackupReport* report = snapshot.observations.backups.Find(shard.leader().node_id);
    if (report != nullptr && report->backup_id() == settings.backup_id() &&
        entry.first_index <= report->covered_index() &&
        report->metadata_index() <= snapshot.index) {
      entry.coverage = {report->closed_index(), report->base_index(), report->imaged_backup_id()};
    }
    total.closed_index = std::min(total.closed_index, entry.coverage.closed_index);
    total.base_index = std::max(total.base_index, entry.coverage.base_index);
    total.imaged_backup_id = std::min(total.imaged_backup_id, entry.coverage.imaged_backup_id);
  });
  return total;
}

}  // namespace kintsugi::backup
