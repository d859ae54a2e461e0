#include "simulator/generated_workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "simulator/statement_generator.h"

namespace kintsugi::simulator {
namespace {

// The query returns the group's rows in all tables, each followed by its ModelTable.
std::string FormatGroupQuery(int64_t first_key) {
  std::vector<std::string> queries;
  for (size_t table = 0; table < kModelTableNames.size(); ++table) {
    queries.push_back(
        fmt::format("SELECT key, id, amount, padding, {} FROM {} WHERE key BETWEEN {} AND {}",
                    table, kModelTableNames[table], first_key, first_key + kKeysPerGroup - 1));
  }
  return fmt::format("{}", fmt::join(queries, " UNION ALL "));
}

}  // namespace

GeneratedWorkload::GeneratedWorkload(const WorkloadContext& context)
    : context_(context),
      random_(*context.random),
      has_timeouts_(random_.DrawPercent(40)),
      table_mix_(DrawTableMix(random_)) {}

std::vector<std::string> GeneratedWorkload::ListSetupStatements() const {
  return ListModelSetupStatements();
}

std::vector<WorkloadOperation> GeneratedWorkload::ListOperations() {
  const auto bind = [this](GroupOperation operation) {
    return std::bind_front(&GeneratedWorkload::RunOnGroup, this, operation);
  };
  const bool changes_schema = context_.has_schema_changes && random_.DrawPercent(60);
  const int scale = random_.DrawElement<int>({1, 8});
  return {
      {bind(&GeneratedWorkload::RunAutocommitStatement), 30 * scale},
      {bind(&GeneratedWorkload::RunTransaction), 30 * scale},
      {bind(&GeneratedWorkload::ReadGroup), 4 * scale},
      {std::bind_front(&GeneratedWorkload::InsertAndDeleteZeroId, this), 4 * scale},
      {std::bind_front(&GeneratedWorkload::ChangeSchema, this), changes_schema ? 2 * scale : 0}};
}

bool GeneratedWorkload::AuditData(Session& session) {
  return std::all_of(groups_.begin(), groups_.end(), [&](const KeyGroup& group) {
    const QueryResult result = session.QueryBlocking(FormatGroupQuery(group.first_key));
    CheckGroup(group, result);
    return result.ok();
  });
}

GeneratedWorkload::KeyGroup& GeneratedWorkload::AcquireGroup() {
  std::vector<KeyGroup*> free_groups;
  for (KeyGroup& group : groups_) {
    if (!group.is_in_use && !group.undecided_state) free_groups.push_back(&group);
  }
  if (free_groups.empty()) {
    groups_.push_back({.first_key = std::ssize(groups_) * kKeysPerGroup});
    free_groups.push_back(&groups_.back());
  }
  KeyGroup& group = *random_.DrawElement(free_groups);
  group.is_in_use = true;
  return group;
}

Task<> GeneratedWorkload::RunOnGroup(GroupOperation operation, Session& session) {
  // A statement that a timeout cancels must have no effect, then or later.
  const bool sets_timeout = has_timeouts_ && random_.DrawPercent(15);
  if (sets_timeout) {
    const std::string_view name = random_.DrawPercent(70) ? "statement_timeout" : "lock_timeout";
    auto set = session.Query(fmt::format("SET {} = {}", name, random_.DrawLogarithmic(1, 500)));
    co_await set;
  }
  KeyGroup& group = AcquireGroup();
  Task<> task = (this->*operation)(session, group);
  co_await task;
  group.is_in_use = false;
  if (!sets_timeout) co_return;
  auto reset = session.Query("RESET ALL");
  const QueryResult result = co_await reset;
  if (!result.ok()) session.Disconnect();
}

Task<> GeneratedWorkload::RunAutocommitStatement(Session& session, KeyGroup& group) {
  ModelState state = group.state;
  const QueryResult result =
      co_await RunStatement(session, group.first_key, state, /*is_in_transaction=*/false);
  RecordCommit(group, std::move(state), result);
}

Task<> GeneratedWorkload::RunTransaction(Session& session, KeyGroup& group) {
  ModelState state = group.state;
  auto begin = session.Query("BEGIN");
  QueryResult result = co_await begin;
  bool is_active = result.ok();
  for (int64_t count = random_.DrawLogarithmic(1, 8); count > 0 && is_active; --count) {
    if (random_.DrawPercent(35)) {
      is_active = co_await RunInSavepoint(session, group.first_key, state);
    } else {
      result = co_await RunStatement(session, group.first_key, state, /*is_in_transaction=*/true);
      is_active = result.ok();
    }
    co_await Sleep(context_.cluster->client_loop(), random_.DrawLogarithmic(10, 50'000));
  }
  const bool commits = is_active && random_.DrawPercent(90);
  auto end = session.Query(commits ? "COMMIT" : "ROLLBACK");
  result = co_await end;
  if (commits) RecordCommit(group, std::move(state), result);
}

Task<> GeneratedWorkload::ReadGroup(Session& session, KeyGroup& group) {
  auto query = session.Query(FormatGroupQuery(group.first_key));
  const QueryResult result = co_await query;
  CheckGroup(group, result);
}

// While the row exists, a statement that divides by `id` and has succeeded would fail if repeated.
Task<> GeneratedWorkload::InsertAndDeleteZeroId(Session& session) {
  const std::string_view table = kModelTableNames[random_.DrawBetween(kParentRows, kHeapRows)];
  const int64_t key = random_.DrawBetween(-4, -1);
  auto insert = session.Query(fmt::format("INSERT INTO {} VALUES ($1, 0, 0, '')", table), key);
  co_await insert;
  co_await Sleep(context_.cluster->client_loop(), random_.DrawLogarithmic(1000, 50'000));
  auto deletion = session.Query(fmt::format("DELETE FROM {} WHERE key = $1", table), key);
  co_await deletion;
}

// None of these changes what the model predicts. The last two rebuild a table.
Task<> GeneratedWorkload::ChangeSchema(Session& session) {
  static const std::vector<std::string_view> patterns = {
      "ALTER TABLE {0} ADD COLUMN IF NOT EXISTS extra integer DEFAULT 7",
      "ALTER TABLE {0} DROP COLUMN IF EXISTS extra",
      "CREATE INDEX IF NOT EXISTS {0}_by_amount ON {0} (amount DESC, length(padding))",
      "DROP INDEX IF EXISTS {0}_by_amount",
      "ALTER TABLE {0} ALTER COLUMN padding DROP NOT NULL",
      "ALTER TABLE {0} ALTER COLUMN padding SET NOT NULL",
      ("ALTER TABLE reversed_rows DROP CONSTRAINT reversed_rows_pkey, "
       "ADD CONSTRAINT reversed_rows_pkey UNIQUE (id, key)"),
      ("ALTER TABLE reversed_rows DROP CONSTRAINT reversed_rows_pkey, "
       "ADD CONSTRAINT reversed_rows_pkey PRIMARY KEY (id, key)")};
  const std::string_view table = kModelTableNames[random_.DrawBetween(kParentRows, kPlainRows)];
  auto query = session.Query(fmt::format(fmt::runtime(random_.DrawElement(patterns)), table));
  co_await query;
}

Task<bool> GeneratedWorkload::RunInSavepoint(Session& session, int64_t first_key,
                                             ModelState& state) {
  auto savepoint = session.Query("SAVEPOINT before_statement");
  QueryResult result = co_await savepoint;
  if (!result.ok()) co_return false;
  ModelState new_state = state;
  result = co_await RunStatement(session, first_key, new_state, /*is_in_transaction=*/true);
  if (result.ok() && random_.DrawPercent(70)) {
    state = std::move(new_state);
    co_return true;
  }
  auto rollback = session.Query("ROLLBACK TO before_statement");
  result = co_await rollback;
  co_return result.ok();
}

// After an unknown outcome outside a transaction, `state` is what a success would have left.
Task<QueryResult> GeneratedWorkload::RunStatement(Session& session, int64_t first_key,
                                                  ModelState& state, bool is_in_transaction) {
  const ModelStatement statement =
      StatementGenerator(&random_, &table_mix_, first_key, &state, is_in_transaction)
          .DrawStatement();
  auto query = session.QueryAllowingErrors(statement.sql, GetModelSqlstates());
  QueryResult result = co_await query;
  if (result.is_outcome_unknown() && !is_in_transaction) ApplyStatement(statement, {}, state);
  const std::string difference = CheckStatementResult(statement, result, state);
  if (!difference.empty()) {
    context_.verdict->ReportViolation(
        fmt::format("result differs from the model: {}: {:.600}", difference, statement.sql));
  }
  co_return result;
}

void GeneratedWorkload::RecordCommit(KeyGroup& group, ModelState new_state,
                                     const QueryResult& result) {
  if (result.ok()) {
    group.state = std::move(new_state);
  } else if (result.is_outcome_unknown()) {
    group.undecided_state = std::move(new_state);
  }
}

void GeneratedWorkload::CheckGroup(const KeyGroup& group, const QueryResult& result) const {
  if (!result.ok()) return;
  ModelState actual;
  for (const std::vector<std::string>& values : result.rows) {
    actual.at(std::stoul(values.back())).push_back(ParseModelRow(values));
  }
  SortState(actual);
  if (actual == group.state || actual == group.undecided_state) return;
  context_.verdict->ReportViolation("rows differ from the model: " +
                                    CompareStates(actual, group.state));
}

}  // namespace kintsugi::simulator
