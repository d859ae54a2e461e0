#include "sql/statement_template.h"

#include "unit/sql/parcel_fixture.h"

namespace kintsugi::sql {
namespace {

class StatementTemplateTest : public ParcelFixture {
 protected:
  // Runs `query` with the template of `original`. Returns "mismatch" if the template does not
  // apply.
  std::string RunWithTemplateOf(const std::string& original, const std::string& query) {
    LiteralScan original_scan;
    LiteralScan scan;
    EXPECT_TRUE(ScanLiterals(original, &original_scan));
    EXPECT_TRUE(ScanLiterals(query, &scan));
    const Result<StatementTemplate> compiled =
        CompileTemplate((*ParseQuery(original))[0], original_scan, runner.GetCatalogs());
    if (!compiled.ok()) return compiled.status().ToString();
    last_plan = compiled->plan;
    std::vector<types::Value> parameters;
    if (scan.key != original_scan.key || !BindLiterals(*compiled, scan, {}, &parameters))
      return "mismatch";
    return runner.RunPlan(compiled->plan, parameters);
  }

  Plan last_plan;
};

TEST_F(StatementTemplateTest, OtherLiteralsReuseTheKeyedPlan) {
  EXPECT_EQ(RunWithTemplateOf("SELECT weight FROM parcels WHERE parcel_id = 1",
                              "SELECT weight FROM parcels WHERE parcel_id = 4"),
            "6.000");
  EXPECT_EQ(last_plan.steps.size(), 1);
  EXPECT_EQ(last_plan.steps[0].route, Route::kKeys);
  EXPECT_EQ(RunWithTemplateOf("INSERT INTO parcels VALUES (-7, 'a', 1, 1.0) RETURNING *",
                              "INSERT INTO parcels VALUES (-8, 'it''s', 2, 2.00049) RETURNING *"),
            "-8|it's|2|2.000|0");
  EXPECT_EQ(RunWithTemplateOf("SELECT 1 + 2, date '2027-01-01' + 1",
                              "SELECT 5 + 6, date '2028-02-28' + 2"),
            "11|2028-03-01");
}

TEST_F(StatementTemplateTest, LiteralsThatShapeThePlanAreFixed) {
  EXPECT_EQ(RunWithTemplateOf("SELECT * FROM depots ORDER BY 1", "SELECT * FROM depots ORDER BY 2"),
            "mismatch");
  EXPECT_EQ(RunWithTemplateOf("SELECT 'abc'::varchar(1)", "SELECT 'abc'::varchar(2)"), "mismatch");
  EXPECT_EQ(RunWithTemplateOf("SELECT 'abc'::varchar(1)", "SELECT 'xyz'::varchar(1)"), "x");
  EXPECT_EQ(
      RunWithTemplateOf("SELECT CASE WHEN 1 < 2 THEN 3 END", "SELECT CASE WHEN 2 < 1 THEN 3 END"),
      "mismatch");
  EXPECT_EQ(RunWithTemplateOf("SELECT - -1", "SELECT - -2"), "mismatch");
  EXPECT_EQ(RunWithTemplateOf("SELECT U&'\\0061'", "SELECT U&'\\0062'"), "mismatch");
}

TEST_F(StatementTemplateTest, LiteralsThatMatchedMustMatchAgain) {
  const std::string original = "SELECT depot_id + 1 FROM depots GROUP BY depot_id + 1 ORDER BY 1";
  EXPECT_EQ(RunWithTemplateOf(original,
                              "SELECT depot_id + 5 FROM depots GROUP BY depot_id + 5 ORDER BY 1"),
            "6;7");
  EXPECT_EQ(RunWithTemplateOf(original,
                              "SELECT depot_id + 5 FROM depots GROUP BY depot_id + 6 ORDER BY 1"),
            "mismatch");
  EXPECT_EQ(RunWithTemplateOf(
                "SELECT 1 FROM parcels p, events e WHERE p.parcel_id = 1 AND e.parcel_id = 1",
                "SELECT 1 FROM parcels p, events e WHERE p.parcel_id = 1 AND e.parcel_id = 2"),
            "mismatch");
}

TEST_F(StatementTemplateTest, LiteralsOfAnotherTypeOrThatFailDoNotMatch) {
  EXPECT_EQ(RunWithTemplateOf("SELECT 1", "SELECT 3000000000"), "mismatch");
  EXPECT_EQ(RunWithTemplateOf("SELECT -3000000000", "SELECT -2147483648"), "mismatch");
  EXPECT_EQ(RunWithTemplateOf("SELECT 1 / 1 FROM notes", "SELECT 1 / 0 FROM notes"), "mismatch");
  EXPECT_EQ(
      RunWithTemplateOf("SELECT 1 FROM (SELECT '1'::int) s", "SELECT 1 FROM (SELECT 'x'::int) s"),
      "mismatch");
}

TEST_F(StatementTemplateTest, PartialIndexPredicateKeepsItsLiteral) {
  EXPECT_EQ(RunWithTemplateOf(
                "SELECT 1 FROM events WHERE depot_id = 7 AND occurred_at > '2027-01-01 00:00Z'",
                "SELECT 1 FROM events WHERE depot_id = 7 AND occurred_at > '2028-01-01 00:00Z'"),
            "");
  EXPECT_THAT(runner.ExplainStep(last_plan.steps[0]), testing::HasSubstr("SEARCH"));
}

TEST_F(StatementTemplateTest, ExpressionIndexServesAnyComparedLiteral) {
  EXPECT_EQ(RunWithTemplateOf("SELECT count(*) FROM parcels WHERE lower(customer) = 'x'",
                              "SELECT count(*) FROM parcels WHERE lower(customer) = 'c1'"),
            "3");
  EXPECT_THAT(runner.ExplainStep(last_plan.steps[0]), testing::HasSubstr("SEARCH"));
}

TEST(ScanLiteralsTest, RefusesAllButOnePlainStatement) {
  LiteralScan scan;
  EXPECT_TRUE(ScanLiterals("/* 1 */ select \"2\", $$3$$, e'\\'4', t5, '6' -- 7\n;", &scan));
  ASSERT_EQ(scan.literals.size(), 1);
  EXPECT_EQ(scan.literals[0].text, "'6'");
  EXPECT_FALSE(ScanLiterals("SELECT 1; SELECT 2", &scan));
  EXPECT_FALSE(ScanLiterals("SELECT $1", &scan));
  EXPECT_FALSE(ScanLiterals("BEGIN", &scan));
}

}  // namespace
}  // namespace kintsugi::sql
