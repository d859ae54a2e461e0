#pragma once

#include <string_view>

#include "shard/replication_names.h"

namespace kintsugi::shard {

inline rpc::Response MakeSnapshotLostResponse(uint64_t sequence, ShardId shard_id,
                                              std::string_view reason) {
  rpc::Response response = MakeErrorResponse(
      sequence, MakeError(sqlstate::kSerializationFailure,
                          "the snapshot is not available on shard {}: {}", shard_id, reason));
  response.set_outcome(rpc::SNAPSHOT_LOST);
  return response;
}

inline rpc::Response MakeSnapshotTooOldResponse(uint64_t sequence, const NodeConfig& config) {
  return MakeErrorResponse(
      sequence,
      Error{.sqlstate = std::string(sqlstate::kSnapshotTooOld),
            .message = "snapshot too old",
            .detail = fmt::format("The changes on worker \"{}\" since the snapshot was taken "
                                  "exceed snapshot_retention_bytes ({}), or its free disk space.",
                                  config.name, config.snapshot_retention_bytes),
            .hint = "Finish the statement, cursor or transaction sooner, or raise the setting."});
}

}  // namespace kintsugi::shard
