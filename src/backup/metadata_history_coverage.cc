// Checks against the shards' files the times for which the points prove no coverage.
#include <absl/strings/str_join.h>

#include <algorithm>

#include "backup/dependent_tables.h"
#include "backup/metadata_history.h"

namespace kintsugi::backup {
namespace {

// Their ids are in the restore order of every shard.
constexpr size_t kMaxIncompleteShardCount = 4096;
constexpr size_t kMaxNamedShardCount = 20;

std::string FormatShardIds(const google::protobuf::RepeatedField<uint32_t>& shard_ids) {
  const size_t count = std::min<size_t>(shard_ids.size(), kMaxNamedShardCount);
  std::string text = shard_ids.size() == 1 ? "shard " : "shards ";
  text += absl::StrJoin(shard_ids.begin(), shard_ids.begin() + count, ", ");
  if (count < static_cast<size_t>(shard_ids.size())) {
    text += fmt::format(" and {} more", shard_ids.size() - count);
  }
  return text;
}

}  // namespace

Result<RestorePoint> MetadataHistory::FindCheckedPoint(int64_t time_us,
                                                       bool allows_incomplete_shards) const {
  ASSIGN_OR_RETURN(const PointIterator after, FindEnclosingPoint(time_us));
  ASSIGN_OR_RETURN(RestorePoint point, FindPointAtTime(time_us));
  const bool is_listed = std::ranges::any_of(ListCoveredIndexes(), [&](const auto& indexes) {
    return indexes.first <= (time_us == after->time_us ? after : after - 1)->index &&
           after->index <= indexes.second;
  });
  if (is_listed && !after[-1].is_legacy) return point;

  // Outside the listed intervals, a gap may begin later than the coordinators knew.
  const Status status = CheckRestorePlans(archive_, point.ListShards(), point.cut);
  if (status.ok() && (after->index <= restorable_index_ || allows_incomplete_shards)) return point;
  if (status.ok()) return MakeUncoveredError(time_us);
  if (!status.HasCode(sqlstate::kDataCorrupted)) return status;

  const Result<std::string> loss = AddIncompleteShards(point);
  if (loss.ok() && allows_incomplete_shards) return point;
  if (!loss.status().HasCode(sqlstate::kDataCorrupted)) RETURN_IF_ERROR(loss.status());
  return MakeError(sqlstate::kInvalidParameterValue, "{}. {}",
                   is_listed ? DescribeNearestTimes(time_us, after)
                             : MakeUncoveredError(time_us).error().message,
                   loss.ok() ? *loss : "At that time, " + loss.status().error().message);
}

Result<std::string> MetadataHistory::AddIncompleteShards(RestorePoint& point) const {
  const ShardGroups shards = point.ListShards();
  rpc::RestoreCut open_cut = point.cut;
  for (const auto& [shard_id, colocation_id] : shards) open_cut.add_incomplete_shard_ids(shard_id);
  uint64_t closed_index = point.cut.end_index();
  std::set<ColocationId> colocation_ids;
  const auto add_shard = [&](ShardId shard_id, const RestorePlan& plan) -> Status {
    if (plan.closed_index >= point.cut.end_index()) return {};
    if (point.cut.incomplete_shard_ids_size() == kMaxIncompleteShardCount) {
      return MakeError(sqlstate::kDataCorrupted, "the backups of over {} shards are incomplete",
                       kMaxIncompleteShardCount);
    }
    point.cut.add_incomplete_shard_ids(shard_id);
    colocation_ids.insert(shards.at(shard_id));
    closed_index = std::min(closed_index, plan.closed_index);
    return {};
  };
  RETURN_IF_ERROR(VisitRestorePlans(archive_, shards, open_cut, add_shard));
  if (colocation_ids.empty()) {
    return MakeError(sqlstate::kDataCorrupted, "a shard's log has only just been archived");
  }
  closed_index = std::max(closed_index, points_.front().index);
  point.time_us = std::min(point.time_us, GetTimeUs(closed_index));
  ASSIGN_OR_RETURN(const metadata::ClusterContent archived, ReadContentAt(closed_index));
  std::string effects = FindDependentTables(archived, point.content, colocation_ids).Describe();
  const catalog::Catalog catalog(point.content.catalog());
  for (const ColocationId id : colocation_ids) effects += DescribeInvalidatedIndexes(catalog, id);
  return fmt::format(
      "With confirm_shards => true, the restore lacks the writes to {} that were acknowledged "
      "after {}, also those of transactions that stay committed on other shards.{}",
      FormatShardIds(point.cut.incomplete_shard_ids()), FormatTime(point.time_us), effects);
}

std::string MetadataHistory::DescribeNearestTimes(int64_t time_us, PointIterator after) const {
  std::vector<std::string> times;
  for (const auto& [unrestorable, last] :
       {std::pair(after, FindPointAfter(first_restorable_index_ - 1)),
        std::pair(after - 1, FindPointAfter(restorable_index_) - 1)}) {
    const auto nearest = FindNearestRestorablePoint(unrestorable, last);
    if (nearest != points_.end()) times.push_back(FormatTime(nearest->time_us));
  }
  return fmt::format("cannot restore to {}: the nearest times that can be restored are {}",
                     FormatTime(time_us),
                     times.empty() ? "unknown" : absl::StrJoin(times, " and "));
}

MetadataHistory::PointIterator MetadataHistory::FindNearestRestorablePoint(
    PointIterator unrestorable, PointIterator last) const {
  const auto is_restorable = [this](PointIterator candidate) {
    const Result<RestorePoint> point = FindPointAtTime(candidate->time_us);
    return point.ok() && CheckRestorePlans(archive_, point->ListShards(), point->cut).ok();
  };
  auto restorable = points_.end();
  for (ptrdiff_t step = 1; restorable == points_.end() && unrestorable != last; step *= 2) {
    const auto candidate = unrestorable + std::clamp(last - unrestorable, -step, step);
    (is_restorable(candidate) ? restorable : unrestorable) = candidate;
  }
  while (restorable != points_.end() && std::abs(restorable - unrestorable) > 1) {
    const auto candidate = unrestorable + (restorable - unrestorable) / 2;
    (is_restorable(candidate) ? restorable : unrestorable) = candidate;
  }
  return restorable;
}

}  // namespace kintsugi::backup
