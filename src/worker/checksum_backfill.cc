#include "worker/checksum_backfill.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kPassIntervalUs = kMicrosecondsPerSecond;

}  // namespace

ChecksumBackfill::ChecksumBackfill(replication::Host& host,
                                   std::shared_ptr<storage::ShardDirectory> directory,
                                   PlacementTable& placements)
    : directory_(std::move(directory)),
      placements_(placements),
      incomplete_file_count_(
          host.loop().metrics().AddGauge("kintsugi_incomplete_checksum_files",
                                         "Shard files whose checksum file still lacks entries.")),
      timer_(host.loop()) {
  StartNextShard(0);
}

void ChecksumBackfill::StartNextShard(ShardId previous_shard_id) {
  incomplete_file_count_.Set(directory_->CountIncompleteChecksumFiles());
  ShardId shard_id = previous_shard_id;
  while ((shard_id = directory_->FindIncompleteChecksumFile(shard_id)) != 0) {
    if (shard::Placement* placement = placements_.Find(shard_id))
      return RunStep(placement->store());
  }
  timer_.Start(kPassIntervalUs, [this] { StartNextShard(0); });
}

void ChecksumBackfill::RunStep(replication::ShardStore& store) {
  store.checkpointer().BackfillChecksums(
      lifetime_.Guard([this, shard_id = store.shard_id()](const Status& status) {
        // The next pass repeats a failed step. The scrub reports a page that stays unreadable.
        StartNextShard(status.ok() ? ShardId(shard_id - 1) : shard_id);
      }));
}

}  // namespace kintsugi::worker
