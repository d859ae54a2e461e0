#include "coordinator/execution/dropped_groups.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "backup/progress.h"
#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "coordinator/execution/shard_requests.h"
#include "io/future.h"
#include "metadata/splits.h"
#include "sql/ddl/editor.h"

namespace kintsugi::coordinator {
namespace {

// The delay doubles after each attempt to erase a group.
constexpr int64_t kMinRetryDelayUs = 50 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxRetryDelayUs = 5 * kMicrosecondsPerSecond;
// After this, a backup that cannot be written no longer keeps disk space that a worker needs, and
// a shard whose disks are lost no longer holds the restore point back.
constexpr int64_t kArchiveTimeoutUs = 300 * kMicrosecondsPerSecond;
constexpr int64_t kArchivePollIntervalUs = 250 * kMicrosecondsPerMillisecond;
// A write whose answer was lost is repeated on the retired shard. After this it gets 08007 instead.
const ShrinkableLimit<int64_t> kMinRetirementUs("split.min_retirement_us",
                                                10 * kMicrosecondsPerSecond,
                                                kMicrosecondsPerSecond);
constexpr int64_t kRetirementPollIntervalUs = kMicrosecondsPerSecond;

bool IsGroupDropped(const metadata::Snapshot& snapshot, ColocationId group_id) {
  const catalog::ColocationGroup* group = snapshot.catalog->FindGroup(group_id);
  return group != nullptr && group->is_dropped();
}

bool AreShardsAvailable(const metadata::Snapshot& snapshot, const std::vector<ShardId>& shard_ids) {
  return std::ranges::all_of(shard_ids, [&](ShardId id) {
    return snapshot.DescribeUnavailability(*snapshot.FindShard(id)).empty();
  });
}

bool IsDiskSpaceNeeded(const metadata::Snapshot& snapshot, const std::vector<ShardId>& shard_ids,
                       const NodeConfig& config) {
  const auto is_nearly_full = [&](const Member& placement) {
    const auto* disk = snapshot.observations.free_disk.Find(placement.node_id);
    return disk != nullptr && backup::IsDiskNearlyFull(disk->free_bytes, config);
  };
  return std::ranges::any_of(shard_ids, [&](ShardId id) {
    return std::ranges::any_of(snapshot.FindShard(id)->members.placements(), is_nearly_full);
  });
}

// Whether the shards must be erased after kArchiveTimeoutUs, although the backup lacks their
// writes.
bool MustSkipArchive(const metadata::Snapshot& snapshot, const std::vector<ShardId>& shard_ids,
                     const NodeConfig& config) {
  const auto is_lost = [&](ShardId id) { return snapshot.FindShard(id)->IsDistrusted(); };
  return std::ranges::any_of(shard_ids, is_lost) || IsDiskSpaceNeeded(snapshot, shard_ids, config);
}

bool MayDecide(const rpc::Response& response) { return response.may_decide(); }

}  // namespace

bool IsShardDropped(const metadata::Snapshot& snapshot, const metadata::Shard& shard) {
  return !shard.IsRouted() || IsGroupDropped(snapshot, shard.colocation_id);
}

DroppedGroupCollector::DroppedGroupCollector(LoopContext& context) : context_(context) {
  tasks_.Spawn(WatchCatalog());
  tasks_.Spawn(WatchSplits());
}

Task<> DroppedGroupCollector::WatchCatalog() {
  while (true) {
    co_await context_.metadata().WaitForChange(kMaxRetryDelayUs);
    const metadata::SnapshotPtr snapshot = context_.snapshot();
    if (!context_.is_serving()) continue;
    const bool is_primary = snapshot->primary_node_id == context_.metadata().node_id();
    std::erase_if(group_tasks_, [&](const auto& entry) {
      return !is_primary || !IsGroupDropped(*snapshot, entry.first);
    });
    for (const catalog::ColocationGroup& group : snapshot->catalog->data().groups()) {
      if (!is_primary || !group.is_dropped()) continue;
      const auto [entry, is_new] = group_tasks_.try_emplace(group.id());
      if (is_new) entry->second.Spawn(CollectGroup(group.id()));
    }
  }
}

Task<> DroppedGroupCollector::WatchSplits() {
  std::map<ShardId, int64_t> retirement_times_us;
  while (true) {
    co_await Sleep(context_.loop(), kRetirementPollIntervalUs);
    const metadata::SnapshotPtr snapshot = context_.snapshot();
    std::erase_if(retirement_times_us,
                  [&](const auto& entry) { return snapshot->FindShard(entry.first) == nullptr; });
    if (snapshot->splits.size() == 0 || !context_.is_serving() ||
        snapshot->primary_node_id != context_.metadata().node_id())
      continue;
    const int64_t now_us = context_.loop().GetMonotonicTimeUs();
    const metadata::LogIndex archived_index = snapshot->backup_settings.directory().empty()
                                                  ? 0
                                                  : backup::CombineReports(*snapshot).closed_index;
    std::vector<ShardId> shard_ids;
    metadata::LogIndex min_backup_base_index = 0;
    snapshot->splits.Visit([&](const metadata::Split& split) {
      if (split.stage != metadata::Split::Stage::kComplete) return;
      const int64_t age_us =
          now_us - retirement_times_us.try_emplace(split.shard_id, now_us).first->second;
      if (age_us < kMinRetirementUs || !AreShardsAvailable(*snapshot, {split.shard_id})) return;
      if (archived_index < split.end_index) {
        const bool is_overdue = age_us >= kArchiveTimeoutUs &&
                                MustSkipArchive(*snapshot, {split.shard_id}, context_.config());
        if (!snapshot->backup_settings.directory().empty() && !is_overdue) return;
        min_backup_base_index = std::max(min_backup_base_index, split.end_index);
      }
      shard_ids.push_back(split.shard_id);
    });
    if (shard_ids.empty()) continue;
    const Status status = co_await EraseRetiredShards(std::move(shard_ids), min_backup_base_index);
    if (!status.ok()) LOG_WARNING("retired shards not erased", "reason", status.ToString());
  }
}

// A retired shard begins no transaction, so it gets no new decision.
Task<Status> DroppedGroupCollector::EraseRetiredShards(std::vector<ShardId> shard_ids,
                                                       metadata::LogIndex min_backup_base_index) {
  UnresolvedFilter is_unneeded = std::not_fn(MayDecide);
  CO_ASSIGN_OR_RETURN(shard_ids, co_await FindUnresolvedShards(context_, std::move(shard_ids),
                                                               std::move(is_unneeded)));
  if (shard_ids.empty()) co_return Status();
  metadata::Command command;
  command.mutable_shard_erasure()->mutable_shard_ids()->Add(shard_ids.begin(), shard_ids.end());
  command.mutable_shard_erasure()->set_min_backup_base_index(min_backup_base_index);
  const Result<metadata::CommandResult> result =
      co_await context_.metadata().Propose(std::move(command));
  co_return result.status();
}

Task<> DroppedGroupCollector::CollectGroup(ColocationId group_id) {
  const metadata::LogIndex index = context_.snapshot()->index;
  const bool is_archived = co_await WaitUntilArchived(group_id, index);
  EarlierTransactions earlier;
  for (int64_t delay_us = kMinRetryDelayUs;; delay_us = std::min(2 * delay_us, kMaxRetryDelayUs)) {
    co_await Sleep(context_.loop(), delay_us);
    if (!IsGroupDropped(*context_.snapshot(), group_id)) continue;
    const metadata::Group group = *context_.snapshot()->FindGroup(group_id);
    // Its retired shards go first.
    if (metadata::ListGroupShards(*context_.snapshot(), group).size() !=
        group.shard_map.shard_count())
      continue;
    const Result<bool> is_needed = co_await MayDecideCommits(group, earlier);
    Status status = is_needed.status();
    if (status.ok() && !*is_needed) status = co_await EraseGroup(group, is_archived ? 0 : index);
    if (!status.ok() && delay_us == kMaxRetryDelayUs) {
      LOG_WARNING("dropped shards not erased", "colocation_id", group_id, "reason",
                  status.ToString());
    }
  }
}

Task<bool> DroppedGroupCollector::WaitUntilArchived(ColocationId group_id,
                                                    metadata::LogIndex index) {
  const int64_t deadline_us = context_.loop().GetMonotonicTimeUs() + kArchiveTimeoutUs;
  for (;; co_await Sleep(context_.loop(), kArchivePollIntervalUs)) {
    const metadata::SnapshotPtr snapshot = context_.snapshot();
    if (snapshot->backup_settings.directory().empty()) co_return false;
    if (backup::CombineReports(*snapshot).closed_index >= index) co_return true;
    if (context_.loop().GetMonotonicTimeUs() < deadline_us ||
        !IsGroupDropped(*snapshot, group_id)) {
      continue;
    }
    const std::vector<ShardId> shard_ids = snapshot->FindGroup(group_id)->shard_map.ListShardIds();
    if (!MustSkipArchive(*snapshot, shard_ids, context_.config())) continue;
    LOG_WARNING("the backup may lack the last writes of dropped tables", "colocation_id", group_id);
    co_return false;
  }
}

// A coordinator commits only if it held its table locks after the transaction's last write. So
// every transaction that a shard of the group can still decide is open there already.
Task<Result<bool>> DroppedGroupCollector::MayDecideCommits(metadata::Group group,
                                                           EarlierTransactions& earlier) {
  if (!KINTSUGI_SAFETY_RULE("dropped_shards_keep_decisions")) co_return false;
  std::vector<ShardId> shard_ids = group.shard_map.ListShardIds();
  if (!AreShardsAvailable(*context_.snapshot(), shard_ids)) {
    co_return co_await HasPreparedParticipants(std::move(group), earlier);
  }
  UnresolvedFilter may_decide = MayDecide;
  CO_ASSIGN_OR_RETURN(shard_ids, co_await FindUnresolvedShards(context_, std::move(shard_ids),
                                                               std::move(may_decide)));
  co_return !shard_ids.empty();
}

Task<Result<bool>> DroppedGroupCollector::HasPreparedParticipants(metadata::Group group,
                                                                  EarlierTransactions& earlier) {
  KINTSUGI_PROBE("schema.dropped_shard_unavailable");
  const metadata::SnapshotPtr snapshot = context_.snapshot();
  std::vector<ShardId> shard_ids;
  snapshot->shards.Visit([&](const metadata::Shard& shard) {
    if (shard.epoch != 0 && !IsShardDropped(*snapshot, shard)) shard_ids.push_back(shard.id);
  });
  if (!AreShardsAvailable(*snapshot, shard_ids)) {
    co_return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                        "an unavailable shard of the group may hold a commit decision for another "
                        "unavailable shard");
  }
  EarlierTransactions remaining{.schema_version = group.schema_version};
  UnresolvedFilter depends_on_group = [&](const rpc::Response& response) {
    for (const rpc::TransactionId& id : response.open_transactions()) {
      const std::pair<uint32_t, uint64_t> key(id.origin(), id.sequence());
      if (earlier.schema_version != group.schema_version || earlier.keys.contains(key))
        remaining.keys.insert(key);
    }
    return std::ranges::any_of(response.deciding_shard_ids(),
                               [&group](ShardId id) { return group.shard_map.ContainsShard(id); });
  };
  CO_ASSIGN_OR_RETURN(shard_ids, co_await FindUnresolvedShards(context_, std::move(shard_ids),
                                                               std::move(depends_on_group)));
  earlier = std::move(remaining);
  co_return !shard_ids.empty() || !earlier.keys.empty();
}

Task<Status> DroppedGroupCollector::EraseGroup(metadata::Group group,
                                               metadata::LogIndex min_backup_base_index) {
  while (true) {
    const metadata::SnapshotPtr snapshot = context_.snapshot();
    if (!IsGroupDropped(*snapshot, group.id) ||
        snapshot->FindGroup(group.id)->schema_version != group.schema_version) {
      co_return Status();
    }
    metadata::Command command;
    metadata::SchemaChange& change = *command.mutable_schema_change();
    change.set_expected_catalog_version(snapshot->catalog->version());
    change.set_min_backup_base_index(min_backup_base_index);
    *change.mutable_catalog() = snapshot->catalog->data();
    sql::ddl::RemoveIf(change.mutable_catalog()->mutable_groups(),
                       [&](const auto& entry) { return entry.id() == group.id; });
    KINTSUGI_PROBE("schema.dropped_group_erased");
    const Result<metadata::CommandResult> result =
        co_await context_.metadata().Propose(std::move(command));
    if (!result.status().HasCode(metadata::kCatalogVersionConflict)) co_return result.status();
  }
}

}  // namespace kintsugi::coordinator
