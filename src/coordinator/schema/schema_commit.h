#pragma once

#include <span>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/reference/key_removal.h"
#include "coordinator/schema/interruption.h"
#include "coordinator/schema/schema_edit.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "coordinator/schema/transaction_stage.h"
#include "io/task.h"

namespace kintsugi::coordinator {

struct SchemaCommitRequest {
  std::shared_ptr<const EditedCatalog> edited;
  std::span<const ReferenceEffect> effects;
  PrivateSequences sequences;
  // Null unless the transaction has begun it. Its key removals are then already applied.
  TransactionStage* stage = nullptr;
  std::set<TableId> written_shard_table_ids;
};

// Publishes a transaction's schema edits in one command:
//
// 1. It takes the schema locks of the tables that the result changes or depends on, and tries
//    the migration on empty tables.
// 2. If rows on shards must be validated or moved, a schema job installs guard triggers. It
//    fences the shards, and then moves, validates and builds indexes. Recovery rolls such a
//    job back.
// 3. It takes the exclusive locks, and swaps the catalog. With writes on shards, the
//    TransactionStage does that.
//
// A catalog change since the last statement causes a replay of the edits, which repeats step 2 only
// if the work differs.
Task<Status> CommitSchemaEdits(SchemaService& service, SchemaLocks& locks,
                               Interruption& interruption, SchemaCommitRequest request);

// Fails if the rows that the transaction sees now violate a constraint that its last edit has
// added. It takes no lock, so the commit validates them again. `previous` precedes that edit, and
// is null for the first one. Both must be based on the current catalog. Returns whether validations
// have run, and all of them have passed.
Task<Result<bool>> ValidateLastEdit(SchemaService& service, SchemaLocks& locks,
                                    Interruption& interruption, SchemaCommitRequest request,
                                    const EditedCatalog* previous, const EditedCatalog& edited);

// The same for all rules of these tables, indexes and constraints that the commit would validate.
Task<Result<bool>> ValidateObjects(SchemaService& service, SchemaLocks& locks,
                                   Interruption& interruption, SchemaCommitRequest request,
                                   sql::ddl::Draft draft, std::set<catalog::ObjectId> object_ids);

}  // namespace kintsugi::coordinator
