#include "storage/execution/schema_steps.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/shrinkable_limit.h"
#include "storage/execution/dropped_trees.h"
#include "storage/execution/hidden_index.h"
#include "storage/execution/internal_sql.h"
#include "storage/execution/pending_triggers.h"
#include "storage/execution/posting_writer.h"
#include "storage/execution/schema_reversal.h"
#include "storage/execution/sqlite_connection.h"
#include "types/search_tokens.h"

namespace kintsugi::storage {
namespace {

using rpc::SchemaStep;

// Writes to a larger shard may miss pages, and each miss would parse the schema again if a write
// had created the triggers. See journal/resource-scheduler.md.
const ShrinkableLimit<uint32_t> kMaxDeferringPageCount("pending_triggers.max_page_count", 1024, 16);

Status ChangeFile(Database& database, absl::FunctionRef<int(sqlite3*)> change,
                  uint64_t row_bytes = 0) {
  SqliteConnection& connection = database.connection();
  const SqliteConnection::Use use(connection);
  RETURN_IF_ERROR(connection.RunInternally(change));
  connection.NoteSchemaChange();
  connection.written_row_bytes += row_bytes;
  connection.uncommitted_pages().Update();
  return {};
}

Status RunSql(Database& database, const SchemaStep& step) {
  // The other steps neither fire, rewrite nor drop a pending trigger.
  const bool needs_triggers =
      step.kind() == SchemaStep::COPY_ROWS || step.kind() == SchemaStep::RENAME_TABLE ||
      step.kind() == SchemaStep::DROP_TABLE || step.kind() == SchemaStep::DROP_REBUILT_TABLE;
  return database
      .ExecuteScript(step.sql(), {.is_replay = true, .may_skip_triggers = !needs_triggers})
      .status;
}

Status DropTrigger(Database& database, const SchemaStep& step) {
  bool was_pending = false;
  RETURN_IF_ERROR(ChangeFile(database, [&](sqlite3* handle) {
    return RemovePendingTrigger(handle, step.name(), &was_pending);
  }));
  if (was_pending) return {};
  // A step of version 0.3 lacks IF EXISTS, and compaction may have removed the trigger's creation.
  rpc::SchemaSteps drop;
  rpc::AddTriggerDrop(drop, step.name());
  return RunSql(database, drop[0]);
}

// Returns false, and changes nothing, if the table or index `name` is small or absent. One with a
// damaged page counts as large, since DROP would fail on it.
Result<bool> DetachIfLarge(Database& database, const std::string& name) {
  if (database.connection().vfs().writer() == nullptr) return false;
  bool is_large = false;
  RETURN_IF_ERROR(ChangeFile(database, [&](sqlite3* handle) {
    Vfs& vfs = database.connection().vfs();
    vfs.set_tolerates_damage(true);
    int code = MeasureTree(handle, name, &is_large);
    vfs.set_tolerates_damage(false);
    if (!vfs.TakeLostPageError().ok()) {
      is_large = true;
    } else if (code != SQLITE_OK || !is_large) {
      return code;
    }
    // No pending trigger may outlive its table.
    code = CreatePendingTriggers(handle);
    return code == SQLITE_OK ? DetachTrees(handle, name) : code;
  }));
  return is_large;
}

Status DropTableOrIndex(Database& database, const SchemaStep& step) {
  ASSIGN_OR_RETURN(const bool is_detached, DetachIfLarge(database, step.name()));
  return is_detached ? Status() : RunSql(database, step);
}

// After PlanSchemaReversal, a table and its indexes may be absent, and its rows under another name.
Status DropIfPresent(Database& database, const SchemaStep& step) {
  std::string name;
  {
    const SqliteConnection::Use use(database.connection());
    RETURN_IF_ERROR(database.connection().RunInternally([&](sqlite3* handle) {
      return RunStatement(
          handle, "SELECT name FROM sqlite_schema WHERE name IN (?, ?) ORDER BY length(name)",
          {step.name(), GetLostTableName(step.name())}, &name);
    }));
  }
  if (name.empty()) return {};
  if (name == step.name()) return DropTableOrIndex(database, step);
  SchemaStep lost_step = step;
  lost_step.set_name(name);
  lost_step.set_sql("DROP TABLE " + name);
  return DropTableOrIndex(database, lost_step);
}

bool IsInverted(std::string_view sql) {
  return sql.find(types::kPostingCallPrefix) != std::string_view::npos;
}

Status RunUntriggeredSql(Database& database, const std::string& sql) {
  return database.ExecuteScript(sql, {.is_replay = true, .may_skip_triggers = true}).status;
}

Status DropPostingTable(Database& database, const std::string& index_name) {
  SchemaStep drop;
  drop.set_kind(SchemaStep::DROP_TABLE);
  drop.set_name(GetPostingTableName(index_name));
  drop.set_sql("DROP TABLE " + drop.name());
  ASSIGN_OR_RETURN(const bool is_present, HasTable(database, drop.name()));
  return is_present ? DropTableOrIndex(database, drop) : Status();
}

// One script, so that a posting table exists only beside its complete index.
Status CreateIndex(Database& database, SchemaStep step) {
  if (IsInverted(step.sql()))
    step.set_sql(RenderCreatePostingTable(step.name()) + "; " + step.sql());
  return RunSql(database, step);
}

Status AddEntries(Database& database, const SchemaStep& step) {
  if (IsInverted(step.sql())) {
    // As below, the leader has ruled out a user error.
    const ExecuteResult result =
        database.ExecuteScript(step.sql(), {.is_replay = true, .may_skip_triggers = true});
    return result.outcome == ExecuteOutcome::kUserError ? Status() : result.status;
  }
  ExecuteResult selected;
  if (!step.sql().empty()) {
    rpc::Statement query;
    query.set_sql(step.sql());
    selected = database.Execute(query, {.is_read_only = true});
    // The leader has run the query. It fails only where earlier writes are left out: in an old
    // snapshot or a restore, neither of which uses the index.
    if (selected.outcome != ExecuteOutcome::kUserError) RETURN_IF_ERROR(selected.status);
  }
  const std::string& entries = step.sql().empty() ? step.entries() : selected.rows;
  return ChangeFile(
      database, [&](sqlite3* handle) { return AddIndexEntries(handle, step.name(), entries); },
      entries.size());
}

Status PublishIndex(Database& database, const SchemaStep& step) {
  ASSIGN_OR_RETURN(const auto state, ReadHiddenIndexState(database, step.hidden_index().name()));
  // The shard had no rows, or an operator has accepted the loss of the build's entries.
  if (state != HiddenIndexState::kComplete) return CreateIndex(database, step);
  if (IsInverted(step.sql())) {
    RETURN_IF_ERROR(RunUntriggeredSql(
        database,
        fmt::format("ALTER TABLE {} RENAME TO {}", GetPostingTableName(step.hidden_index().name()),
                    GetPostingTableName(step.name()))));
  }
  return ChangeFile(database, [&](sqlite3* handle) { return PublishHiddenIndex(handle, step); });
}

Status DropHiddenIndexIfExists(Database& database, const std::string& name) {
  ASSIGN_OR_RETURN(const auto state, ReadHiddenIndexState(database, name));
  if (state == HiddenIndexState::kAbsent) return {};
  RETURN_IF_ERROR(DropPostingTable(database, name));
  ASSIGN_OR_RETURN(const bool is_detached, DetachIfLarge(database, name));
  return ChangeFile(database, [&](sqlite3* handle) {
    const int code = is_detached ? SQLITE_OK : RunScript(handle, "DROP INDEX " + name);
    return code == SQLITE_OK ? UnregisterHiddenIndex(handle, name) : code;
  });
}

// Returns the table that `step` needs, or "" if it needs none. A rebuild includes a CREATE_TABLE.
std::string GetRequiredTableName(const SchemaStep& step) {
  switch (step.kind()) {
    case SchemaStep::ADD_COLUMN:
    case SchemaStep::RENAME_TABLE:
    case SchemaStep::CREATE_TABLE:
    case SchemaStep::COPY_ROWS:
    case SchemaStep::DROP_REBUILT_TABLE:
      return step.name();
    case SchemaStep::CREATE_INDEX:
    case SchemaStep::PUBLISH_INDEX:
    case SchemaStep::CREATE_TRIGGER:
      return std::string(rpc::GetOwningTableName(step));
    default:
      return "";
  }
}

Status ApplyStep(Database& database, const SchemaStep& step) {
  ASSIGN_OR_RETURN(const bool is_lost, IsTableLost(database, GetRequiredTableName(step)));
  if (is_lost) return {};
  const std::string& name = step.name();
  switch (step.kind()) {
    case SchemaStep::CREATE_TRIGGER:
      if (database.connection().vfs().writer() == nullptr) return RunSql(database, step);
      return ChangeFile(
          database, [&](sqlite3* handle) { return AddPendingTrigger(handle, name, step.sql()); });
    case SchemaStep::DROP_TRIGGER:
      return DropTrigger(database, step);
    case SchemaStep::CREATE_INDEX:
      return CreateIndex(database, step);
    case SchemaStep::DROP_INDEX:
      RETURN_IF_ERROR(DropPostingTable(database, name));
      [[fallthrough]];
    case SchemaStep::DROP_TABLE:
      return DropIfPresent(database, step);
    case SchemaStep::DECLARE_HIDDEN_INDEX:
      return {};
    case SchemaStep::CREATE_HIDDEN_INDEX:
      if (IsInverted(step.hidden_index().predicate_sql()))
        RETURN_IF_ERROR(
            RunUntriggeredSql(database, RenderCreatePostingTable(step.hidden_index().name())));
      return ChangeFile(database, [&](sqlite3* handle) {
        return CreateHiddenIndex(handle, step.hidden_index());
      });
    case SchemaStep::ADD_INDEX_ENTRIES:
      return AddEntries(database, step);
    case SchemaStep::COMPLETE_HIDDEN_INDEX:
      return ChangeFile(database,
                        [&](sqlite3* handle) { return CompleteHiddenIndex(handle, name); });
    case SchemaStep::PUBLISH_INDEX:
      return PublishIndex(database, step);
    case SchemaStep::DROP_HIDDEN_INDEX:
      return DropHiddenIndexIfExists(database, name);
    default:
      return RunSql(database, step);
  }
}

}  // namespace

Status ApplySchemaSteps(Database& database, const rpc::SchemaSteps& steps,
                        const StepErrorFilter& ignores_error) {
  for (const SchemaStep& step : steps) {
    const Status status = ApplyStep(database, step);
    if (status.ok() || (ignores_error && ignores_error(step, status))) continue;
    Error error = status.error();
    error.message = fmt::format("schema step {} of {} failed: {}",
                                SchemaStep::Kind_Name(step.kind()), step.name(), error.message);
    return error;
  }
  const bool adds_triggers =
      std::ranges::count(steps, SchemaStep::CREATE_TRIGGER, &SchemaStep::kind) != 0;
  const PageWriter* writer = database.connection().vfs().writer();
  if (!adds_triggers || writer == nullptr) return {};
  const bool is_large = writer->GetPageCount() > kMaxDeferringPageCount;
  return ChangeFile(database, is_large ? CreatePendingTriggers : CreateCostlyPendingTriggers);
}

}  // namespace kintsugi::storage
