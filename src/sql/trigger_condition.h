#pragma once

#include <cstdint>
#include <set>

#include "catalog/catalog.h"
#include "sql/compiler.h"
#include "sql/parser.h"

namespace kintsugi::sql {

struct TriggerCondition {
  std::string text;                 // With stored names, so that it does not depend on the session.
  std::set<uint32_t> function_ids;  // The user functions that it calls.
};

// `text` is the WHEN condition of a new trigger on `table`.
Result<TriggerCondition> CompileTriggerCondition(std::string_view text, const catalog::Table& table,
                                                 const Catalogs& catalogs,
                                                 const types::EvaluationContext& evaluation);

}  // namespace kintsugi::sql
