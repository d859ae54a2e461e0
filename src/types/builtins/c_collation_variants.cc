// Functions under the "C" collation, in which only ASCII characters have a case or a class.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "types/builtins/builtins.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

std::string ConvertAsciiToLower(std::string_view text) {
  return absl::AsciiStrToLower(std::string(text));
}

std::string ConvertAsciiToUpper(std::string_view text) {
  return absl::AsciiStrToUpper(std::string(text));
}

std::string CapitalizeAsciiWords(std::string_view text) {
  std::string result = ConvertAsciiToLower(text);
  for (size_t i = 0; i < result.size(); ++i) {
    if (i == 0 || !absl::ascii_isalnum(result[i - 1])) result[i] = absl::ascii_toupper(result[i]);
  }
  return result;
}

bool HasCharacterClass(std::string_view pattern) {
  for (size_t i = 0; i + 1 < pattern.size(); ++i) {
    if (pattern[i] == '\\' && IsAsciiLetter(pattern[i + 1])) return true;
  }
  return pattern.find("[:") != std::string_view::npos;
}

// Refuses a call with a regular expression unless it has the same result in both collations.
void CheckRegexCall(std::string_view name, const Call& call) {
  const std::string_view pattern = call[1].bytes();
  if (IsAscii(call[0].bytes()) && IsAscii(pattern)) return;
  const size_t flags_index = name == "regexp_replace" ? 3 : 2;
  const bool may_ignore_case =
      name.ends_with('*') || pattern.starts_with("(?i") ||
      (flags_index < call.size() && call[flags_index].bytes().find('i') != std::string_view::npos);
  if (may_ignore_case || HasCharacterClass(pattern)) {
    FailUnsupported("matching non-ASCII text by case or character class under collation \"C\"");
  }
}

// The overloads of `name` that take only strings.
std::vector<const Function*> FindTextOverloads(const Registry& registry, std::string_view name) {
  std::vector<const Function*> overloads;
  for (const Function* function : registry.FindOverloads(name)) {
    if (std::all_of(function->parameter_types.begin(), function->parameter_types.end(),
                    [](Oid type) { return GetTypeInfo(type).category == Category::kString; })) {
      overloads.push_back(function);
    }
  }
  return overloads;
}

void AddCaseMapping(Registry& registry, std::string_view name,
                    std::string (*convert)(std::string_view)) {
  for (const Function* function : FindTextOverloads(registry, name)) {
    registry.AddCCollationVariant(*function).evaluate = MakeScalarFunction(convert, oid::kText);
  }
}

void AddCaseInsensitiveLike(Registry& registry, const std::string& like_symbol) {
  const Function* like = FindTextOverloads(registry, like_symbol).front();
  for (const Function* function : FindTextOverloads(registry, like_symbol + "*")) {
    registry.AddCCollationVariant(*function).evaluate = [like](const Call& call) {
      const std::string text = ConvertAsciiToLower(call[0].bytes());
      const std::string pattern = ConvertAsciiToLower(call[1].bytes());
      const ValueView arguments[] = {ValueView::Text(text), ValueView::Text(pattern)};
      return like->implementation->evaluate({arguments, {}, call.context});
    };
  }
}

// An empty `body` stays empty.
template <typename Body>
Body AddRegexCheck(std::string_view name, const Body& body) {
  if (!body) return body;
  return [name, body](const Call& call) {
    CheckRegexCall(name, call);
    return body(call);
  };
}

}  // namespace

void RegisterCCollationVariants(Registry& registry) {
  AddCaseMapping(registry, "lower", ConvertAsciiToLower);
  AddCaseMapping(registry, "upper", ConvertAsciiToUpper);
  registry.AddLocaleRevision(*FindTextOverloads(registry, "initcap").front());
  AddCaseMapping(registry, "initcap", CapitalizeAsciiWords);
  AddCaseInsensitiveLike(registry, "~~");
  AddCaseInsensitiveLike(registry, "!~~");
  for (const std::string_view name :
       {"~", "~*", "!~", "!~*", "regexp_count", "regexp_like", "regexp_match", "regexp_matches",
        "regexp_replace", "regexp_split_to_array", "regexp_split_to_table", "regexp_substr",
        "substring"}) {
    for (const Function* overload : FindTextOverloads(registry, name)) {
      const Function* function = &registry.AddLocaleRevision(*overload);
      Implementation& variant = registry.AddCCollationVariant(*function);
      variant.evaluate = AddRegexCheck(name, function->implementation->evaluate);
      variant.create_generator = AddRegexCheck(name, function->implementation->create_generator);
    }
  }
}

}  // namespace kintsugi::types
