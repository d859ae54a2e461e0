#pragma once

#include <map>
#include <optional>
#include <string>

#include "rpc/schema_steps.h"
#include "storage/execution/database.h"

// A shard that has applied schema changes of lost metadata reverses them. A table is *suspended* if
// its rows then violate the catalog's types or NOT NULL, or if a lost TRUNCATE may have emptied
// only some of its shards. It has another name between migrations, so statements fail. Migrations
// apply to it as usual, and one whose rpc::RowCheck passes ends the suspension.
namespace kintsugi::shard {

// Applies a leader's migration `steps`, and extends them to all that its log entry must repeat.
// `reversal_history` is the result of replication::BuildReversalHistory.
Status ApplyMigration(storage::Database& database,
                      const std::optional<rpc::SchemaSteps>& reversal_history,
                      const std::map<std::string, rpc::RowCheck>& row_checks,
                      rpc::SchemaSteps& steps);

}  // namespace kintsugi::shard
