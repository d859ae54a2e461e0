#include "sql/ddl/affected_names.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rpc/table_names.h"
#include "unit/sql/plan_runner.h"

namespace kintsugi::sql::ddl {
namespace {

TEST(AffectedNamesTest, TruncationAffectsOnlyItsTableAndTheSourcesOfItsCascades) {
  const PlanRunner runner(
      "CREATE TABLE tenants (id int PRIMARY KEY); CREATE TABLE invoices (id int); "
      "CREATE TABLE users (id int PRIMARY KEY, tenant_id int REFERENCES tenants ON DELETE CASCADE);"
      "CREATE TABLE logins (user_id int REFERENCES users ON DELETE CASCADE)",
      {});
  const catalog::Catalog& catalog = runner.GetCatalogs().user;
  std::vector<std::string> expected_names;
  MigrationOptions options;
  for (const catalog::Table& table : catalog.data().tables()) {
    if (table.name() == "logins") options.truncated_table_ids.insert(table.id());
    if (table.name() != "invoices")
      expected_names.push_back(catalog::GetPhysicalTableName(table.id()));
  }
  const auto migrations = GenerateMigrations(catalog, catalog, options);
  ASSERT_EQ(migrations.size(), 1U);
  EXPECT_THAT(FindAffectedNames(catalog, catalog, options, migrations.begin()->second),
              testing::Optional(testing::UnorderedElementsAreArray(expected_names)));
}

TEST(AffectedNamesTest, FindsTableNamesOnlyAtTheStartOfAWord) {
  EXPECT_THAT(rpc::ListNamedTables("t7 SELECT int4(t12.c1), t FROM t12, 'new_t30' t"),
              testing::ElementsAre(7, 12, 12, 30));
}

}  // namespace
}  // namespace kintsugi::sql::ddl
