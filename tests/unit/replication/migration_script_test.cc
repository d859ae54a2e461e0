#include "replication/migration_script.h"

#include <gtest/gtest.h>

namespace kintsugi::replication {
namespace {

using rpc::SchemaStep;

SchemaStep MakeStep(SchemaStep::Kind kind, const std::string& name, const std::string& sql) {
  rpc::SchemaSteps steps;
  return AddSchemaStep(steps, kind, name, sql);
}

SchemaStep MakeCreation(const std::string& name, const std::string& sql) {
  return MakeStep(SchemaStep::CREATE_TRIGGER, name, sql);
}

SchemaStep MakeDrop(const std::string& name) {
  return MakeStep(SchemaStep::DROP_TRIGGER, name, "drop " + name);
}

std::string JoinSql(const std::vector<SchemaStep>& steps) {
  std::vector<const SchemaStep*> pointers;
  pointers.reserve(steps.size());
  for (const SchemaStep& step : steps) pointers.push_back(&step);
  std::string script;
  for (const SchemaStep& step : JoinMigrations(pointers)) script += step.sql() + ";";
  return script;
}

TEST(MigrationScriptTest, OmitsTriggerThatIsCreatedAndDropped) {
  EXPECT_EQ(JoinSql({MakeStep(SchemaStep::CREATE_TABLE, "t", "t"), MakeCreation("a", "a v1"),
                     MakeCreation("ab", "ab v1"), MakeDrop("a"), MakeCreation("a", "a v2")}),
            "t;ab v1;a v2;");
}

TEST(MigrationScriptTest, DropsTriggerOfEarlierVersion) {
  EXPECT_EQ(JoinSql({MakeDrop("a"), MakeCreation("a", "a v2"), MakeDrop("a")}), "drop a;");
}

TEST(MigrationScriptTest, OmitsIndexThatIsCreatedAndDropped) {
  EXPECT_EQ(JoinSql({MakeStep(SchemaStep::DROP_INDEX, "i", "drop i v1"),
                     MakeStep(SchemaStep::CREATE_INDEX, "i", "i v2"),
                     MakeStep(SchemaStep::PUBLISH_INDEX, "j", "j v1"),
                     MakeStep(SchemaStep::DROP_HIDDEN_INDEX, "hidden", "drop hidden"),
                     MakeStep(SchemaStep::DROP_INDEX, "i", "drop i v2"),
                     MakeStep(SchemaStep::DROP_INDEX, "j", "drop j v1"),
                     MakeStep(SchemaStep::CREATE_INDEX, "i", "i v3")}),
            "drop i v1;drop hidden;i v3;");
}

TEST(MigrationScriptTest, OmitsOnlyCopiesThatPrecedeADropOfTheirTable) {
  EXPECT_EQ(JoinSql({MakeStep(SchemaStep::COPY_ROWS, "t", "copy t 1"),
                     MakeStep(SchemaStep::DROP_REBUILT_TABLE, "t", "drop old t"),
                     MakeStep(SchemaStep::COPY_ROWS, "u", "copy u"),
                     MakeStep(SchemaStep::COPY_ROWS, "t", "copy t 2"),
                     MakeStep(SchemaStep::DROP_TABLE, "t", "drop t"),
                     MakeStep(SchemaStep::CREATE_TABLE, "t", "create t"),
                     MakeStep(SchemaStep::COPY_ROWS, "t", "copy t 3")}),
            "drop old t;copy u;drop t;create t;copy t 3;");
}

}  // namespace
}  // namespace kintsugi::replication
