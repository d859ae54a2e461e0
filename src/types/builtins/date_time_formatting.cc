// to_char, to_date and to_timestamp with date and time templates.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "types/builtins/builtins.h"
#include "types/values/calendar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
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

  std::string pattern;  // In upper case; empty for a literal character.
  string_view text;     // As written.
  bool is_quoted = false;
  bool is_compact = false;  // The FM prefix.
  string_view ordinal;      // The TH or th suffix.
};

bool TakePrefix(string_view* text, string_view prefix) {
  if (!text->starts_with(prefix)) return false;
  text->remove_prefix(prefix.size());
  return true;
}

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

// The fields of a timestamp, or of an interval, whose `date` is absent.
struct Fields {
  std::optional<int64_t> date;
  CivilDate civil;
  int64_t time = 0;
  int offset_seconds = 0;
  std::string zone_abbreviation = "";
};

class TemplateWriter {
 public:
  explicit TemplateWriter(Fields fields) : fields_(std::move(fields)) {}

  std::string Write(string_view text) {
    for (const TemplateItem& item : ParseTemplate(text)) {
      item_ = &item;
      if (item.pattern.empty()) {
        output_ += item.text;
      } else if (item.pattern != "FX" && !WriteTimeField() && !WriteSharedDateField()) {
        WriteCalendarField();
      }
    }
    return std::move(output_);
  }

 private:
  bool WriteNumber(int64_t value, int width) {
    output_ += fmt::format("{:0{}}", value, item_->is_compact ? 1 : width + (value < 0 ? 1 : 0));
    if (item_->ordinal.empty() || item_->ordinal == "SP") return true;
    constexpr string_view kSuffixes[] = {"th", "st", "nd", "rd"};
    const int64_t last_digits = std::abs(value) % 100;
    const string_view suffix =
        kSuffixes[last_digits % 10 > 3 || last_digits / 10 == 1 ? 0 : last_digits % 10];
    output_ += item_->ordinal == "TH" ? ConvertToUpper(suffix) : std::string(suffix);
    return true;
  }

  // Uses the letter case of the pattern.
  bool WriteName(string_view name, size_t width = 0) {
    std::string text(name);
    if (absl::ascii_islower(item_->text[0])) absl::AsciiStrToLower(&text);
    if (item_->text == item_->pattern) absl::AsciiStrToUpper(&text);
    if (!item_->is_compact && text.size() < width) text.resize(width, ' ');
    output_ += text;
    return true;
  }

  bool WriteFraction(int digit_count) {
    int64_t fraction = fields_.time % kMicrosecondsPerSecond;
    for (int i = digit_count; i < 6; ++i) fraction /= 10;
    if (!item_->ordinal.empty()) FailUnsupported("an ordinal suffix on a fraction of a second");
    output_ += fmt::format("{:0{}}", fraction, digit_count);
    return true;
  }

  bool WriteTimeField() {
    const string_view pattern = item_->pattern;
    const int64_t seconds = fields_.time / kMicrosecondsPerSecond;
    const int64_t hours = seconds / 3600;
    if (pattern == "HH24") return WriteNumber(hours, 2);
    if (pattern.starts_with("HH")) return WriteNumber(hours % 12 == 0 ? 12 : hours % 12, 2);
    if (pattern == "MI") return WriteNumber(seconds / 60 % 60, 2);
    if (pattern == "SS") return WriteNumber(seconds % 60, 2);
    if (pattern.starts_with("SSSS")) return WriteNumber(seconds, 1);
    if (pattern == "MS" || pattern == "US") return WriteFraction(pattern == "MS" ? 3 : 6);
    if (pattern.starts_with("FF")) return WriteFraction(pattern[2] - '0');
    if (!item_->IsMeridiem()) return false;
    return WriteName((hours % 24 >= 12 ? "P" : "A") + item_->pattern.substr(1));
  }

  // `digit_count` is 4 for the whole year.
  bool WriteYear(int64_t year, size_t digit_count) {
    constexpr int64_t kModuli[] = {1, 10, 100, 1000, INT64_MAX};
    if (fields_.date && year <= 0) year = 1 - year;
    return WriteNumber(year % kModuli[digit_count], static_cast<int>(digit_count));
  }

  // The date fields that an interval has too.
  bool WriteSharedDateField() {
    const string_view pattern = item_->pattern;
    if (pattern == "DD") {
      return WriteNumber(fields_.civil.day, fields_.civil.day < 0 ? 1 : 2);
    }
    if (pattern == "MM") return WriteNumber(fields_.civil.month, 2);
    if (pattern.find_first_not_of('Y') != string_view::npos) return false;
    return WriteYear(fields_.civil.year, pattern.size());
  }

  bool WriteZoneField() {
    const string_view pattern = item_->pattern;
    const int minutes = std::abs(fields_.offset_seconds) / 60;
    const char sign = fields_.offset_seconds < 0 ? '-' : '+';
    if (pattern == "TZ") return WriteName(fields_.zone_abbreviation);
    if (pattern == "TZM") {
      AppendZeroPadded(minutes % 60, 2, &output_);
      return true;
    }
    const bool is_full = pattern == "OF";
    output_ += fmt::format("{}{:0{}}", sign, minutes / 60, is_full && item_->is_compact ? 1 : 2);
    if (is_full && fields_.offset_seconds % 3600 != 0)
      output_ += fmt::format(":{:02}", minutes % 60);
    return true;
  }

  bool WriteCalendarField() {
    constexpr string_view kRomanMonths[] = {"I",   "II",   "III", "IV", "V",  "VI",
                                            "VII", "VIII", "IX",  "X",  "XI", "XII"};
    const string_view pattern = item_->pattern;
    if (!fields_.date || pattern == "Y,YYY") {
      FailUnsupported(fmt::format("template pattern {} for this type", pattern));
    }
    const int64_t date = *fields_.date;
    const CivilDate civil = fields_.civil;
    const IsoWeek iso = GetIsoWeek(date);
    const int64_t iso_weekday = date - GetMondayOfWeek(date) + 1;
    if (pattern == "MONTH") return WriteName(kMonthNames[civil.month - 1], 9);
    if (pattern == "MON") return WriteName(kMonthNames[civil.month - 1].substr(0, 3));
    if (pattern == "RM") return WriteName(kRomanMonths[civil.month - 1], 4);
    if (pattern == "DAY") return WriteName(kWeekdayNames[GetWeekday(date)], 9);
    if (pattern == "DY") return WriteName(kWeekdayNames[GetWeekday(date)].substr(0, 3));
    if (pattern == "DDD") return WriteNumber(GetDayOfYear(date), 3);
    if (pattern == "D") return WriteNumber(GetWeekday(date) + 1, 1);
    if (pattern == "WW") return WriteNumber((GetDayOfYear(date) + 6) / 7, 2);
    if (pattern == "W") return WriteNumber((civil.day + 6) / 7, 1);
    if (pattern == "Q") return WriteNumber((civil.month + 2) / 3, 1);
    if (pattern == "J") return WriteNumber(date + kEpochJulianDay, 1);
    if (pattern == "ID") return WriteNumber(iso_weekday, 1);
    if (pattern == "IDDD") return WriteNumber((iso.week - 1) * 7 + iso_weekday, 3);
    if (pattern == "IW") return WriteNumber(iso.week, 2);
    if (pattern[0] == 'I') return WriteYear(iso.year, pattern.size());
    if (pattern == "CC") {
      return WriteNumber(civil.year > 0 ? (civil.year + 99) / 100 : civil.year / 100 - 1, 2);
    }
    if (!item_->IsEra()) return WriteZoneField();
    if (pattern.size() == 2) return WriteName(civil.year <= 0 ? "BC" : "AD");
    return WriteName(civil.year <= 0 ? "B.C." : "A.D.");
  }

  const Fields fields_;
  const TemplateItem* item_ = nullptr;
  std::string output_;
};

// `zone` is null for a timestamp without time zone.
std::optional<std::string> FormatTimestamp(int64_t timestamp, const TimeZone* zone,
                                           string_view text) {
  if (text.empty() || !IsFiniteTimestamp(timestamp)) return std::nullopt;
  Fields fields;
  if (zone != nullptr) {
    fields.offset_seconds = zone->GetOffsetAtInstant(timestamp);
    fields.zone_abbreviation = zone->GetAbbreviation(timestamp);
    timestamp += fields.offset_seconds * kMicrosecondsPerSecond;
  }
  fields.date = GetDate(timestamp);
  fields.civil = ConvertDateToCivil(*fields.date);
  fields.time = GetTimeOfDay(timestamp);
  return TemplateWriter(std::move(fields)).Write(text);
}

std::optional<std::string> FormatInterval(Interval interval, string_view text) {
  if (text.empty()) return std::nullopt;
  const CivilDate civil{interval.months / 12, interval.months % 12, interval.days};
  return TemplateWriter({std::nullopt, civil, interval.microseconds}).Write(text);
}

// Reads Gregorian dates, times and numeric offsets, with PostgreSQL's tolerance for separators.
class TemplateReader {
 public:
  explicit TemplateReader(string_view input) : input_(input), rest_(input) {}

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
    for (size_t i = 0; i < item.ordinal.size() && !rest_.empty(); ++i) TakeCharacter(&rest_);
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
      return SetField("YYYY", year + (year < 70    ? 2000
                                      : year < 100 ? 1900
                                      : year < 520 ? 2000
                                                   : 1000));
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
  string_view rest_;
  std::map<std::string, int64_t, std::less<>> fields_;
  bool is_twelve_hour_clock_ = false;
  int zone_sign_ = 0;
  size_t digit_count_ = 0;
  // Input separators minus template separators since the last field.
  int64_t skipped_count_ = 0;
};

int64_t ReadDate(string_view input, string_view text) {
  TemplateReader reader(input);
  reader.Read(text);
  // The unused fields must be valid too.
  reader.GetTime();
  reader.GetZone(TimeZone());
  return CheckDateRange(reader.GetDate());
}

int64_t ReadTimestamp(const Call& call, string_view input, string_view text) {
  TemplateReader reader(input);
  reader.Read(text);
  const int64_t time = reader.GetTime();
  const int64_t date = reader.GetDate();
  return GetInstant(CombineDateAndTime(date, time), reader.GetZone(call.time_zone()));
}

}  // namespace

void RegisterDateTimeFormatting(Registry& registry) {
  for (Entry* entry :
       {&registry.Add("to_char", {kTimestamp, kText}, kText,
                      [](int64_t timestamp, string_view text) {
                        return FormatTimestamp(timestamp, nullptr, text);
                      }),
        &registry.Add("to_char", {kTimestamptz, kText}, kText,
                      [](const Call&call, int64_t timestamp, string_view text) {
                        return FormatTimestamp(timestamp, &call.time_zone(), text);
                      }),
        &registry.Add("to_char", {kInterval, kText}, kText, FormatInterval),
        &registry.Add("to_date", {kText, kText}, kDate, ReadDate),
        &registry.Add("to_timestamp", {kText, kText}, kTimestamptz, ReadTimestamp)}) {
    entry->SetStable();
  }
}

}  // namespace kintsugi::types
