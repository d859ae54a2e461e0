#include "types/io.h"

#include <gtest/gtest.h>

#include <random>

#include "types/hash.h"

namespace kintsugi::types {
namespace {

struct Example {
  Oid type;
  std::string input;
  std::string expected;  // PostgreSQL 15's output in Europe/Berlin, or its SQLSTATE.
};

const std::vector<Example>& GetExamples() {
  static const std::vector<Example> examples = {
      {oid::kBool, " Yes ", "t"},
      {oid::kInt2, "32768", "22003"},
      {oid::kInt8, "-9223372036854775808", "-9223372036854775808"},
      {oid::kInt4, "1.0", "22P02"},
      {oid::kFloat4, "1000000", "1e+06"},
      {oid::kFloat8, "1e23", "9.999999999999999e+22"},
      {oid::kNumeric, "-001.2300e1", "-12.300"},
      {oid::kNumeric, "1e131072", "22003"},
      {oid::kText, "\xC3\x28", "22021"},
      {oid::kBytea, "a\\000", "\\x6100"},
      {oid::kUuid, "{A0EEBC999C0B4EF8BB6D6BB9BD380A11}", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
      {oid::kDate, "March 15, 44 BC", "0044-03-15 BC"},
      {oid::kDate, "2023-02-29", "22008"},
      {oid::kTime, "12:05:00.25 AM", "00:05:00.25"},
      {oid::kTimestamp, "20240102T030405", "2024-01-02 03:04:05"},
      {oid::kTimestamptz, "2024-03-31 02:30:00", "2024-03-31 03:30:00+02"},
      {oid::kTimestamptz, "2024-10-27 02:30:00", "2024-10-27 02:30:00+01"},
      {oid::kTimestamptz, "2024-01-01 00:00 America/New_York", "2024-01-01 06:00:00+01"},
      {oid::kInterval, "1.5 months -2:03 ago", "-1 mons -15 days +02:03:00"},
      {oid::kInterval, "P1Y2DT3.5S", "1 year 2 days 00:00:03.5"},
      {oid::kJson, "[1 , \"\\u0000\"]", "[1 , \"\\u0000\"]"},
      {oid::kJsonb, R"({"bb":1e2,"c":0,"c":["\u00e9"]})", R"({"c": ["é"], "bb": 100})"},
      {oid::kTextArray, R"([0:2]={ a b ,"NULL",null})", R"([0:2]={"a b","NULL",NULL})"},
      {oid::kInt4Array, "{{1}}", "0A000"},
      {oid::kRegtype, "INT[]", "integer[]"},
  };
  return examples;
}

EvaluationContext MakeContext() { return {.time_zone = *FindTimeZone("europe/berlin")}; }

TEST(IoTest, ConvertsTextAsPostgresDoes) {
  const EvaluationContext context = MakeContext();
  for (const auto& [type, input, expected] : GetExamples()) {
    const Result<Value> value = ParseText(type, input, context);
    EXPECT_EQ(value.ok() ? FormatText(type, *value, context) : value.status().error().sqlstate,
              expected)
        << input;
  }
}

// Whatever a parser accepts must survive output and input in both formats unchanged.
TEST(IoTest, MutatedInputIsRejectedOrRoundTrips) {
  const EvaluationContext context = MakeContext();
  std::mt19937_64 random(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    const Example& example = GetExamples()[random() % GetExamples().size()];
    const Result<Value> original = ParseText(example.type, example.input, context);
    const bool is_binary = original.ok() && random() % 3 == 0;
    std::string input = is_binary ? "" : example.input;
    if (is_binary) AppendBinary(example.type, *original, {}, &input);
    for (uint64_t edits = 1 + random() % 3; edits > 0; --edits) {
      const std::string& donor = GetExamples()[random() % GetExamples().size()].input;
      input.replace(random() % (input.size() + 1), is_binary ? 1 : random() % 3,
                    is_binary ? std::string(1, static_cast<char>(random()))
                              : donor.substr(random() % donor.size(), random() % 4));
    }
    const Result<Value> value = is_binary ? ParseBinary(example.type, input, context)
                                          : ParseText(example.type, input, context);
    if (!value.ok()) continue;
    ++accepted_count;
    std::string binary;
    AppendBinary(example.type, *value, {}, &binary);
    for (const Result<Value>& copy :
         {ParseBinary(example.type, binary, context),
          ParseText(example.type, FormatText(example.type, *value, context), context)}) {
      ASSERT_TRUE(copy.ok() && *copy == *value) << input << ": " << copy.status().ToString();
    }
  }
  EXPECT_GT(accepted_count, 20'000);
}

TEST(IoTest, AppliesTypeModifiers) {
  const auto parse = [](std::string_view name, std::vector<int32_t> modifiers,
                        std::string_view input) {
    const Type type = *ResolveTypeName(name, modifiers, false);
    const Result<Value> value = ParseText(type, input, {});
    return FormatType(type) + " " +
           (value.ok() ? FormatText(type.oid, *value, {}) : value.status().error().sqlstate);
  };
  EXPECT_EQ(parse("numeric", {7, 3}, "9.9995"), "numeric(7,3) 10.000");
  EXPECT_EQ(parse("numeric", {7, 3}, "9999.9995"), "numeric(7,3) 22003");
  EXPECT_EQ(parse("varchar", {2}, "éé  "), "character varying(2) éé");
  EXPECT_EQ(parse("varchar", {2}, "abc"), "character varying(2) 22001");
  EXPECT_EQ(parse("bpchar", {3}, "a"), "character(3) a  ");
  EXPECT_EQ(parse("time", {0}, "01:02:03.5"), "time(0) without time zone 01:02:04");
}

TEST(IoTest, RefusesDeeplyNestedJson) {
  EXPECT_TRUE(ParseText(oid::kJsonb, std::string(1'000'000, '['), {})
                  .status()
                  .HasCode(sqlstate::kStatementTooComplex));
}

TEST(TimeZoneTest, AcceptsOnlyZoneNamesAndOffsets) {
  std::string name;
  EXPECT_EQ(FindTimeZone("asia/kolkata", &name)->GetOffsetAtInstant(0), 19'800);
  EXPECT_EQ(name, "Asia/Kolkata");
  EXPECT_EQ(FindTimeZone("-3.5", &name)->GetOffsetAtInstant(0), -12'600);
  EXPECT_EQ(name, "<-03:30>+03:30");
  EXPECT_EQ(FindTimeZone(name)->GetOffsetAtInstant(0), -12'600);
  EXPECT_EQ(FindTimeZone("GMT+2")->GetOffsetAtInstant(0), -7200);
  EXPECT_FALSE(FindTimeZone("/usr/share/zoneinfo/UTC").ok());
}

uint64_t HashInput(Oid type, std::string_view input) {
  return HashValue(type, *ParseText(type, input, {}));
}

TEST(HashTest, EqualKeysHaveEqualHashes) {
  EXPECT_EQ(HashInput(oid::kInt2, "-7"), HashInput(oid::kInt8, "-007"));
  EXPECT_EQ(HashInput(oid::kInt4, "100"), HashInput(oid::kNumeric, "100.00"));
  EXPECT_EQ(HashInput(oid::kNumeric, "1.5"), HashInput(oid::kNumeric, "1.50"));
  EXPECT_EQ(HashInput(oid::kFloat4, "-0"), HashInput(oid::kFloat8, "0"));
  EXPECT_EQ(HashInput(oid::kBpchar, "a "), HashInput(oid::kBpchar, "a"));
  EXPECT_EQ(HashInput(oid::kInterval, "1 mon"), HashInput(oid::kInterval, "720 hours"));
  EXPECT_EQ(HashInput(oid::kJsonb, "[1]"), HashInput(oid::kJsonb, "[1.0]"));
  EXPECT_NE(HashInput(oid::kText, "a "), HashInput(oid::kText, "a"));
}

// The constants are XXH3 of the 8 little-endian bytes and of the text.
TEST(HashTest, KeepsItsStoredValues) {
  EXPECT_EQ(HashInput(oid::kInt8, "1"), 0x2FBC593564DB792EU);
  EXPECT_EQ(HashInput(oid::kText, "parcel"), 0x6052EE483B4C5B12U);
}

}  // namespace
}  // namespace kintsugi::types
