#include "sql/table_expression.h"

#include <gtest/gtest.h>

namespace kintsugi::sql {
namespace {

namespace oid = types::oid;

Result<TableExpression> CompileAs(TableExpressionKind kind, std::string_view text) {
  return CompileTableExpression(text, {.kind = kind,
                                       .table_name = "t",
                                       .columns = {{1, "weight", oid::kNumeric},
                                                   {2, "Status", oid::kVarchar},
                                                   {4, "tags", oid::kTextArray},
                                                   {5, "seen_at", oid::kTimestamptz}},
                                       .target = {1, "weight", oid::kNumeric},
                                       .column_qualifier = "NEW"});
}

TEST(TableExpressionTest, TextCompilesToTheSameSql) {
  for (const char* text :
       {"weight > 0", "t.weight BETWEEN -1 AND 2.5 OR weight IS NOT NULL",
        "\"Status\" IN ('a', 'b''c')", "'x' = ANY (tags) AND tags[1] NOT LIKE 'a%'",
        "seen_at < '2027-01-01'::date + interval '1' day",
        "CASE \"Status\" WHEN 'a' THEN weight ELSE nullif(weight, 1) END > 0",
        "weight IS DISTINCT FROM greatest(1, 2)",
        "extract(year FROM seen_at) > 2000 AND seen_at <= current_timestamp",
        "(weight > 1) IS NOT TRUE"}) {
    const Result<TableExpression> first = CompileAs(TableExpressionKind::kCheck, text);
    ASSERT_TRUE(first.ok()) << text << first.status().ToString();
    const Result<TableExpression> second = CompileAs(TableExpressionKind::kCheck, first->text);
    ASSERT_TRUE(second.ok()) << first->text << second.status().ToString();
    EXPECT_EQ(first->sql, second->sql) << first->text;
  }
}

TEST(TableExpressionTest, OrdinaryJsonPathKeepsTheFunctionIdOfEarlierVersions) {
  for (const auto kind : {TableExpressionKind::kCheck, TableExpressionKind::kIndexPredicate}) {
    const auto has_first_id = [kind](const std::string& step) {
      const std::string text = R"(jsonb_extract_path_text("Status"::jsonb, ')" + step + "') > ''";
      return CompileAs(kind, text)->sql.find("970236018") != std::string::npos;
    };
    EXPECT_TRUE(has_first_id("-1"));
    EXPECT_FALSE(has_first_id("+-1"));
  }
}

TEST(TableExpressionTest, ReportsTextAndColumns) {
  const Result<TableExpression> check =
      CompileAs(TableExpressionKind::kCheck, "tags IS NULL OR weight > 0");
  EXPECT_EQ(check->text, "((tags IS NULL) OR (weight > (0)::numeric))");
  EXPECT_EQ(check->column_ids, (std::vector<uint32_t>{4, 1}));
  EXPECT_EQ(CompileAs(TableExpressionKind::kDefault, "nextval('s'::regclass)")->sequence_name, "s");
}

TEST(TableExpressionTest, RejectsWhatPostgresRejects) {
  const auto get_code = [](TableExpressionKind kind, std::string_view text) {
    return CompileAs(kind, text).status().ToString().substr(0, 5);
  };
  EXPECT_EQ(get_code(TableExpressionKind::kCheck, "weight"), "42804");
  EXPECT_EQ(get_code(TableExpressionKind::kCheck, "weight > (SELECT 1)"), "0A000");
  EXPECT_EQ(get_code(TableExpressionKind::kCheck, "sum(weight) > 1"), "42803");
  EXPECT_EQ(get_code(TableExpressionKind::kCheck, "weight > $1"), "42P02");
  EXPECT_EQ(get_code(TableExpressionKind::kDefault, "weight"), "0A000");
  EXPECT_EQ(get_code(TableExpressionKind::kIndexExpression, "seen_at::date"), "42P17");
}

}  // namespace
}  // namespace kintsugi::sql
