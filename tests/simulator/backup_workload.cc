#include "simulator/backup_workload.h"

#include <functional>

#include "common/probe.h"

namespace kintsugi::simulator {
namespace {

// They share no lock with the keys of other tables.
constexpr int64_t kFirstKey = 200;
constexpr int64_t kLastKey = 207;

}  // namespace

BackupWorkload::BackupWorkload(const WorkloadContext& context)
    : context_(context),
      random_(*context.random),
      scheduler_(context.cluster->scheduler()),
      operator_session_(context.cluster, context.verdict, "backup"),
      start_statement_(fmt::format("SELECT kintsugi.start_backup('{}', {})", kSharedDirectory,
                                   random_.DrawElement<std::string_view>(
                                       {"'1 year'", "'2 seconds', 100", "'4 seconds', 2"}))) {}

std::vector<std::string> BackupWorkload::ListSetupStatements() const {
  return {
      "CREATE TABLE backup_accounts (key bigint PRIMARY KEY, balance bigint)",
      "SELECT create_distributed_table('backup_accounts', 'key', colocate_with => 'lists')",
      "CREATE TABLE backup_ledger (write_id bigint, key bigint, amount bigint, serial bigserial)",
      "SELECT create_distributed_table('backup_ledger', 'key', colocate_with => 'lists')",
      "CREATE TABLE backup_marks (write_id bigint PRIMARY KEY)",
      "SELECT create_reference_table('backup_marks')",
      "CREATE TABLE backup_parents (parent_id bigint PRIMARY KEY)",
      "SELECT create_reference_table('backup_parents')",
      "CREATE TABLE backup_children (key bigint, parent_id bigint REFERENCES backup_parents)",
      "SELECT create_distributed_table('backup_children', 'key', colocate_with => 'lists')",
      ("CREATE TABLE backup_notes (write_id bigint, at timestamptz) "
       "WITH (expire_column = at, expire_after = '1 minute')"),
      fmt::format("INSERT INTO backup_accounts SELECT generate_series({}, {}), 0", kFirstKey,
                  kLastKey),
      start_statement_};
}

std::vector<WorkloadOperation> BackupWorkload::ListOperations() {
  initial_gap_count_ = GetProbes().at("backup.chain_broken")->hit_count();
  return {{std::bind_front(&BackupWorkload::WriteSequence, this), 30}};
}

bool BackupWorkload::AuditData(Session& session) {
  const QueryResult result = session.QueryBlocking("SELECT 1 FROM backup_notes WHERE at < now()");
  return result.ok() && result.rows.empty();
}

Task<> BackupWorkload::WriteSequence(Session& session) {
  int64_t predecessor_id = -1;
  for (int64_t count = random_.DrawBetween(1, 3); count > 0; --count) {
    const auto write_id = static_cast<int64_t>(writes_.size());
    writes_.push_back({.start_time_us = scheduler_.now_us(), .predecessor_id = predecessor_id});
    Task<QueryResult> query = session.Query(DrawWriteStatement(write_id));
    const QueryResult result = co_await query;
    RecordResult(write_id, result);
    if (!result.ok()) co_return;
    predecessor_id = write_id;
  }
}

void BackupWorkload::WriteToFirstShard(Session& session) {
  const auto write_id = static_cast<int64_t>(writes_.size());
  writes_.push_back({.start_time_us = scheduler_.now_us()});
  // An explicit serial needs no metadata command.
  RecordResult(write_id, session.QueryBlocking(fmt::format(
                             "INSERT INTO backup_ledger VALUES ({}, 0, 0, 0)", write_id)));
}

void BackupWorkload::RecordResult(int64_t write_id, const QueryResult& result) {
  if (result.is_outcome_unknown()) return;
  writes_[write_id].state = result.ok() ? WriteState::kAcknowledged : WriteState::kRefused;
  writes_[write_id].end_time_us = scheduler_.now_us();
}

std::string BackupWorkload::DrawWriteStatement(int64_t write_id) {
  if (random_.DrawPercent(3)) return fmt::format("INSERT INTO backup_marks VALUES ({})", write_id);
  if (context_.has_schema_changes && random_.DrawPercent(10)) {
    writes_[write_id].is_mixed = true;
    return fmt::format(
        "INSERT INTO backup_marks VALUES ({0}); INSERT INTO backup_ledger VALUES ({0}, {1}, 0)",
        write_id, kFirstKey);
  }
  if (random_.DrawPercent(25)) {
    return fmt::format("INSERT INTO backup_notes VALUES ({0}, '1990-01-01'), ({0}, '2990-01-01')",
                       write_id);
  }
  const int64_t key = random_.DrawBetween(kFirstKey, kLastKey - 1);
  return fmt::format(
      "UPDATE backup_accounts SET balance = balance - {0} WHERE key = {1}; "
      "UPDATE backup_accounts SET balance = balance + {0} WHERE key = {2}; "
      "INSERT INTO backup_ledger VALUES ({0}, {1}, -{0}), ({0}, {2}, {0})",
      write_id, key, random_.DrawBetween(key + 1, kLastKey));
}

// The restore must have the writes that ended before `min_time_us`, and none that began after
// `max_time_us`.
void BackupWorkload::CheckRestoredWrites(const Tables& tables, int64_t min_time_us,
                                         int64_t max_time_us) {
  const auto report = [this](std::string_view violation, int64_t number) {
    context_.verdict->ReportViolation(fmt::format("wrong restore: {} {}", violation, number));
  };
  std::map<int64_t, std::set<std::string_view>> table_names_by_write;
  for (const char* name : {"backup_ledger", "backup_marks", "backup_notes"}) {
    for (const auto& row : tables.at(name)) table_names_by_write[std::stoll(row[0])].insert(name);
  }
  for (const auto& row : tables.at("backup_children")) {
    if (!std::ranges::binary_search(tables.at("backup_parents"), std::vector{row[1]})) {
      report("missing referenced key", std::stoll(row[1]));
    }
    // The negated key is inserted after a read has shown the child's deletion.
    if (std::ranges::binary_search(tables.at("backup_parents"), std::vector{"-" + row[1]})) {
      report("reference write without the write that it read", std::stoll(row[1]));
    }
  }
  std::map<int64_t, int64_t> sums_by_write;
  std::map<std::string, int64_t> sums_by_key;
  for (const auto& row : tables.at("backup_ledger")) {
    sums_by_write[std::stoll(row[0])] += std::stoll(row[2]);
    sums_by_key[row[1]] += std::stoll(row[2]);
  }
  for (const auto& row : tables.at("backup_accounts")) {
    if (sums_by_key[row[0]] != std::stoll(row[1])) report("balance of key", std::stoll(row[0]));
  }
  for (int64_t id = 0; id < std::ssize(writes_); ++id) {
    const Write& write = writes_[id];
    if (!table_names_by_write.contains(id)) {
      if (write.state == WriteState::kAcknowledged && write.end_time_us < min_time_us) {
        report("lost write", id);
      }
    } else if (sums_by_write[id] != 0 || (write.is_mixed && table_names_by_write[id].size() != 2)) {
      report("partial transaction", id);
    } else if (write.state == WriteState::kRefused || write.start_time_us > max_time_us) {
      report("refused or later write", id);
    } else if (write.predecessor_id >= 0 && !table_names_by_write.contains(write.predecessor_id)) {
      report("missing predecessor of write", id);
    }
  }
}

}  // namespace kintsugi::simulator
