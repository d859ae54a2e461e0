// to_date and to_timestamp with a template.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "types/builtins/builtins.h"
#include "types/builtins/date_time_template.h"
#include "types/values/calendar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using std::string_view;

// Reads Gregorian dates, times and numeric offsets, with PostgreSQL's tolerance for separators.
class TemplateReader {
 public:
  TemplateReader(string_view input, const EvaluationContext& context)
      : input_(input), follows_version_0_3_(context.replays_version_0_3), rest_(input) {}

  void Read(string_view text) {
    const std::vector<TemplateItem> items = ParseTemplate(text);
    for (size_t i = 0; i < items.size() && !rest_.empty(); ++i) {
      const TemplateItem& item = items[i];
      if (i == 0 || !item.pattern.empty()) SkipSpaces();
      if (item.pattern.empty()) {
        SkipLiteral(item);
        continue;
      }
      const TemplateItem* next = i + 1 < items.size() ? &items[i + 1] : nullptr;
      const bool precedes_digits =
          next != nullptr && (next->pattern.empty() ? IsDigit(next->text[0]) : !next->IsName());
      ReadField(item, precedes_digits && !item.is_compact && item.ordinal.empty());
      skipped_count_ = 0;
      SkipSpaces();
    }
  }

  int64_t GetDate() const {
    int64_t year = GetField("YYYY");
    if (GetField("BC") != 0) year = -year;
    if (year < 0) ++year;
    const int64_t month = GetField("MM") == 0 ? 1 : GetField("MM");
    const int64_t day = GetField("DD") == 0 ? 1 : GetField("DD");
    if (month < 1 || month > 12 || day < 1 || day > GetDaysInMonth(year, static_cast<int>(month))) {
      FailRange();
    }
    return ConvertCivilToDate({year, static_cast<int>(month), static_cast<int>(day)});
  }

  int64_t GetTime() const {
    int64_t hour = GetField("HH");
    if (is_twelve_hour_clock_) {
      if (hour < 1 || hour > 12) {
        Fail(sqlstate::kInvalidDatetimeFormat, "hour \"{}\" is invalid for the 12-hour clock",
             hour);
      }
      hour = hour % 12 + 12 * GetField("PM");
    }
    const int64_t minute = GetField("MI");
    const int64_t second = GetField("SS");
    const int64_t fraction = GetField("MS") + GetField("US");
    if (std::min({hour, minute, second, fraction}) < 0 || hour > 23 || minute > 59 || second > 59 ||
        fraction >= kMicrosecondsPerSecond) {
      FailRange();
    }
    return ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond + fraction;
  }

  TimeZone GetZone(const TimeZone& default_zone) const {
    if (zone_sign_ == 0) return default_zone;
    const int64_t hours = GetField("TZH");
    const int64_t minutes = GetField("TZM");
    if (hours < 0 || hours > 15 || minutes < 0 || minutes > 59) {
      Fail(sqlstate::kInvalidTimeZoneDisplacement, "time zone displacement out of range: \"{}\"",
           input_);
    }
    return TimeZone(static_cast<int>(zone_sign_ * (hours * 60 + minutes) * 60));
  }

 private:
  static bool IsSeparator(char c) { return absl::ascii_isspace(c) || absl::ascii_ispunct(c); }

  [[noreturn]] void FailRange() const {
    Fail(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"", input_);
  }
  [[noreturn]] void FailValue(const TemplateItem& item) const {
    Fail(sqlstate::kInvalidDatetimeFormat, "invalid value \"{}\" for \"{}\"", rest_, item.text);
  }

  int64_t GetField(string_view name) const {
    const auto field = fields_.find(name);
    return field == fields_.end() ? 0 : field->second;
  }

  void SetField(string_view name, int64_t value) {
    if (GetField(name) != 0 && GetField(name) != value) {
      Fail(sqlstate::kInvalidDatetimeFormat,
           "conflicting values for \"{}\" field in formatting string", name);
    }
    fields_[std::string(name)] = value;
  }

  void SkipSpaces() {
    for (; !rest_.empty() && IsSpace(rest_[0]); ++skipped_count_) rest_.remove_prefix(1);
  }

  void SkipLiteral(const TemplateItem& item) {
    if (!item.is_quoted && IsSeparator(item.text[0])) {
      if (!rest_.empty() && IsSeparator(rest_[0])) {
        rest_.remove_prefix(1);
      } else {
        --skipped_count_;
      }
    } else if (skipped_count_ > 0) {
      --skipped_count_;
    } else if (!rest_.empty()) {
      TakeCharacter(&rest_);
    }
  }

  // Reads exactly `width` characters if `is_fixed`. Stores their count in `digit_count_`.
  int64_t ReadNumber(const TemplateItem& item, size_t width, bool is_fixed) {
    const string_view text = is_fixed ? rest_.substr(0, width) : rest_;
    int32_t value = 0;
    const auto [end, error] =
        std::from_chars(text.begin() + (text.starts_with('+') ? 1 : 0), text.end(), value);
    digit_count_ = end - text.begin();
    if (error == std::errc::result_out_of_range) FailRange();
    if (error != std::errc() || (is_fixed && digit_count_ < width)) FailValue(item);
    rest_.remove_prefix(digit_count_);
    // PostgreSQL skips no ordinal suffix after the fields of a time zone.
    const size_t suffix_length =
        item.pattern.starts_with("TZ") && !follows_version_0_3_ ? 0 : item.ordinal.size();
    for (size_t i = 0; i < suffix_length && !rest_.empty(); ++i) TakeCharacter(&rest_);
    return value;
  }

  // Returns the index of the name whose first `length` letters come next.
  int64_t ReadName(const TemplateItem& item, std::span<const string_view> names, size_t length) {
    for (size_t i = 0; i < names.size(); ++i) {
      const string_view name = names[i].substr(0, length);
      if (absl::StartsWithIgnoreCase({rest_.data(), rest_.size()}, {name.data(), name.size()})) {
        rest_.remove_prefix(name.size());
        return static_cast<int64_t>(i);
      }
    }
    FailValue(item);
  }

  void ReadNamedField(const TemplateItem& item) {
    constexpr string_view kMeridiems[] = {"am", "pm", "a.m.", "p.m."};
    constexpr string_view kEras[] = {"ad", "bc", "a.d.", "b.c."};
    const string_view pattern = item.pattern;
    const size_t first = pattern.size() == 4 ? 2 : 0;
    if (item.IsMeridiem()) {
      is_twelve_hour_clock_ = true;
      SetField("PM", ReadName(item, std::span(kMeridiems).subspan(first, 2), 4));
    } else if (item.IsEra()) {
      SetField("BC", ReadName(item, std::span(kEras).subspan(first, 2), 4));
    } else if (pattern[0] == 'D') {
      ReadName(item, kWeekdayNames, pattern == "DY" ? 3 : 9);
    } else {
      SetField("MM", 1 + ReadName(item, kMonthNames, pattern == "MON" ? 3 : 9));
    }
  }

  void ReadField(const TemplateItem& item, bool is_fixed) {
    const string_view pattern = item.pattern;
    if (item.IsName()) return ReadNamedField(item);
    if (pattern == "YYYY") return SetField(pattern, ReadNumber(item, 4, is_fixed));
    if (pattern == "YY") {
      const int64_t year = ReadNumber(item, 2, is_fixed);
      if (digit_count_ >= 4 || year >= 1000) return SetField("YYYY", year);
      const int64_t century = year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000;
      if (follows_version_0_3_) return SetField("YYYY", century + year);
      // An earlier year must equal the digits, and not the year that they stand for.
      SetField("YYYY", year);
      fields_["YYYY"] += century;
      return;
    }
    if (pattern == "MS" || pattern == "US") {
      int64_t fraction = ReadNumber(item, pattern == "MS" ? 3 : 6, is_fixed);
      for (size_t i = pattern == "MS" ? std::min<size_t>(digit_count_, 3) : digit_count_; i < 6;
           ++i) {
        fraction *= 10;
      }
      return SetField(pattern, fraction);
    }
    if (pattern.starts_with("HH")) {
      is_twelve_hour_clock_ = is_twelve_hour_clock_ || pattern != "HH24";
      return SetField("HH", ReadNumber(item, 2, is_fixed));
    }
    if (pattern == "TZH") {
      const bool has_sign = rest_.starts_with('-') || rest_.starts_with('+');
      if (has_sign) rest_.remove_prefix(1);
      zone_sign_ = (has_sign || skipped_count_ > 0) && *(rest_.data() - 1) == '-' ? -1 : 1;
    } else if (pattern == "TZM") {
      zone_sign_ = zone_sign_ == 0 ? 1 : zone_sign_;
    } else if (pattern != "MM" && pattern != "DD" && pattern != "MI" && pattern != "SS") {
      FailUnsupported(fmt::format("template pattern {} in to_date and to_timestamp", pattern));
    }
    SetField(pattern, ReadNumber(item, 2, is_fixed));
  }

  const string_view input_;
  const bool follows_version_0_3_;
  string_view rest_;
  std::map<std::string, int64_t, std::less<>> fields_;
  bool is_twelve_hour_clock_ = false;
  int zone_sign_ = 0;
  size_t digit_count_ = 0;
  // Input separators minus template separators since the last field.
  int64_t skipped_count_ = 0;
};

int64_t ReadDate(const Call& call, string_view input, string_view text) {
  TemplateReader reader(input, *call.context);
  reader.Read(text);
  // The unused fields must be valid too.
  reader.GetTime();
  const int64_t date = reader.GetDate();
  reader.GetZone(TimeZone());
  return CheckDateRange(date);
}

int64_t ReadTimestamp(const Call& call, string_view input, string_view text) {
  TemplateReader reader(input, *call.context);
  reader.Read(text);
  const int64_t time = reader.GetTime();
  const int64_t date = reader.GetDate();
  return GetInstant(CombineDateAndTime(date, time), reader.GetZone(call.time_zone()));
}

}  // namespace

void RegisterDateTimeParsing(Registry& registry) {
  registry.Add("to_date", {kText, kText}, kDate, ReadDate).SetStable();
  registry.Add("to_timestamp", {kText, kText}, kTimestamptz, ReadTimestamp).SetStable();
}

}  // namespace kintsugi::types
