#include "coordinator/schema/job_step.h"

#include "catalog/schema_job.h"
#include "common/probe.h"

namespace kintsugi::coordinator {

JobAction Step(const catalog::SchemaJob* job, JobProgress progress) {
  using enum JobAction;
  const bool is_deciding = job != nullptr && catalog::GetPhase(*job) == catalog::JOB_DECIDING;
  switch (progress) {
    case JobProgress::kUnprepared:
      return kPrepare;
    case JobProgress::kPrepared:
      return kPublishDirectly;
    case JobProgress::kPreparedWithRecord:
      return is_deciding ? kCommitShards : kAnnounce;
    case JobProgress::kOutcomeUnknown:
      // A rollback and an announcement replace the same catalog version, so only one succeeds.
      return is_deciding ? kReadRecord : kRollBack;
    case JobProgress::kRecordFound:
      if (!KINTSUGI_SAFETY_RULE("recovery_publishes_commit")) return kRollBack;
      // The migration was validated with the transaction's writes, so it must not pass them while
      // they are only prepared.
      return is_deciding && KINTSUGI_SAFETY_RULE("migration_follows_own_commit")
                 ? kAwaitParticipants
                 : kPublishStoredResult;
    case JobProgress::kCommitted:
      return kPublishStoredResult;
    case JobProgress::kAborted:
      break;
  }
  return kRollBack;
}

}  // namespace kintsugi::coordinator
