// Version 0.3 logged any write as written. The old results here are those of its release.

#include <gtest/gtest.h>

#include "types/functions.h"
#include "types/io.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

using namespace types::oid;

struct Argument {
  types::Oid type;
  std::string text;
};

// Returns a query for the call's result as text. A `name` that is a type's stands for the cast.
std::string RenderQuery(std::string_view name, const std::vector<Argument>& arguments) {
  std::vector<types::Oid> argument_types;
  std::vector<std::string> operands;
  for (const Argument& argument : arguments) {
    argument_types.push_back(argument.type);
    operands.push_back(types::RenderLiteral(*types::ParseText(argument.type, argument.text, {})));
  }
  const auto render_cast = [](const std::string& sql, types::Oid source, types::Oid target) {
    return types::RenderCast(sql, source, target, types::CoercionContext::kExplicit);
  };
  if (const types::TypeInfo* type = types::FindTypeByName(name)) {
    return "SELECT " + render_cast(render_cast(operands[0], kText, type->oid), type->oid, kText);
  }
  const types::ResolvedCall call = *types::ResolveFunction(name, argument_types);
  return "SELECT " + render_cast(types::RenderCall(call, operands), call.result_type, kText);
}

class Version03FunctionsTest : public testing::Test {
 protected:
  void ExpectResults(std::string_view name, const std::vector<Argument>& arguments,
                     std::string_view old_result, std::string_view current_result) {
    const std::string query = RenderQuery(name, arguments);
    EXPECT_EQ(Query(*database_, query, {.is_replay = true}), old_result)
        << name << " " << arguments[0].text;
    EXPECT_EQ(Query(*database_, query), current_result) << name << " " << arguments[0].text;
  }

  std::unique_ptr<Database> database_ = Unwrap(Database::OpenLocal());
};

TEST_F(Version03FunctionsTest, ReplayHasTheOldResults) {
  ExpectResults("date", {{kText, "Monday, 05-Jan-2026"}}, "2026-01-05", "22007");
  ExpectResults("time", {{kText, "10:00 America/New_York"}}, "10:00:00", "22007");
  ExpectResults("to_char", {{kNumeric, "1.25"}, {kText, "9.9,9"}}, " 1.2,5", "0A000");
  ExpectResults("to_char", {{kInt4, "0"}, {kText, "FM9,.9"}}, "0,.", "0.");
  ExpectResults("to_char", {{kInterval, "-24 hours"}, {kText, "HH"}}, "12", "012");
  ExpectResults("to_date", {{kText, "2026 26"}, {kText, "YYYY YY"}}, "2026-01-01", "22007");
  ExpectResults("to_date", {{kText, "30th2026"}, {kText, "TZMthYYYY"}}, "2026-01-01", "22007");
}

// The ids are those in the indexes and logs of versions 0.3 and 0.4.
TEST_F(Version03FunctionsTest, StoredFunctionIdsKeepTheirResults) {
  EXPECT_EQ(Query(*database_, "SELECT kintsugi_call('[7]', '+-0', 970236018)"), "7");
  ExpectResults("jsonb_extract_path_text", {{kJsonb, "[7]"}, {kText, "+-0"}}, "NULL", "NULL");
  EXPECT_EQ(Query(*database_, "SELECT kintsugi_call('2.2500000000000000', '8.5', 342614562)"),
            "985.2612533569335938");
  ExpectResults("power", {{kNumeric, "2.2500000000000000"}, {kNumeric, "8.5"}},
                "985.2612533569335937", "985.2612533569335937");
}

// The compiler respells these patterns, and stored text has the old spelling.
TEST_F(Version03FunctionsTest, StoredPatternsKeepTheirResults) {
  ExpectResults("regexp_like", {{kText, "A"}, {kText, "\\x0000041"}}, "false", "false");
  ExpectResults("regexp_match", {{kText, "ab"}, {kText, "(a?(?:ab)?)b?"}}, "{a}", "{a}");
  ExpectResults("regexp_substr", {{kText, "ab"}, {kText, "(?:a){0,1}?b"}}, "ab", "ab");
}

}  // namespace
}  // namespace kintsugi::storage
