#pragma once

#include <absl/time/time.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "types/value.h"

namespace kintsugi::types {

// Timestamps count microseconds since 2000-01-01 00:00:00 UTC, as in PostgreSQL.
inline constexpr int64_t kEpochUnixMicroseconds = 946'684'800'000'000;
constexpr int64_t ConvertUnixToTimestamp(int64_t unix_microseconds) {
  return unix_microseconds - kEpochUnixMicroseconds;
}

// A time zone, cheap to copy. The default is UTC.
class TimeZone {
 public:
  TimeZone() = default;
  explicit TimeZone(int offset_seconds, std::string_view abbreviation = "");
  explicit TimeZone(absl::TimeZone rules) : rules_(rules), has_rules_(true) {}

  // Seconds east of UTC at the instant `timestamp`.
  int GetOffsetAtInstant(int64_t timestamp) const;
  // Seconds east of UTC for a local time. Gaps and overlaps are resolved as in PostgreSQL.
  int GetOffsetAtLocalTime(int64_t local_timestamp) const;
  std::string GetAbbreviation(int64_t timestamp) const;
  // The content of the zone's file, or "" for a fixed offset.
  std::string GetRules() const { return has_rules_ ? rules_.name() : ""; }

 private:
  absl::TimeZone rules_;
  int offset_seconds_ = 0;
  bool has_rules_ = false;
  std::array<char, 11> abbreviation_ = {"UTC"};  // Of a zone without rules.
};

// Interprets a value of the TimeZone setting: a zone name in any letter case, a number of hours, or
// a POSIX offset such as "GMT+2". "" is UTC. Fails with 22023. Fast enough to call per statement.
// If not null, `canonical_name` receives what SHOW TimeZone prints, which is also a valid `name`.
Result<TimeZone> FindTimeZone(std::string_view name, std::string* canonical_name = nullptr,
                              uint64_t zone_database_id = 0);

class UserTypes;

// Functions that need the coordinator's state, called by name: those of RenderHostCall, and the
// conversions "regclassin" (text to OID) and "regclassout" (OID to text), and likewise for
// regnamespace, regrole and regproc.
class HostFunctions {
 public:
  virtual ~HostFunctions() = default;
  virtual Result<Value> Call(std::string_view name, std::span<const ValueView> arguments) = 0;
  virtual const UserTypes* GetUserTypes() const { return nullptr; }
};

// The values are stored in rpc::StatementContext.
enum class IntervalStyle : uint8_t { kPostgres, kPostgresVerbose, kSqlStandard, kIso8601 };

// Everything besides its arguments that a function's result depends on.
struct EvaluationContext {
  int64_t transaction_timestamp = 0;  // now()
  int64_t statement_timestamp = 0;    // statement_timestamp()
  int64_t clock_offset_us = 0;        // Of clock_timestamp() from statement_timestamp().
  TimeZone time_zone;
  uint64_t zone_database_id = 0;  // See zone_database.h.
  // Set it to the statement's seed; random() and gen_random_uuid() advance it. Executions of one
  // statement on different shards need different seeds, or they generate the same UUIDs.
  uint64_t random_state = 0;
  // Makes gen_random_uuid() unpredictable. Zero selects the values of versions before 0.5.
  std::array<uint64_t, 2> uuid_key = {};
  int extra_float_digits = 1;
  IntervalStyle interval_style = IntervalStyle::kPostgres;

  // Version 0.3 logged any statement as written, so its replay needs that version's results. Each
  // later change of a result, or of an accepted input, must keep the old one under this flag.
  bool replays_version_0_3 = false;
  HostFunctions* host_functions = nullptr;  // If null, calls to them fail with 0A000.

  // A failing SQLite function stores PostgreSQL's error here before it returns SQLITE_ERROR. Reset
  // it before each statement, and prefer it to SQLite's message after a failure.
  Status error;
};

}  // namespace kintsugi::types
