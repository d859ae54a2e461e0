#include "simulator/workload.h"

#include <charconv>

namespace kintsugi::simulator {
namespace {

constexpr int64_t kPermanentDepot = -1;
// Clients race for the depot and the event slot of the current period.
constexpr int64_t kDepotPeriodUs = 400 * kMicrosecondsPerMillisecond;
constexpr int64_t kSlotPeriodUs = 50 * kMicrosecondsPerMillisecond;
constexpr size_t kFragmentedParameterBytes = 400 << 10;
constexpr size_t kMaxAddedColumnCount = 8;

}  // namespace

std::vector<WriteId> ParseItems(const std::string& text) {
  std::vector<WriteId> items;
  const char* end = text.data() + text.size();
  for (const char* position = text.data(); position < end; ++position) {
    position = std::from_chars(position, end, items.emplace_back(-1)).ptr;
  }
  return items;
}

void CheckPlacementsMatch(const QueryResult& result, Verdict* verdict) {
  for (const std::vector<std::string>& row : result.rows) {
    if (row[1] == "f") verdict->ReportViolation("placements differ: shard " + row[0]);
  }
}

Workload::Workload(Cluster* cluster, Verdict* verdict, std::string_view scenario_name)
    : cluster_(cluster),
      verdict_(verdict),
      random_(cluster->scheduler().random()),
      history_(verdict),
      key_count_(random_.DrawBetween(2, 10)),
      shard_count_(random_.DrawBetween(1, 5)),
      max_think_time_us_(random_.DrawLogarithmic(30'000, 300'000)),
      has_long_statements_(random_.DrawPercent(25)),
      has_cascade_(random_.DrawPercent(40)),
      has_schema_changes_(random_.DrawPercent(70)),
      modules_(DrawWorkloadModules({cluster, verdict, &history_, &random_, has_schema_changes_},
                                   scenario_name)) {
  std::vector<Operation> optional_operations = {
      {&Workload::ReadAllLists, 5},     {&Workload::ReadReferenceListOnWorker, 5},
      {&Workload::AppendToTwoLists, 8}, {&Workload::RunTransaction, 12},
      {&Workload::InsertEvent, 12},     {&Workload::ChangeDepot, 4},
      {&Workload::InsertScratchRow, 8}, {&Workload::AppendToListConditionally, 30},
      {&Workload::VerifyPlacements, 1}};
  if (has_schema_changes_) {
    optional_operations.insert(
        optional_operations.end(),
        {{&Workload::TruncateScratch, 1}, {&Workload::AddColumn, 1}, {&Workload::ChangeIndex, 1}});
  }
  const auto add = [this](const Operation& operation) {
    operations_.insert(operations_.end(), operation.weight,
                       {std::bind_front(operation.run, this), operation.weight});
  };
  for (const auto& module : modules_) {
    for (const WorkloadOperation& operation : module->ListOperations()) {
      operations_.insert(operations_.end(), operation.weight, operation);
    }
  }
  add({&Workload::ReadList, 40});
  add({&Workload::AppendToList, 25});
  if (has_long_statements_ && random_.DrawPercent(40)) add({&Workload::WriteLargeReferenceRow, 1});
  // Leaving operations out lets the others meet more often.
  for (const Operation& operation : optional_operations) {
    if (random_.DrawPercent(60)) add(operation);
  }
}

std::vector<std::string> Workload::ListSetupStatements() const {
  std::string rows = "(0, '')";
  for (int64_t key = 1; key < key_count_; ++key) rows += fmt::format(", ({}, '')", key);
  std::vector<std::string> statements = {
      "CREATE TABLE depots (depot_id bigint PRIMARY KEY)",
      "SELECT create_reference_table('depots')",
      "CREATE TABLE reference_lists (key bigint PRIMARY KEY, items text NOT NULL)",
      "SELECT create_reference_table('reference_lists')",
      "CREATE TABLE blobs (key bigint PRIMARY KEY, padding text)",
      "SELECT create_reference_table('blobs')",
      "CREATE TABLE plain_lists (key bigint PRIMARY KEY, items text NOT NULL)",
      "CREATE TABLE lists (key bigint PRIMARY KEY, items text NOT NULL, touched_at timestamptz)",
      fmt::format("SELECT create_distributed_table('lists', 'key', shard_count => {})",
                  shard_count_),
      ("CREATE TABLE events (key bigint, slot bigint, write_id bigint NOT NULL, "
       "depot_id bigint NOT NULL, reference_length integer, token uuid DEFAULT gen_random_uuid(), "
       "created_at timestamptz DEFAULT now(), PRIMARY KEY (key, slot))"),
      "SELECT create_distributed_table('events', 'key', colocate_with => 'lists')",
      fmt::format("ALTER TABLE events ADD FOREIGN KEY (depot_id) REFERENCES depots ON DELETE {}",
                  has_cascade_ ? "CASCADE" : "NO ACTION"),
      "ALTER TABLE events ADD FOREIGN KEY (key) REFERENCES lists (key)",
      "CREATE TABLE scratch (key bigint PRIMARY KEY, padding text)",
      "SELECT create_distributed_table('scratch', 'key', colocate_with => 'lists')",
      fmt::format("INSERT INTO depots VALUES ({})", kPermanentDepot),
      "INSERT INTO reference_lists VALUES (0, '')",
      "INSERT INTO plain_lists VALUES (0, '')",
      "INSERT INTO lists (key, items) VALUES " + rows,
  };
  for (const auto& module : modules_) {
    for (std::string& sql : module->ListSetupStatements()) statements.push_back(std::move(sql));
  }
  return statements;
}

std::string Workload::GetProbeStatement() const {
  return "UPDATE lists SET touched_at = now(); UPDATE plain_lists SET items = items";
}

void Workload::Start() {
  for (int64_t count = random_.DrawBetween(3, 8); count > 0; --count) {
    sessions_.push_back(
        std::make_unique<Session>(cluster_, verdict_, fmt::format("client-{}", count)));
    clients_.Spawn(RunClient(sessions_.back().get()));
  }
}

Task<> Workload::RunClient(Session* session) {
  while (!is_stopping_) {
    co_await Sleep(cluster_->client_loop(), random_.DrawLogarithmic(1000, max_think_time_us_));
    if (is_suspended_) continue;
    if (random_.DrawPercent(1)) session->Disconnect();
    co_await session->EnsureConnected();
    // Short timeouts keep clients active while one of the nodes hangs.
    session->set_timeout_us(random_.DrawLogarithmic(200'000, 8'000'000));
    Task<> operation = random_.DrawElement(operations_).run(*session);
    co_await operation;
  }
  session->Disconnect();
}

int64_t Workload::DrawKey() { return random_.DrawBetween(0, key_count_ - 1); }

Workload::List Workload::DrawList() {
  if (random_.DrawPercent(8)) return {"reference_lists", 0};
  if (random_.DrawPercent(8)) return {"plain_lists", 0};
  return {"lists", DrawKey()};
}

int64_t Workload::DrawDepot() { return cluster_->scheduler().now_us() / kDepotPeriodUs; }

WriteId Workload::BeginAutocommitWrite(std::vector<std::string> object_names) {
  const WriteId write_id = history_.BeginWrite(std::move(object_names));
  history_.SetWriteState(write_id, WriteState::kUndecided);
  return write_id;
}

void Workload::EndWrite(WriteId write_id, const QueryResult& result) {
  if (result.is_outcome_unknown()) return;
  history_.SetWriteState(write_id, result.ok() ? WriteState::kAcknowledged : WriteState::kRefused);
}

bool Workload::CheckRowCount(const QueryResult& result, size_t expected_row_count) {
  if (result.ok() && result.rows.size() != expected_row_count) {
    verdict_->ReportViolation(fmt::format("wrong row count: {}, expected {} rows",
                                          result.command_tag, expected_row_count));
  }
  return result.ok() && result.rows.size() == expected_row_count;
}

std::vector<WriteId> Workload::ParsePrecedingItems(const std::string& text, WriteId write_id) {
  std::vector<WriteId> items = ParseItems(text);
  if (items.empty() || items.back() != write_id) {
    verdict_->ReportViolation(fmt::format("wrong result: write {} returned {}", write_id, text));
  } else {
    items.pop_back();
  }
  return items;
}

void Workload::ObserveAppend(const List& list, const std::string& text, WriteId write_id,
                             size_t known_length) {
  history_.ObserveList(list.GetName(), ParsePrecedingItems(text, write_id), known_length);
  history_.ObserveList(list.GetName(), ParseItems(text), known_length);
}

Workload::Interval Workload::EndInterval(int64_t start_time_us, const QueryResult& result) const {
  return {start_time_us, result.is_outcome_unknown() ? INT64_MAX : cluster_->scheduler().now_us(),
          result.ok()};
}

Task<> Workload::ReadList(Session& session) {
  Task<bool> operation = ReadFrom(session, DrawList());
  co_await operation;
}

Task<bool> Workload::ReadFrom(Session& session, List list) {
  const size_t known_length = history_.GetKnownLength(list.GetName());
  auto query = session.Query(
      fmt::format("SELECT items FROM {} WHERE key = $1{}", list.table, DrawExtraCondition()),
      list.key);
  const QueryResult result = co_await query;
  if (CheckRowCount(result, 1)) {
    history_.ObserveList(list.GetName(), ParseItems(result.rows[0][0]), known_length);
  }
  co_return result.ok();
}

Task<> Workload::ReadAllLists(Session& session) {
  std::vector<size_t> known_lengths;
  for (List list{"lists", 0}; list.key < key_count_; ++list.key) {
    known_lengths.push_back(history_.GetKnownLength(list.GetName()));
  }
  auto query = session.Query("SELECT items FROM lists ORDER BY key");
  const QueryResult result = co_await query;
  if (!CheckRowCount(result, key_count_)) co_return;
  for (List list{"lists", 0}; list.key < key_count_; ++list.key) {
    history_.ObserveList(list.GetName(), ParseItems(result.rows[list.key][0]),
                         known_lengths[list.key]);
  }
}

Task<> Workload::ReadReferenceListOnWorker(Session& session) {
  const size_t known_length = history_.GetKnownLength("reference_lists/0");
  auto query = session.Query(
      "SELECT r.items FROM lists l JOIN reference_lists r ON r.key = 0 WHERE l.key = $1",
      DrawKey());
  const QueryResult result = co_await query;
  if (CheckRowCount(result, 1)) {
    history_.ObserveList("reference_lists/0", ParseItems(result.rows[0][0]), known_length);
  }
}

Task<QueryResult> Workload::StartAppend(Session& session, const List& list, WriteId write_id) {
  const std::string sql =
      fmt::format("UPDATE {} SET items = items || $2 WHERE key = $1", list.table);
  const std::string item = fmt::format("{},", write_id);
  if (has_long_statements_ && random_.DrawBetween(1, 200) == 1) {
    return session.Query(sql + " AND $3 > items RETURNING items", list.key, item,
                         std::string(kFragmentedParameterBytes, 'x'));
  }
  return session.Query(sql + DrawExtraCondition() + " RETURNING items", list.key, item);
}

// A condition that is always true, but sometimes too long for a worker's event loop.
std::string Workload::DrawExtraCondition() {
  if (!has_long_statements_ || !random_.DrawPercent(4)) return "";
  return " AND (SELECT max(n + key) FROM generate_series(1, 30000) n) > 0";
}

Task<> Workload::AppendToList(Session& session) {
  Task<bool> operation = AppendTo(session, DrawList());
  co_await operation;
}

Task<bool> Workload::AppendTo(Session& session, List list) {
  const size_t known_length = history_.GetKnownLength(list.GetName());
  const WriteId write_id = BeginAutocommitWrite({list.GetName()});
  const QueryResult result = co_await StartAppend(session, list, write_id);
  EndWrite(write_id, result);
  if (CheckRowCount(result, 1)) ObserveAppend(list, result.rows[0][0], write_id, known_length);
  co_return result.ok();
}

Task<> Workload::AppendToListConditionally(Session& session) {
  Task<bool> operation = AppendConditionallyTo(session, DrawList());
  co_await operation;
}

// Every other append inverts the condition, so a second execution of a write that was answered with
// `UPDATE 0` or an error is likely to take effect.
Task<bool> Workload::AppendConditionallyTo(Session& session, List list) {
  const size_t known_length = history_.GetKnownLength(list.GetName());
  const WriteId write_id = BeginAutocommitWrite({list.GetName()});
  const size_t offset = random_.DrawBetween(0, 1);
  auto query = session.QueryAllowingErrors(
      fmt::format(
          "UPDATE {} SET items = items || '{},' WHERE key = {} AND "
          "1 {} ((length(translate(items, '0123456789', '')) + {}) % 2) = 1 RETURNING items",
          list.table, write_id, list.key, random_.DrawPercent(30) ? '/' : '*', offset),
      {sqlstate::kDivisionByZero});
  const QueryResult result = co_await query;
  if (result.ok() && result.rows.empty()) {
    history_.SetWriteState(write_id, WriteState::kRefused);
    co_return true;
  }
  EndWrite(write_id, result);
  if (!CheckRowCount(result, 1)) co_return false;
  ObserveAppend(list, result.rows[0][0], write_id, known_length);
  if ((ParseItems(result.rows[0][0]).size() + offset) % 2 != 0) {
    verdict_->ReportViolation(
        fmt::format("wrong result: write {} ignored its condition", write_id));
  }
  co_return true;
}

Task<> Workload::AppendToTwoLists(Session& session) {
  const List first{"lists", DrawKey()};
  const List second{"lists", (first.key + random_.DrawBetween(1, key_count_ - 1)) % key_count_};
  const size_t first_length = history_.GetKnownLength(first.GetName());
  const size_t second_length = history_.GetKnownLength(second.GetName());
  const WriteId write_id = BeginAutocommitWrite({first.GetName(), second.GetName()});
  auto query = session.Query(
      "UPDATE lists SET items = items || $3 WHERE key IN ($1, $2) RETURNING key, items", first.key,
      second.key, fmt::format("{},", write_id));
  const QueryResult result = co_await query;
  EndWrite(write_id, result);
  if (!CheckRowCount(result, 2)) co_return;
  const size_t first_row = result.rows[0][0] == std::to_string(first.key) ? 0 : 1;
  ObserveAppend(first, result.rows[first_row][1], write_id, first_length);
  ObserveAppend(second, result.rows[1 - first_row][1], write_id, second_length);
}

// Locks its lists in random order, so transactions deadlock.
Task<> Workload::RunTransaction(Session& session) {
  std::vector<List> lists;
  std::vector<std::string> names;
  for (int64_t count = random_.DrawBetween(1, 3); count > 0; --count) {
    const List list = DrawList();
    if (list.table == "reference_lists" || std::count(names.begin(), names.end(), list.GetName())) {
      continue;
    }
    lists.push_back(list);
    names.push_back(list.GetName());
  }
  const WriteId write_id = history_.BeginWrite(names);
  auto begin = session.Query("BEGIN");
  QueryResult result = co_await begin;
  std::vector<std::string> values;
  for (size_t i = 0; i < lists.size() && result.ok(); ++i) {
    const size_t known_length = history_.GetKnownLength(names[i]);
    result = co_await StartAppend(session, lists[i], write_id);
    if (!CheckRowCount(result, 1)) continue;
    values.push_back(result.rows[0][0]);
    history_.ObserveList(names[i], ParsePrecedingItems(values.back(), write_id), known_length);
    co_await Sleep(cluster_->client_loop(), random_.DrawLogarithmic(10, 50'000));
  }
  const int64_t start_time_us = cluster_->scheduler().now_us();
  const size_t scratch_key = scratch_inserts_.size();
  const bool inserts_scratch_row = result.ok() && random_.DrawPercent(50);
  if (inserts_scratch_row) result = co_await StartScratchInsert(session);
  const bool commits = result.ok() && random_.DrawPercent(85);
  history_.SetWriteState(write_id, commits ? WriteState::kUndecided : WriteState::kRefused);
  auto end = session.Query(commits ? "COMMIT" : "ROLLBACK");
  result = co_await end;
  if (!commits) co_return;
  if (inserts_scratch_row) scratch_inserts_[scratch_key] = EndInterval(start_time_us, result);
  EndWrite(write_id, result);
  for (size_t i = 0; i < values.size() && result.ok(); ++i) {
    history_.ObserveList(names[i], ParseItems(values[i]), 0);
  }
}

// Placements differ unless they agree on the reference rows, the clock and the random numbers.
Task<> Workload::InsertEvent(Session& session) {
  const WriteId write_id = BeginAutocommitWrite({"events"});
  const int64_t key = DrawKey();
  const int64_t slot = cluster_->scheduler().now_us() / kSlotPeriodUs;
  const int64_t depot_id = random_.DrawPercent(50) ? kPermanentDepot : DrawDepot();
  auto query = session.Query(
      "INSERT INTO events (key, slot, write_id, depot_id, reference_length) "
      "SELECT l.key, $2, $3, $4, length(r.items) FROM lists l, reference_lists r WHERE l.key = $1",
      key, slot, write_id, depot_id);
  const QueryResult result = co_await query;
  // A cascade may delete the row, so its acknowledgment proves nothing about the final state.
  if (!result.ok() || !has_cascade_ || depot_id == kPermanentDepot) EndWrite(write_id, result);
}

Task<> Workload::ChangeDepot(Session& session) {
  auto query = random_.DrawPercent(60)
                   ? session.Query("INSERT INTO depots VALUES ($1)", DrawDepot() + 1)
                   : session.Query("DELETE FROM depots WHERE depot_id = $1", DrawDepot());
  co_await query;
}

// Makes Raft compact its log, so that a coordinator that is behind needs an image.
Task<> Workload::WriteLargeReferenceRow(Session& session) {
  auto query = session.Query(
      "INSERT INTO blobs VALUES (0, $1) ON CONFLICT (key) DO UPDATE SET padding = excluded.padding",
      std::string(random_.DrawBetween(500'000, 1'000'000), 'x'));
  co_await query;
}

// Large rows make copies take several chunks, and fill log segments.
Task<QueryResult> Workload::StartScratchInsert(Session& session) {
  scratch_inserts_.emplace_back();
  const std::string padding(random_.DrawLogarithmic(100, 30'000), 'x');
  return session.Query(random_.DrawPercent(50) ? "INSERT INTO scratch VALUES ($1, $2)"
                                               : "INSERT INTO scratch VALUES ($1, $2 || random())",
                       scratch_inserts_.size() - 1, padding);
}

Task<> Workload::InsertScratchRow(Session& session) {
  const int64_t start_time_us = cluster_->scheduler().now_us();
  const size_t key = scratch_inserts_.size();
  const QueryResult result = co_await StartScratchInsert(session);
  scratch_inserts_[key] = EndInterval(start_time_us, result);
}

Task<> Workload::TruncateScratch(Session& session) {
  const int64_t start_time_us = cluster_->scheduler().now_us();
  auto query = session.Query("TRUNCATE scratch");
  const QueryResult result = co_await query;
  if (result.ok() || result.is_outcome_unknown()) {
    truncations_.push_back(EndInterval(start_time_us, result));
  }
}

Task<bool> Workload::TruncateAndReadScratch(Session& session) {
  if (has_schema_changes_) co_await TruncateScratch(session);
  auto query = session.Query("SELECT count(*) FROM scratch");
  const QueryResult result = co_await query;
  co_return result.ok();
}

// Once there are enough columns, checks one through this session's coordinator.
Task<> Workload::AddColumn(Session& session) {
  if (column_write_ids_.size() == kMaxAddedColumnCount ||
      (!column_write_ids_.empty() && random_.DrawPercent(40))) {
    const WriteId write_id = column_write_ids_.back();
    const bool must_exist = history_.GetWriteState(write_id) == WriteState::kAcknowledged;
    auto query = session.Query(fmt::format("SELECT added_{} FROM lists WHERE key = $1", write_id),
                               DrawKey());
    const QueryResult result = co_await query;
    if (CheckRowCount(result, 1))
      history_.ObserveMember("columns", ParseItems(result.rows[0][0])[0]);
    if (must_exist && result.sqlstate == sqlstate::kUndefinedColumn) {
      verdict_->ReportViolation(fmt::format("stale schema: column added_{} is missing", write_id));
    }
    co_return;
  }
  const WriteId write_id = BeginAutocommitWrite({"columns"});
  column_write_ids_.push_back(write_id);
  auto query = session.Query(
      fmt::format("ALTER TABLE lists ADD COLUMN added_{0} bigint DEFAULT {0}", write_id));
  const QueryResult result = co_await query;
  EndWrite(write_id, result);
}

// A unique index is built in stages, because it can fail on data.
Task<> Workload::ChangeIndex(Session& session) {
  const std::vector<std::string> statements = {
      "CREATE INDEX IF NOT EXISTS by_depot ON events (depot_id)", "DROP INDEX IF EXISTS by_depot",
      "CREATE UNIQUE INDEX IF NOT EXISTS by_write ON events (key, write_id)",
      "DROP INDEX IF EXISTS by_write"};
  auto query = session.Query(random_.DrawElement(statements));
  co_await query;
}

Task<> Workload::VerifyPlacements(Session& session) {
  auto query = session.Query(kVerifyStatement);
  const QueryResult result = co_await query;
  CheckPlacementsMatch(result, verdict_);
}

}  // namespace kintsugi::simulator
