#include "coordinator/refresh/definition_refresher.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/log.h"
#include "coordinator/execution/executor.h"
#include "coordinator/execution/online_index_build.h"
#include "coordinator/execution/sessionless_host.h"
#include "coordinator/system/system_catalog.h"
#include "io/future.h"
#include "rpc/schema_steps.h"
#include "sql/ddl/index_plan.h"
#include "sql/ddl/staged_tables.h"
#include "sql/ddl/triggers.h"
#include "sql/former_rules.h"
#include "types/io.h"
#include "types/zone_database.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kCheckIntervalUs = 5 * kMicrosecondsPerSecond;
// An attempt that the table's rows refuse has scanned them. After a duplicate or a lock timeout,
// writes are refused or wait until the next attempt, so that follows after this multiple of the
// last one's duration.
constexpr int64_t kDuplicateRetryFactor = 10;
constexpr int64_t kViolationRetryIntervalUs = 3600 * kMicrosecondsPerSecond;
// Other statements on the table queue behind a schema change that waits for its lock.
constexpr int64_t kLockTimeoutMs = 1000;
constexpr int64_t kRetryIntervalUs = 60 * kMicrosecondsPerSecond;
constexpr size_t kTablesPerYield = 64;

bool HasRevisedTriggers(const catalog::Catalog& catalog, const catalog::Table& table) {
  return std::ranges::any_of(table.constraints(), &catalog::Constraint::is_deferrable) ||
         std::ranges::any_of(table.indexes(), sql::ddl::HasExpressions) ||
         std::ranges::any_of(catalog.GetReferencingConstraints(table.id()), [](const auto& key) {
           return key.constraint->is_deferrable() ||
                  key.constraint->on_update() != catalog::ACTION_NO_ACTION;
         });
}

// Renaming a column compiles its expressions again, and the commit then validates each changed
// check and builds each changed index beside the traffic.
Task<Status> RenameColumnsAndBack(LoopContext& context, catalog::Table table,
                                  std::set<catalog::ColumnId> column_ids) {
  std::string script;
  for (const catalog::ColumnId id : column_ids) {
    script += fmt::format("ALTER TABLE {0} RENAME {1} TO {2}; ALTER TABLE {0} RENAME {2} TO {1};",
                          types::QuoteIdentifier(table.name()),
                          types::QuoteIdentifier(catalog::FindColumn(table, id)->name()),
                          "kintsugi_refreshed_column");
  }
  CO_ASSIGN_OR_RETURN(const std::vector<sql::ParsedStatement> statements, sql::ParseQuery(script));
  SessionlessHost host(&GetSystemCatalog());
  Executor executor(context, host);
  executor.settings().lock_timeout_ms = kLockTimeoutMs;
  executor.settings().search_path = std::make_shared<catalog::SearchPath>(
      catalog::MakeSchemaSearchPath(context.snapshot()->catalog->data(), table.schema_id()));
  executor.Begin();
  const catalog::RoleId role_id =
      catalog::kBootstrapRoleId;  // The owner may lack USAGE on the schema.
  for (const sql::ParsedStatement& statement : statements) {
    const Result<DdlResult> result = co_await executor.ExecuteDdl(statement, role_id, role_id);
    CO_RETURN_IF_ERROR(result.status());
  }
  co_return co_await executor.Commit();
}

}  // namespace

DefinitionRefresher::DefinitionRefresher(LoopContext& context) : context_(context) {
  tasks_.Spawn(WatchCatalog());
}

Task<> DefinitionRefresher::WatchCatalog() {
  while (true) {
    if (!context_.is_serving() ||
        context_.snapshot()->primary_node_id != context_.metadata().node_id()) {
      co_await context_.metadata().WaitForChange(kCheckIntervalUs);
      continue;
    }
    const uint64_t zone_database_id = types::GetCurrentZoneDatabase();
    if (const Status status = co_await RefreshTriggers(); !status.ok()) {
      LOG_WARNING("cannot replace the triggers of an earlier version", "error", status.ToString());
    }
    if (const Status status = co_await AdvanceSequences(); !status.ok()) {
      LOG_WARNING("cannot advance a sequence into its range", "error", status.ToString());
    }
    co_await DropUnfinishedIndexes();
    const catalog::CatalogPtr catalog = context_.snapshot()->catalog;
    std::erase_if(attempts_, [&](const auto& entry) { return !catalog->FindTable(entry.first); });
    size_t table_count = 0;
    for (const catalog::Table& table : catalog->data().tables()) {
      co_await RefreshExpressions(table.id());
      if (++table_count % kTablesPerYield == 0) co_await Sleep(context_.loop(), 0);
    }
    co_await WaitForNextPass(zone_database_id);
  }
}

Task<> DefinitionRefresher::WaitForNextPass(uint64_t zone_database_id) {
  EventLoop& loop = context_.loop();
  const int64_t end_time_us = loop.GetMonotonicTimeUs() + kCheckIntervalUs;
  while (loop.GetMonotonicTimeUs() < end_time_us &&
         types::GetCurrentZoneDatabase() == zone_database_id) {
    co_await context_.metadata().WaitForChange(end_time_us - loop.GetMonotonicTimeUs());
  }
}

// Version 0.3 skipped an ON UPDATE action if the key changed to an equal value, such as 1.0
// to 1.00. The triggers of version 0.4 report no rpc::KeyEvent. Checks get the current rules here
// too.
Task<Status> DefinitionRefresher::RefreshTriggers() {
  const catalog::CatalogPtr catalog = context_.snapshot()->catalog;
  if (catalog->data().trigger_revision() >= catalog::kTriggerRevision ||
      !catalog->data().schema_jobs().empty()) {
    co_return Status();
  }
  std::map<ColocationId, rpc::SchemaSteps> migrations;
  catalog::CatalogData data = catalog->data();
  for (catalog::Table& table : *data.mutable_tables()) {
    const bool is_revised = sql::AdoptCurrentRules(&table) || HasRevisedTriggers(*catalog, table);
    if (table.kind() == catalog::TABLE_REFERENCE || !is_revised) {
      continue;
    }
    rpc::SchemaSteps& steps = migrations[table.colocation_id()];
    for (const sql::ddl::SchemaObject& trigger : sql::ddl::GenerateTriggers(*catalog, table)) {
      rpc::AddTriggerDrop(steps, trigger.name);
      rpc::AddSchemaStep(steps, rpc::SchemaStep::CREATE_TRIGGER, trigger.name, trigger.create_sql);
    }
  }
  metadata::Command command;
  metadata::SchemaChange& change = *command.mutable_schema_change();
  change.set_expected_catalog_version(catalog->version());
  *change.mutable_catalog() = std::move(data);
  change.mutable_catalog()->set_trigger_revision(catalog::kTriggerRevision);
  for (auto& [group_id, steps] : migrations) {
    metadata::GroupChange& group_change = *change.add_group_changes();
    group_change.set_colocation_id(group_id);
    group_change.mutable_steps()->Swap(&steps);
  }
  const Result<metadata::CommandResult> result =
      co_await context_.metadata().Propose(std::move(command));
  co_return result.status();
}

// A live builder holds the table's schema lock, for which the attempt waits in vain. Only between
// its first commit and that lock does it hold none, so the first pass that finds an index skips it.
Task<> DefinitionRefresher::DropUnfinishedIndexes() {
  const catalog::CatalogPtr catalog = context_.snapshot()->catalog;
  const std::set<TableId> earlier_ids = std::exchange(building_entry_table_ids_, {});
  for (const catalog::Table& table : catalog->data().tables()) {
    for (const catalog::Index& index : table.indexes()) {
      if (index.global().state() != catalog::GlobalIndex::BUILDING) continue;
      const TableId id = index.global().entry_table_id();
      building_entry_table_ids_.insert(id);
      if (!earlier_ids.contains(id)) continue;
      const Status status = co_await DropUnfinishedIndex(context_, id, kLockTimeoutMs);
      if (status.ok() || status.HasCode(sqlstate::kLockNotAvailable)) continue;
      LOG_WARNING("cannot drop an unfinished index", "index", index.name(), "error",
                  status.ToString());
    }
  }
}

// ALTER SEQUENCE of version 0.3 could move the start of the range past the counter.
Task<Status> DefinitionRefresher::AdvanceSequences() {
  const catalog::CatalogPtr catalog = context_.snapshot()->catalog;
  for (const catalog::Sequence& sequence : catalog->data().sequences()) {
    const metadata::SequenceCounter* counter = context_.snapshot()->sequences.Find(sequence.id());
    if (counter == nullptr || counter->needs_reset ||
        (sequence.increment() > 0 ? counter->last_value >= sequence.minimum()
                                  : counter->last_value <= sequence.maximum())) {
      continue;
    }
    LOG_INFO("advancing a sequence into its range", "sequence", sequence.name());
    metadata::Command command;
    command.mutable_sequence_reservation()->set_sequence_id(sequence.id());
    command.mutable_sequence_reservation()->set_skips_values_before_range(true);
    const Result<metadata::CommandResult> result =
        co_await context_.metadata().Propose(std::move(command));
    CO_RETURN_IF_ERROR(result.status());
  }
  co_return Status();
}

DefinitionRefresher::StaleExpressions DefinitionRefresher::FindStaleExpressions(
    const catalog::Table& table) {
  using Kind = sql::TableExpressionKind;
  const catalog::Catalog& catalog = *context_.snapshot()->catalog;
  const catalog::SearchPath path = catalog::MakeSchemaSearchPath(catalog.data(), table.schema_id());
  StaleExpressions stale;
  const auto check = [&](const catalog::Expression& expression, Kind kind) {
    const auto compiled =
        sql::RecompileIfStale(table, expression, kind, {catalog.definitions(), path});
    if (!compiled.has_value()) return;
    stale.column_ids.insert(expression.column_ids(0));
    stale.new_sql += compiled->sql();
  };
  for (const catalog::Constraint& constraint : table.constraints()) {
    check(constraint.check(), Kind::kCheck);
  }
  for (const catalog::Index& index : table.indexes()) {
    check(index.predicate(), Kind::kIndexPredicate);
    for (const catalog::IndexKey& key : index.keys())
      check(key.expression(), Kind::kIndexExpression);
  }
  return stale;
}

Task<Status> DefinitionRefresher::InvalidateCheck(const catalog::Table& table,
                                                  std::string check_name) {
  catalog::Table edited = table;
  for (catalog::Constraint& constraint : *edited.mutable_constraints()) {
    if (constraint.name() == check_name) constraint.set_is_not_valid(true);
  }
  co_return co_await ReplaceTable(table, edited);
}

Task<Status> DefinitionRefresher::MarkUnbuildableIndexes(const catalog::Table& table) {
  const catalog::CatalogPtr catalog = context_.snapshot()->catalog;
  const catalog::SearchPath path =
      catalog::MakeSchemaSearchPath(catalog->data(), table.schema_id());
  catalog::Table edited = table;
  sql::MarkStaleUniqueIndexes(&edited, {catalog->definitions(), path});
  if (edited.SerializeAsString() == table.SerializeAsString()) co_return Status();
  co_return co_await ReplaceTable(table, edited);
}

Task<Status> DefinitionRefresher::ReplaceTable(const catalog::Table& table,
                                               const catalog::Table& edited) {
  const catalog::CatalogPtr catalog = context_.snapshot()->catalog;
  const catalog::Table* current = catalog->FindTable(table.id());
  if (current == nullptr || current->SerializeAsString() != table.SerializeAsString() ||
      !catalog->data().schema_jobs().empty()) {
    co_return Status();
  }
  metadata::Command command;
  metadata::SchemaChange& change = *command.mutable_schema_change();
  change.set_expected_catalog_version(catalog->version());
  *change.mutable_catalog() = catalog->data();
  sql::ddl::PutTable(edited, change.mutable_catalog()->mutable_tables());
  const Result<metadata::CommandResult> result =
      co_await context_.metadata().Propose(std::move(command));
  co_return result.status();
}

Task<> DefinitionRefresher::RefreshExpressions(TableId table_id) {
  const catalog::CatalogPtr catalog = context_.snapshot()->catalog;
  const catalog::Table* table = catalog->FindTable(table_id);
  if (table == nullptr) co_return;
  StaleExpressions stale = FindStaleExpressions(*table);
  if (stale.column_ids.empty()) co_return;
  Attempt& attempt = attempts_[table_id];
  if (attempt.new_sql == stale.new_sql &&
      context_.loop().GetMonotonicTimeUs() < attempt.retry_time_us) {
    // A schema change may have prevented that after the attempt.
    if (attempt.is_violated) (void)co_await MarkUnbuildableIndexes(*table);
    co_return;
  }
  LOG_INFO("rebuilding indexes and checks whose rules have changed", "table", table->name());
  const int64_t start_time_us = context_.loop().GetMonotonicTimeUs();
  Task<Status> refresh = RenameColumnsAndBack(context_, *table, std::move(stale.column_ids));
  const Status status = co_await refresh;
  if (status.HasCode(sqlstate::kCheckViolation)) {
    LOG_WARNING("rows violate the current rules of a check, which becomes NOT VALID", "table",
                table->name(), "error", status.ToString());
    // The next pass continues the refresh, or repeats this.
    (void)co_await InvalidateCheck(*table, status.error().constraint_name);
    co_return;
  }
  const bool is_violation = !status.ok() && status.error().sqlstate.starts_with("2");
  const int64_t end_time_us = context_.loop().GetMonotonicTimeUs();
  const auto is_unique_on_expression = [](const catalog::Index& index) {
    return index.is_unique() && (index.has_predicate() || sql::ddl::HasExpressions(index));
  };
  int64_t interval_us = is_violation ? kViolationRetryIntervalUs : kRetryIntervalUs;
  if (status.HasCode(sqlstate::kUniqueViolation) ||
      (status.HasCode(sqlstate::kLockNotAvailable) &&
       std::ranges::any_of(table->indexes(), is_unique_on_expression))) {
    interval_us = std::min(interval_us, kDuplicateRetryFactor * (end_time_us - start_time_us));
  }
  attempt = {std::move(stale.new_sql), end_time_us + interval_us, is_violation};
  if (status.ok()) co_return;
  if (is_violation) (void)co_await MarkUnbuildableIndexes(*table);
  LOG_WARNING("indexes or checks keep their former rules", "table", table->name(), "error",
              status.ToString());
}

}  // namespace kintsugi::coordinator
