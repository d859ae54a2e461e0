#include "metadata/schema_history.h"

#include <gmock/gmock.h>

#include "metadata/legacy_schema.h"

namespace kintsugi::metadata {
namespace {

using testing::ElementsAre;

rpc::SchemaChange ConvertStatements(const std::vector<std::string>& statements) {
  rpc::SchemaChange change;
  ConvertLegacyStatements({statements.begin(), statements.end()}, *change.mutable_steps());
  return change;
}

void AppendStatements(const std::vector<std::string>& statements, SchemaHistory& history) {
  rpc::SchemaChange change = ConvertStatements(statements);
  change.set_version(rpc::GetLastVersion(history) + 1);
  AppendToHistory(std::move(change), history);
}

std::vector<std::string> DescribeSteps(const rpc::SchemaChange& change) {
  std::vector<std::string> descriptions;
  for (const rpc::SchemaStep& step : change.steps()) {
    descriptions.push_back(rpc::SchemaStep::Kind_Name(step.kind()) + " " + step.name());
  }
  return descriptions;
}

TEST(SchemaHistoryTest, ConvertsEveryStatementOfVersion03) {
  EXPECT_THAT(
      DescribeSteps(ConvertStatements(
          {"DROP TRIGGER IF EXISTS a", "DROP TRIGGER b", "DROP INDEX i1",
           "ALTER TABLE t1 ADD COLUMN c2 TEXT DEFAULT ' RENAME TO '",
           "ALTER TABLE t1 RENAME TO t1_old", "CREATE TABLE t1 (c1)",
           "INSERT INTO t1 SELECT c1 FROM t1_old", "DROP TABLE t1_old", "DROP TABLE t2",
           "DROP TABLE IF EXISTS staged1_2", "CREATE UNIQUE INDEX i2 ON t1 (c1)"})),
      ElementsAre("DROP_TRIGGER a", "DROP_TRIGGER b", "DROP_INDEX i1", "ADD_COLUMN t1",
                  "RENAME_TABLE t1", "CREATE_TABLE t1", "COPY_ROWS t1", "DROP_REBUILT_TABLE t1",
                  "DROP_TABLE t2", "DROP_TABLE staged1_2", "CREATE_INDEX i2"));
}

TEST(SchemaHistoryTest, RemovesTheDefinitionOfALongDroppedTrigger) {
  SchemaHistory history;
  const auto append = [&history](const std::vector<std::string>& statements) {
    AppendStatements(statements, history);
  };
  append({"CREATE TRIGGER ab v1", "CREATE TRIGGER a v1"});
  append({"DROP TRIGGER a", "CREATE TRIGGER a v2"});
  for (size_t count = 1; count < kUncompactedVersionCount; ++count) append({});
  EXPECT_EQ(history[0]->steps_size(), 2);

  append({"DROP TRIGGER a"});
  EXPECT_THAT(DescribeSteps(*history[0]), ElementsAre("CREATE_TRIGGER ab"));
  EXPECT_EQ(history[0]->min_final_version(), 2);
  EXPECT_THAT(DescribeSteps(*history[1]), ElementsAre("DROP_TRIGGER a", "CREATE_TRIGGER a"));
  EXPECT_EQ(history[1]->min_final_version(), 0);
}

TEST(SchemaHistoryTest, RemovesADroppedTableButNotARenamedOne) {
  SchemaHistory history;
  const auto append = [&history](const std::vector<std::string>& statements) {
    AppendStatements(statements, history);
  };
  append({"CREATE TABLE t1 (c1)", "CREATE INDEX i1 ON t1 (c1)", "CREATE TABLE staged1 (c1)"});
  append({"ALTER TABLE staged1 RENAME TO t12", "DROP TABLE IF EXISTS staged1"});
  append({"ALTER TABLE t1 RENAME TO t1_old", "CREATE TABLE t1 (c1)",
          "INSERT INTO t1 SELECT c1 FROM t1_old", "DROP TABLE t1_old",
          "CREATE INDEX i2 ON t12 (c1)"});
  append({"DROP TABLE t1", "CREATE TABLE t1 (c1)"});
  const size_t live_bytes = MeasureLiveDefinitions(history);
  for (size_t count = 0; count < kUncompactedVersionCount; ++count) append({});

  EXPECT_THAT(DescribeSteps(*history[0]), ElementsAre("CREATE_TABLE staged1"));
  EXPECT_EQ(history[1]->steps_size(), 2);
  EXPECT_THAT(DescribeSteps(*history[2]), ElementsAre("CREATE_INDEX i2"));
  EXPECT_EQ(history[3]->steps_size(), 2);
  EXPECT_EQ(history[0]->min_final_version(), 4);
  EXPECT_EQ(history[2]->min_final_version(), 4);
  EXPECT_EQ(MeasureLiveDefinitions(history), live_bytes);
}

}  // namespace
}  // namespace kintsugi::metadata
