#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "catalog/catalog.h"

namespace kintsugi::catalog {

inline constexpr uint32_t kTriggerTypeOid = 2279;

// Returns null if there is no match.
const Function* FindFunction(const CatalogData& data, ObjectId id);

std::vector<uint32_t> ListInputTypes(const Function& function);

// The table's enabled triggers for `event` whose TRIGGER_ROW and TRIGGER_BEFORE bits equal
// `timing`, in firing order.
std::vector<const Trigger*> ListTriggers(const Table& table, uint32_t timing, uint32_t event);
// Likewise, without those for UPDATE OF other columns than `assigned_column_ids`.
std::vector<const Trigger*> ListTriggers(const Table& table, uint32_t timing, uint32_t event,
                                         std::span<const ColumnId> assigned_column_ids);

// The events that the foreign key's actions can cause after `parent_events`. Both are masks.
uint32_t GetActionEvents(const Constraint& key, uint32_t parent_events);

}  // namespace kintsugi::catalog
