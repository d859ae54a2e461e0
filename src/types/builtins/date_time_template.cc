#include "types/builtins/date_time_template.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "types/values/failure.h"
#include "types/values/scalar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using std::string_view;

// A longer pattern precedes its prefixes. Each matches in upper case and in lower case.
constexpr string_view kPatterns[] = {
    "A.D.", "A.M.", "AD",  "AM",   "B.C.", "BC",    "CC",   "DAY",   "DDD",  "DD",   "DY",
    "D",    "FF1",  "FF2", "FF3",  "FF4",  "FF5",   "FF6",  "FX",    "HH24", "HH12", "HH",
    "IDDD", "ID",   "IW",  "IYYY", "IYY",  "IY",    "I",    "J",     "MI",   "MM",   "MONTH",
    "MON",  "MS",   "OF",  "P.M.", "PM",   "Q",     "RM",   "SSSSS", "SSSS", "SS",   "TZH",
    "TZM",  "TZ",   "US",  "WW",   "W",    "Y,YYY", "YYYY", "YYY",   "YY",   "Y"};
// These also match with only the first letter in upper case.
constexpr string_view kNamePatterns[] = {"Day", "Dy", "Month", "Mon"};

size_t MatchPattern(string_view text) {
  for (string_view pattern : kNamePatterns) {
    if (text.starts_with(pattern)) return pattern.size();
  }
  for (string_view pattern : kPatterns) {
    const auto is_lower_case_of = [](char upper, char c) {
      return absl::ascii_tolower(upper) == c;
    };
    const string_view start = text.substr(0, pattern.size());
    if (start == pattern ||
        std::equal(pattern.begin(), pattern.end(), start.begin(), start.end(), is_lower_case_of)) {
      return pattern.size();
    }
  }
  return 0;
}

}  // namespace

bool TakePrefix(string_view* text, string_view prefix) {
  if (!text->starts_with(prefix)) return false;
  text->remove_prefix(prefix.size());
  return true;
}

std::vector<TemplateItem> ParseTemplate(string_view text) {
  std::vector<TemplateItem> items;
  while (!text.empty()) {
    TemplateItem item;
    item.is_compact = TakePrefix(&text, "FM") || TakePrefix(&text, "fm");
    if (text.starts_with("TM") || text.starts_with("tm")) FailUnsupported("the TM template prefix");
    if (const size_t size = MatchPattern(text)) {
      item.text = TakeBytes(&text, size);
      item.pattern = ConvertToUpper(item.text);
      if (text.starts_with("TH") || text.starts_with("th") || text.starts_with("SP")) {
        item.ordinal = TakeBytes(&text, 2);
      }
      items.push_back(std::move(item));
    } else if (TakePrefix(&text, "\"")) {
      while (!text.empty() && !TakePrefix(&text, "\"")) {
        if (text.size() > 1) TakePrefix(&text, "\\");
        items.push_back({.text = TakeCharacter(&text), .is_quoted = true});
      }
    } else if (!text.empty()) {
      if (text.starts_with("\\\"")) text.remove_prefix(1);
      items.push_back({.text = TakeCharacter(&text)});
    }
  }
  return items;
}

}  // namespace kintsugi::types
