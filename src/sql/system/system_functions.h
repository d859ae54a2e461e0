#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace kintsugi::sql {

// The SQLite function, registered only on a coordinator's local connection, that evaluates
// kintsugi_system(<SystemFunction::id>, <argument>...).
inline constexpr std::string_view kSystemFunctionName = "kintsugi_system";

// One overload of a scalar function that reads the catalog or the session: format_type,
// pg_get_indexdef, current_setting, set_config, version, current_user, pg_backend_pid and others.
// Only a coordinator can evaluate it, and its result must not be folded into a cached plan.
//
// Values of regclass, regtype and regnamespace are OIDs. Their casts from and to text are the
// functions <type>in(text) and <type>out(<type>), such as regclassin. The session applies the
// output function to result columns and the input function to parameters of these types.
struct SystemFunction {
  int id = 0;  // Index in GetSystemFunctions().
  std::string_view name;
  std::vector<uint32_t> argument_type_oids;
  uint32_t result_type_oid = 0;
};

// The returned functions live as long as the process. All are in pg_catalog.
std::span<const SystemFunction> GetSystemFunctions();
std::vector<const SystemFunction*> FindSystemFunctions(std::string_view name);

}  // namespace kintsugi::sql
