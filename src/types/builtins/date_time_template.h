#pragma once

#include <string>
#include <string_view>
#include <vector>

// The date and time templates of to_char, to_date and to_timestamp.
namespace kintsugi::types {

struct TemplateItem {
  bool IsName() const {
    return pattern == "DAY" || pattern == "DY" || pattern.starts_with("MON") || IsMeridiem() ||
           IsEra();
  }
  bool IsMeridiem() const {
    return pattern == "AM" || pattern == "PM" || pattern == "A.M." || pattern == "P.M.";
  }
  bool IsEra() const {
    return pattern == "AD" || pattern == "BC" || pattern == "A.D." || pattern == "B.C.";
  }

  std::string pattern;    // In upper case; empty for a literal character.
  std::string_view text;  // As written.
  bool is_quoted = false;
  bool is_compact = false;   // The FM prefix.
  std::string_view ordinal;  // The TH or th suffix.
};

// The items point into `text`.
std::vector<TemplateItem> ParseTemplate(std::string_view text);

// Removes `prefix` from `*text`, and returns whether it was there.
bool TakePrefix(std::string_view* text, std::string_view prefix);

}  // namespace kintsugi::types
