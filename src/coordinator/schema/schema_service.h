#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "catalog/schema_job.h"
#include "common/config.h"
#include "common/status.h"
#include "coordinator/schema/shard_runner.h"
#include "io/event_loop.h"
#include "io/task.h"
#include "metadata/client.h"
#include "sql/ddl/shard_schema.h"

namespace kintsugi::coordinator {

// The transactions that a fence waits for.
enum class FenceScope { kAll, kPrepared };

class ReferenceWorkspace;

// What the schema transactions of one SQL loop share. It also resolves the schema jobs whose
// drivers are gone.
class SchemaService {
 public:
  SchemaService(EventLoop& loop, metadata::Client& metadata, ShardRunner& shard_runner,
                const NodeConfig& config);
  ~SchemaService();

  EventLoop& loop() const { return loop_; }
  metadata::Client& metadata() const { return metadata_; }
  ShardRunner& shard_runner() const { return shard_runner_; }
  const NodeConfig& config() const { return config_; }

  // Unique in the process, because a session takes its prepared plans along to another loop.
  uint64_t AllocatePrivateCatalogVersion() { return ++last_private_catalog_version_; }

  // A cache of workspaces, by the lowest id of their tables.
  std::shared_ptr<ReferenceWorkspace> TakeWorkspace(TableId table_id);
  void ReturnWorkspace(TableId table_id, std::shared_ptr<ReferenceWorkspace> workspace);

  // Clears Table.is_unwritten. snapshot() shows that on return.
  Task<Status> MarkTableWritten(TableId table_id);

  // Runs `visit` for the shards, a bounded number at a time, and stops at the first failure.
  // `request_bytes` is the size of a statement that each visit copies. Fails with 53200 if the node
  // has no room for one.
  Task<Status> VisitShards(std::vector<ShardId> shard_ids,
                           std::function<Task<Status>(ShardId)> visit, size_t request_bytes = 0);
  // Empty if the group has been dropped.
  std::vector<ShardId> ListShards(ColocationId group_id) const;
  // Ends when every shard of the group has the current schema version, so that it refuses older
  // requests, and has ended the open transactions that had changed rows of `table_ids`, directly
  // or by a cascade. With `locks`, it skips those whose locks do not conflict with these.
  Task<Status> FenceGroup(ShardRunner& runner, ColocationId group_id,
                          const std::set<TableId>& table_ids, FenceScope scope,
                          const rpc::LockList* locks = nullptr);
  Task<Status> FenceShards(ShardRunner& runner, std::vector<ShardId> shard_ids,
                           const rpc::Statement& fence);

  // See RollBackJob.
  void RollBackInBackground(uint64_t job_id);
  // Resolves every job but `own_job_id` on the tables, whose schema locks the caller
  // holds.
  Task<Status> ResolveJobs(ShardRunner& runner, std::set<TableId> table_ids,
                           uint64_t own_job_id = 0);

 private:
  Task<> RunRecovery();
  Task<> RecoverJob(uint64_t job_id, TableId table_id);
  Task<Status> ClearUnwrittenFlag(TableId table_id);

  EventLoop& loop_;
  metadata::Client& metadata_;
  ShardRunner& shard_runner_;
  const NodeConfig& config_;
  static inline std::atomic<uint64_t> last_private_catalog_version_ = uint64_t{1} << 63;
  std::map<TableId, std::shared_ptr<ReferenceWorkspace>> workspaces_;
  std::set<TableId> marking_table_ids_;
  std::set<uint64_t> recovering_job_ids_;
  TaskScope tasks_;
};

// Returns the command that replaces `old_catalog` with `new_data`.
metadata::SchemaChange MakeCatalogChange(const catalog::Catalog& old_catalog,
                                         const catalog::Definitions& new_data);
// The same with the migration of the shards. It also
// raises the schema version of the groups of every schema job that it adds or changes.
metadata::SchemaChange MakeSchemaChange(const catalog::Catalog& old_catalog,
                                        catalog::Definitions new_data,
                                        const sql::ddl::MigrationOptions& options = {});

// The shards that recovery needs for a job in JOB_DECIDING.
std::vector<ShardId> ListJobParticipants(const metadata::Snapshot& snapshot,
                                         const catalog::SchemaJob& job);
void RemoveJob(uint64_t id, catalog::Definitions* data);

using JobFilter = std::function<bool(const catalog::SchemaJob&)>;
// Returns the schema locks whose owners drive or resolve the jobs that pass `filter`.
std::vector<metadata::LockId> ListJobLocks(const metadata::Snapshot& snapshot,
                                           const JobFilter& filter);

// For a command that is only a stage of a transaction, which its failure leaves unapplied: turns an
// unknown outcome and a lost lock into 40001.
Status ConvertStageError(const Status& status);

}  // namespace kintsugi::coordinator
