#include "unit/sql/parcel_fixture.h"

namespace kintsugi::sql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using types::Value;
using enum Route;

using RoutingTest = ParcelFixture;

TEST_F(RoutingTest, PointStatementsAreOneStepKeyedByTheirParameter) {
  for (const char* query :
       {"SELECT weight FROM parcels WHERE parcel_id = $1",
        "SELECT e.event_id, d.name FROM events e JOIN depots d USING (depot_id) "
        "WHERE e.parcel_id = $1 ORDER BY e.event_id DESC LIMIT 10",
        "SELECT count(*) FROM parcels p, events e WHERE p.parcel_id = e.parcel_id AND e.parcel_id "
        "= $1",
        "SELECT (SELECT max(event_id) FROM events e WHERE e.parcel_id = p.parcel_id) "
        "FROM parcels p WHERE parcel_id = $1",
        "WITH p AS (SELECT * FROM parcels) SELECT * FROM p WHERE parcel_id = $1",
        "INSERT INTO events (parcel_id, event_id, depot_id) VALUES ($1, $2, $3) RETURNING event_id",
        "INSERT INTO events SELECT $1, max(event_id) + 1, 1 FROM events WHERE parcel_id = "
        "$1::bigint",
        "UPDATE parcels SET scan_count = scan_count + 1 WHERE parcel_id = $1",
        "DELETE FROM events WHERE parcel_id = $1 AND event_id < 3"}) {
    SCOPED_TRACE(query);
    const Plan plan = MustCompile(query);
    ASSERT_EQ(plan.steps.size(), 1);
    const Step& step = plan.steps[0];
    ASSERT_EQ(step.keys.size(), 1);
    EXPECT_EQ(step.keys[0].value.kind, ValueSource::Kind::kParameter);
    EXPECT_EQ(step.touches_only_keys, step.IsWrite());
    EXPECT_EQ(plan.parameter_types[0].oid, types::oid::kInt8);
  }
}

TEST_F(RoutingTest, OnlyStatementsOnOneRowOfAPlainTableHaveARowKey) {
  for (const char* query : {"SELECT * FROM memos WHERE id = $1",
                            "SELECT count(*) FROM memos WHERE $1 = id AND body <> ''",
                            "UPDATE memos SET body = body || 'x' WHERE id = $1 RETURNING body",
                            "INSERT INTO memos VALUES ($1, 'a')"}) {
    const std::optional<ValueSource> key = MustCompile(query).steps.back().row_key;
    ASSERT_TRUE(key.has_value()) << query;
    EXPECT_EQ(key->kind, ValueSource::Kind::kParameter) << query;
  }
  for (const char* query :
       {"SELECT * FROM memos WHERE id IN (1, 2)", "SELECT * FROM memos WHERE id = 1 OR body = 'a'",
        "SELECT (SELECT max(id) FROM memos) FROM memos WHERE id = 1",
        "SELECT * FROM memos a, memos b WHERE a.id = 1",
        "SELECT * FROM (SELECT * FROM memos ORDER BY body LIMIT 1) n WHERE id = 1",
        "UPDATE memos SET id = 2 WHERE id = 1", "DELETE FROM memos WHERE id = 1",
        "INSERT INTO memos VALUES (1, 'a') ON CONFLICT DO NOTHING",
        "INSERT INTO memos VALUES (1, 'a'), (2, 'b')",
        "INSERT INTO memos SELECT 1, body FROM memos WHERE id = 2",
        "INSERT INTO memos VALUES (1, (SELECT max(body) FROM memos))"}) {
    const Plan plan = MustCompile(query);
    for (const Step& step : plan.steps) EXPECT_FALSE(step.row_key.has_value()) << query;
  }
}

TEST_F(RoutingTest, HistoryQueryReadsThePrimaryKeyInOrder) {
  const char* query =
      "SELECT e.event_id, d.name FROM events e JOIN depots d USING (depot_id) "
      "WHERE e.parcel_id = $1 ORDER BY e.event_id DESC LIMIT 2";
  EXPECT_EQ(RunQuery(query, {Value::Integer(3)}), "3|south;2|south");
  const std::string query_plan = runner.ExplainStep(MustCompile(query).steps[0]);
  EXPECT_THAT(query_plan, HasSubstr("PRIMARY KEY (c1=?)"));
  EXPECT_THAT(query_plan, Not(HasSubstr("TEMP B-TREE")));
}

TEST_F(RoutingTest, TypedComparisonsUseIndexes) {
  for (const char* query : {"SELECT * FROM parcels WHERE weight = 3",
                            "SELECT * FROM parcels WHERE weight BETWEEN $1 AND $2",
                            "SELECT * FROM parcels WHERE weight IN (1.5, 3)",
                            "SELECT * FROM parcels WHERE lower(customer) = $1",
                            "SELECT * FROM parcels WHERE parcel_id = ANY ($1)",
                            "SELECT * FROM events WHERE (parcel_id, event_id) > ($1, $2)",
                            "SELECT * FROM events WHERE depot_id = 7 AND occurred_at > now()"}) {
    EXPECT_THAT(runner.ExplainStep(MustCompile(query).steps[0]), HasSubstr("SEARCH")) << query;
  }
}

TEST_F(RoutingTest, RowInSubquerySearchesTheWholeKey) {
  const Plan plan = MustCompile(
      "SELECT * FROM events WHERE (parcel_id, event_id) IN "
      "(SELECT parcel_id, scan_count FROM parcels WHERE weight = 3)");
  EXPECT_THAT(runner.ExplainStep(plan.steps[0]), HasSubstr("PRIMARY KEY (c1=? AND c2=?)"));
}

TEST_F(RoutingTest, JoinKeyConstantReachesAGroupedSubquery) {
  const char* query =
      "SELECT n FROM parcels JOIN (SELECT parcel_id, count(*) n FROM events GROUP BY 1) e "
      "USING (parcel_id) WHERE parcels.parcel_id = 2";
  EXPECT_EQ(RunQuery(query), "3");
  EXPECT_THAT(runner.ExplainStep(MustCompile(query).steps[0]), HasSubstr("SEARCH r2 USING"));
}

TEST_F(RoutingTest, EachShardSearchesOnlyForItsOwnKeysOfALongList) {
  const std::string filter = " WHERE parcel_id IN ($1 + 1, $1 + 2, 2, 4, NULL, 90, 91)";
  for (const std::string& query :
       {"SELECT * FROM parcels" + filter, "UPDATE parcels SET scan_count = 77" + filter,
        std::string("DELETE FROM customers WHERE customer = ANY ($1)")}) {
    const Plan plan = MustCompile(query);
    EXPECT_LE(plan.steps.size(), 2) << query;
    ASSERT_EQ(plan.steps.back().inputs.size(), 1) << query;
    EXPECT_EQ(plan.steps.back().inputs[0].kind, RowSource::Kind::kShardKeys);
    EXPECT_THAT(runner.ExplainStep(plan.steps.back()), HasSubstr("PRIMARY KEY (c1=?)")) << query;
  }
  EXPECT_EQ(RunQuery("UPDATE parcels SET scan_count = 77" + filter, {Value::Integer(0)}),
            "count 3");
  EXPECT_EQ(RunQuery("SELECT parcel_id FROM parcels WHERE scan_count = 77 ORDER BY 1"), "1;2;4");
}

TEST_F(RoutingTest, ListsAndArraysPruneShards) {
  EXPECT_EQ(MustCompile("SELECT * FROM parcels WHERE parcel_id IN (1, 2, 3)").steps[0].keys.size(),
            3);
  EXPECT_EQ(
      MustCompile("DELETE FROM parcels WHERE parcel_id = 1 OR parcel_id = 2").steps[0].keys.size(),
      2);
  EXPECT_TRUE(
      MustCompile("SELECT * FROM parcels WHERE parcel_id = ANY ($1)").steps[0].keys[0].is_array);
  EXPECT_THAT(GetRoutes("SELECT * FROM parcels WHERE parcel_id = 1 OR weight = 2"),
              ElementsAre(kAllShards));
  EXPECT_EQ(RunQuery("SELECT count(*) FROM parcels WHERE parcel_id = NULL"), "0");
  EXPECT_EQ(RunQuery("SELECT count(*) FROM parcels WHERE parcel_id = 2.0"), "1");
}

TEST_F(RoutingTest, ShardsComputePartialAggregates) {
  const char* query =
      "SELECT depot_id, count(*), avg(weight)::numeric(4, 1), count(DISTINCT customer) "
      "FROM parcels GROUP BY 1 ORDER BY 1";
  EXPECT_EQ(RunQuery(query), "1|3|6.0|1;2|3|4.5|1");
  EXPECT_THAT(GetRoutes(query), ElementsAre(kAllShards, kCoordinator));
  EXPECT_THAT(MustCompile(query).steps[0].sql, HasSubstr("GROUP BY"));
  EXPECT_THAT(GetRoutes("SELECT parcel_id, count(*) FROM events GROUP BY 1"),
              ElementsAre(kAllShards));
}

TEST_F(RoutingTest, ShardsApplyTheLimit) {
  const char* query = "SELECT parcel_id FROM parcels ORDER BY weight DESC LIMIT 2 OFFSET 1";
  EXPECT_EQ(RunQuery(query), "5;4");
  EXPECT_THAT(MustCompile(query).steps[0].sql, HasSubstr("LIMIT 2 + 1"));
}

TEST_F(RoutingTest, RowsOfOneGroupChooseTheShardsOfAnother) {
  for (const char* query :
       {"SELECT c.name FROM parcels p JOIN customers c USING (customer) WHERE parcel_id = 3",
        "SELECT c.name FROM parcels p LEFT JOIN customers c USING (customer) WHERE parcel_id = 3",
        "SELECT (SELECT name FROM customers c WHERE c.customer = p.customer) FROM parcels p "
        "WHERE parcel_id = 3",
        "SELECT name FROM customers WHERE customer IN (SELECT customer FROM parcels WHERE "
        "parcel_id = 3)",
        "SELECT name FROM customers WHERE customer = (SELECT customer FROM parcels WHERE parcel_id "
        "= 3)"}) {
    EXPECT_EQ(RunQuery(query), "Bo") << query;
    EXPECT_THAT(GetRoutes(query), Not(testing::Contains(kAllShards))) << query;
  }
}

TEST_F(RoutingTest, ColocatedWritesStayOnTheShards) {
  EXPECT_THAT(GetRoutes("INSERT INTO events SELECT parcel_id, 9, depot_id FROM parcels"),
              ElementsAre(kAllShards));
  EXPECT_THAT(GetRoutes("DELETE FROM events WHERE parcel_id IN (SELECT parcel_id FROM parcels)"),
              ElementsAre(kAllShards));
  EXPECT_THAT(GetRoutes("UPDATE parcels p SET depot_id = e.depot_id FROM events e WHERE "
                        "e.parcel_id = p.parcel_id"),
              ElementsAre(kAllShards));
}

TEST_F(RoutingTest, RowListsArePartitionedWithoutCoordinatorSql) {
  EXPECT_THAT(GetRoutes("INSERT INTO parcels VALUES ($1, 'a', 1, $2), ($3, 'b', 2, $4)"),
              ElementsAre(kPartitionedInput));
  EXPECT_THAT(GetRoutes("COPY parcels (parcel_id, depot_id) FROM STDIN"),
              ElementsAre(kPartitionedInput));
}

TEST_F(RoutingTest, SequenceValuesChooseTheShard) {
  EXPECT_THAT(GetRoutes("INSERT INTO labels (body) VALUES ('a')"),
              ElementsAre(kNextSequenceValue, kKeys));
  EXPECT_EQ(RunQuery("INSERT INTO labels (body) VALUES ('a') RETURNING label_id"), "1");
  EXPECT_EQ(runner.RunPlan(MustCompile("COPY labels (body) FROM STDIN"), {},
                           {Value::Text("b"), Value::Text("c")}),
            "count 2");
  EXPECT_EQ(RunQuery("SELECT body FROM labels WHERE label_id = 3"), "c");
}

TEST_F(RoutingTest, ReturnedRowsKeepTheOrderOfTheInsertedRows) {
  EXPECT_EQ(
      RunQuery("INSERT INTO labels (body) VALUES ('e'), ('d'), ('c'), ('b'), ('a') RETURNING *"),
      "1|e;2|d;3|c;4|b;5|a");
}

TEST_F(RoutingTest, WriteThatReadsItsRowsInAnEarlierStepLocksThemThere) {
  const char* query =
      "UPDATE parcels p SET scan_count = (SELECT count(*) FROM parcels q WHERE q.weight < "
      "p.weight)";
  const Plan plan = MustCompile(query);
  EXPECT_TRUE(std::any_of(plan.steps.begin(), plan.steps.end(),
                          [](const Step& step) { return step.locks_rows; }));
  EXPECT_EQ(plan.steps.back().route, kPartitionedInput);
  EXPECT_EQ(RunQuery(query), "count 6");
  EXPECT_EQ(RunQuery("SELECT array_agg(scan_count ORDER BY parcel_id) FROM parcels"),
            "{0,1,2,3,4,5}");
}

TEST_F(RoutingTest, ForUpdateLocksOnlyItsKeys) {
  const Plan plan = MustCompile("SELECT * FROM parcels WHERE parcel_id = 1 FOR UPDATE NOWAIT");
  EXPECT_TRUE(plan.steps[0].locks_rows && plan.steps[0].touches_only_keys &&
              plan.steps[0].fails_if_locked);
  EXPECT_TRUE(plan.tables[0].needs_update);
}

TEST_F(RoutingTest, UnorderedLimitInAWriteKeepsTheRowsOfTheSameRead) {
  EXPECT_EQ(RunQuery("INSERT INTO notes VALUES (9, 'a'), (4, 'b'), (6, 'c')"), "count 3");
  const std::string query =
      "DELETE FROM notes WHERE note_id IN (SELECT note_id FROM notes LIMIT 1)";
  // Replay does not evaluate the choice again.
  EXPECT_FALSE(MustCompile(query).steps.back().is_replay_safe);
  EXPECT_EQ(RunQuery("SELECT note_id FROM notes LIMIT 1"), "9");
  EXPECT_EQ(RunQuery(query + " RETURNING body"), "a");
}

TEST_F(RoutingTest, VolatileValueIsTheSameForRoutingAndStorage) {
  for (int i = 0; i < 8; ++i) {
    const std::string key =
        RunQuery("INSERT INTO customers VALUES (gen_random_uuid()) RETURNING customer");
    EXPECT_EQ(RunQuery("SELECT count(*) FROM customers WHERE customer = $1", {Value::Text(key)}),
              "1");
  }
  EXPECT_EQ(RunQuery("SELECT count(DISTINCT r) FROM parcels, (SELECT random() AS r) s"), "1");
  EXPECT_EQ(RunQuery("SELECT bool_and(r = r) FROM (SELECT random() AS r FROM parcels) s"), "t");
}

TEST_F(RoutingTest, PrivilegesFollowTheColumnsThatAreRead) {
  EXPECT_FALSE(MustCompile("UPDATE parcels SET scan_count = 0").tables[0].needs_select);
  EXPECT_TRUE(MustCompile("UPDATE parcels SET scan_count = scan_count + 1").tables[0].needs_select);
  EXPECT_TRUE(MustCompile("DELETE FROM parcels RETURNING *").tables[0].needs_select);
}

TEST_F(RoutingTest, ExplainShowsTheRoute) {
  EXPECT_EQ(RunQuery("EXPLAIN DELETE FROM parcels WHERE parcel_id = 5"),
            "Step 1: Write parcels on one of 4 shards of co-location group 3, by key: 5;"
            "  Locks: its rows");
  EXPECT_EQ(RunQuery("SELECT count(*) FROM parcels"), "6");
}

}  // namespace
}  // namespace kintsugi::sql
