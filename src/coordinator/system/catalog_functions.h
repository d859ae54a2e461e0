#pragma once

#include <span>
#include <string_view>

#include "common/status.h"
#include "coordinator/system/system_context.h"
#include "types/value.h"

namespace kintsugi::coordinator {

// A scalar function that reads the catalog or the session, and has no side effects.
struct CatalogFunction {
  std::string_view name;
  // The overloads, separated by ";". Each lists the names, as in pg_type.typname, of the result
  // type and then of the argument types. Empty for a conversion that only src/types calls.
  std::string_view signatures;
  Result<types::Value> (*evaluate)(std::span<const types::ValueView> arguments,
                                   const SystemContext& context) = nullptr;
  bool is_strict = true;  // A NULL argument gives NULL.
};

// Sorted by name.
std::span<const CatalogFunction> GetCatalogFunctions();

}  // namespace kintsugi::coordinator
