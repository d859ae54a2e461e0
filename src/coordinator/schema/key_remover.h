#pragma once

#include "coordinator/schema/private_metadata.h"
#include "coordinator/schema/reference_writer.h"
#include "coordinator/schema/table_stager.h"

namespace kintsugi::coordinator {

// Checks the removals of reference keys against the rows on shards, and runs their referential
// actions in the session's shard transaction.
class KeyRemover {
 public:
  KeyRemover(TransactionContext& context, PrivateMetadata& metadata, ReferenceWriter& references,
             TableStager& stager)
      : context_(context), metadata_(metadata), references_(references), stager_(stager) {}

  Task<Status> CheckRemovals();
  Task<Status> CheckConstraints(ConstraintFilter is_checked);
  // Runs the pending referential actions, but not the deferred checks, in the shard transaction.
  Task<Status> ApplyRemovals();
  // `filter` must select either deferred removals or others.
  Task<Status> RunRemovals(size_t first_index, RemovalFilter filter);

 private:
  // Locks and stages the foreign key's table, and returns whether it may have rows.
  Task<Result<bool>> PrepareRemoval(catalog::ObjectId constraint_id);
  Task<Status> RunRemovalsInGroup(ColocationId group_id, const RemovalStatements& statements);

  TransactionContext& context_;
  PrivateMetadata& metadata_;
  ReferenceWriter& references_;
  TableStager& stager_;
  int dry_run_count_ = 0;
};

}  // namespace kintsugi::coordinator
