#pragma once

#include <memory>

#include "backup/restore_plan.h"
#include "storage/shard_file.h"

namespace kintsugi::backup {

struct ShardBuild {
  Archive archive;
  ShardId shard_id = 0;
  ColocationId colocation_id = 0;
  RestorePlan plan;
  // If set, the result is a shard of a new cluster: it has only the writes of the cut, and no
  // transaction, request or timestamp of the old cluster.
  std::shared_ptr<const rpc::RestoreCut> cut;
  // Random. It names the scratch file, because an earlier attempt's may still be awaiting removal.
  uint32_t attempt_id = 0;
  // Later log entries may follow, so the result must not end between the fragments of one.
  bool will_be_continued = false;
};

// Blocking. Replays a plan in a scratch file of `directory`, and returns that file for
// ShardStore::InstallImage.
Result<std::unique_ptr<storage::ImageWriter>> BuildShard(
    const ShardBuild& build, const std::shared_ptr<storage::ShardDirectory>& directory);

}  // namespace kintsugi::backup
