#pragma once

#include <functional>
#include <string_view>

#include "common/ids.h"
#include "common/status.h"
#include "replication/shard_state.h"
#include "rpc/peer.pb.h"
#include "storage/execution/schema_steps.h"
#include "storage/shard_file.h"

// Applies log entries to a shard's tables and state. A followers' replay, a repair's catch-up and
// crash recovery all run this code. Any error means that the placement has diverged or is damaged.
namespace kintsugi::replication {

// Runs `statements` in [`begin_index`, `end_index`) by Database::Replay, and returns the result of
// the last one.
Result<WriteResult> ReplayStatements(storage::Database& database, ShardId shard_id,
                                     const StatementList& statements, size_t begin_index = 0,
                                     size_t end_index = SIZE_MAX);

// Runs `statements` without comparing their effect digests, which cover all columns and so change
// when one is added. Returns them with their new digests.
Result<StatementList> ReplayWithNewDigests(storage::Database& database, ShardId shard_id,
                                           const StatementList& statements,
                                           const std::shared_ptr<storage::PagePool>& pool);

// Runs the statements of `prepared`, as far as later migrations have left their tables.
Status ReplayPrepared(storage::Database& database, ShardId shard_id,
                      const PreparedTransaction& prepared, uint64_t* effect_digest);

// Runs a statement of a SCHEMA_CHANGE entry.
Status ReplaySchemaChange(storage::Database& database, const rpc::LoggedStatement& logged,
                          const storage::StepErrorFilter& ignores_error = nullptr);

struct ReplayTarget {
  storage::Database& database;
  ShardState& state;
  ShardId shard_id;
  const std::shared_ptr<storage::PagePool>& pool;
  // An entry changes only the state if it is stamped above this, or with `skips_statements`.
  LogicalTime max_timestamp = LogicalTime::Max();
  bool skips_statements = false;
  // If set, it may change the kind of each whole entry before that is applied.
  std::function<void(rpc::LogEntry&)> edit_entry;
  storage::StepErrorFilter ignores_step_error;
};

// Applies the serialized entry at `lsn`, and returns its kind.
Result<rpc::LogEntry::Kind> ReplayEntry(const ReplayTarget& target, Lsn lsn,
                                        std::string_view bytes);
Result<rpc::LogEntry::Kind> ReplayEntry(storage::ShardFile& file, ShardState& state, Lsn lsn,
                                        std::string_view bytes, bool skips_statements = false);

// Whether a replay failed because this placement's rows differ from those of the entry's leader,
// although every page passed its checksum. Either placement may be the wrong one.
bool IsDivergence(const Status& status);

}  // namespace kintsugi::replication
