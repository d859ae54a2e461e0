#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/config.h"
#include "common/function.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/spill_file.h"
#include "io/event_loop.h"
#include "io/file_system.h"
#include "io/task.h"
#include "metadata/client.h"
#include "rpc/channel.h"

namespace kintsugi::backup {
class SharedProgress;
}  // namespace kintsugi::backup

namespace kintsugi::storage {
class PagePool;
}  // namespace kintsugi::storage

namespace kintsugi::coordinator {

class ClusterView;
class LocalEngine;
class LockRuleCache;
class ReferenceVisibility;
class SchemaService;
class SequenceCache;
class SessionDirectory;
class ShardClient;
class ShardRunner;
class TableLocks;
class WorkerProber;

// What all of a coordinator's SQL loops share. It outlives them.
struct NodeResources {
  const NodeConfig& config;
  FileSystem& file_system;
  rpc::Credentials credentials;
  std::string spill_directory;
  std::shared_ptr<storage::PagePool> page_pool;
  const backup::SharedProgress* backup_progress = nullptr;
  SessionDirectory* session_directory = nullptr;
};

// What the sessions of one event loop share. Used only on that loop, and outlives its sessions.
class LoopContext {
 public:
  LoopContext(const NodeResources& node, metadata::Client& metadata, size_t loop_index);
  ~LoopContext();

  EventLoop& loop() const { return metadata_.loop(); }
  const NodeConfig& config() const { return node_.config; }
  FileSystem& file_system() const { return node_.file_system; }
  const backup::SharedProgress& backup_progress() const { return *node_.backup_progress; }
  SessionDirectory& session_directory() const { return *node_.session_directory; }
  // Zero-based among the coordinator's SQL loops.
  size_t loop_index() const { return loop_index_; }

  metadata::Client& metadata() const { return metadata_; }
  // The loop's view of the metadata. It changes only between callbacks; copy the pointer to keep it
  // across a suspension. Never null.
  const metadata::SnapshotPtr& snapshot() const { return metadata_.snapshot(); }
  // Ends at the next change of the metadata or the lease, or after a short time.
  Task<Status> WaitForMetadataChange(Cancellation* cancellation);

  // Whether the session lease is live, so that snapshot() holds every acknowledged change.
  bool is_serving() const { return metadata_.HasLease(); }
  // Fails with 40001 after request_timeout_ms. Executor::Execute() calls it by itself.
  Task<Status> WaitUntilServing(Cancellation* cancellation = nullptr);

  // For work that outlives a session.
  TaskScope& background_tasks() { return background_tasks_; }

  ShardClient& shard_client() const { return *shard_client_; }
  ReferenceVisibility& reference_visibility() const { return *reference_visibility_; }
  TableLocks& table_locks() const { return *table_locks_; }
  SequenceCache& sequence_cache() const { return *sequence_cache_; }
  LockRuleCache& lock_rule_cache() const { return *lock_rule_cache_; }
  LocalEngine& local_engine() const { return *local_engine_; }
  SchemaService& schema_service() const { return *schema_service_; }
  // Returns an unused path for a temporary file.
  std::string MakeSpillPath();
  TemporarySpacePtr MakeTemporarySpace(bool has_statement_limit = true) const;

 private:
  void OnMetadataChanged();

  const NodeResources& node_;
  metadata::Client& metadata_;
  const size_t loop_index_;
  uint64_t spill_file_count_ = 0;
  metadata::LogIndex routed_index_ = 0;  // Of the last snapshot that the ShardClient was told of.

  std::unique_ptr<ClusterView> cluster_view_;
  std::unique_ptr<ShardClient> shard_client_;
  std::unique_ptr<WorkerProber> worker_prober_;
  std::unique_ptr<ReferenceVisibility> reference_visibility_;
  std::unique_ptr<TableLocks> table_locks_;
  std::unique_ptr<SequenceCache> sequence_cache_;
  std::unique_ptr<LockRuleCache> lock_rule_cache_;
  std::unique_ptr<LocalEngine> local_engine_;
  TaskScope background_tasks_;
  std::unique_ptr<ShardRunner> shard_runner_;
  std::unique_ptr<SchemaService> schema_service_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::coordinator
