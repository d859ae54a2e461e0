#include "backup/shard_builder.h"

#include "backup/image_file.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/replay.h"

namespace kintsugi::backup {
namespace {

using replication::ShardState;

const ShrinkableLimit<uint64_t> kCommitSizeBytes("restore.commit_size_bytes", 16 << 20, 16 << 10);
// No shard has such an id, so a worker deletes a file that a crash has left.
constexpr ShardId kScratchIdBit = ShardId{1} << 31;

class ShardBuilder {
 public:
  ShardBuilder(const ShardBuild& build, const std::shared_ptr<storage::ShardDirectory>& directory)
      : build_(build), directory_(*directory), file_(directory, build.attempt_id | kScratchIdBit) {}

  Result<std::unique_ptr<storage::ImageWriter>> Run() {
    const Status status = FillFile();
    file_.Close();
    if (status.ok()) return file_.ConvertToImage();
    std::ignore = file_.Delete();
    return status;
  }

 private:
  Status FillFile() {
    RETURN_IF_ERROR(build_.plan.image_path.empty() ? file_.Delete() : InstallImage());
    RETURN_IF_ERROR(file_.Open());
    ASSIGN_OR_RETURN(state_, ShardState::Parse(file_.state()));
    RETURN_IF_ERROR(state_.ReadPreparedTables(file_.database(), file_.pool()));
    last_whole_lsn_ = state_.applied_lsn();
    for (const ChunkLocation& chunk : build_.plan.chunks) {
      RETURN_IF_ERROR(ReplayChunk(chunk));
      if (!state_.has_fragments() && file_.GetUncommittedBytes() >= kCommitSizeBytes) {
        RETURN_IF_ERROR(Commit());
      }
    }
    if (state_.has_fragments() && build_.will_be_continued && max_lsn_ == UINT64_MAX) {
      max_lsn_ = last_whole_lsn_;
      file_.Close();
      return FillFile();
    }
    // An entry whose last fragment is missing has no effect.
    if (state_.has_fragments()) state_.Record(state_.applied_lsn(), MakeEmptyEntry(), {});
    if (build_.cut) state_.ResetForNewCluster();
    return Commit();
  }

  rpc::LogEntry MakeEmptyEntry() const {
    rpc::LogEntry entry;
    entry.set_epoch(state_.applied_epoch());
    return entry;
  }

  Status InstallImage() {
    ASSIGN_OR_RETURN(std::unique_ptr<storage::ImageWriter> image, directory_.CreateImageWriter());
    RETURN_IF_ERROR(ReadImagePages(build_.archive, build_.plan.image_path,
                                   [&](std::string_view pages) { return image->Append(pages); }));
    return file_.Install(std::move(image));
  }

  Status ReplayChunk(const ChunkLocation& location) {
    const auto replay = [this](Lsn lsn, std::string_view entry) {
      return lsn == state_.applied_lsn() + 1 && lsn <= max_lsn_ ? ReplayEntry(lsn, entry)
                                                                : Status();
    };
    RETURN_IF_ERROR(VisitEntries(build_.archive, build_.shard_id, location, replay));
    if (state_.applied_lsn() == std::min<Lsn>(location.last_lsn, max_lsn_)) return {};
    return MakeError(sqlstate::kDataCorrupted, "{} lacks the entry at LSN {} of shard {}",
                     *location.path, state_.applied_lsn() + 1, build_.shard_id);
  }

  Status ReplayEntry(Lsn lsn, std::string_view entry) {
    replication::ReplayTarget target{file_.database(), state_, build_.shard_id, file_.pool()};
    if (build_.cut) target.edit_entry = [this](rpc::LogEntry& parsed) { ApplyCut(parsed); };
    RETURN_IF_ERROR(replication::ReplayEntry(target, lsn, entry).status());
    if (!state_.has_fragments()) last_whole_lsn_ = lsn;
    return {};
  }

  // Removes the effect of an entry that is beyond the cut.
  void ApplyCut(rpc::LogEntry& entry) {
    const rpc::RestoreCut& cut = *build_.cut;
    // A transaction may be decided before a schema change, and applied after it. This digest is
    // then of rows with other columns.
    if (has_excluded_migration_) entry.clear_migrated_effect_digest();
    // A slice of an index build has no timestamp, but depends on all earlier entries.
    const bool is_index_slice = entry.kind() == rpc::LogEntry::SCHEMA_CHANGE &&
                                entry.schema_version() == state_.schema_version();
    if (!(is_index_slice && has_excluded_entry_) &&
        IncludesWrite(cut, entry.timestamp_index(), entry.commit_time_us()) &&
        entry.schema_version() <= GetSchemaVersion(cut, build_.colocation_id)) {
      return;
    }
    KINTSUGI_PROBE("restore.entry_excluded");
    has_excluded_entry_ = true;
    has_excluded_migration_ |= entry.kind() == rpc::LogEntry::SCHEMA_CHANGE;
    entry.set_kind(entry.kind() == rpc::LogEntry::COMMIT_PREPARED ? rpc::LogEntry::ABORT_PREPARED
                                                                  : rpc::LogEntry::NO_OPERATION);
  }

  Status Commit() {
    RETURN_IF_ERROR(state_.WritePreparedTables(file_.database()));
    ASSIGN_OR_RETURN(std::string record, state_.Serialize());
    RETURN_IF_ERROR(file_.Commit(std::move(record)));
    return file_.Checkpoint();
  }

  const ShardBuild& build_;
  storage::ShardDirectory& directory_;
  storage::ShardFile file_;
  ShardState state_;
  Lsn last_whole_lsn_ = 0;
  Lsn max_lsn_ = UINT64_MAX;
  bool has_excluded_entry_ = false;
  bool has_excluded_migration_ = false;
};

}  // namespace

Result<std::unique_ptr<storage::ImageWriter>> BuildShard(
    const ShardBuild& build, const std::shared_ptr<storage::ShardDirectory>& directory) {
  return ShardBuilder(build, directory).Run();
}

}  // namespace kintsugi::backup
