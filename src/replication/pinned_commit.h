#pragma once

#include <memory>

#include "common/ids.h"
#include "rpc/logical_time.h"
#include "storage/shard_snapshot.h"

namespace kintsugi::replication {

// A commit of a shard's file. While it exists, the log keeps the shard's later entries. Release it
// on the worker's event loop.
struct PinnedCommit {
  std::shared_ptr<const storage::ShardSnapshot> image;
  Lsn file_lsn = 0;
  LogicalTime max_timestamp;  // Of the entries in `image`.
  // Expires when the placement's file is replaced, and its log no longer continues `image`.
  std::weak_ptr<void> file_token;
};
using PinnedCommitPointer = std::shared_ptr<const PinnedCommit>;

}  // namespace kintsugi::replication
