#include "coordinator/schema/job_runner.h"

#include <utility>

#include "catalog/schema_job.h"
#include "common/log.h"
#include "common/probe.h"
#include "coordinator/schema/pending_commit.h"

namespace kintsugi::coordinator {
namespace {

class JobRunner {
 public:
  // Present unless the runner only ends a job.
  struct Transaction {
    JobDriver& driver;
    SchemaLocks& locks;
    Interruption& interruption;
  };

  JobRunner(SchemaService& service, ShardRunner& shards, uint64_t job_id, JobProgress progress,
            const Transaction* transaction = nullptr)
      : service_(service),
        shards_(shards),
        transaction_(transaction),
        job_id_(job_id),
        progress_(progress) {}

  Task<Status> Run() {
    while (!has_ended_) {
      if (transaction_ != nullptr) job_id_ = transaction_->driver.job_id();
      catalog_ = service_.metadata().snapshot()->catalog;
      job_ = catalog::FindJob(catalog_->data(), job_id_);
      const Status status = co_await Perform(Step(job_, progress_));
      if (!status.ok()) co_return failure_.ok() ? status : failure_;
    }
    co_return failure_;
  }

  bool is_committed() const { return progress_ == JobProgress::kCommitted; }

 private:
  // A failure leaves the job to recovery.
  Task<Status> Perform(JobAction action) {
    switch (action) {
      case JobAction::kPrepare:
        return Prepare();
      case JobAction::kPublishDirectly:
        return PublishDirectly();
      case JobAction::kAnnounce:
        return Announce();
      case JobAction::kCommitShards:
        return CommitShards();
      case JobAction::kReadRecord:
        return WaitForShards(ReadRecord());
      case JobAction::kAwaitParticipants:
        return WaitForShards(AwaitParticipants());
      case JobAction::kPublishStoredResult:
        return PublishStoredResult();
      case JobAction::kRollBack:
        break;
    }
    return EndJob(/*commits=*/false);
  }

  bool IsJobGone(uint64_t id) const {
    return id != 0 &&
           catalog::FindJob(service_.metadata().snapshot()->catalog->data(), id) == nullptr;
  }

  Status Abort(const Status& reason) {
    // The failure may be only an effect of the rollback by another coordinator.
    failure_ =
        IsJobGone(transaction_->driver.job_id()) ? MakeLostJobError() : ConvertStageError(reason);
    transaction_->driver.Abandon();
    progress_ = JobProgress::kAborted;
    return {};
  }

  Task<Status> Prepare() {
    const Result<JobProgress> progress = co_await transaction_->driver.Prepare();
    if (!progress.ok()) co_return Abort(progress.status());
    progress_ = *progress;
    co_return Status();
  }

  Task<Status> PublishDirectly() {
    Result<metadata::SchemaChange> change = transaction_->driver.MakePublication();
    if (!change.ok()) co_return Abort(change.status());
    transaction_->locks.AddTo(&*change, /*releases=*/true);
    const Status status = co_await service_.metadata().CommitSchemaChange(*std::move(change));
    has_ended_ = status.ok();
    if (status.ok() || status.HasCode(sqlstate::kOutcomeUnknown)) co_return status;
    progress_ = JobProgress::kUnprepared;
    co_return status.HasCode(metadata::kCatalogVersionConflict) ? Status() : Abort(status);
  }

  Task<Status> Announce() {
    const Result<bool> is_announced = co_await transaction_->driver.Announce();
    if (!is_announced.ok()) co_return Abort(is_announced.status());
    if (!*is_announced) progress_ = JobProgress::kUnprepared;
    co_return Status();
  }

  Task<Status> CommitShards() {
    failure_ = co_await transaction_->driver.CommitShards();
    progress_ = failure_.ok()                                 ? JobProgress::kCommitted
                : failure_.HasCode(sqlstate::kOutcomeUnknown) ? JobProgress::kOutcomeUnknown
                                                              : JobProgress::kAborted;
    co_return Status();
  }

  Task<Status> WaitForShards(Task<Status> task) {
    Task<Status> wait =
        transaction_ != nullptr ? transaction_->interruption.Run(std::move(task)) : std::move(task);
    const Status status = co_await wait;
    // Another runner may have ended the job, and dropped the record's table.
    co_return IsJobGone(job_id_) ? Status() : status;
  }

  Task<Status> ReadRecord() {
    KINTSUGI_PROBE("schema.commit_resolved");
    const catalog::DecisionRecord record = catalog::GetDecisionRecord(*job_);
    std::vector<ShardId> shard_ids = ListJobParticipants(*service_.metadata().snapshot(), *job_);
    if (!record.shard_ids().empty()) shard_ids.resize(1);
    bool is_found = false;
    Task<Status> search = service_.VisitShards(std::move(shard_ids), [&](ShardId id) {
      return SearchRecordTable(id, record.table_name(), &is_found);
    });
    CO_RETURN_IF_ERROR(co_await search);
    progress_ = is_found ? JobProgress::kRecordFound : JobProgress::kAborted;
    co_return Status();
  }

  Task<Status> SearchRecordTable(ShardId shard_id, std::string table_name, bool* is_found) {
    rpc::Statement search;
    search.set_sql("SELECT 1 FROM " + table_name);
    Task<Result<std::string>> write =
        shards_.Write(shard_id, std::move(search), MakeRecordScope(job_id_));
    CO_ASSIGN_OR_RETURN(const std::string rows, co_await write);
    *is_found |= !rows.empty();
    co_return Status();
  }

  Task<Status> AwaitParticipants() {
    std::vector<ShardId> shard_ids = ListJobParticipants(*service_.metadata().snapshot(), *job_);
    if (!shard_ids.empty()) shard_ids.erase(shard_ids.begin());
    // The job's transaction had prepared on all of them before its record was committed.
    rpc::Statement fence;
    fence.mutable_transaction_state()->set_fences_only_prepared(true);
    CO_RETURN_IF_ERROR(co_await service_.FenceShards(shards_, std::move(shard_ids), fence));
    progress_ = JobProgress::kCommitted;
    co_return Status();
  }

  Task<Status> PublishStoredResult() {
    failure_ = {};
    const Status status = co_await EndJob(/*commits=*/true);
    if (status.ok() || transaction_ == nullptr) co_return status;
    co_return MakeError(sqlstate::kOutcomeUnknown, "the transaction is not published yet: {}",
                        status.error().message);
  }

  // The command replaces the catalog that Step() has seen, so it fails if the phase has changed.
  Task<Status> EndJob(bool commits) {
    metadata::Client& metadata = service_.metadata();
    Status status;
    if (job_ != nullptr) {
      const metadata::LockId announcement_id =
          transaction_ != nullptr ? transaction_->driver.GetAnnouncementId() : 0;
      status = co_await metadata.CommitSchemaChange(MakeJobEnd(*catalog_, *job_, commits),
                                                    announcement_id);
    } else if (commits) {
      status = co_await metadata.WaitUntilAppliedEverywhere(metadata.snapshot()->index);
    }
    has_ended_ = status.ok();
    co_return status.HasCode(metadata::kCatalogVersionConflict) ? Status() : status;
  }

  SchemaService& service_;
  ShardRunner& shards_;
  const Transaction* const transaction_;
  uint64_t job_id_;
  JobProgress progress_;
  // The input of the last Step().
  catalog::CatalogPtr catalog_;
  const catalog::SchemaJob* job_ = nullptr;
  Status failure_;  // For the driver's client.
  bool has_ended_ = false;
};

}  // namespace

Task<Status> RunJob(SchemaService& service, SchemaLocks& locks, Interruption& interruption,
                    JobDriver& driver) {
  const JobRunner::Transaction transaction{driver, locks, interruption};
  JobRunner runner(service, locks.loop_runner(), 0, JobProgress::kUnprepared, &transaction);
  co_return co_await runner.Run();
}

Task<Status> ResolveJob(SchemaService& service, ShardRunner& shards, uint64_t job_id) {
  KINTSUGI_PROBE("schema.job_resolved");
  JobRunner runner(service, shards, job_id, JobProgress::kOutcomeUnknown);
  CO_RETURN_IF_ERROR(co_await runner.Run());
  LOG_INFO("schema job resolved", "job_id", job_id, "is_committed", runner.is_committed());
  co_return Status();
}

Task<Status> RollBackJob(SchemaService& service, uint64_t job_id) {
  JobRunner runner(service, service.shard_runner(), job_id, JobProgress::kAborted);
  co_return co_await runner.Run();
}

Status MakeLostJobError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "the transaction was rolled back after it lost its schema locks");
}

}  // namespace kintsugi::coordinator
