#include "types/values/character_classes.h"

#include <fmt/core.h>
#include <unicode/uchar.h>
#include <unicode/uniset.h>

#include <map>
#include <string>

#include "common/check.h"

namespace kintsugi::types {
namespace {

// The subtracted characters have these properties only since Unicode 15.
constexpr std::string_view kAlphanumeric =
    R"([[[:Alphabetic:][:Nd:]]-[\u0c04\u0f82\u0f83\U00011080\U00011081]])";
constexpr std::string_view kLowerCase =
    R"([[[:Lowercase:]\u01c5\u01c8\u01cb\u01f2]-[\u10fc\ua7f2-\ua7f4\uab69]])";

// `members` is in the syntax of ICU's sets.
icu::UnicodeSet MakeSet(std::string_view members) {
  UErrorCode error = U_ZERO_ERROR;
  icu::UnicodeSet set(icu::UnicodeString::fromUTF8(fmt::format("[[{}]&[:Age=14.0:]]", members)),
                      error);
  KINTSUGI_CHECK(U_SUCCESS(error));
  return set;
}

std::string RenderRanges(std::string_view members) {
  const icu::UnicodeSet set = MakeSet(members);
  std::string ranges;
  for (int32_t i = 0; i < set.getRangeCount(); ++i) {
    ranges += fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", set.getRangeStart(i), set.getRangeEnd(i));
  }
  return ranges;
}

}  // namespace

bool IsAlphanumeric(char32_t code_point, CharacterRules rules) {
  const auto character = static_cast<UChar32>(code_point);
  if (rules == CharacterRules::kGeneralCategories || character < 0x80) {
    return u_isalnum(character) != 0;
  }
  static const auto* const members = new icu::UnicodeSet(MakeSet(kAlphanumeric));
  return members->contains(character) != 0;
}

std::optional<std::string_view> FindLocaleClass(std::string_view name) {
  static const auto* const classes = new std::map<std::string_view, std::string>{
      {"alnum", RenderRanges(kAlphanumeric)},
      {"alpha", RenderRanges(fmt::format("{}-[0-9]", kAlphanumeric))},
      {"lower", RenderRanges(kLowerCase)},
      {"punct", RenderRanges(fmt::format(R"([^{}[:Cn:][:Cc:][:Cs:][:Z:]]\u00a0\u2007\u202f)",
                                         kAlphanumeric))},
      {"upper", RenderRanges("[:Uppercase:][:Lt:]")},
      {"word", RenderRanges(fmt::format("{}_", kAlphanumeric))}};
  const auto entry = classes->find(name);
  if (entry == classes->end()) return std::nullopt;
  return entry->second;
}

}  // namespace kintsugi::types
