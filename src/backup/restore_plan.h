#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "backup/archive.h"
#include "rpc/backup.pb.h"

namespace kintsugi::backup {

bool IncludesWrite(const rpc::RestoreCut& cut, uint64_t metadata_index, int64_t commit_time_us);
uint64_t GetSchemaVersion(const rpc::RestoreCut& cut, ColocationId colocation_id);

// Where a LogChunk is stored.
struct ChunkLocation {
  std::shared_ptr<const std::string> path;
  uint64_t offset = 0;  // Of its record.
  Epoch epoch = 0;
  Epoch previous_epoch = 0;
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;  // The chunk may have later entries, which are not to be replayed.
};

// The files from which one shard is rebuilt.
struct RestorePlan {
  std::string image_path;  // Empty if the chunks start at LSN 1.
  std::vector<ChunkLocation> chunks;
  // The result has every write with a lower metadata index.
  uint64_t closed_index = 0;
};

using ShardGroups = std::map<ShardId, ColocationId>;
using RestorePlans = std::map<ShardId, RestorePlan>;

// Blocking. Reads the headers of the archive's files, and fails with XX001 and the cause unless
// every shard has a plan. If `cut` is null, a plan has all archived entries of its shard.
Result<RestorePlans> PlanRestore(const Archive& archive, const ShardGroups& shards,
                                 const rpc::RestoreCut* cut);
// These two fail like PlanRestore, with bounded memory.
Status VisitRestorePlans(const Archive& archive, ShardGroups shards, const rpc::RestoreCut& cut,
                         absl::FunctionRef<Status(ShardId, const RestorePlan&)> visit);
Status CheckRestorePlans(const Archive& archive, ShardGroups shards, const rpc::RestoreCut& cut);

// Blocking. Passes the chunk's serialized entries to `visit`, in order.
Status VisitEntries(const Archive& archive, ShardId shard_id, const ChunkLocation& location,
                    absl::FunctionRef<Status(Lsn, std::string_view)> visit);

}  // namespace kintsugi::backup
