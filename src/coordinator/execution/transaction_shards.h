#pragma once

#include <utility>

#include "coordinator/schema/session_shards.h"

namespace kintsugi::coordinator {

struct SessionState;
class TransactionControl;

// Connects a session's schema transaction to its ShardTransaction and table locks.
class TransactionShards final : public SessionShards {
 public:
  TransactionShards(SessionState& session, TransactionControl& control)
      : session_(session), control_(control) {}

  size_t GetConcurrency() const override;
  bool IsParticipant(ShardId shard_id) const override;
  Task<Result<std::string>> Read(ShardId shard_id, rpc::Statement statement) override;
  Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement,
                                  WriteScope scope) override;
  Task<Result<rpc::IndexBuildStatus>> BuildIndex(ShardId shard_id, std::string index_name) override;
  std::unique_ptr<Transaction> BeginTransaction() override;

  std::vector<ShardId> ListParticipants() const override;
  Task<Result<std::string>> WriteInTransaction(ShardId shard_id, rpc::Statement statement,
                                               WriteScope scope) override;
  Task<Status> MigrateParticipant(ShardId shard_id) override;
  void RenumberConstraintModes(const ObjectIdMap& new_ids) override;
  std::set<catalog::ObjectId> ListDeferredConstraints() const override;
  void RecordKeyEvents(std::span<const rpc::KeyEvent> events, const catalog::Catalog& catalog,
                       const rpc::TransactionState& modes) override;
  void TrackRows(const catalog::Table& child, const catalog::Catalog& catalog,
                 rpc::Statement& cascade) const override;
  std::vector<rpc::KeyEvent> TakeKeyEvents() override;
  Status AdmitSchemaChange(const pg_query::Node& statement, const catalog::Catalog& catalog,
                           const catalog::SearchPath& path) override;
  std::optional<int64_t> GetStatementIdleUs() const override;
  void SetBusy(bool is_busy) override;
  Task<Status> CommitDurably() override;
  Status ReleaseTableLocks() override;
  std::set<TableId> ListLockedTables() const override;
  void AdmitRowChanges() override;
  int32_t GetProcessId() const override;
  ShardRunner& GetLoopRunner() const override;
  bool SetRemovesKeys(bool removes_keys) override {
    return std::exchange(removes_keys_, removes_keys);
  }
  void SetAwaitedJobs(JobFilter filter) override { awaited_jobs_ = std::move(filter); }

  const JobFilter& awaited_jobs() const { return awaited_jobs_; }

 private:
  bool FailsFast() const;
  Task<Result<std::string>> ReadInTransaction(rpc::Request request);

  SessionState& session_;
  TransactionControl& control_;
  // Each is created at its first use.
  mutable std::unique_ptr<ShardRunner> waiting_runner_;
  mutable std::unique_ptr<ShardRunner> fail_fast_runner_;
  JobFilter awaited_jobs_;
  bool removes_keys_ = false;
};

}  // namespace kintsugi::coordinator
