#include "replication/replay.h"

#include "replication/entry_fragments.h"
#include "replication/prepared_migration.h"
#include "storage/execution/replay_memory.h"

namespace kintsugi::replication {
namespace {

constexpr std::string_view kDivergenceContext = "the leader of the entry had another result";

// Whether the rows caused the failure of a statement that the leader has run without one. A storage
// fault, a resource limit or a time zone that this machine lacks would not depend on them.
bool IsCausedByRows(const storage::ExecuteResult& result) {
  if (result.outcome != storage::ExecuteOutcome::kUserError) return false;
  const std::string& code = result.status.error().sqlstate;
  return code == sqlstate::kDataCorrupted || code.starts_with("23") ||
         (code.starts_with("22") && code != sqlstate::kInvalidParameterValue);
}

Status MarkAsDivergence(const Status& status) {
  if (status.ok()) return status;
  Error error = status.error();
  error.context = kDivergenceContext;
  return error;
}

Status MakeMalformedEntryError(Lsn lsn) {
  return MakeError(sqlstate::kDataCorrupted, "the log entry at LSN {} is malformed", lsn);
}

// A failure of the log's replay discards the connection, so that needs no undo.
Result<WriteResult> RunStatements(storage::Database& database, ShardId shard_id,
                                  const StatementList& statements, bool is_log_replay,
                                  const rpc::PreparedTransaction* header = nullptr,
                                  uint64_t* effect_digest = nullptr, size_t begin_index = 0,
                                  size_t end_index = SIZE_MAX) {
  const storage::ReplayMemory memory;
  WriteResult last_result;
  const auto run_statement = [&](const rpc::LoggedStatement& logged) -> Status {
    if (logged.effect_digest() == 0) return {};
    const storage::ExecuteOptions options = {.skips_undo = is_log_replay, .random_salt = shard_id};
    storage::ExecuteResult result =
        header != nullptr && header->is_migrated()
            ? database.Replay(AdaptToMigrations(*header, logged), options)
            : database.Replay(logged, options);
    if (!result.ok())
      return IsCausedByRows(result) ? MarkAsDivergence(result.status) : result.status;
    if (effect_digest != nullptr) *effect_digest += result.effect_digest;
    last_result = {std::move(result.rows), result.row_count, result.changed_row_count};
    return {};
  };
  RETURN_IF_ERROR(statements.VisitRange(begin_index, end_index, run_statement));
  return last_result;
}

Result<WriteResult> ReplayEffects(storage::Database& database, const ShardState& state,
                                  ShardId shard_id, const rpc::LogEntry& entry,
                                  const StatementList& statements,
                                  const storage::StepErrorFilter& ignores_step_error) {
  switch (entry.kind()) {
    case rpc::LogEntry::WRITE: {
      ASSIGN_OR_RETURN(WriteResult result, RunStatements(database, shard_id, statements,
                                                         /*is_log_replay=*/true));
      // Only entries of version 0.3 need this result. The answer to COMMIT has no rows.
      if (entry.has_transaction()) return WriteResult();
      return result;
    }
    case rpc::LogEntry::SCHEMA_CHANGE:
      RETURN_IF_ERROR(statements.VisitAll([&](const rpc::LoggedStatement& logged) {
        return ReplaySchemaChange(database, logged, ignores_step_error);
      }));
      return WriteResult();
    case rpc::LogEntry::COMMIT_PREPARED: {
      const auto prepared = state.prepared().find(MakeTransactionKey(entry.transaction()));
      if (prepared == state.prepared().end()) {
        return MakeError(sqlstate::kDataCorrupted, "a committed transaction was not prepared");
      }
      uint64_t digest = 0;
      ASSIGN_OR_RETURN(WriteResult result,
                       RunStatements(database, shard_id, prepared->second.statements,
                                     /*is_log_replay=*/true, &prepared->second.header, &digest));
      if (entry.has_migrated_effect_digest()) {
        RETURN_IF_ERROR(
            MarkAsDivergence(database.CheckEffectDigest(digest, entry.migrated_effect_digest())));
      }
      return result;
    }
    default:
      return WriteResult();
  }
}

}  // namespace

bool IsDivergence(const Status& status) {
  return !status.ok() && status.error().context == kDivergenceContext;
}

Result<WriteResult> ReplayStatements(storage::Database& database, ShardId shard_id,
                                     const StatementList& statements, size_t begin_index,
                                     size_t end_index) {
  return RunStatements(database, shard_id, statements, /*is_log_replay=*/false, /*header=*/nullptr,
                       /*effect_digest=*/nullptr, begin_index, end_index);
}

Result<StatementList> ReplayWithNewDigests(storage::Database& database, ShardId shard_id,
                                           const StatementList& statements,
                                           const std::shared_ptr<storage::PagePool>& pool) {
  const storage::ReplayMemory memory;
  StatementList new_statements;
  RETURN_IF_ERROR(statements.VisitAll([&](rpc::LoggedStatement logged) -> Status {
    if (logged.effect_digest() != 0) {
      logged.clear_effect_digest();
      const storage::ExecuteResult result = database.Replay(logged, {.random_salt = shard_id});
      RETURN_IF_ERROR(result.status);
      if (result.effect_digest == 0) {
        return MakeError(sqlstate::kDataCorrupted, "a repeated write has changed no row");
      }
      logged.set_effect_digest(result.effect_digest);
    }
    return new_statements.Add(std::move(logged), pool);
  }));
  return new_statements;
}

Status ReplayPrepared(storage::Database& database, ShardId shard_id,
                      const PreparedTransaction& prepared, uint64_t* effect_digest) {
  *effect_digest = 0;
  return RunStatements(database, shard_id, prepared.statements, /*is_log_replay=*/false,
                       &prepared.header, effect_digest)
      .status();
}

Status ReplaySchemaChange(storage::Database& database, const rpc::LoggedStatement& logged,
                          const storage::StepErrorFilter& ignores_error) {
  if (!logged.has_statement()) {
    return storage::ApplySchemaSteps(database, logged.schema_steps(), ignores_error);
  }
  return database.ExecuteScript(logged.statement().sql(), {.is_replay = true}).status;
}

Result<rpc::LogEntry::Kind> ReplayEntry(storage::ShardFile& file, ShardState& state, Lsn lsn,
                                        std::string_view bytes, bool skips_statements) {
  return ReplayEntry(
      {file.database(), state, file.shard_id(), file.pool(), LogicalTime::Max(), skips_statements},
      lsn, bytes);
}

Result<rpc::LogEntry::Kind> ReplayEntry(const ReplayTarget& target, Lsn lsn,
                                        std::string_view bytes) {
  ShardState& state = target.state;
  rpc::LogEntry entry;
  if (!entry.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeMalformedEntryError(lsn);
  }
  StatementList statements(std::exchange(GetStatements(entry), {}));
  if (entry.kind() == rpc::LogEntry::FRAGMENT) {
    const Epoch epoch = entry.epoch();
    RETURN_IF_ERROR(DecompressFragment(entry));
    ASSIGN_OR_RETURN(const auto whole_entry, state.RecordFragment(lsn, entry, target.pool));
    if (!whole_entry) return rpc::LogEntry::FRAGMENT;
    ASSIGN_OR_RETURN(statements, ParseAssembledEntry(std::move(*whole_entry), entry));
    entry.set_epoch(epoch);
  }
  if (target.edit_entry) target.edit_entry(entry);
  const rpc::LogEntry::Kind kind = entry.kind();
  if (!rpc::LogEntry::Kind_IsValid(kind)) return MakeMalformedEntryError(lsn);
  WriteResult result;
  if (!target.skips_statements &&
      LogicalTime{entry.timestamp_index(), entry.timestamp_counter()} <= target.max_timestamp) {
    ASSIGN_OR_RETURN(result, ReplayEffects(target.database, state, target.shard_id, entry,
                                           statements, target.ignores_step_error));
  }
  state.Record(lsn, std::move(entry), std::move(result), std::move(statements));
  return kind;
}

}  // namespace kintsugi::replication
