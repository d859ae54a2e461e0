#include "coordinator/schema/index_build.h"

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "common/probe.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

// Bounds a worker's temporary files. One shard sorts while the other writes its entries.
constexpr size_t kShardsPerWorker = 2;
constexpr int64_t kProgressIntervalUs = 250 * kMicrosecondsPerMillisecond;

class IndexBuildDriver {
 public:
  IndexBuildDriver(SchemaService& service, SchemaLocks& locks, sql::ddl::IndexBuild build)
      : service_(service), locks_(locks), build_(std::move(build)) {
    progress_.set_lock_id(locks.GetSchemaLockId());
    progress_.set_table_name(build_.table_name);
    progress_.set_index_name(build_.index_name);
    progress_.set_shard_count(service.ListShards(build_.colocation_id).size());
  }

  Task<Status> Run() {
    TaskScope scope;
    scope.Spawn(ReportProgress());
    progress_.set_phase("building");
    CO_RETURN_IF_ERROR(co_await VisitShards(&IndexBuildDriver::BuildShard));
    KINTSUGI_PROBE("schema.index_built");
    if (build_.uniqueness_check_sql.empty()) co_return Status();
    progress_.set_phase("validating");
    progress_.set_complete_shard_count(0);
    // The writes of these transactions ran before the triggers that refuse duplicates existed.
    if (KINTSUGI_SAFETY_RULE("unique_build_waits_for_transactions")) {
      const std::set<TableId> table_ids = {build_.table_id};
      CO_RETURN_IF_ERROR(co_await locks_.FenceGroup(build_.colocation_id, table_ids));
    }
    co_return co_await VisitShards(&IndexBuildDriver::ValidateShard);
  }

 private:
  using Visitor = Task<Status> (IndexBuildDriver::*)(ShardId);

  // Runs kShardsPerWorker sequences of shards for each worker, and stops at the first failure.
  Task<Status> VisitShards(Visitor visit) {
    std::map<NodeId, size_t> shard_counts;
    std::map<std::pair<NodeId, size_t>, std::vector<ShardId>> sequences;
    for (const ShardId id : service_.ListShards(build_.colocation_id)) {
      const NodeId node_id = service_.metadata().snapshot()->FindShard(id)->leader().node_id;
      sequences[{node_id, shard_counts[node_id]++ % kShardsPerWorker}].push_back(id);
    }
    if (sequences.empty()) co_return Status();
    const Promise<Status> result(service_.loop());
    TaskScope scope;
    for (auto& entry : sequences)
      scope.Spawn(VisitSequence(std::move(entry.second), visit, result));
    const Future<Status> future = result.GetFuture();
    co_return co_await future;
  }

  Task<> VisitSequence(std::vector<ShardId> shard_ids, Visitor visit, Promise<Status> result) {
    for (const ShardId shard_id : shard_ids) {
      if (result.is_set()) co_return;
      const Status status = co_await VisitWhenAvailable(shard_id, visit);
      if (status.ok()) progress_.set_complete_shard_count(progress_.complete_shard_count() + 1);
      if (!status.ok() || progress_.complete_shard_count() == progress_.shard_count()) {
        result.Set(status);
      }
    }
  }

  // An unavailable shard must not cost the work of all the others.
  Task<Status> VisitWhenAvailable(ShardId shard_id, Visitor visit) {
    metadata::Client& metadata = service_.metadata();
    while (true) {
      Task<Status> task = (this->*visit)(shard_id);
      const Status status = co_await task;
      if (!status.HasCode(sqlstate::kSerializationFailure) || !metadata.HasLease() ||
          locks_.shard_runner().IsParticipant(shard_id) ||
          metadata.snapshot()->FindLock(progress_.lock_id()) == nullptr) {
        co_return status;
      }
      co_await Sleep(service_.loop(), kProgressIntervalUs);
    }
  }

  Task<Status> BuildShard(ShardId shard_id) {
    rpc::IndexBuildStatus status;
    while (!status.is_complete()) {
      const uint64_t old_entry_count = status.entry_count();
      CO_ASSIGN_OR_RETURN(
          status, co_await service_.shard_runner().BuildIndex(shard_id, build_.hidden_name));
      progress_.set_entry_count(progress_.entry_count() + status.entry_count() - old_entry_count);
    }
    co_return Status();
  }

  Task<Status> ValidateShard(ShardId shard_id) {
    rpc::Statement statement;
    statement.set_sql(build_.uniqueness_check_sql);
    const Result<std::string> rows =
        co_await locks_.shard_runner().Read(shard_id, std::move(statement));
    co_return rows.status();
  }

  Task<> ReportProgress() {
    while (true) {
      co_await Sleep(service_.loop(), kProgressIntervalUs);
      metadata::Command command;
      *command.mutable_index_build_progress() = progress_;
      // A lost report only leaves the previous one visible.
      (void)co_await service_.metadata().Propose(std::move(command));
    }
  }

  SchemaService& service_;
  SchemaLocks& locks_;
  const sql::ddl::IndexBuild build_;
  metadata::IndexBuildProgress progress_;
};

}  // namespace

Task<Status> BuildIndex(SchemaService& service, SchemaLocks& locks, sql::ddl::IndexBuild build) {
  IndexBuildDriver driver(service, locks, std::move(build));
  co_return co_await driver.Run();
}

}  // namespace kintsugi::coordinator
