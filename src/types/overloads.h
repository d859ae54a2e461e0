#pragma once

#include <span>
#include <vector>

#include "types/functions.h"

namespace kintsugi::types {

// Applies the rules of ResolveFunction to any overloads, of which only the parameters matter.
// Returns none if none matches, and several if the call is ambiguous.
std::vector<const Function*> SelectOverloads(std::span<const Function* const> overloads,
                                             std::span<const Oid> argument_types);

}  // namespace kintsugi::types
