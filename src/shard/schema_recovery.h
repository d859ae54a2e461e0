#pragma once

#include <map>
#include <optional>
#include <string>

#include "rpc/schema_steps.h"
#include "storage/execution/database.h"

// A shard that has applied schema changes of lost metadata reverses them. A table that then differs
// from the catalog is *suspended*: it has another name between migrations, so statements fail.
// Migrations apply to it as usual. A shard that has lost writes may hold rows on which a step
// fails, and then suspends or renames that step's table too.
namespace kintsugi::shard {

// Applies a leader's migration `steps`, and extends them to all that its log entry must repeat.
// `reversal_history` is the result of replication::BuildReversalHistory. The commit of a prepared
// transaction needs its tables, so with `has_prepared_transactions` a failed step is an error.
Status ApplyMigration(storage::Database& database,
                      const std::optional<rpc::SchemaSteps>& reversal_history,
                      const std::map<std::string, rpc::RowCheck>& row_checks,
                      bool has_prepared_transactions, rpc::SchemaSteps& steps);

}  // namespace kintsugi::shard
