#include "simulator/row_lock_workload.h"

#include <array>
#include <functional>
#include <string_view>

#include "simulator/workload.h"

namespace kintsugi::simulator {
namespace {

// By the key of the list and of its guard.
constexpr std::array<std::string_view, 4> kListTables = {
    "guarded_lists", "guarded_lists", "guarded_plain_lists", "guarded_reference_lists"};
constexpr int64_t kReferenceKey = 3;

std::string GetListName(int64_t key) { return fmt::format("{}/{}", kListTables[key], key); }

std::string MakeRead(int64_t key) {
  return fmt::format("SELECT items FROM {} WHERE key = {}", kListTables[key], key);
}

}  // namespace

std::vector<std::string> RowLockWorkload::ListSetupStatements() const {
  std::vector<std::string> statements = {
      "CREATE TABLE guards (key bigint PRIMARY KEY)",
      "SELECT create_distributed_table('guards', 'key', shard_count => 1, colocate_with => 'none')",
      "CREATE TABLE guarded_lists (key bigint PRIMARY KEY, items text NOT NULL)",
      "SELECT create_distributed_table('guarded_lists', 'key', colocate_with => 'lists')",
      "CREATE TABLE guarded_plain_lists (key bigint PRIMARY KEY, items text NOT NULL)",
      "CREATE TABLE guarded_reference_lists (key bigint PRIMARY KEY, items text NOT NULL)",
      "SELECT create_reference_table('guarded_reference_lists')"};
  for (size_t key = 0; key < kListTables.size(); ++key) {
    statements.push_back(fmt::format("INSERT INTO guards VALUES ({})", key));
    statements.push_back(fmt::format("INSERT INTO {} VALUES ({}, '')", kListTables[key], key));
  }
  return statements;
}

std::vector<WorkloadOperation> RowLockWorkload::ListOperations() {
  return {{std::bind_front(&RowLockWorkload::AppendToAnyList, this), 25}};
}

bool RowLockWorkload::AuditData(Session& session) {
  for (int64_t key = 0; key < std::ssize(kListTables); ++key) {
    const QueryResult result = session.QueryBlocking(MakeRead(key));
    if (!result.ok()) return false;
    context_.history->ObserveList(GetListName(key), ParseItems(result.rows.at(0)[0]),
                                  context_.history->GetKnownLength(GetListName(key)));
  }
  return true;
}

void RowLockWorkload::StartBurst() {
  is_burst_stopping_ = false;
  const int64_t key = context_.random->DrawBetween(0, kReferenceKey);
  for (const Machine* coordinator : context_.cluster->coordinators()) {
    burst_clients_.Spawn(RunBurstClient(coordinator, key));
  }
}

Task<> RowLockWorkload::RunBurstClient(const Machine* coordinator, int64_t key) {
  Session session(context_.cluster, context_.verdict, "burst");
  session.PinCoordinator(coordinator);
  while (!is_burst_stopping_) {
    co_await Sleep(context_.cluster->client_loop(), context_.random->DrawLogarithmic(300, 5000));
    co_await session.EnsureConnected();
    Task<> append = AppendUnderLock(session, key);
    co_await append;
  }
}

// A reference write in such a transaction takes several metadata commits, so it is rare.
Task<> RowLockWorkload::AppendToAnyList(Session& session) {
  const bool writes_reference = context_.random->DrawPercent(10);
  return AppendUnderLock(session, writes_reference
                                      ? kReferenceKey
                                      : context_.random->DrawBetween(0, kReferenceKey - 1));
}

Task<> RowLockWorkload::AppendUnderLock(Session& session, int64_t key) {
  History& history = *context_.history;
  const std::string name = GetListName(key);
  const WriteId write_id = history.BeginWrite({name});
  auto lock =
      session.Query(fmt::format("BEGIN; SELECT FROM guards WHERE key = {} FOR UPDATE", key));
  QueryResult result = co_await lock;
  std::string items;
  if (result.ok()) {
    const size_t known_length = history.GetKnownLength(name);
    auto read = session.Query(MakeRead(key));
    result = co_await read;
    if (result.ok()) {
      history.ObserveList(name, ParseItems(result.rows.at(0)[0]), known_length);
      items = fmt::format("{}{},", result.rows[0][0], write_id);
      auto write = session.Query(
          fmt::format("UPDATE {} SET items = '{}' WHERE key = {}", kListTables[key], items, key));
      result = co_await write;
    }
  }
  const bool commits = result.ok();
  history.SetWriteState(write_id, commits ? WriteState::kUndecided : WriteState::kRefused);
  auto end = session.Query(commits ? "COMMIT" : "ROLLBACK");
  result = co_await end;
  if (!commits || result.is_outcome_unknown()) co_return;
  history.SetWriteState(write_id, result.ok() ? WriteState::kAcknowledged : WriteState::kRefused);
  if (result.ok()) history.ObserveList(name, ParseItems(items), 0);
}

}  // namespace kintsugi::simulator
