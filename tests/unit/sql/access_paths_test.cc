#include "unit/sql/parcel_fixture.h"

namespace kintsugi::sql {
namespace {

using testing::HasSubstr;
using testing::Not;
using types::Value;

class AccessPathsTest : public ParcelFixture {
 protected:
  std::string ExplainLastStep(std::string_view query) {
    return runner.ExplainStep(MustCompile(query).steps.back());
  }
};

TEST_F(AccessPathsTest, EqualityWithoutAnIndexGetsATemporaryOne) {
  for (const char* query : {
           "SELECT 1 FROM memos a JOIN memos b USING (body)",
           "SELECT 1 FROM memos a JOIN memos b ON lower(a.body) = upper(b.body)",
           "SELECT 1 FROM memos a JOIN memos b ON a.body IS NOT DISTINCT FROM b.body",
           "SELECT 1 FROM memos a LEFT JOIN memos b ON a.id = b.id + 1",
           "SELECT 1 FROM memos a LEFT JOIN memos b ON a.body = lower(b.body)",
           "SELECT 1 FROM memos a LEFT JOIN (SELECT body FROM memos) b USING (body)",
           "SELECT 1 FROM memos a LEFT JOIN generate_series(1, 9) n ON n = a.id",
           "SELECT 1 FROM memos a FULL JOIN memos b USING (body)",
           "SELECT 1 FROM memos a JOIN generate_series(1, 9) n ON n = length(a.body)",
           "SELECT 1 FROM unnest($1::text[]) t JOIN memos ON body = t",
           "SELECT 1 FROM memos JOIN unnest($1::text[]) t ON body = t",
           "SELECT 1 FROM generate_series(1, 9) m JOIN generate_series(1, 9) n ON m = n",
           "SELECT (SELECT sum(id) FROM memos b WHERE b.body = a.body) FROM memos a",
           "SELECT (SELECT max(note_id) FROM notes b WHERE b.body = a.body) FROM notes a",
           "SELECT 1 FROM memos a WHERE NOT EXISTS (SELECT FROM memos b WHERE b.id + 1 = a.id)",
           "SELECT 1 FROM memos a JOIN memos b ON a.body = b.body AND a.id < b.id",
           "SELECT EXISTS (SELECT FROM memos b WHERE body = a.body AND id <> a.id) FROM memos a",
           "SELECT 1 FROM memos LEFT JOIN (SELECT count(*) c FROM notes GROUP BY body) n ON c = id",
           "SELECT 1 FROM parcels a JOIN parcels b USING (weight)",
           "SELECT 1 FROM parcels a JOIN parcels b USING (depot_id, weight)",
           "SELECT 1 FROM events a JOIN events b USING (parcel_id, depot_id) WHERE parcel_id = 1",
           "SELECT FROM events LEFT JOIN events b USING (parcel_id, depot_id) WHERE parcel_id = 1",
           "UPDATE notes n SET note_id = (SELECT count(*) FROM memos m WHERE m.body = n.body)",
       }) {
    EXPECT_THAT(ExplainLastStep(query), HasSubstr("AUTOMATIC")) << query;
  }
}

TEST_F(AccessPathsTest, OnlyScansWithoutAUsefulOrderAreGroupedByHash) {
  const auto uses_hash = [this](std::string_view query) {
    return MustCompile(query).steps[0].sql.find("kintsugi_hash_row") != std::string::npos;
  };
  EXPECT_TRUE(uses_hash("SELECT body, count(*), avg(id) FROM memos GROUP BY 1"));
  EXPECT_TRUE(uses_hash("SELECT depot_id, avg(weight) FROM parcels GROUP BY 1"));
  EXPECT_FALSE(uses_hash("SELECT parcel_id, count(*) FROM events GROUP BY 1"));
  EXPECT_FALSE(uses_hash("SELECT depot_id, count(*) FROM events WHERE parcel_id = 1 GROUP BY 1"));
  EXPECT_FALSE(uses_hash("SELECT weight, count(*) FROM parcels GROUP BY 1"));
  EXPECT_FALSE(uses_hash("SELECT body, array_agg(id) FROM memos GROUP BY 1"));
}

TEST_F(AccessPathsTest, IndexedJoinsAndSingleLookupsMaterializeNothing) {
  for (const char* query : {
           "SELECT 1 FROM memos a JOIN memos b ON a.id = length(b.body)",
           "SELECT 1 FROM memos a JOIN memos b USING (body) WHERE b.id = 1",
           "SELECT 1 FROM memos a LEFT JOIN memos b USING (body) WHERE a.id = 1",
           "SELECT (SELECT sum(id) FROM memos b WHERE b.body = a.body) FROM memos a WHERE id = 1",
           "SELECT (SELECT max(id) FROM memos b WHERE b.body = a.body) FROM memos a",
           "SELECT (SELECT id FROM memos b WHERE b.body = a.body ORDER BY 1 LIMIT 1) FROM memos a",
           "SELECT 1 FROM memos a JOIN memos b USING (body) WHERE b.id BETWEEN a.id AND a.id + 2",
           "SELECT 1 FROM parcels JOIN events USING (parcel_id, depot_id)",
           "SELECT 1 FROM depots JOIN events USING (depot_id)",
       }) {
    EXPECT_THAT(ExplainLastStep(query), Not(HasSubstr("MATERIALIZE"))) << query;
  }
}

TEST_F(AccessPathsTest, FilteredReferenceTableIsSearchedForEachRowOfAnUnindexedTable) {
  EXPECT_THAT(ExplainLastStep("SELECT 1 FROM depots JOIN events USING (depot_id) WHERE name = 'a'"),
              testing::StartsWith("SCAN r2\n"));
}

TEST_F(AccessPathsTest, KeyEqualityInEachOperandOfOrJoinsOnTheShards) {
  const std::string query =
      "SELECT p.parcel_id, event_id FROM parcels p, events e WHERE "
      "(p.parcel_id = e.parcel_id AND weight = 3 AND event_id = 1) OR "
      "(event_id = 2 AND e.parcel_id = p.parcel_id AND weight = 6)";
  EXPECT_THAT(GetRoutes(query), testing::ElementsAre(Route::kAllShards));
  EXPECT_EQ(RunQuery(query + " ORDER BY 1"), "2|1;4|2");
}

TEST_F(AccessPathsTest, OrOfTwoTablesRestrictsEachOnItsShards) {
  const Plan plan = MustCompile(
      "SELECT 1 FROM parcels p, customers c WHERE "
      "(parcel_id = 1 AND c.customer = 'c0') OR (parcel_id = 2 AND c.customer = 'c1')");
  for (const Step& step : plan.steps) EXPECT_NE(step.route, Route::kAllShards);
}

TEST_F(AccessPathsTest, OnePlanServesSmallAndLargeOffsets) {
  ASSERT_EQ(RunQuery("INSERT INTO labels SELECT n, n * 7 % 12001 FROM generate_series(1, 12000) n"),
            "count 12000");
  const Plan plan = MustCompile("SELECT body FROM labels ORDER BY body::int LIMIT 2 OFFSET $1");
  for (const int offset : {0, 9997, 9998, 9999, 11998}) {
    EXPECT_EQ(runner.RunPlan(plan, {Value::Integer(offset)}),
              fmt::format("{};{}", offset + 1, offset + 2));
  }
  EXPECT_EQ(RunQuery("SELECT body FROM labels ORDER BY body::int DESC OFFSET 11998"), "2;1");
}

TEST_F(AccessPathsTest, SmallOffsetInIndexOrderReadsNoLaterRow) {
  ASSERT_EQ(RunQuery("INSERT INTO memos SELECT generate_series(1, 9)"), "count 9");
  const char* query = "SELECT id FROM memos WHERE 9 / (9 - id) > 0 ORDER BY id LIMIT 2 OFFSET $1";
  EXPECT_EQ(RunQuery(query, {Value::Integer(3)}), "4;5");
  EXPECT_EQ(RunQuery(query, {Value::Integer(7)}), "error 22012");
}

}  // namespace
}  // namespace kintsugi::sql
