#include "types/sqlite_functions.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "types/functions.h"
#include "types/io.h"
#include "types/row.h"

namespace kintsugi::types {
namespace {

using Strings = std::vector<std::string>;

ResolvedCall Resolve(std::string_view name, const std::vector<Oid>& types) {
  const bool is_operator = std::isalpha(name[0]) == 0;
  Result<ResolvedCall> call =
      is_operator ? ResolveOperator(name, types) : ResolveFunction(name, types);
  KINTSUGI_CHECK(call.ok());
  return *call;
}

class SqliteFunctionsTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(sqlite3_open(":memory:", &connection_), SQLITE_OK);
    ASSERT_TRUE(InstallFunctions(connection_, &context_).ok());
  }
  void TearDown() override { sqlite3_close(connection_); }

  // Returns the last column of each row as text of `type`, then the SQLSTATE of a failure.
  Strings Query(const std::string& sql, Oid type = oid::kInt8) {
    context_.error = {};
    sqlite3_stmt* statement = nullptr;
    if (sqlite3_prepare_v2(connection_, sql.c_str(), -1, &statement, nullptr) != SQLITE_OK) {
      return {sqlite3_errmsg(connection_)};
    }
    Strings rows;
    while (sqlite3_step(statement) == SQLITE_ROW) {
      const ValueView value = GetColumnValue(statement, sqlite3_column_count(statement) - 1);
      rows.push_back(value.is_null() ? "NULL" : FormatText(type, value, context_));
    }
    if (sqlite3_finalize(statement) != SQLITE_OK) {
      rows.push_back(context_.error.ok() ? sqlite3_errmsg(connection_)
                                         : context_.error.error().sqlstate);
    }
    return rows;
  }

  std::string RenderInput(Oid type, const std::string& input) {
    const Result<Value> value = ParseText(type, input, context_);
    KINTSUGI_CHECK(value.ok());
    return RenderLiteral(*value);
  }

  // Creates the indexed table t(v), and inserts `inputs` in reverse order.
  void CreateTable(Oid type, const Strings& inputs) {
    Query("DROP TABLE IF EXISTS t");
    Query(fmt::format("CREATE TABLE t(v {})", RenderColumnType(type)));
    Query("CREATE INDEX i ON t(v)");
    for (auto input = inputs.rbegin(); input != inputs.rend(); ++input) {
      ASSERT_EQ(Query(fmt::format("INSERT INTO t VALUES ({})", RenderInput(type, *input))),
                Strings());
    }
  }

  sqlite3* connection_ = nullptr;
  EvaluationContext context_;
};

TEST_F(SqliteFunctionsTest, IndexesSortAndFindValuesAsPostgresDoes) {
  const std::pair<Oid, Strings> sorted_values[] = {
      {oid::kFloat8, {"-Infinity", "-1.5", "-0", "5e-324", "0.1", "Infinity", "NaN"}},
      {oid::kNumeric,
       {"-Infinity", "-10", "-9.50", "-0.1", "0.00", "9.9", "10", "Infinity", "NaN"}},
      {oid::kBpchar, {"a  ", "a\t", "b"}},
      {oid::kInterval, {"-1 days", "23:00:00", "29 days", "1 mon", "31 days"}},
      {oid::kJsonb, {"[]", "null", "\"b\"", "9", "10.0", "true", "[5]", "[1, 2]", "{}"}},
      {oid::kInt4Array, {"{}", "{-300}", "{0}", "{0,1}", "{200}", "{NULL}"}}};
  for (const auto& [type, values] : sorted_values) {
    CreateTable(type, values);
    EXPECT_EQ(Query("SELECT v FROM t ORDER BY v", type), values);
    for (const std::string& value : values) {
      const std::string lookup =
          "SELECT v FROM t WHERE " +
          RenderCall(Resolve("=", {type, type}), Strings{"v", RenderInput(type, value)});
      EXPECT_EQ(Query(lookup, type), Strings{value});
      EXPECT_THAT(Query("EXPLAIN QUERY PLAN " + lookup, oid::kText)[0],
                  testing::HasSubstr("(v=?)"));
    }
  }
}

TEST_F(SqliteFunctionsTest, AddedColumnsKeepTheStorageClassOfARealDefault) {
  for (const double value : {64.0, -0.0, 0.1}) {
    CreateTable(oid::kInt4, {"1"});
    Query(fmt::format("ALTER TABLE t ADD COLUMN f {} DEFAULT {}", RenderColumnType(oid::kFloat8),
                      RenderColumnDefault(ValueView::Real(value))));
    EXPECT_EQ(Query("SELECT typeof(f) FROM t", oid::kText), Strings{"real"});
    EXPECT_EQ(Query("SELECT f FROM t", oid::kFloat8), Strings{fmt::format("{}", value)});
  }
}

TEST_F(SqliteFunctionsTest, ReportsPostgresErrorsThroughTheContext) {
  const ResolvedCall add = Resolve("+", {oid::kInt4, oid::kInt4});
  EXPECT_EQ(Query("SELECT " + RenderCall(add, Strings{"2147483647", "1"})), Strings{"22003"});
  EXPECT_EQ(Query("SELECT kintsugi_raise('23514', 'message', NULL, 't', NULL, 'c')"),
            Strings{"23514"});
  EXPECT_EQ(context_.error.error().constraint_name, "c");
  EXPECT_EQ(Query("SELECT kintsugi_call(1, 2)"), Strings{"XX000"});
}

TEST_F(SqliteFunctionsTest, EvaluatesLongChainsAndLongArgumentLists) {
  const std::vector<ResolvedCall> calls(299, Resolve("+", {oid::kInt4, oid::kInt4}));
  const Strings ones(300, "1");
  EXPECT_EQ(Query("SELECT " + RenderCallChain(calls, ones)), Strings{"300"});
  const ResolvedCall count = Resolve("num_nonnulls", std::vector(300, oid::kInt4));
  EXPECT_EQ(Query("SELECT " + RenderCall(count, ones)), Strings{"300"});
}

TEST_F(SqliteFunctionsTest, AggregatesWithDistinctOrderAndMovingFrames) {
  CreateTable(oid::kInt4, {"1", "3", "2", "3"});
  const Strings argument = {"v"};
  const std::string collect =
      RenderAggregate(Resolve("array_agg", {oid::kInt4}), argument,
                      {.is_distinct = true, .order_by = {{"v", oid::kInt4, true, true}}});
  EXPECT_EQ(Query("SELECT " + collect + " FROM t", oid::kInt4Array), Strings{"{3,2,1}"});
  const std::string sum = RenderAggregate(Resolve("sum", {oid::kInt4}), argument,
                                          {.window = "ORDER BY v ROWS 1 PRECEDING"});
  EXPECT_EQ(Query("SELECT " + sum + " FROM t"), (Strings{"1", "3", "5", "6"}));
}

TEST_F(SqliteFunctionsTest, FilterOfMaxAppliesToAMovingFrame) {
  CreateTable(oid::kInt4, {"1", "2", "3"});
  const std::string maximum =
      RenderAggregate(Resolve("max", {oid::kInt4}), Strings{"v"},
                      {.filter = "v <> 2", .window = "ORDER BY v ROWS 1 PRECEDING"});
  EXPECT_EQ(Query("SELECT " + maximum + " FROM t"), (Strings{"1", "1", "3"}));
}

TEST_F(SqliteFunctionsTest, SplitAggregatesEqualWholeOnes) {
  CreateTable(oid::kInt8, {"1", "2", "4", "9223372036854775807", "9223372036854775806"});
  for (const char* name : {"count", "sum", "avg", "min", "stddev", "bit_xor"}) {
    const ResolvedCall call = Resolve(name, {oid::kInt8});
    const std::optional<AggregateSplit> split = SplitAggregate(call);
    ASSERT_TRUE(split.has_value());
    for (const char* condition : {"true", "false"}) {
      EXPECT_EQ(Query(fmt::format("SELECT {} FROM (SELECT {} AS p FROM t WHERE {} GROUP BY v % 2)",
                                  RenderAggregate(split->combine, Strings{"p"}, {}),
                                  RenderAggregate(split->partial, Strings{"v"}, {}), condition),
                      call.result_type),
                Query(fmt::format("SELECT {} FROM t WHERE {}",
                                  RenderAggregate(call, Strings{"v"}, {}), condition),
                      call.result_type));
    }
  }
}

TEST_F(SqliteFunctionsTest, SetFunctionsReadPrecedingTables) {
  CreateTable(oid::kInt4, {"0", "2"});
  const std::string series =
      RenderCall(Resolve("generate_series", {oid::kInt4, oid::kInt4}), Strings{"1", "t.v"});
  EXPECT_EQ(Query("SELECT s.c1 FROM t, " + series + " s"), (Strings{"1", "2"}));
  const std::string packed = "(SELECT " + RenderPackRows(Strings{"NULL", "v"}) + " FROM t)";
  EXPECT_THAT(Query("SELECT c2 FROM " + RenderUnpackRows(packed)),
              testing::UnorderedElementsAre("0", "2"));
}

}  // namespace
}  // namespace kintsugi::types
