#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <cmath>
#include <cstdlib>

#include "types/context.h"
#include "types/values/calendar.h"
#include "types/values/zone_abbreviations.h"
#include "types/zone_database.h"

namespace kintsugi::types {
namespace {

constexpr int64_t kEpochUnixSeconds = kEpochUnixMicroseconds / kMicrosecondsPerSecond;
constexpr int kMaxOffsetHours = 167;

// Abseil creates the mutex of its zone cache at the first load. ThreadSanitizer cannot see the
// guard of that in the prebuilt library, so the first load precedes all threads.
[[gnu::constructor]] void InitializeZoneCache() { absl::FixedTimeZone(1); }

absl::Time ConvertToTime(int64_t timestamp) {
  return absl::FromUnixSeconds(DivideFloor(timestamp, kMicrosecondsPerSecond) + kEpochUnixSeconds);
}

// In "UTC+3" and "<-03>+03:00" the offset counts westward.
std::optional<TimeZone> FindPosixZone(const std::string& name) {
  static const auto* const pattern =
      new RE2(R"((?:<([^>]*)>|([a-zA-Z]*))([-+]?)(\d{1,3})(?::([0-5]?\d)(?::([0-5]?\d))?)?)");
  std::string quoted, plain, sign, minutes, seconds;
  int hours = 0;
  if (!RE2::FullMatch(name, *pattern, &quoted, &plain, &sign, &hours, &minutes, &seconds) ||
      hours > kMaxOffsetHours) {
    return std::nullopt;
  }
  const int offset = hours * 3600 + std::stoi("0" + minutes) * 60 + std::stoi("0" + seconds);
  return TimeZone(sign == "-" ? offset : -offset, absl::AsciiStrToUpper(quoted + plain));
}

// In a number of hours the offset counts eastward.
std::optional<std::string> ConvertHoursToPosixName(const std::string& text) {
  char* end = nullptr;
  const double hours = std::strtod(text.c_str(), &end);
  if (*end != '\0' || !(std::fabs(hours) <= kMaxOffsetHours)) return std::nullopt;
  const int offset_seconds = static_cast<int>(hours * 3600);
  std::string offset;
  AppendUtcOffset(offset_seconds, false, &offset);
  return fmt::format("<{}>{}{}", offset, offset_seconds < 0 ? '+' : '-', offset.substr(1));
}

}  // namespace

TimeZone::TimeZone(int offset_seconds, std::string_view abbreviation)
    : offset_seconds_(offset_seconds), abbreviation_{} {
  abbreviation.copy(abbreviation_.data(), abbreviation_.size() - 1);
}

int TimeZone::GetOffsetAtInstant(int64_t timestamp) const {
  return has_rules_ ? rules_.At(ConvertToTime(timestamp)).offset : offset_seconds_;
}

int TimeZone::GetOffsetAtLocalTime(int64_t local_timestamp) const {
  if (!has_rules_) return offset_seconds_;
  const int64_t seconds = DivideFloor(local_timestamp, kMicrosecondsPerSecond);
  const absl::TimeZone::TimeInfo match = rules_.At(absl::CivilSecond(2000, 1, 1) + seconds);
  const absl::Time instant =
      match.kind == absl::TimeZone::TimeInfo::REPEATED ? match.post : match.pre;
  return static_cast<int>(seconds + kEpochUnixSeconds - absl::ToUnixSeconds(instant));
}

std::string TimeZone::GetAbbreviation(int64_t timestamp) const {
  return has_rules_ ? rules_.At(ConvertToTime(timestamp)).zone_abbr : abbreviation_.data();
}

Result<TimeZone> FindTimeZone(std::string_view name, std::string* canonical_name,
                              uint64_t zone_database_id) {
  const std::string key = absl::AsciiStrToLower(std::string(name));
  if (key.empty() || key == "utc" || key == "etc/utc") {
    if (canonical_name != nullptr) *canonical_name = key == "etc/utc" ? "Etc/UTC" : "UTC";
    return TimeZone();
  }
  const Result<std::optional<NamedZone>> named = FindNamedZone(key, zone_database_id);
  if (named.ok() && *named) {
    if (canonical_name != nullptr) *canonical_name = (*named)->name;
    return (*named)->zone;
  }
  const std::string posix_name = ConvertHoursToPosixName(key).value_or(absl::AsciiStrToUpper(key));
  if (std::optional<TimeZone> zone = FindPosixZone(posix_name)) {
    if (canonical_name != nullptr) *canonical_name = posix_name;
    return *zone;
  }
  RETURN_IF_ERROR(named.status());
  static const auto* const daylight_saving_pattern =
      new RE2(R"((?:<[^>]*>|[a-z]+)[-+]?\d[\d:]*[a-z<].*)");
  if (RE2::FullMatch(key, *daylight_saving_pattern)) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "POSIX time zone specification \"{}\" is not supported", name);
  }
  return MakeError(sqlstate::kInvalidParameterValue,
                   "invalid value for parameter \"TimeZone\": \"{}\"", name);
}

std::optional<TimeZone> FindZoneOrAbbreviation(std::string_view name, uint64_t zone_database_id) {
  const std::string key = absl::AsciiStrToLower(std::string(name));
  if (const std::optional<int> offset = FindAbbreviationOffset(key)) return TimeZone(*offset);
  const Result<std::optional<NamedZone>> named = FindNamedZone(key, zone_database_id);
  if (named.ok() && *named) return (*named)->zone;
  const std::optional<TimeZone> zone = FindPosixZone(key);
  if (!zone) ThrowIfError(named.status());
  return zone;
}

TimeZone GetZoneOrAbbreviation(std::string_view name, uint64_t zone_database_id) {
  const std::optional<TimeZone> zone = FindZoneOrAbbreviation(name, zone_database_id);
  if (!zone && name.find_first_of("0123456789") != std::string_view::npos) {
    FailUnsupported(fmt::format("POSIX time zone specification \"{}\"", name));
  }
  if (!zone) Fail(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
  return *zone;
}

}  // namespace kintsugi::types
