#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "types/type.h"

namespace kintsugi::sql::plpgsql {

// `event` is TRIGGER_INSERT, TRIGGER_UPDATE or TRIGGER_DELETE.
std::string_view GetEventName(uint32_t event);

// The values of kTriggerVariableNames after NEW and OLD.
std::vector<std::pair<types::Oid, types::Value>> ListTriggerConstants(
    const catalog::Catalog& catalog, const catalog::Table& table, const catalog::Trigger& trigger,
    uint32_t event);

}  // namespace kintsugi::sql::plpgsql
