#pragma once

#include "coordinator/execution/session_state.h"
#include "coordinator/execution/transaction_control.h"
#include "io/task.h"

// Builds a global index beside writes, in three transactions and more: one publishes it as
// GlobalIndex::BUILDING, many add the entries of the older rows, and the last makes it valid.
namespace kintsugi::coordinator {

// Commits `statement`, a schema change outside a transaction block. If that only adds one global
// index, and the table allows it, the index is built in this way.
Task<Status> CommitSchemaStatement(SessionState& session, TransactionControl& control,
                                   const pg_query::Node& statement);

// Drops the index that has this entry table, if it is still GlobalIndex::BUILDING once its builder
// has released the table's schema lock.
Task<Status> DropUnfinishedIndex(LoopContext& context, TableId entry_table_id,
                                 int64_t lock_timeout_ms);

}  // namespace kintsugi::coordinator
