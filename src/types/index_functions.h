#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "types/functions.h"

// Every placement evaluates an index's expressions for as long as the index exists, so their values
// must depend neither on the machine nor on the time.
namespace kintsugi::types {

// Whether the last bits of the result depend on the C library and the processor.
bool IsMachineDependent(const Function& function);

// Returns the SQLite text of a call of such a function with the correctly rounded result. That may
// differ from a query's in the last bit, so no query uses an index that has it.
std::string RenderCorrectlyRoundedCall(const Function& function,
                                       std::span<const std::string> arguments);

// Whether the function's first argument is the name of a time zone.
bool TakesZoneName(const Function& function);

// Returns the SQLite text of such a call, with a copy of the zone's present rules in place of
// `zone_name`. Returns nullopt if `zone_name` is a fixed offset or unknown.
std::optional<std::string> RenderCallWithZoneRules(const Function& function,
                                                   std::string_view zone_name,
                                                   const std::string& timestamp_sql);

// Whether the text arguments of `function` are a JSON path.
bool TakesJsonPath(const Function& function);

// Returns `call` with the function id that the indexes of versions 0.3 and 0.4 store, if that has
// the same results for the text arguments `path`. Requires TakesJsonPath.
ResolvedCall SelectPathRevision(ResolvedCall call, std::span<const ValueView> path);

// What the function "non-null key" returns for NULL. It is no value of `type`.
ValueView GetNullKey(Oid type);

}  // namespace kintsugi::types
