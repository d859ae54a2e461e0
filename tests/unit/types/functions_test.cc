#include "types/functions.h"

#include <gtest/gtest.h>

#include "types/io.h"

namespace kintsugi::types {
namespace {

using namespace oid;

// Returns the result type, or the SQLSTATE.
std::string Resolve(std::string_view name, const std::vector<Oid>& types) {
  const Result<ResolvedCall> call =
      std::isalpha(name[0]) != 0 ? ResolveFunction(name, types) : ResolveOperator(name, types);
  return call.ok() ? FormatType(call->result_type) : call.status().error().sqlstate;
}

TEST(ResolutionTest, ChoosesTheOverloadThatPostgresChooses) {
  EXPECT_EQ(Resolve("+", {kInt2, kUnknown}), "smallint");
  EXPECT_EQ(Resolve("+", {kInt4, kFloat4}), "double precision");
  EXPECT_EQ(Resolve("+", {kUnknown, kUnknown}), "42725");
  EXPECT_EQ(Resolve("=", {kText, kInt4}), "42883");
  EXPECT_EQ(Resolve("=", {kJson, kJson}), "42883");
  EXPECT_EQ(Resolve("||", {kInt4Array, kInt8}), "bigint[]");
  EXPECT_EQ(Resolve("round", {kInt4}), "double precision");
  EXPECT_EQ(Resolve("round", {kInt4, kInt4}), "numeric");
  EXPECT_EQ(Resolve("max", {kVarchar}), "text");
  EXPECT_EQ(Resolve("to_json", {kUnknown}), "42804");
}

TEST(ResolutionTest, TellsUnsupportedFromUndefined) {
  EXPECT_EQ(Resolve("ts_debug", {kText}), "0A000");
  EXPECT_EQ(Resolve("no_such_function", {kText}), "42883");
  EXPECT_FALSE(ResolveFunction("$cast", std::vector{kUnknown, kOid, kOid, kInt4, kBool}).ok());
  EXPECT_TRUE(ResolveTypeName("macaddr", {}, false).status().HasCode("0A000"));
  EXPECT_TRUE(ResolveTypeName("no_such_type", {}, false).status().HasCode("42704"));
}

TEST(ResolutionTest, SelectsCommonTypes) {
  EXPECT_EQ(*SelectCommonType(std::vector{kInt4, kUnknown, kNumeric, kInt8}, "CASE"), kNumeric);
  EXPECT_EQ(*SelectCommonType(std::vector{kUnknown}, "CASE"), kText);
  EXPECT_TRUE(SelectCommonType(std::vector{kInt4, kText}, "CASE").status().HasCode("42804"));
  EXPECT_TRUE(SelectCommonType(std::vector{kDate, kTime}, "CASE").status().HasCode("42846"));
}

TEST(CastTest, OnlyExplicitCastsTruncate) {
  const Type varchar2(kVarchar, 6);
  const ValueView text = ValueView::Text("abc");
  EXPECT_EQ(*EvaluateCast(text, kText, varchar2, CoercionContext::kExplicit, {}),
            Value::Text("ab"));
  EXPECT_TRUE(EvaluateCast(text, kText, varchar2, CoercionContext::kAssignment, {})
                  .status()
                  .HasCode("22001"));
}

TEST(FunctionsTest, RandomValuesDependOnlyOnTheSeed) {
  const auto draw_two = [](uint64_t seed) {
    EvaluationContext context{.random_state = seed};
    const ResolvedCall call = *ResolveFunction("gen_random_uuid", {});
    return std::vector{*EvaluateCall(call, {}, &context), *EvaluateCall(call, {}, &context)};
  };
  EXPECT_EQ(draw_two(1), draw_two(1));
  EXPECT_NE(draw_two(1), draw_two(2));
  EXPECT_NE(draw_two(1)[0], draw_two(1)[1]);
  EXPECT_EQ(FormatText(kUuid, draw_two(1)[0], {})[14], '4');
}

// Logged statements replay to these values. Those of versions before 0.5 have no key.
TEST(FunctionsTest, KeepsItsUuids) {
  const auto draw_uuid = [](std::array<uint64_t, 2> key) {
    EvaluationContext context{.statement_timestamp = 2, .random_state = 1, .uuid_key = key};
    const ResolvedCall call = *ResolveFunction("gen_random_uuid", {});
    return FormatText(kUuid, *EvaluateCall(call, {}, &context), {});
  };
  EXPECT_EQ(draw_uuid({}), "910a2dec-8902-4cc1-beeb-8da1658eec65");
  EXPECT_EQ(draw_uuid({3, 4}), "4fc83d38-12fc-4d16-ba45-fbbd033c238b");
}

// Schemas and logs on disk contain this text.
TEST(FunctionsTest, KeepsItsStoredText) {
  const std::vector<std::string> operands = {"a", "b"};
  EXPECT_EQ(RenderCall(*ResolveOperator("+", std::vector{kInt4, kInt4}), operands),
            "kintsugi_call(a, b, 1845177731)");
}

}  // namespace
}  // namespace kintsugi::types
