// to_char for timestamps and intervals.

#include <absl/strings/ascii.h>

#include "types/builtins/builtins.h"
#include "types/builtins/date_time_template.h"
#include "types/values/calendar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using std::string_view;

// The fields of a timestamp, or of an interval, whose `date` is absent.
struct Fields {
  std::optional<int64_t> date;
  CivilDate civil;
  int64_t time = 0;
  int offset_seconds = 0;
  std::string zone_abbreviation = "";
  bool follows_version_0_3 = false;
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
    if (pattern.starts_with("HH")) {
      // A negative multiple of 12 keeps the width of its sign.
      const bool has_sign = hours < 0 && !fields_.follows_version_0_3;
      return hours % 12 == 0 ? WriteNumber(12, has_sign ? 3 : 2) : WriteNumber(hours % 12, 2);
    }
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

std::optional<std::string> FormatInterval(const Call& call, Interval interval, string_view text) {
  if (text.empty()) return std::nullopt;
  const CivilDate civil{interval.months / 12, interval.months % 12, interval.days};
  return TemplateWriter({.civil = civil,
                         .time = interval.microseconds,
                         .follows_version_0_3 = call.context->replays_version_0_3})
      .Write(text);
}

}  // namespace

void RegisterDateTimeFormatting(Registry& registry) {
  for (Entry* entry : {&registry.Add("to_char", {kTimestamp, kText}, kText,
                                     [](int64_t timestamp, string_view text) {
                                       return FormatTimestamp(timestamp, nullptr, text);
                                     }),
                       &registry.Add("to_char", {kTimestamptz, kText}, kText,
                                     [](const Call&call, int64_t timestamp, string_view text) {
                                       return FormatTimestamp(timestamp, &call.time_zone(), text);
                                     }),
                       &registry.Add("to_char", {kInterval, kText}, kText, FormatInterval)}) {
    entry->SetStable();
  }
}

}  // namespace kintsugi::types
