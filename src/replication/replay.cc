#include "replication/replay.h"

#include <algorithm>

#include "replication/entry_fragments.h"

namespace kintsugi::replication {
namespace {

constexpr int kMaxShortStatementCount = 64;

Status ParseEntry(std::string_view bytes, Lsn lsn, rpc::LogEntry& entry) {
  if (entry.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
      rpc::LogEntry::Kind_IsValid(entry.kind())) {
    return {};
  }
  return MakeError(sqlstate::kDataCorrupted, "the log entry at LSN {} is malformed", lsn);
}

// A failure of the log's replay discards the connection. A serving leader keeps its triggers
// enabled, because its next statement needs them.
Result<WriteResult> RunStatements(storage::Database& database, ShardId shard_id,
                                  const LoggedStatements& statements, bool is_log_replay) {
  WriteResult last_result;
  for (const rpc::LoggedStatement& logged : statements) {
    if (logged.effect_digest() == 0) continue;
    storage::ExecuteResult result = database.Execute(
        logged.statement(), {.recorded_reference_rows = &logged.reference_rows(),
                             .skips_savepoint = is_log_replay,
                             .may_skip_triggers = is_log_replay && logged.may_skip_triggers(),
                             .random_salt = shard_id});
    RETURN_IF_ERROR(result.status);
    if (result.effect_digest != logged.effect_digest()) {
      return MakeError(sqlstate::kDataCorrupted,
                       "a replayed statement has effect digest {:016x}, expected {:016x}",
                       result.effect_digest, logged.effect_digest());
    }
    last_result = {std::move(result.rows), result.row_count, result.changed_row_count};
  }
  return last_result;
}

Result<WriteResult> ReplayEffects(storage::Database& database, const ShardState& state,
                                  ShardId shard_id, const rpc::LogEntry& entry) {
  switch (entry.kind()) {
    case rpc::LogEntry::WRITE: {
      ASSIGN_OR_RETURN(WriteResult result, RunStatements(database, shard_id, entry.statements(),
                                                         /*is_log_replay=*/true));
      // The answer to COMMIT has no rows.
      if (entry.has_transaction()) return WriteResult();
      return result;
    }
    case rpc::LogEntry::SCHEMA_CHANGE:
      RETURN_IF_ERROR(ReplaySchemaChange(database, entry));
      return WriteResult();
    case rpc::LogEntry::COMMIT_PREPARED: {
      const auto prepared = state.prepared().find(MakeTransactionKey(entry.transaction()));
      if (prepared == state.prepared().end()) {
        return MakeError(sqlstate::kDataCorrupted, "a committed transaction was not prepared");
      }
      return RunStatements(database, shard_id, prepared->second.statements(),
                           /*is_log_replay=*/true);
    }
    default:
      return WriteResult();
  }
}

}  // namespace

Result<WriteResult> ReplayStatements(storage::Database& database, ShardId shard_id,
                                     const LoggedStatements& statements) {
  return RunStatements(database, shard_id, statements, /*is_log_replay=*/false);
}

Status ReplaySchemaChange(storage::Database& database, const rpc::LogEntry& entry) {
  for (const rpc::LoggedStatement& logged : entry.statements()) {
    RETURN_IF_ERROR(database.ExecuteScript(logged.statement().sql()).status);
  }
  return {};
}

Result<rpc::LogEntry::Kind> ReplayEntry(storage::Database& database, ShardState& state,
                                        ShardId shard_id, Lsn lsn, std::string_view bytes) {
  rpc::LogEntry entry;
  RETURN_IF_ERROR(ParseEntry(bytes, lsn, entry));
  if (entry.kind() == rpc::LogEntry::FRAGMENT) {
    const Epoch epoch = entry.epoch();
    RETURN_IF_ERROR(DecompressFragment(entry));
    const std::optional<std::string> whole_entry = state.RecordFragment(lsn, entry);
    if (!whole_entry) return rpc::LogEntry::FRAGMENT;
    RETURN_IF_ERROR(ParseEntry(*whole_entry, lsn, entry));
    entry.set_epoch(epoch);
  }
  ASSIGN_OR_RETURN(WriteResult result, ReplayEffects(database, state, shard_id, entry));
  const rpc::LogEntry::Kind kind = entry.kind();
  state.Record(lsn, std::move(entry), std::move(result));
  return kind;
}

bool AreStatementsLong(const LoggedStatements& statements) {
  return statements.size() > kMaxShortStatementCount ||
         std::any_of(statements.begin(), statements.end(),
                     [](const rpc::LoggedStatement& logged) { return logged.is_long(); });
}

}  // namespace kintsugi::replication
