#include "storage/execution/schema_reversal.h"

#include <gtest/gtest.h>

#include "storage/execution/schema_steps.h"

namespace kintsugi::storage {
namespace {

TEST(SchemaReversalTest, UnknownTableIsKeptApartFromANewOneWithItsId) {
  const std::unique_ptr<Database> database = *Database::OpenLocal();
  rpc::SchemaSteps creation;
  AddSchemaStep(creation, rpc::SchemaStep::CREATE_TABLE, "t2", "CREATE TABLE t2 (c1 INTEGER)");
  for (int generation = 0; generation < 2; ++generation) {
    ASSERT_TRUE(ApplySchemaSteps(*database, creation).ok());
    EXPECT_TRUE(*HasTable(*database, "t2"));
    ASSERT_TRUE(ApplySchemaSteps(*database, PlanSchemaReversal(*database, {}, {})->steps).ok());
  }
  EXPECT_EQ(*ListTablesWithPrefix(*database, GetLostTableName("")),
            (std::set<std::string>{"t2_1", "t2_2"}));
}

TEST(SchemaStepsTest, LegacyDropToleratesAbsentTrigger) {
  const std::unique_ptr<Database> database = *Database::OpenLocal();
  rpc::SchemaSteps steps;
  AddSchemaStep(steps, rpc::SchemaStep::DROP_TRIGGER, "t1_bi", "DROP TRIGGER t1_bi");
  EXPECT_TRUE(ApplySchemaSteps(*database, steps).ok());
}

}  // namespace
}  // namespace kintsugi::storage
