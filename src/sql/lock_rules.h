#pragma once

#include <optional>
#include <string>

#include "catalog/catalog.h"

namespace kintsugi::sql {

// Returns the serialized rpc::LockRules of a distributed or plain table. Returns nothing if row
// locks cannot enforce its constraints, so that its writers need exclusive locks.
std::optional<std::string> CompileLockRules(const catalog::Catalog& catalog,
                                            const catalog::Table& table);

}  // namespace kintsugi::sql
