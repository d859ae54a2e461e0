#include "coordinator/system/setting_definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "coordinator/system/object_names.h"
#include "coordinator/system/version.h"
#include "pgwire/encoding.h"
#include "sql/qualified_names.h"
#include "types/context.h"

namespace kintsugi::coordinator {
namespace {

using Definition = SettingDefinition;

struct TimeUnit {
  std::string_view name;
  double milliseconds;
};
constexpr TimeUnit kTimeUnits[] = {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000},
                                   {"s", 1000},       {"ms", 1},        {"us", 0.001}};

struct MemoryUnit {
  std::string_view name;
  double kilobytes;
};
constexpr MemoryUnit kMemoryUnits[] = {
    {"TB", 1 << 30}, {"GB", 1 << 20}, {"MB", 1 << 10}, {"kB", 1}, {"B", 1.0 / 1024}};

std::string ConvertToLowerCase(std::string_view text) {
  return absl::AsciiStrToLower(std::string(text));
}

std::vector<std::string> SplitList(std::string_view list) {
  return absl::StrSplit(ConvertToLowerCase(list), absl::ByAnyChar(", \""), absl::SkipEmpty());
}

Status MakeInvalidValueError(std::string_view name, std::string_view value) {
  return MakeError(sqlstate::kInvalidParameterValue, "invalid value for parameter \"{}\": \"{}\"",
                   name, value);
}

Status MakeUnsupportedValueError(const Definition& definition, std::string_view value) {
  return MakeError(sqlstate::kFeatureNotSupported, "{} = '{}' is not supported", definition.name,
                   value);
}

Result<std::string> NormalizeChoice(const Definition& definition, std::string_view value,
                                    std::initializer_list<std::string_view> choices) {
  std::string choice = ConvertToLowerCase(value);
  if (std::find(choices.begin(), choices.end(), choice) != choices.end()) return choice;
  return MakeInvalidValueError(definition.name, value);
}

Result<std::string> NormalizeText(const Definition&, std::string_view value) {
  return std::string(value);
}

Result<std::string> NormalizeApplicationName(const Definition&, std::string_view value) {
  constexpr size_t kMaxNameBytes = 63;
  std::string name(value.substr(0, kMaxNameBytes));
  std::replace_if(
      name.begin(), name.end(), [](char byte) { return !absl::ascii_isprint(byte); }, '?');
  return name;
}

Result<std::string> NormalizeBoolean(const Definition& definition, std::string_view value) {
  ASSIGN_OR_RETURN(const bool is_on, ParseBooleanSetting(definition.name, value));
  return std::string(is_on ? "on" : "off");
}

// Accepts the default alone.
Result<std::string> NormalizeFixed(const Definition& definition, std::string_view value) {
  const Result<std::string> boolean = NormalizeBoolean(definition, value);
  if (ConvertToLowerCase(value) == ConvertToLowerCase(definition.default_value) ||
      (boolean.ok() && *boolean == definition.default_value)) {
    return std::string(definition.default_value);
  }
  return MakeUnsupportedValueError(definition, value);
}

Result<std::string> NormalizeDuration(const Definition& definition, std::string_view value) {
  ASSIGN_OR_RETURN(const int64_t duration_ms, ParseDurationMs(definition.name, value));
  if (duration_ms == 0) return std::string("0");
  const TimeUnit* unit = kTimeUnits;
  while (duration_ms % static_cast<int64_t>(unit->milliseconds) != 0) ++unit;
  return fmt::format("{}{}", duration_ms / static_cast<int64_t>(unit->milliseconds), unit->name);
}

Result<int64_t> ParseKilobytes(std::string_view name, std::string_view value) {
  const size_t unit_offset = std::min(value.find_first_of("BkMGT"), value.size());
  std::string unit_name(value.substr(unit_offset));
  absl::StripAsciiWhitespace(&unit_name);
  const auto unit =
      std::ranges::find(kMemoryUnits, unit_name.empty() ? "kB" : unit_name, &MemoryUnit::name);
  double number = 0;
  if (unit != std::end(kMemoryUnits) &&
      absl::SimpleAtod(std::string(value.substr(0, unit_offset)), &number)) {
    const double size = std::rint(number * unit->kilobytes);
    if (size >= 1 && size <= std::numeric_limits<int32_t>::max()) return static_cast<int64_t>(size);
  }
  return MakeInvalidValueError(name, value);
}

Result<std::string> NormalizeMemorySize(const Definition& definition, std::string_view value) {
  ASSIGN_OR_RETURN(const int64_t kilobytes, ParseKilobytes(definition.name, value));
  const MemoryUnit* unit = kMemoryUnits;
  while (kilobytes % static_cast<int64_t>(unit->kilobytes) != 0) ++unit;
  return fmt::format("{}{}", kilobytes / static_cast<int64_t>(unit->kilobytes), unit->name);
}

// -1 disables the feature.
Result<std::string> NormalizeOptionalDuration(const Definition& definition,
                                              std::string_view value) {
  if (value == "-1") return std::string(value);
  return NormalizeDuration(definition, value);
}

template <int kMinimum, int kMaximum>
Result<std::string> NormalizeInteger(const Definition& definition, std::string_view value) {
  int number = 0;
  if (!absl::SimpleAtoi(std::string(value), &number) || number < kMinimum || number > kMaximum) {
    return MakeInvalidValueError(definition.name, value);
  }
  return std::to_string(number);
}

Result<std::string> NormalizeTimeZone(const Definition&, std::string_view value) {
  std::string name;
  RETURN_IF_ERROR(types::FindTimeZone(value, &name).status());
  return name;
}

Result<std::string> NormalizeDateStyle(const Definition& definition, std::string_view value) {
  for (const std::string& word : SplitList(value)) {
    if (word == "iso" || word == "mdy" || word == "us" || word == "default") continue;
    RETURN_IF_ERROR(NormalizeChoice(definition, word,
                                    {"sql", "postgres", "german", "dmy", "ymd", "euro", "european"})
                        .status());
    return MakeUnsupportedValueError(definition, value);
  }
  return std::string(definition.default_value);
}

Result<std::string> NormalizeClientEncoding(const Definition& definition, std::string_view value) {
  ASSIGN_OR_RETURN(const auto encoding, pgwire::FileEncoding::Find(value));
  if (encoding != nullptr) return MakeUnsupportedValueError(definition, value);
  return std::string(pgwire::NormalizeEncodingName(value) == "sqlascii" ? "SQL_ASCII" : "UTF8");
}

Result<std::string> NormalizeIntervalStyle(const Definition&, std::string_view value) {
  RETURN_IF_ERROR(ParseIntervalStyle(value).status());
  return ConvertToLowerCase(value);
}

// Names resolve in pg_catalog and then, in the users' schemas of the path.
Result<std::string> NormalizeSearchPath(const Definition& definition, std::string_view value) {
  ASSIGN_OR_RETURN(const std::vector<std::string> schemas, sql::ParseSearchPath(value));
  const auto contains = [&](std::string_view name) {
    return std::find(schemas.begin(), schemas.end(), name) != schemas.end();
  };
  if (contains("kintsugi") || contains("information_schema")) {
    return MakeUnsupportedValueError(definition, value);
  }
  return std::string(value);
}

Result<std::string> NormalizeIsolation(const Definition& definition, std::string_view value) {
  return NormalizeChoice(definition, value,
                         {"read uncommitted", "read committed", "repeatable read", "serializable"});
}

Result<std::string> NormalizeMessageLevel(const Definition& definition, std::string_view value) {
  return NormalizeChoice(definition, value,
                         {"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info",
                          "notice", "warning", "error"});
}

// Every commit is durable on all active placements, which satisfies each of these levels.
Result<std::string> NormalizeSynchronousCommit(const Definition& definition,
                                               std::string_view value) {
  Result<std::string> boolean = NormalizeBoolean(definition, value);
  if (boolean.ok()) return boolean;
  return NormalizeChoice(definition, value, {"local", "remote_write", "remote_apply"});
}

// The enable_*, jit and *work_mem parameters tune PostgreSQL's planner, and cannot change a result.
constexpr Definition kDefinitions[] = {
    {"application_name", "", NormalizeApplicationName, true},
    {"array_nulls", "on", NormalizeFixed},
    {"bytea_output", "hex", NormalizeFixed},
    {"check_function_bodies", "on", NormalizeBoolean},
    {"client_encoding", "UTF8", NormalizeClientEncoding, true},
    {"client_min_messages", "notice", NormalizeMessageLevel},
    {"DateStyle", "ISO, MDY", NormalizeDateStyle, true},
    {"default_statistics_target", "100", NormalizeInteger<1, 10000>},
    {"default_table_access_method", "heap", NormalizeFixed},
    {"default_tablespace", "", NormalizeFixed},
    {"default_text_search_config", "pg_catalog.english", NormalizeFixed},
    {"default_transaction_deferrable", "off", NormalizeBoolean},
    {"default_transaction_isolation", "read committed", NormalizeIsolation},
    {"default_transaction_read_only", "off", NormalizeBoolean, true},
    {"default_with_oids", "off", NormalizeFixed},
    {"enable_bitmapscan", "on", NormalizeBoolean},
    {"enable_hashjoin", "on", NormalizeBoolean},
    {"enable_indexscan", "on", NormalizeBoolean},
    {"enable_mergejoin", "on", NormalizeBoolean},
    {"enable_nestloop", "on", NormalizeBoolean},
    {"enable_seqscan", "on", NormalizeBoolean},
    {"escape_string_warning", "on", NormalizeBoolean},
    {"extra_float_digits", "1", NormalizeInteger<-15, 3>},
    {"idle_in_transaction_session_timeout", "0", NormalizeDuration},
    {"idle_session_timeout", "0", NormalizeDuration},
    {"in_hot_standby", "off", nullptr, true},
    {"integer_datetimes", "on", nullptr, true},
    {"IntervalStyle", "postgres", NormalizeIntervalStyle, true},
    {"is_superuser", "off", nullptr, true},
    {"jit", "off", NormalizeBoolean},
    {"lc_collate", "C.UTF-8", nullptr},
    {"lc_ctype", "C.UTF-8", nullptr},
    {"lc_messages", "C", NormalizeText},
    {"lock_timeout", "0", NormalizeDuration},
    {"log_min_duration_statement", "1s", NormalizeOptionalDuration, false, true},
    {"maintenance_work_mem", "64MB", NormalizeMemorySize},
    {"max_connections", "0", nullptr},
    {"max_identifier_length", "63", nullptr},
    {"max_index_keys", "32", nullptr},
    {"max_prepared_transactions", "0", nullptr},
    {"password_encryption", "scram-sha-256", NormalizeFixed},
    {"role", "none", NormalizeText},
    {"row_security", "on", NormalizeBoolean},
    {"search_path", "\"$user\", public", NormalizeSearchPath},
    {"server_encoding", "UTF8", nullptr, true},
    {"server_version", kServerVersion, nullptr, true},
    {"server_version_num", kServerVersionNumber, nullptr},
    {"session_authorization", "", NormalizeText, true},
    {"session_replication_role", "origin", NormalizeFixed},
    {"standard_conforming_strings", "on", NormalizeFixed, true},
    {"statement_timeout", "0", NormalizeDuration},
    {"synchronize_seqscans", "on", NormalizeBoolean},
    {"synchronous_commit", "on", NormalizeSynchronousCommit},
    {"TimeZone", "UTC", NormalizeTimeZone, true},
    {"transaction_deferrable", "off", NormalizeBoolean},
    {"transaction_isolation", "read committed", NormalizeIsolation},
    {"transaction_read_only", "off", NormalizeBoolean},
    {"transaction_timeout", "0", NormalizeDuration},
    {"transform_null_equals", "off", NormalizeFixed},
    {"vacuum_cost_delay", "0", NormalizeDuration},
    {"work_mem", "4MB", NormalizeMemorySize},
    {"xmloption", "content", NormalizeFixed},
};

}  // namespace

std::span<const SettingDefinition> GetSettingDefinitions() { return kDefinitions; }

const SettingDefinition* FindSettingDefinition(std::string_view name) {
  for (const Definition& definition : kDefinitions) {
    if (absl::EqualsIgnoreCase({name.data(), name.size()},
                               {definition.name.data(), definition.name.size()})) {
      return &definition;
    }
  }
  return nullptr;
}

Result<bool> ParseBooleanSetting(std::string_view name, std::string_view value) {
  const std::string word = ConvertToLowerCase(value);
  const auto is_prefix_of = [&](std::string_view full) {
    return !word.empty() && full.starts_with(word);
  };
  if (word == "on" || word == "1" || is_prefix_of("true") || is_prefix_of("yes")) return true;
  if (word == "off" || word == "0" || is_prefix_of("false") || is_prefix_of("no")) return false;
  return MakeError(sqlstate::kInvalidParameterValue, "parameter \"{}\" requires a Boolean value",
                   name);
}

Result<types::IntervalStyle> ParseIntervalStyle(std::string_view value) {
  const std::string name = ConvertToLowerCase(value);
  if (name == "postgres") return types::IntervalStyle::kPostgres;
  if (name == "postgres_verbose") return types::IntervalStyle::kPostgresVerbose;
  if (name == "sql_standard") return types::IntervalStyle::kSqlStandard;
  if (name == "iso_8601") return types::IntervalStyle::kIso8601;
  return MakeInvalidValueError("IntervalStyle", value);
}

std::string ConvertToBaseUnit(std::string_view name, std::string_view value) {
  const auto normalize = FindSettingDefinition(name)->normalize;
  if (normalize == NormalizeMemorySize) return std::to_string(*ParseKilobytes(name, value));
  if (normalize == NormalizeDuration || (normalize == NormalizeOptionalDuration && value != "-1")) {
    return std::to_string(*ParseDurationMs(name, value));
  }
  return std::string(value);
}

Result<int64_t> ParseDurationMs(std::string_view name, std::string_view value) {
  const size_t unit_offset = std::min(value.find_first_of("dhmsu"), value.size());
  std::string unit_name(value.substr(unit_offset));
  absl::StripAsciiWhitespace(&unit_name);
  double number = 0;
  if (!absl::SimpleAtod(std::string(value.substr(0, unit_offset)), &number)) {
    return MakeInvalidValueError(name, value);
  }
  for (const TimeUnit& unit : kTimeUnits) {
    if (unit.name != (unit_name.empty() ? "ms" : unit_name)) continue;
    const double duration_ms = std::rint(number * unit.milliseconds);
    if (duration_ms >= 0 && duration_ms <= std::numeric_limits<int32_t>::max()) {
      return static_cast<int64_t>(duration_ms);
    }
  }
  return MakeInvalidValueError(name, value);
}

}  // namespace kintsugi::coordinator
