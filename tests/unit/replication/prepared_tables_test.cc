#include "replication/shard_state.h"
#include "unit/storage/test_support.h"

namespace kintsugi::replication {
namespace {

using storage::Query;
using storage::Unwrap;

TEST(PreparedTablesTest, LargeTransactionStaysOutOfTheStateRecord) {
  const auto pool = std::make_shared<storage::PagePool>(nullptr, "", 0);
  const auto database = Unwrap(storage::Database::OpenLocal());
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::PREPARE);
  entry.mutable_prepared()->mutable_id()->set_sequence(7);
  StatementList statements;
  for (char letter = 'a'; letter <= 'e'; ++letter) {
    rpc::LoggedStatement logged;
    logged.mutable_resolved()->set_executions(std::string(50'000, letter));
    ASSERT_OK(statements.Add(logged, pool));
  }
  ShardState state;
  state.Record(1, entry, {}, std::move(statements));
  ASSERT_OK(state.WritePreparedTables(*database));
  const std::string record = Unwrap(state.Serialize());
  EXPECT_LT(record.size(), 100);

  ShardState loaded = Unwrap(ShardState::Parse(record));
  ASSERT_OK(loaded.ReadPreparedTables(*database, pool));
  ASSERT_OK(loaded.WritePreparedTables(*database));
  std::string letters;
  ASSERT_OK(loaded.prepared().at({0, 7}).statements.VisitAll([&](const auto& logged) {
    letters += logged.resolved().executions().at(49'999);
    return Status();
  }));
  EXPECT_EQ(letters, "abcde");

  entry.set_kind(rpc::LogEntry::ABORT_PREPARED);
  *entry.mutable_transaction() = entry.prepared().id();
  loaded.Record(2, entry, {});
  ASSERT_OK(loaded.WritePreparedTables(*database));
  EXPECT_EQ(Query(*database, "SELECT count(*) FROM sqlite_schema"), "0");
}

}  // namespace
}  // namespace kintsugi::replication
