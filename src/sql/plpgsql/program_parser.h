#pragma once

#include <array>
#include <string_view>

#include "catalog/catalog.pb.h"
#include "common/status.h"
#include "sql/plpgsql/program.h"

namespace kintsugi::sql::plpgsql {

inline constexpr size_t kMaxBodyBytes = 256 << 10;

// FOUND is in the slot after the parameters. A trigger function has these in the next slots.
inline constexpr std::array<std::string_view, 12> kTriggerVariableNames = {
    "new",      "old",           "tg_name",    "tg_when",         "tg_level", "tg_op",
    "tg_relid", "tg_table_name", "tg_relname", "tg_table_schema", "tg_nargs", "tg_argv"};
inline constexpr Slot kNewSlot = 1;
inline constexpr Slot kOldSlot = 2;

// The body of a SQL function becomes a block of PERFORM statements, of which the last is a RETURN
// QUERY unless the function returns void.
Result<Program> ParseFunction(const catalog::Function& function);

// Parses the WHEN clause of a trigger, over the slots of NEW and OLD.
Result<Program> ParseTriggerCondition(std::string_view text);

}  // namespace kintsugi::sql::plpgsql
