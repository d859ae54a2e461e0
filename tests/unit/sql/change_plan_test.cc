#include "sql/ddl/change_plan.h"

#include <gtest/gtest.h>

#include "unit/sql/plan_runner.h"

namespace kintsugi::sql::ddl {
namespace {

catalog::CatalogData MakeCatalogWithCheck() {
  const PlanRunner runner("CREATE TABLE users (id int, handle text CHECK (handle !~ '@'))", {});
  catalog::CatalogData data = runner.GetCatalogs().user.data();
  data.mutable_tables(0)->set_is_unwritten(false);
  return data;
}

ChangePlan PlanColumnRename(const catalog::CatalogData& data) {
  Draft draft{.catalog = catalog::Definitions::FromData(data)};
  const EditContext context{.role_id = catalog::kBootstrapRoleId,
                            .session_role_id = catalog::kBootstrapRoleId};
  const auto statements = ParseQuery("ALTER TABLE users RENAME handle TO name");
  EXPECT_TRUE(ApplyStatement(statements->front(), context, &draft).ok());
  return PlanChange(catalog::Catalog(data), catalog::Catalog(draft.catalog), draft, {}, 1);
}

TEST(ChangePlanTest, RenameDoesNotValidateAnUnchangedCheck) {
  EXPECT_TRUE(PlanColumnRename(MakeCatalogWithCheck()).validations.empty());
}

TEST(ChangePlanTest, RenameValidatesACheckThatCompilesToOtherSql) {
  catalog::CatalogData data = MakeCatalogWithCheck();
  data.mutable_tables(0)->mutable_constraints(0)->mutable_check()->set_sql("(1)");
  EXPECT_EQ(PlanColumnRename(data).validations.size(), 1U);
}

}  // namespace
}  // namespace kintsugi::sql::ddl
