#pragma once

#include <cstdint>
#include <vector>

#include "common/status.h"
#include "rpc/peer.pb.h"
#include "storage/pages/pooled_buffer.h"

namespace kintsugi::storage {

// Serialized statements in the page pool. Every error is a failure of the pool's spill file.
struct PooledStatements {
  struct Extent {
    uint64_t offset;
    uint64_t size_bytes;
  };

  Status Append(const rpc::LoggedStatement& statement);
  // Moves the statements of `other` to the end, without copying them.
  Status Splice(PooledStatements other);
  // Keeps the first `statement_count` statements.
  Status Truncate(size_t statement_count);
  Result<rpc::LoggedStatement> Read(Extent extent) const;

  PooledBuffer bytes;
  std::vector<Extent> extents;  // Ascending, perhaps with gaps.
};

}  // namespace kintsugi::storage
