#pragma once

#include <string_view>

#include "common/ids.h"
#include "common/status.h"
#include "replication/shard_state.h"
#include "rpc/peer.pb.h"
#include "storage/shard_file.h"

// Applies log entries to a shard's tables and state. A followers' replay, a repair's catch-up and
// crash recovery all run this code. Any error means that the placement has diverged or is damaged.
namespace kintsugi::replication {

// Runs `statements` by Database::Replay, and returns the result of the last one.
Result<WriteResult> ReplayStatements(storage::Database& database, ShardId shard_id,
                                     const StatementList& statements);

// Runs a statement of a SCHEMA_CHANGE entry.
Status ReplaySchemaChange(storage::Database& database, const rpc::LoggedStatement& logged);

// Applies the serialized entry at `lsn`, and returns its kind. With `skips_statements` it changes
// only the state.
Result<rpc::LogEntry::Kind> ReplayEntry(storage::ShardFile& file, ShardState& state, Lsn lsn,
                                        std::string_view bytes, bool skips_statements = false);

}  // namespace kintsugi::replication
