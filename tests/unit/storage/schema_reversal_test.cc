#include "storage/execution/schema_reversal.h"

#include <gtest/gtest.h>

#include "storage/execution/schema_steps.h"

namespace kintsugi::storage {
namespace {

TEST(SchemaReversalTest, UnknownTableIsKept) {
  const std::unique_ptr<Database> database = *Database::OpenLocal();
  rpc::SchemaSteps lost_steps;
  AddSchemaStep(lost_steps, rpc::SchemaStep::CREATE_TABLE, "t2", "CREATE TABLE t2 (c1 INTEGER)");
  ASSERT_TRUE(ApplySchemaSteps(*database, lost_steps).ok());
  ASSERT_TRUE(ApplySchemaSteps(*database, PlanSchemaReversal(*database, {})->steps).ok());
  EXPECT_TRUE(*IsTableLost(*database, "t2"));
}

TEST(SchemaStepsTest, LegacyDropToleratesAbsentTrigger) {
  const std::unique_ptr<Database> database = *Database::OpenLocal();
  rpc::SchemaSteps steps;
  AddSchemaStep(steps, rpc::SchemaStep::DROP_TRIGGER, "t1_bi", "DROP TRIGGER t1_bi");
  EXPECT_TRUE(ApplySchemaSteps(*database, steps).ok());
}

}  // namespace
}  // namespace kintsugi::storage
