#pragma once

#include <cstdint>

#include "common/status.h"
#include "coordinator/schema/interruption.h"
#include "coordinator/schema/job_step.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"

// Performs the actions that Step() returns.
namespace kintsugi::coordinator {

// The part of a job that needs its transaction, and is lost with it.
class JobDriver {
 public:
  virtual ~JobDriver() = default;

  // Zero while it has stored no job.
  virtual uint64_t job_id() const = 0;
  // Does the first thing that the commit still needs on the current catalog. Returns kUnprepared,
  // kPrepared or kPreparedWithRecord. It is repeated after a concurrent change of the catalog.
  virtual Task<Result<JobProgress>> Prepare() = 0;

  // These apply to the catalog of the last Prepare.
  virtual Result<metadata::SchemaChange> MakePublication() = 0;
  // Returns false, and changes nothing, if that catalog is no longer current.
  virtual Task<Result<bool>> Announce() = 0;

  // Returns once the commit is durable on every participant, or with 08007 if that is unknown.
  virtual Task<Status> CommitShards() = 0;
  // A LOCK_ANNOUNCEMENT that covers the job's reference rows, or zero.
  virtual metadata::LockId GetAnnouncementId() const { return 0; }
  // Precedes the rollback after a failure, and releases what blocks other transactions.
  virtual void Abandon() = 0;
};

// Commits the driver's changes or rolls them back. After 08007, recovery does one of the two.
Task<Status> RunJob(SchemaService& service, SchemaLocks& locks, Interruption& interruption,
                    JobDriver& driver);
// Ends a job whose driver is gone. Requires a schema lock on one of its tables.
Task<Status> ResolveJob(SchemaService& service, ShardRunner& shards, uint64_t job_id);
// For a driver that has sent no commit to a shard, and will send none.
Task<Status> RollBackJob(SchemaService& service, uint64_t job_id);

// The error of a driver whose job another coordinator has rolled back.
Status MakeLostJobError();

}  // namespace kintsugi::coordinator
