// The casts of citext, and the operators and functions that ignore its letter case.

#include "types/builtins/builtins.h"
#include "types/values/text.h"

namespace kintsugi::types {

void RegisterCitextFunctions(Registry& registry) {
  using namespace oid;
  using enum CoercionContext;
  for (const Oid type : {kText, kVarchar}) {
    // In SQLite, a column keeps its collation unless a function returns it.
    registry.AddCast(kCitext, type, kImplicit, [](std::string_view text) { return text; });
    registry.AddIdentityCast(type, kCitext, kAssignment);
  }
  registry.AddIdentityCast(kCitext, kBpchar, kAssignment);
  registry.AddCast(kBpchar, kCitext, kAssignment, TrimPadding);
  registry.AddCast(kBool, kCitext, kAssignment, registry.FindCast(kBool, kText)->convert);

  const auto get_text_body = [&](const std::string& name) {
    return registry.GetOverload(name, {kText, kText}).implementation->evaluate;
  };
  for (const std::string symbol : {"~~", "!~~", "~", "!~"}) {
    for (const Oid pattern_type : {kCitext, kText}) {
      registry.Add(symbol, {kCitext, pattern_type}, kBool, get_text_body(symbol + "*"));
    }
  }
  registry.Add(
      "strpos", {kCitext, kCitext}, kInt4, [find = get_text_body("strpos")](const Call& call) {
        const std::string texts[] = {ConvertToLower(call[0].bytes()),
                                     ConvertToLower(call[1].bytes())};
        const ValueView arguments[] = {ValueView::Text(texts[0]), ValueView::Text(texts[1])};
        return find({arguments, {}, call.context});
      });

  // Without these, a call would resolve to the function of text, which does not ignore case.
  for (const char* name :
       {"regexp_match", "regexp_matches", "regexp_split_to_array", "regexp_split_to_table"}) {
    const Function& function = registry.GetOverload(name, {kText, kText});
    registry.Declare(name, {kCitext, kCitext}, function.result_type, function.kind);
    registry.Declare(name, {kCitext, kCitext, kText}, function.result_type, function.kind);
  }
  registry.Declare("regexp_replace", {kCitext, kCitext, kText}, kText);
  registry.Declare("regexp_replace", {kCitext, kCitext, kText, kText}, kText);
  registry.Declare("replace", {kCitext, kCitext, kCitext}, kText);
  registry.Declare("split_part", {kCitext, kCitext, kInt4}, kText);
  registry.Declare("translate", {kCitext, kCitext, kText}, kText);
}

}  // namespace kintsugi::types
