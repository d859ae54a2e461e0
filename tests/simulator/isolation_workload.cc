#include "simulator/isolation_workload.h"

#include <fmt/ranges.h>

#include <array>
#include <functional>
#include <sstream>

#include "io/future.h"

namespace kintsugi::simulator {
namespace {

// An object of a table of logs is one row, which its first write inserts. One of the table of
// events has a row for each write. No transaction block writes the reference table.
constexpr std::string_view kEventTable = "sharded_events";
constexpr std::string_view kReferenceTable = "reference_logs";
constexpr std::array<std::pair<std::string_view, int64_t>, 10> kObjects = {{{"sharded_logs", 1},
                                                                            {"sharded_logs", 2},
                                                                            {"sharded_logs", 3},
                                                                            {"sharded_logs", 4},
                                                                            {"sharded_logs", 5},
                                                                            {"plain_logs", 1},
                                                                            {"plain_logs", 2},
                                                                            {kEventTable, 1},
                                                                            {kEventTable, 2},
                                                                            {kReferenceTable, 1}}};

std::string RenderRead(std::string_view table, int64_t key, bool scans_table) {
  return fmt::format("SELECT ids FROM {} WHERE key{} = {}", table, scans_table ? " + 0" : "", key);
}

std::string RenderWrite(std::string_view table, int64_t key, size_t id) {
  const std::string insert = fmt::format("INSERT INTO {} AS t VALUES ({}, '{} ')", table, key, id);
  if (table == kEventTable) return insert;
  return insert + " ON CONFLICT (key) DO UPDATE SET ids = t.ids || excluded.ids RETURNING ids";
}

std::set<size_t> ParseIds(const QueryResult& result) {
  std::set<size_t> ids;
  for (const std::vector<std::string>& row : result.rows) {
    std::istringstream stream(row[0]);
    for (size_t id = 0; stream >> id;) ids.insert(id);
  }
  return ids;
}

WriteState GetCommitState(const QueryResult& result) {
  if (result.ok()) return WriteState::kAcknowledged;
  return result.is_outcome_unknown() ? WriteState::kUndecided : WriteState::kRefused;
}

// Returns the vertices of one cycle, or none.
std::vector<size_t> FindCycle(const std::vector<std::set<size_t>>& successors) {
  std::vector<bool> is_visited(successors.size());
  std::vector<size_t> path;
  const std::function<bool(size_t)> visit = [&](size_t vertex) {
    if (is_visited[vertex]) {
      const auto start = std::ranges::find(path, vertex);
      if (start == path.end()) return false;
      path.erase(path.begin(), start);
      return true;
    }
    is_visited[vertex] = true;
    path.push_back(vertex);
    if (std::ranges::any_of(successors[vertex], std::cref(visit))) return true;
    path.pop_back();
    return false;
  };
  for (size_t vertex = 0; vertex < successors.size() && !visit(vertex);) ++vertex;
  return path;
}

}  // namespace

std::vector<std::string> IsolationWorkload::ListSetupStatements() const {
  return {
      "CREATE TABLE sharded_logs (key bigint PRIMARY KEY, ids text); CREATE TABLE plain_logs (key "
      "bigint PRIMARY KEY, ids text); CREATE TABLE reference_logs (key bigint PRIMARY KEY, ids "
      "text); CREATE TABLE sharded_events (key bigint, ids text); SELECT "
      "create_distributed_table('sharded_logs', 'key', colocate_with => 'lists'); SELECT "
      "create_distributed_table('sharded_events', 'key', colocate_with => 'lists'); SELECT "
      "create_reference_table('reference_logs')"};
}

std::vector<WorkloadOperation> IsolationWorkload::ListOperations() {
  return {{std::bind_front(&IsolationWorkload::RunTransaction, this), 120},
          {std::bind_front(&IsolationWorkload::RunSingleWrite, this), 30}};
}

Task<bool> IsolationWorkload::RunStatement(Session& session, size_t id, bool is_write,
                                           bool is_in_block) {
  Random& random = *context_.random;
  const int64_t object_count = std::ssize(kObjects) - (is_write && is_in_block ? 1 : 0);
  const Object object = kObjects[random.DrawBetween(0, object_count - 1)];
  std::string sql = is_write ? RenderWrite(object.first, object.second, id)
                             : RenderRead(object.first, object.second, random.DrawPercent(15));
  if (!is_in_block) transactions_[id].state = WriteState::kUndecided;
  auto query = session.Query(std::move(sql));
  const QueryResult result = co_await query;
  Transaction& transaction = transactions_[id];
  if (!is_in_block) transaction.state = GetCommitState(result);
  if (is_write) transaction.written_objects.insert(object);
  if (result.ok() && (!is_write || object.first != kEventTable)) {
    transaction.reads.emplace_back(object, ParseIds(result));
  }
  co_return result.ok();
}

Task<> IsolationWorkload::RunTransaction(Session& session) {
  Random& random = *context_.random;
  const size_t id = transactions_.size();
  transactions_.emplace_back();
  auto begin = session.Query(is_serializable_ ? "BEGIN ISOLATION LEVEL SERIALIZABLE"
                                              : "BEGIN ISOLATION LEVEL REPEATABLE READ");
  const QueryResult begin_result = co_await begin;
  bool is_usable = begin_result.ok();
  for (int64_t count = random.DrawBetween(2, 5); count > 0 && is_usable; --count) {
    is_usable = co_await RunStatement(session, id, random.DrawPercent(count == 1 ? 75 : 20),
                                      /*is_in_block=*/true);
    co_await Sleep(context_.cluster->client_loop(), random.DrawLogarithmic(10, 5'000));
  }
  if (is_usable) transactions_[id].state = WriteState::kUndecided;
  auto end = session.Query(is_usable ? "COMMIT" : "ROLLBACK");
  const QueryResult result = co_await end;
  if (is_usable) transactions_[id].state = GetCommitState(result);
}

// It runs at READ COMMITTED, but reads only the row that it writes.
Task<> IsolationWorkload::RunSingleWrite(Session& session) {
  const size_t id = transactions_.size();
  transactions_.emplace_back();
  std::ignore = co_await RunStatement(session, id, /*is_write=*/true, /*is_in_block=*/false);
}

bool IsolationWorkload::AuditData(Session& session) {
  std::map<Object, Ids> writers;
  for (const Object& object : kObjects) {
    const QueryResult result =
        session.QueryBlocking(RenderRead(object.first, object.second, /*scans_table=*/false));
    if (!result.ok()) return false;
    writers[object] = ParseIds(result);
  }
  CheckAtomicity(writers);
  CheckDependencies(writers);
  return true;
}

// Also marks the undecided transactions that have committed as acknowledged.
void IsolationWorkload::CheckAtomicity(const std::map<Object, Ids>& writers) {
  for (size_t id = 0; id < transactions_.size(); ++id) {
    Transaction& transaction = transactions_[id];
    const auto count =
        static_cast<size_t>(std::ranges::count_if(transaction.written_objects, [&](Object object) {
          return writers.at(object).contains(id);
        }));
    if (transaction.state == WriteState::kUndecided && count != 0) {
      transaction.state = WriteState::kAcknowledged;
    }
    const bool is_committed = transaction.state == WriteState::kAcknowledged;
    if (count == (is_committed ? transaction.written_objects.size() : 0)) continue;
    context_.verdict->ReportViolation(fmt::format("partial transaction: {} {} is in {} of {}",
                                                  is_committed ? "committed" : "failed", id, count,
                                                  transaction.written_objects));
  }
}

// REPEATABLE READ allows the cycles in which two successive transactions have missed the next one's
// write. So each transaction has a second, odd vertex, which such an edge enters and none leaves.
void IsolationWorkload::CheckDependencies(const std::map<Object, Ids>& writers) const {
  std::vector<std::set<size_t>> successors(2 * transactions_.size());
  for (size_t id = 0; id < transactions_.size(); ++id) {
    if (transactions_[id].state != WriteState::kAcknowledged) continue;
    for (const auto& [object, seen_ids] : transactions_[id].reads) {
      if (!std::ranges::includes(writers.at(object), seen_ids)) {
        context_.verdict->ReportViolation(fmt::format("dirty read: {} had {}", object, seen_ids));
      }
      for (const size_t writer_id : writers.at(object)) {
        if (writer_id == id) continue;
        if (!seen_ids.contains(writer_id)) {
          successors[2 * id].insert(2 * writer_id + (is_serializable_ ? 0 : 1));
          continue;
        }
        successors[2 * writer_id].insert(2 * id);
        successors[2 * writer_id + 1].insert(2 * id);
      }
    }
  }
  std::vector<size_t> cycle = FindCycle(successors);
  if (cycle.empty()) return;
  for (size_t& vertex : cycle) vertex /= 2;
  context_.verdict->ReportViolation(
      fmt::format("dependency cycle: transactions {} at {}", cycle,
                  is_serializable_ ? "SERIALIZABLE" : "REPEATABLE READ"));
}

}  // namespace kintsugi::simulator
