// How a ShardStore retains its commits for snapshots, in any role.

#include "replication/shard_store.h"
#include "replication/snapshot_registry.h"

namespace kintsugi::replication {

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

void ShardStore::RetainLastCommit() {
  SnapshotRegistry& snapshots = host_.snapshots();
  if (!snapshots.HasSnapshotAfter(retained_snapshot_number_)) return;
  const PinnedCommitPointer commit = PinLastCommit();
  KINTSUGI_CHECK(commit != nullptr);
  retained_snapshot_number_ = snapshots.Retain(shard_id_, commit, retained_snapshot_number_);
}

}  // namespace kintsugi::replication
