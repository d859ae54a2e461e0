#include "storage/execution/insert_checker.h"

#include <fmt/core.h>

#include "storage/execution/statement_cache.h"
#include "types/hash.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

bool PrepareQuery(sqlite3* connection, std::string_view sql, StatementCache::Lease* query) {
  return StatementCache::AcquireUncached(connection, &sql, query) == SQLITE_OK;
}

bool HasExpectedTriggers(sqlite3* connection, const rpc::InsertChecks& checks) {
  const std::string sql =
      fmt::format("SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = '{}'",
                  checks.table_name());
  StatementCache::Lease query;
  if (!PrepareQuery(connection, sql, &query)) return false;
  uint64_t digest = 0;
  int code = sqlite3_step(query.get());
  for (; code == SQLITE_ROW; code = sqlite3_step(query.get())) {
    digest += types::HashValue(types::oid::kText, types::GetColumnValue(query.get(), 0));
  }
  return code == SQLITE_DONE && digest == checks.trigger_digest();
}

// Returns false if `query` lacks one of the columns.
bool FindColumns(sqlite3_stmt* query, const google::protobuf::RepeatedPtrField<std::string>& names,
                 std::vector<int>* indexes) {
  for (const std::string& name : names) {
    for (int index = 0; index < sqlite3_column_count(query); ++index) {
      if (name == sqlite3_column_name(query, index)) indexes->push_back(index);
    }
  }
  return std::ssize(*indexes) == names.size();
}

}  // namespace

std::unique_ptr<InsertChecker> InsertChecker::Create(sqlite3* connection,
                                                     const rpc::InsertChecks& checks) {
  auto checker = std::make_unique<InsertChecker>();
  StatementCache::Lease query;
  if (!HasExpectedTriggers(connection, checks) ||
      !PrepareQuery(connection, "SELECT * FROM " + checks.table_name(), &query) ||
      !FindColumns(query.get(), checks.not_null_column_names(), &checker->not_null_indexes_)) {
    return nullptr;
  }
  checker->column_count_ = sqlite3_column_count(query.get());
  for (const rpc::InsertChecks::KeyCheck& definition : checks.key_checks()) {
    KeyCheck& check = checker->key_checks_.emplace_back();
    check.sql = definition.sql();
    if (!FindColumns(query.get(), definition.column_names(), &check.column_indexes)) return nullptr;
  }
  return checker;
}

Status InsertChecker::AddChange(const RowChange& change) {
  const auto& row = change.new_row.values;
  if (row.size() != column_count_) return {};
  for (const int index : not_null_indexes_) has_forbidden_null_ |= row[index].is_null();
  for (KeyCheck& check : key_checks_) {
    key_buffer_.clear();
    for (const int index : check.column_indexes) types::AppendValue(row[index], &key_buffer_);
    check.keys.insert(key_buffer_);
  }
  return {};
}

}  // namespace kintsugi::storage
