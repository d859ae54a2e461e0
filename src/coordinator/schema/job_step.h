#pragma once

#include "catalog/catalog.h"

// The commit protocol of schema changes and reference writes, without I/O. See README.md.
namespace kintsugi::coordinator {

// What one runner of a job knows, beyond the job's durable phase.
enum class JobProgress {
  // Only the job's driver has these. No commit has been sent to a shard.
  kUnprepared,
  kPrepared,            // It has no writes on shards.
  kPreparedWithRecord,  // Its shard transaction has written the decision record.

  // Recovery begins here, and a driver continues here if the outcome of its commit is unknown.
  kOutcomeUnknown,
  kRecordFound,  // Other participants may still hold the transaction as prepared.
  kCommitted,
  kAborted,
};

enum class JobAction {
  kPrepare,          // Does the next part of the driver's work.
  kPublishDirectly,  // One metadata command is the decision, and ends the job if there is one.
  kAnnounce,         // Stores the result in the job, and moves it to JOB_DECIDING.
  kCommitShards,     // This is the decision.
  kReadRecord,       // Waits until the record's transaction has ended.
  kAwaitParticipants,
  kPublishStoredResult,
  kRollBack,
};

// `job` is null if it has ended, or if the driver has stored none.
JobAction Step(const catalog::SchemaJob* job, JobProgress progress);

}  // namespace kintsugi::coordinator
