#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "types/context.h"

namespace kintsugi::coordinator {

// One of PostgreSQL's run-time parameters.
struct SettingDefinition {
  std::string_view name;
  std::string_view default_value;
  // Validates a value and returns it as SHOW prints it. Null for a read-only parameter. A value
  // whose behaviour Kintsugi does not implement fails with 0A000.
  Result<std::string> (*normalize)(const SettingDefinition& definition, std::string_view value);
  bool is_reported = false;  // Sent in ParameterStatus.
  bool requires_superuser = false;
};

// Sorted by name, ignoring case.
std::span<const SettingDefinition> GetSettingDefinitions();
// Ignores case. Returns null for an unknown name.
const SettingDefinition* FindSettingDefinition(std::string_view name);

// Whether the parameter belongs to one transaction, and has a default_ twin. `name` is canonical.
inline bool IsTransactionCharacteristic(std::string_view name) {
  return name == "transaction_isolation" || name == "transaction_read_only" ||
         name == "transaction_deferrable";
}

// These fail with 22023 and a message that names the parameter.
Result<bool> ParseBooleanSetting(std::string_view name, std::string_view value);
Result<types::IntervalStyle> ParseIntervalStyle(std::string_view value);
Result<int64_t> ParseDurationMs(std::string_view name, std::string_view value);

// Converts a normalized value to that of pg_settings: milliseconds and kilobytes without a unit.
std::string ConvertToBaseUnit(std::string_view name, std::string_view value);

}  // namespace kintsugi::coordinator
