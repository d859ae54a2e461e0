#include "replication/prepared_tables.h"

#include "common/probe.h"
#include "types/row.h"

namespace kintsugi::replication {
namespace {

// The table's name replaces {} in `format`.
rpc::Statement MakeStatement(fmt::format_string<std::string> format, const rpc::TransactionId& id) {
  rpc::Statement statement;
  statement.set_sql(fmt::format(
      format, fmt::format("{}{}_{}", storage::kPreparedTablePrefix, id.origin(), id.sequence())));
  return statement;
}

Status RunWrite(storage::Database& database, const rpc::Statement& statement) {
  return database.Execute(statement, {.is_replay = true, .may_skip_triggers = true}).status;
}

}  // namespace

Status CreatePreparedTable(storage::Database& database, const rpc::TransactionId& id,
                           const StatementList& statements) {
  KINTSUGI_PROBE("transaction.prepared_table_created");
  RETURN_IF_ERROR(RunWrite(database, MakeStatement("CREATE TABLE {}(statement BLOB)", id)));
  rpc::Statement insert = MakeStatement("INSERT INTO {} VALUES (?1)", id);
  return statements.VisitAll([&](const rpc::LoggedStatement& logged) {
    insert.clear_parameters();
    types::AppendValue(types::ValueView::Blob(logged.SerializeAsString()),
                       insert.mutable_parameters());
    return RunWrite(database, insert);
  });
}

Result<StatementList> ReadPreparedTable(storage::Database& database, const rpc::TransactionId& id,
                                        const std::shared_ptr<storage::PagePool>& pool) {
  const auto cursor = database.OpenCursor(
      MakeStatement("SELECT statement FROM {} ORDER BY rowid", id), {.is_replay = true});
  StatementList statements;
  while (true) {
    const storage::ExecuteResult row = cursor->Fetch(UINT64_MAX, /*max_row_count=*/1);
    RETURN_IF_ERROR(row.status);
    if (row.row_count == 0) return statements;
    types::ValueView value;
    rpc::LoggedStatement logged;
    if (!types::RowReader(row.rows).ReadValue(&value) ||
        !logged.ParseFromArray(value.bytes().data(), static_cast<int>(value.bytes().size()))) {
      return MakeError(sqlstate::kDataCorrupted,
                       "statement {} of prepared transaction ({}, {}) is malformed",
                       statements.size(), id.origin(), id.sequence());
    }
    RETURN_IF_ERROR(statements.Add(std::move(logged), pool));
  }
}

Status DropPreparedTable(storage::Database& database, const rpc::TransactionId& id) {
  return RunWrite(database, MakeStatement("DROP TABLE {}", id));
}

}  // namespace kintsugi::replication
