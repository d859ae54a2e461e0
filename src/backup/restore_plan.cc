#include "backup/restore_plan.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>

#include "backup/image_file.h"
#include "backup/log_segment.h"
#include "common/probe.h"

namespace kintsugi::backup {
namespace {

// One leader writes all entries of an epoch, so this identifies an entry and all before it.
using EntryId = std::pair<Epoch, Lsn>;

// What the scanned files have of one shard.
struct ShardFiles {
  std::multimap<EntryId, ChunkLocation> chunks;  // By their last entry.
  // The leader epoch and the path of the images that have no write beyond the cut.
  std::map<EntryId, std::pair<Epoch, std::string>> images;
  // The entries at which a restore may end, with the index at which the shard is closed there.
  std::map<EntryId, uint64_t> ends;
};

// Of the chunks that have `entry`, returns the one that reaches back furthest, or null.
const ChunkLocation* FindChunk(const ShardFiles& files, EntryId entry) {
  // Chunks overlap only where a leader has repeated its predecessor's last rounds.
  constexpr int kMaxCandidateCount = 16;
  const ChunkLocation* best = nullptr;
  auto candidate = files.chunks.lower_bound(entry);
  for (int count = 0; candidate != files.chunks.end() && candidate->second.epoch == entry.first &&
                      (best == nullptr || count < kMaxCandidateCount);
       ++candidate, ++count) {
    if (candidate->second.first_lsn <=
        (best == nullptr ? entry.second : Lsn(best->first_lsn - 1))) {
      best = &candidate->second;
    }
  }
  return best;
}

// Follows the chunks back from `entry` to an image, or to the shard's beginning.
Result<RestorePlan> TraceChain(const ShardFiles& files, EntryId entry) {
  RestorePlan plan;
  while (entry.second != 0) {
    const ChunkLocation* chunk = FindChunk(files, entry);
    if (chunk != nullptr) plan.chunks.emplace_back(*chunk).last_lsn = entry.second;
    const EntryId first_entry(entry.first, chunk != nullptr ? chunk->first_lsn : entry.second);
    auto image = files.images.upper_bound(entry);
    if (image != files.images.begin() && (--image)->first >= first_entry) {
      plan.image_path = image->second.second;
      break;
    }
    if (chunk == nullptr) {
      return MakeError(sqlstate::kDataCorrupted,
                       "neither a usable image nor the log has its entry at LSN {} of epoch {}",
                       entry.second, entry.first);
    }
    entry = {chunk->previous_epoch, chunk->first_lsn - 1};
  }
  std::ranges::reverse(plan.chunks);
  return plan;
}

class Planner {
 public:
  Planner(const Archive& archive, const ShardGroups& shards, const rpc::RestoreCut* cut)
      : archive_(archive), shards_(shards), cut_(cut) {
    for (const auto& [shard_id, colocation_id] : shards) open_shard_ids_.insert(shard_id);
  }

  Result<RestorePlans> Run() {
    ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, archive_.ListBackups());
    auto first = cut_ ? std::ranges::lower_bound(backup_ids, cut_->end_index()) : backup_ids.end();
    if (first != backup_ids.begin()) --first;
    std::set<ShardId> unplanned_ids = open_shard_ids_;
    for (auto backup_id = first; backup_id != backup_ids.end(); ++backup_id) {
      RETURN_IF_ERROR(ScanBackup(*backup_id));
    }
    while (true) {
      const Status status = MakePlans(unplanned_ids);
      if (status.ok()) return std::move(plans_);
      if (first == backup_ids.begin()) return status;
      open_shard_ids_ = unplanned_ids;
      RETURN_IF_ERROR(ScanBackup(*--first));
    }
  }

 private:
  Status ScanBackup(BackupId backup_id) {
    if (open_shard_ids_.empty()) return {};
    ASSIGN_OR_RETURN(auto paths, archive_.ListFiles(backup_id, Archive::Section::kImages));
    for (const std::string& path : paths) RETURN_IF_ERROR(TolerateDamage(ScanImage(path)));
    ASSIGN_OR_RETURN(paths, archive_.ListFiles(backup_id, Archive::Section::kLog));
    for (auto path = paths.begin(); path != paths.end() && !open_shard_ids_.empty(); ++path) {
      RETURN_IF_ERROR(TolerateDamage(ScanSegment(std::make_shared<const std::string>(*path))));
    }
    return {};
  }

  // A damaged file matters only if a shard needs it.
  Status TolerateDamage(const Status& status) {
    if (!status.HasCode(sqlstate::kDataCorrupted)) return status;
    damage_ = "; " + status.error().message;
    return {};
  }

  Status ScanImage(const std::string& path) {
    const auto shard_id = static_cast<ShardId>(ParseLeadingNumber(path));
    if (!open_shard_ids_.contains(shard_id)) return {};
    ASSIGN_OR_RETURN(const ImageHeader header, ReadImageHeader(archive_, path));
    const rpc::Timestamp& timestamp = header.max_timestamp();
    const bool is_usable =
        cut_ == nullptr || !KINTSUGI_SAFETY_RULE("restore_skips_later_images") ||
        (IncludesWrite(*cut_, timestamp.metadata_index(), timestamp.commit_time_us()) &&
         header.schema_version() <= GetSchemaVersion(*cut_, shards_.at(shard_id)));
    if (is_usable && header.shard_id() == shard_id) {
      auto& image = files_[shard_id].images[{header.epoch(), header.lsn()}];
      if (header.leader_epoch() >= image.first) image = {header.leader_epoch(), path};
    }
    return {};
  }

  Status ScanSegment(const std::shared_ptr<const std::string>& path) {
    ASSIGN_OR_RETURN(auto scanner, LogSegmentScanner::Open(archive_, *path, open_shard_ids_));
    Result<bool> has_batch = scanner.ReadNext();
    for (; has_batch.ok() && *has_batch; has_batch = scanner.ReadNext()) {
      for (const LogChunk& chunk : scanner.batch().chunks()) {
        if (!scanner.positions().contains(chunk.shard_id())) continue;
        const Lsn last_lsn = chunk.first_lsn() + chunk.entry_sizes_size() - 1;
        files_[chunk.shard_id()].chunks.insert(
            {{chunk.epoch(), last_lsn},
             {path, scanner.offset(), chunk.epoch(), chunk.previous_epoch(), chunk.first_lsn(),
              last_lsn}});
      }
      if (cut_ != nullptr && scanner.GetMaxClosedIndex() >= cut_->end_index() &&
          AddEnds(scanner, /*is_segment_end=*/false)) {
        return {};
      }
    }
    AddEnds(scanner, /*is_segment_end=*/true);
    return has_batch.status();
  }

  // Returns whether all shards of the segment have an end.
  bool AddEnds(const LogSegmentScanner& scanner, bool is_segment_end) {
    bool is_done = true;
    for (const auto& [shard_id, position] : scanner.positions()) {
      if (!open_shard_ids_.contains(shard_id)) continue;
      if (cut_ != nullptr && position.loss_index() >= cut_->end_index()) continue;
      const uint64_t closed_index = scanner.GetClosedIndex(shard_id);
      const bool is_closed = cut_ != nullptr && closed_index >= cut_->end_index();
      if (!is_closed && !(is_segment_end && MayEndEarly(shard_id))) {
        is_done = false;
        continue;
      }
      ShardFiles& files = files_[shard_id];
      const auto [end, is_new] = files.ends.try_emplace({position.epoch(), position.lsn()});
      end->second = std::max(end->second, closed_index);
      // Otherwise a later segment of the previous leader may fill the gap.
      if (is_closed && is_new && TraceChain(files, end->first).ok()) {
        open_shard_ids_.erase(shard_id);
      }
    }
    return is_done;
  }

  bool MayEndEarly(ShardId shard_id) const {
    return cut_ == nullptr || absl::c_binary_search(cut_->incomplete_shard_ids(), shard_id);
  }

  // Removes the shards that get a plan from `shard_ids`.
  Status MakePlans(std::set<ShardId>& shard_ids) {
    Status status;
    std::erase_if(shard_ids, [&](ShardId shard_id) {
      Result<RestorePlan> plan = MakePlan(files_[shard_id]);
      if (!plan.ok()) {
        status = MakeError(sqlstate::kDataCorrupted, "the backup of shard {} is incomplete: {}{}",
                           shard_id, plan.status().error().message, damage_);
        return false;
      }
      plans_[shard_id] = *std::move(plan);
      files_.erase(shard_id);
      return true;
    });
    return status;
  }

  // After a gap, the newest chain may not have its image yet.
  Result<RestorePlan> MakePlan(const ShardFiles& files) const {
    Status status;
    for (auto end = files.ends.rbegin(); end != files.ends.rend(); ++end) {
      Result<RestorePlan> plan = TraceChain(files, end->first);
      if (plan.ok()) {
        plan->closed_index = end->second;
        // A new leader's first records have no closure yet.
        for (; cut_ != nullptr && end != files.ends.rend(); ++end) {
          plan->closed_index = std::max(plan->closed_index, end->second);
        }
        return plan;
      }
      if (status.ok()) status = plan.status();
    }
    return status.ok()
               ? MakeError(sqlstate::kDataCorrupted, "its log ends before the restore point")
               : status;
  }

  const Archive& archive_;
  const ShardGroups& shards_;
  const rpc::RestoreCut* const cut_;
  std::set<ShardId> open_shard_ids_;  // Those for which the scan goes on.
  std::map<ShardId, ShardFiles> files_;
  std::string damage_;
  RestorePlans plans_;
};

}  // namespace

bool IncludesWrite(const rpc::RestoreCut& cut, uint64_t metadata_index, int64_t commit_time_us) {
  return metadata_index < cut.complete_index() ||
         (metadata_index < cut.end_index() && commit_time_us <= cut.max_commit_time_us());
}

uint64_t GetSchemaVersion(const rpc::RestoreCut& cut, ColocationId colocation_id) {
  for (const rpc::RestoreCut::GroupVersion& group : cut.groups()) {
    if (group.colocation_id() == colocation_id) return group.schema_version();
  }
  return 0;
}

Result<RestorePlans> PlanRestore(const Archive& archive, const ShardGroups& shards,
                                 const rpc::RestoreCut* cut) {
  RETURN_IF_ERROR(archive.CheckIdentity());
  return Planner(archive, shards, cut).Run();
}

Status VisitRestorePlans(const Archive& archive, ShardGroups shards, const rpc::RestoreCut& cut,
                         absl::FunctionRef<Status(ShardId, const RestorePlan&)> visit) {
  constexpr size_t kBatchShardCount = 512;
  while (!shards.empty()) {
    ShardGroups batch;
    while (!shards.empty() && batch.size() < kBatchShardCount) {
      batch.insert(shards.extract(shards.begin()));
    }
    ASSIGN_OR_RETURN(const RestorePlans plans, PlanRestore(archive, batch, &cut));
    for (const auto& [shard_id, plan] : plans) RETURN_IF_ERROR(visit(shard_id, plan));
  }
  return {};
}

Status CheckRestorePlans(const Archive& archive, ShardGroups shards, const rpc::RestoreCut& cut) {
  return VisitRestorePlans(
      archive, std::move(shards), cut,
      [](ShardId /*shard_id*/, const RestorePlan& /*plan*/) { return Status(); });
}

Status VisitEntries(const Archive& archive, ShardId shard_id, const ChunkLocation& location,
                    absl::FunctionRef<Status(Lsn, std::string_view)> visit) {
  ASSIGN_OR_RETURN(auto reader, RecordReader::Open(archive.file_system(), *location.path));
  LogBatch batch;
  RETURN_IF_ERROR(reader.ReadAt(location.offset, batch));
  ASSIGN_OR_RETURN(const std::string payload, reader.ReadPayload());
  std::string_view remaining = payload;
  for (const LogChunk& chunk : batch.chunks()) {
    const bool is_needed = chunk.shard_id() == shard_id && chunk.epoch() == location.epoch;
    Lsn lsn = chunk.first_lsn();
    for (const uint32_t size_bytes : chunk.entry_sizes()) {
      const std::string_view entry = remaining.substr(0, size_bytes);
      remaining.remove_prefix(entry.size());
      if (is_needed && lsn <= location.last_lsn) RETURN_IF_ERROR(visit(lsn, entry));
      ++lsn;
    }
  }
  return {};
}

}  // namespace kintsugi::backup
