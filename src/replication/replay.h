#pragma once

#include <string_view>

#include "common/ids.h"
#include "common/status.h"
#include "replication/shard_state.h"
#include "rpc/peer.pb.h"
#include "storage/database.h"

// Applies log entries to a shard's tables and state. A followers' replay, a repair's catch-up and
// crash recovery all run this code. Any error means that the placement has diverged or is damaged.
namespace kintsugi::replication {

using LoggedStatements = google::protobuf::RepeatedPtrField<rpc::LoggedStatement>;

// Runs `statements` on the reference rows that they recorded, and checks each effect digest.
// Returns the result of the last one.
Result<WriteResult> ReplayStatements(storage::Database& database, ShardId shard_id,
                                     const LoggedStatements& statements);

// Runs the statements of a SCHEMA_CHANGE entry.
Status ReplaySchemaChange(storage::Database& database, const rpc::LogEntry& entry);

// Applies the serialized entry at `lsn`, and returns its kind.
Result<rpc::LogEntry::Kind> ReplayEntry(storage::Database& database, ShardState& state,
                                        ShardId shard_id, Lsn lsn, std::string_view bytes);

// Whether `statements` take too long for an event loop.
bool AreStatementsLong(const LoggedStatements& statements);

}  // namespace kintsugi::replication
