#include "storage/execution/change_resolver.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "storage/execution/row_identity.h"
#include "storage/execution/sqlite_connection.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

// Bounds the memory that a mass write takes outside the page pool, on every placement.
const ShrinkableLimit<uint64_t> kPartSizeBytes("replay.part_size_bytes", 256 << 10, 256);
// The cost of replay counts in bytes of changed rows. An event loop takes about 1,000 small rows.
const ShrinkableLimit<uint64_t> kMaxShortCostBytes("replay.max_short_cost_bytes", 1 << 20, 4 << 10);
constexpr uint64_t kCostPerRowBytes = 1 << 10;

void AppendInteger(int64_t value, std::string* output) {
  types::AppendValue(types::ValueView::Integer(value), output);
}

}  // namespace

Status ChangeResolver::AddChange(const RowChange& change) {
  ASSIGN_OR_RETURN(const TableLayout* table, change.GetLayout());
  return AddChange(*table, change);
}

Status ChangeResolver::AddChange(const TableLayout& table, const RowChange& change) {
  TableStatements& statements = tables_[table.name];
  if (change.operation == SQLITE_UPDATE) ExtendAssignedColumns(change, statements);

  rpc::ResolvedStatements& resolved = *part_.mutable_resolved();
  const Shape shape = GetShape(table, change);
  if (statements.sql_numbers[shape] == 0) {
    resolved.add_sql(RenderStatement(table, statements, shape));
    statements.sql_numbers[shape] = resolved.sql_size();
  }
  std::string* output = resolved.mutable_executions();
  AppendInteger(statements.sql_numbers[shape] - 1, output);
  if (table.key_indexes.empty()) {
    KINTSUGI_CHECK(change.old_row.row_id == change.new_row.row_id);
    AppendInteger(change.old_row.row_id, output);
  } else if (shape != kInsert) {
    for (const int index : table.key_indexes)
      types::AppendValue(change.old_row.values[index], output);
  }
  if (shape >= kUpdateByContent) {
    ASSIGN_OR_RETURN(const int64_t hash, ReadRowHash(table, change.old_row.row_id));
    AppendInteger(hash, output);
  }
  for (size_t index = 0; index < change.new_row.values.size(); ++index) {
    if (shape == kInsert || statements.is_assigned[index]) {
      types::AppendValue(change.new_row.values[index], output);
    }
  }

  write_.resolved_digest += change.digest;
  part_.set_effect_digest(part_.effect_digest() + change.digest);
  part_cost_bytes_ += change.size_bytes + kCostPerRowBytes;
  part_.set_is_long(part_cost_bytes_ > kMaxShortCostBytes);
  return output->size() < kPartSizeBytes ? Status() : MovePartToTail();
}

Result<LoggedWrite> ChangeResolver::Finish() {
  if (part_.has_resolved() && write_.tail) RETURN_IF_ERROR(MovePartToTail());
  if (part_.has_resolved()) *write_.head.Add() = std::move(part_);
  return std::move(write_);
}

ChangeResolver::Shape ChangeResolver::GetShape(const TableLayout& table, const RowChange& change) {
  if (change.operation == SQLITE_INSERT) return kInsert;
  const bool is_by_content =
      table.key_indexes.empty() && change.old_row.row_id < kFirstReplicatedRowId;
  if (change.operation == SQLITE_UPDATE) return is_by_content ? kUpdateByContent : kUpdate;
  return is_by_content ? kDeleteByContent : kDelete;
}

void ChangeResolver::ExtendAssignedColumns(const RowChange& change, TableStatements& statements) {
  std::vector<bool>& is_assigned = statements.is_assigned;
  const bool is_first_update = is_assigned.empty();
  is_assigned.resize(change.new_row.values.size());
  for (size_t index = 0; index < is_assigned.size(); ++index) {
    // An old NULL may stand for the default of an added column.
    const types::ValueView old_value = change.old_row.values[index];
    if (is_assigned[index] || (!old_value.is_null() && old_value == change.new_row.values[index])) {
      continue;
    }
    is_assigned[index] = true;
    statements.sql_numbers[kUpdate] = statements.sql_numbers[kUpdateByContent] = 0;
  }
  if (is_first_update && std::ranges::count(is_assigned, true) == 0) is_assigned.back() = true;
}

// The parameters are the row's identity, and then its values.
std::string ChangeResolver::RenderStatement(const TableLayout& table,
                                            const TableStatements& statements, Shape shape) {
  int parameter_count = 0;
  const auto add_parameter = [&] { return fmt::format("?{}", ++parameter_count); };
  if (shape == kInsert) {
    std::vector<std::string> names = table.column_names;
    if (table.key_indexes.empty()) names.insert(names.begin(), "rowid");
    std::vector<std::string> values(names.size());
    std::ranges::generate(values, add_parameter);
    if (table.key_indexes.empty() && !KINTSUGI_SAFETY_RULE("stable_row_ids")) values[0] = "NULL";
    return fmt::format("INSERT INTO {}({}) VALUES({})", table.name, fmt::join(names, ","),
                       fmt::join(values, ","));
  }

  std::vector<std::string> conditions;
  if (shape >= kUpdateByContent) {
    conditions = {RenderContentCondition(table)};
    parameter_count = 2;
  } else if (table.key_indexes.empty()) {
    conditions = {"rowid=" + add_parameter()};
  }
  for (const int index : table.key_indexes) {
    conditions.push_back(table.column_names[index] + "=" + add_parameter());
  }
  if (shape == kDelete || shape == kDeleteByContent) {
    return fmt::format("DELETE FROM {} WHERE {}", table.name, fmt::join(conditions, " AND "));
  }
  std::vector<std::string> assignments;
  for (size_t index = 0; index < statements.is_assigned.size(); ++index) {
    if (!statements.is_assigned[index]) continue;
    assignments.push_back(table.column_names[index] + "=" + add_parameter());
  }
  return fmt::format("UPDATE {} SET {} WHERE {}", table.name, fmt::join(assignments, ","),
                     fmt::join(conditions, " AND "));
}

// RowChange::old_row.values lacks the defaults of added columns, which a query sees.
Result<int64_t> ChangeResolver::ReadRowHash(const TableLayout& table, int64_t row_id) {
  std::string& sql = tables_[table.name].hash_query;
  if (sql.empty()) {
    sql = fmt::format("SELECT {} FROM {} WHERE rowid=?1", RenderRowHash(table), table.name);
  }
  StatementCache::Lease query;
  int code = connection_.statement_cache().Acquire(connection_.handle(), sql, &query);
  if (code == SQLITE_OK) code = sqlite3_bind_int64(query.get(), 1, row_id);
  if (code == SQLITE_OK) code = sqlite3_step(query.get());
  if (code == SQLITE_ROW) return sqlite3_column_int64(query.get(), 0);
  ExecuteOutcome outcome{};
  return connection_.TranslateError(code, &outcome);
}

Status ChangeResolver::MovePartToTail() {
  KINTSUGI_PROBE("replay.write_spooled");
  if (!write_.tail) {
    write_.tail = std::make_unique<PooledStatements>(
        PooledStatements{PooledBuffer(connection_.vfs().shared_pool())});
  }
  part_.set_is_long(true);
  RETURN_IF_ERROR(write_.tail->Append(part_));
  part_.Clear();
  part_cost_bytes_ = 0;
  for (auto& [name, statements] : tables_) statements.sql_numbers = {};
  return {};
}

}  // namespace kintsugi::storage
