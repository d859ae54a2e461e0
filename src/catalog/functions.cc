#include "catalog/functions.h"

#include <algorithm>

namespace kintsugi::catalog {

const Function* FindFunction(const CatalogData& data, ObjectId id) {
  const auto found = std::ranges::lower_bound(data.functions(), id, {}, &Function::id);
  return found != data.functions().end() && found->id() == id ? &*found : nullptr;
}

std::vector<uint32_t> ListInputTypes(const Function& function) {
  std::vector<uint32_t> types;
  for (const FunctionParameter& parameter : function.parameters()) {
    if (parameter.is_input()) types.push_back(parameter.type_oid());
  }
  return types;
}

std::vector<const Trigger*> ListTriggers(const Table& table, uint32_t timing, uint32_t event) {
  std::vector<const Trigger*> triggers;
  for (const Trigger& trigger : table.triggers()) {
    if (!trigger.is_disabled() && (trigger.flags() & (TRIGGER_ROW | TRIGGER_BEFORE)) == timing &&
        (trigger.flags() & event) != 0) {
      triggers.push_back(&trigger);
    }
  }
  std::ranges::sort(triggers, {}, &Trigger::name);
  return triggers;
}

std::vector<const Trigger*> ListTriggers(const Table& table, uint32_t timing, uint32_t event,
                                         std::span<const ColumnId> assigned_column_ids) {
  std::vector<const Trigger*> triggers = ListTriggers(table, timing, event);
  std::erase_if(triggers, [&](const Trigger* trigger) {
    const auto& ids = trigger->update_column_ids();
    return event == TRIGGER_UPDATE && !ids.empty() &&
           std::ranges::find_first_of(ids, assigned_column_ids) == ids.end();
  });
  return triggers;
}

uint32_t GetActionEvents(const Constraint& key, uint32_t parent_events) {
  const bool deletes = (parent_events & TRIGGER_DELETE) != 0;
  const bool updates =
      ((parent_events & TRIGGER_UPDATE) != 0 && key.on_update() >= ACTION_CASCADE) ||
      (deletes && key.on_delete() > ACTION_CASCADE);
  return (deletes && key.on_delete() == ACTION_CASCADE ? TRIGGER_DELETE : 0) |
         (updates ? TRIGGER_UPDATE : 0);
}

}  // namespace kintsugi::catalog
