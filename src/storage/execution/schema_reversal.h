#pragma once

#include <string>

#include "common/status.h"
#include "rpc/schema_steps.h"
#include "storage/execution/database.h"

namespace kintsugi::storage {

// Returns the steps that undo unknown schema changes of `database`, so that it has the schema that
// `history` gives an empty one. They cannot bring rows back: a dropped table stays absent, and one
// with a removed or converted column is renamed to GetLostTableName(). Both then fail statements.
Result<rpc::SchemaSteps> PlanSchemaReversal(Database& database, const rpc::SchemaSteps& history);

inline std::string GetLostTableName(const std::string& name) { return "lost_" + name; }

}  // namespace kintsugi::storage
