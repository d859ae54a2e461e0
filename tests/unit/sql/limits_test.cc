#include "common/work_meter.h"
#include "unit/sql/parcel_fixture.h"

namespace kintsugi::sql {
namespace {

std::string Repeat(std::string_view text, size_t count) {
  std::string result;
  for (size_t i = 0; i < count; ++i) result += text;
  return result;
}

using LimitsTest = ParcelFixture;

TEST_F(LimitsTest, DeepTreesAreRefusedBeforeTheyOverflowTheStack) {
  for (const char* link : {" + 1", "::int", " IS NULL", " UNION SELECT 1, 2", " + t.and",
                           " BETWEEN 1 AND 2 IS TRUE"}) {
    EXPECT_EQ(RunQuery("SELECT 1" + Repeat(link, 100'000)), "error 54001") << link;
  }
  EXPECT_EQ(RunQuery("SELECT " + Repeat("(", 100'000) + "1" + Repeat(")", 100'000)), "error 54001");
  EXPECT_EQ(RunQuery("SELECT 1" + Repeat(" + 1", 1000)), "error 54001");
}

TEST_F(LimitsTest, ExponentialExpansionsAreRefused) {
  EXPECT_EQ(RunQuery("SELECT " + Repeat("(", 40) + "true" + Repeat(" BETWEEN false AND true)", 40)),
            "error 54001");
  std::string joins = "SELECT 1 FROM depots d0";
  for (int i = 1; i < 30; ++i) joins += fmt::format(" FULL JOIN depots d{} USING (depot_id)", i);
  EXPECT_EQ(RunQuery(joins), "error 54001");
  std::string tables = "WITH w0 AS (SELECT 1 AS a)";
  for (int i = 1; i < 40; ++i)
    tables += fmt::format(", w{0} AS (SELECT x.a FROM w{1} x, w{1} y)", i, i - 1);
  EXPECT_EQ(RunQuery(tables + " SELECT * FROM w39"), "error 54001");
}

TEST_F(LimitsTest, NestedComputationsDoNotGrowExponentially) {
  EXPECT_EQ(RunQuery(Repeat("SELECT a + a AS a FROM (", 60) +
                     "SELECT parcel_id AS a FROM parcels WHERE parcel_id = 1" + Repeat(") s", 60)),
            std::to_string(int64_t{1} << 60));
  EXPECT_EQ(RunQuery("SELECT " + Repeat("coalesce(weight > 0 AND ", 40) + "weight * 2 > 0" +
                     Repeat(", true)", 40) + " FROM parcels"),
            "error 54001");
}

TEST_F(LimitsTest, FlatListsThatBuildDeepOrWideTreesAreRefused) {
  std::string tables = "WITH w0 AS (SELECT 1 AS a)";
  std::string sums = "SELECT coalesce(0";
  for (int i = 1; i < 1500; ++i) {
    tables += fmt::format(", w{} AS (SELECT max(a) AS a FROM w{})", i, i - 1);
    sums += fmt::format(", sum({0}), max({0})", i);
  }
  EXPECT_EQ(RunQuery(tables + " SELECT * FROM w1499"), "error 54001");
  EXPECT_EQ(RunQuery(sums + ")"), "error 54011");
  EXPECT_EQ(RunQuery("SELECT coalesce(0" + Repeat(", nextval('notes_note_id_seq')", 1000) + ")"),
            "error 54001");
  EXPECT_EQ(RunQuery("SELECT 1" + Repeat(", 1", 1600)), "error 54011");
}

TEST_F(LimitsTest, LongChainsFitSqlitesParser) {
  EXPECT_EQ(
      RunQuery("SELECT depot_id" + Repeat(" + depot_id", 199) + " FROM depots WHERE depot_id = 1"),
      "200");
  EXPECT_EQ(
      RunQuery("SELECT count(*) FROM parcels WHERE weight = 3" + Repeat(" OR weight < 0", 5000)),
      "1");
  EXPECT_EQ(
      RunQuery("SELECT count(*) FROM parcels WHERE parcel_id IN (1" + Repeat(", 2", 20'000) + ")"),
      "2");
  EXPECT_EQ(RunQuery("SELECT count(*) FROM (SELECT 1" + Repeat(" UNION ALL SELECT 1", 299) + ") s"),
            "300");
  EXPECT_EQ(
      RunQuery(Repeat("SELECT max(a) + 1 AS a FROM (", 50) + "SELECT 0 AS a" + Repeat(") s", 50)),
      "50");
  EXPECT_EQ(RunQuery("INSERT INTO notes (body) VALUES ('a')" + Repeat(", ('b')", 19'999)),
            "count 20000");
}

TEST_F(LimitsTest, NestingBeyondSqlitesParserIsAnOrdinaryError) {
  EXPECT_EQ(
      RunQuery("SELECT " + Repeat("abs(", 100) + "depot_id" + Repeat(")", 100) + " FROM depots"),
      "error 54001");
}

TEST_F(LimitsTest, UnhandledSyntaxIsRefusedByName) {
  const std::pair<const char*, const char*> cases[] = {
      {"SELECT 1 INTO copy", "SELECT INTO"},
      {"SELECT 1 FROM parcels TABLESAMPLE SYSTEM (1)", "TABLESAMPLE"},
      {"SELECT (SELECT GROUPING(weight)) FROM parcels GROUP BY ROLLUP (weight)", "GROUPING"},
      {"SELECT concat(VARIADIC ARRAY['a'])", "VARIADIC"},
      {"DELETE FROM parcels WHERE CURRENT OF c", "CURRENT OF"},
      {"EXPLAIN (ANALYZE, BUFFERS) SELECT 1", "buffers"}};
  for (const auto& entry : cases) {
    const Status status = runner.CompileText(entry.first).status();
    ASSERT_TRUE(status.HasCode(sqlstate::kFeatureNotSupported)) << entry.first;
    EXPECT_THAT(status.error().message, testing::HasSubstr(entry.second));
  }
}

// With AddressSanitizer, this checks the destructors that run when a budget ends at each step.
TEST_F(LimitsTest, CompilationStopsCleanlyAtEveryBudget) {
  constexpr uint64_t kBudgetStep = 10;  // The work of one node.
  for (const char* query :
       {"SELECT generate_series(1, depot_id) FROM depots ORDER BY name LIMIT 3",
        "SELECT depot_id, count(*), sum(weight) FROM parcels GROUP BY 1 ORDER BY 2 LIMIT 1",
        "SELECT name, (SELECT max(event_id) FROM events e WHERE e.parcel_id = p.parcel_id) "
        "FROM parcels p LEFT JOIN customers USING (customer) WHERE weight BETWEEN 1 AND 5",
        "UPDATE parcels SET scan_count = scan_count + 1 WHERE parcel_id IN "
        "(SELECT parcel_id FROM parcels LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING *",
        "INSERT INTO memos SELECT depot_id, name FROM depots "
        "ON CONFLICT (id) DO UPDATE SET body = excluded.body"}) {
    const Result<std::vector<ParsedStatement>> parsed = ParseQuery(query);
    ASSERT_TRUE(parsed.ok()) << query;
    const Catalogs catalogs = runner.GetCatalogs();
    const auto compile = [&] { return Compile(parsed->front(), catalogs); };
    uint64_t budget = 1;
    Status status;
    while ((status = RunWithLimits(budget, compile).status()).HasCode(kWorkBudgetExceededCode)) {
      budget += kBudgetStep;
    }
    EXPECT_TRUE(status.ok()) << query << ": " << status.ToString();
    EXPECT_GT(budget, 1) << query;
  }
}

TEST_F(LimitsTest, ErrorPositionCountsCharacters) {
  EXPECT_EQ(runner.CompileText("SELECT 'é', missing FROM parcels").status().error().position, 13);
}

}  // namespace
}  // namespace kintsugi::sql
