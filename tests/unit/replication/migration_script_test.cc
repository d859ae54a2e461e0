#include "replication/migration_script.h"

#include <gtest/gtest.h>

namespace kintsugi::replication {
namespace {

TEST(MigrationScriptTest, OmitsTriggerThatIsCreatedAndDropped) {
  EXPECT_EQ(JoinMigrations({"CREATE TABLE t (c)", "CREATE TRIGGER a v1", "CREATE TRIGGER ab v1",
                            "DROP TRIGGER a", "CREATE TRIGGER a v2"}),
            "CREATE TABLE t (c);CREATE TRIGGER ab v1;CREATE TRIGGER a v2;");
}

TEST(MigrationScriptTest, DropsTriggerOfEarlierVersion) {
  EXPECT_EQ(JoinMigrations({"DROP TRIGGER a", "CREATE TRIGGER a v2", "DROP TRIGGER a"}),
            "DROP TRIGGER a;");
}

}  // namespace
}  // namespace kintsugi::replication
