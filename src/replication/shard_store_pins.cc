// How a ShardStore retains its commits for snapshots, in any role.

#include "common/log.h"
#include "common/probe.h"
#include "replication/shard_store.h"
#include "replication/snapshot_registry.h"

namespace kintsugi::replication {
namespace {

// The shard has one placement less while the next process replays them.
constexpr uint64_t kMaxRewoundEntryCount = 500'000;

}  // namespace

PinnedCommitPointer ShardStore::PinLastCommit() {
  auto image = CreateSnapshot();
  if (!image) return nullptr;
  log_.PinCommit(file_lsn_);
  return {new PinnedCommit{std::move(image), file_lsn_, file_timestamp_, file_lifetime_.GetToken()},
          [this](const PinnedCommit* released) {
            const std::unique_ptr<const PinnedCommit> commit(released);
            if (!commit->file_token.expired()) log_.UnpinCommit(commit->file_lsn);
          }};
}

bool ShardStore::FreezeLastCommit(Lsn hidden_lsn) {
  if (frozen_commit_ || has_uncommitted_rows() || !connection_.is_open() || needs_revert_ ||
      connection_.owner() == ConnectionOwner::kStoreJob) {
    return false;
  }
  frozen_commit_ = std::make_unique<FrozenCommit>(FrozenCommit{
      core().file.CreateSnapshot(), file_lsn_, core().state.schema_version(), hidden_lsn});
  return true;
}

bool ShardStore::RewindForExports() {
  if (rewound_commit_) return is_rewound_;
  PinnedCommitPointer commit = host_.snapshots().FindExportCommit(shard_id_);
  if (!commit || !health_.fault().ok() || health_.is_damaged() ||
      commit->file_lsn < log_.min_catch_up_lsn() ||
      last_lsn() - commit->file_lsn > kMaxRewoundEntryCount) {
    return true;
  }
  if (is_busy()) return false;
  KINTSUGI_PROBE("snapshot.file_rewound");
  rewound_commit_ = std::move(commit);
  connection_.MarkClosed();
  EndReclamation();
  connection_.RunJob(
      [image = rewound_commit_->image](Core& core) { return core.file.Rewind(*image); },
      [this](const Status& status) {
        connection_.Acquire(ConnectionOwner::kStoreJob);
        is_rewound_ = true;
        if (status.ok()) return;
        LOG_WARNING("cannot keep an export's rows", "shard_id", shard_id_, "reason",
                    status.ToString());
      },
      ConnectionOwner::kStoreJob);
  return false;
}

void ShardStore::RetainLastCommit() {
  SnapshotRegistry& snapshots = host_.snapshots();
  if (!snapshots.HasSnapshotAfter(retained_snapshot_number_)) return;
  const PinnedCommitPointer commit = PinLastCommit();
  KINTSUGI_CHECK(commit != nullptr);
  retained_snapshot_number_ = snapshots.Retain(shard_id_, commit, retained_snapshot_number_);
}

}  // namespace kintsugi::replication
