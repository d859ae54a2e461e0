#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Runs backups and expiry throughout a run. At its end, it restores every shard into the running
// cluster, and then new clusters to the latest point and to earlier times.
class BackupWorkload : public WorkloadModule {
 public:
  explicit BackupWorkload(const WorkloadContext& context);

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;
  void RunDestructiveChecks(bool has_clock_jumps) override;

  // For scenarios. Writes to the shard of key 0, and runs the simulation until that ends.
  void WriteToFirstShard(Session& session);
  // Adds a restore to the scheduler's `time_us`, if the backups still cover it at the end.
  void RequestRestore(int64_t time_us) { requested_times_us_.push_back(time_us); }

 private:
  // Times are the scheduler's.
  struct Write {
    int64_t start_time_us = 0;
    int64_t end_time_us = 0;
    WriteState state = WriteState::kUndecided;
    int64_t predecessor_id = -1;  // The acknowledged write before it on the same connection.
    bool is_mixed = false;        // It writes a reference table and a shard.
  };
  using Rows = std::vector<std::vector<std::string>>;
  using Tables = std::map<std::string, Rows>;

  Task<> WriteSequence(Session& session);
  void RecordResult(int64_t write_id, const QueryResult& result);
  std::string DrawWriteStatement(int64_t write_id);
  void CheckRestoredWrites(const Tables& tables, int64_t min_time_us, int64_t max_time_us);

  // In backup_restores.cc.
  // Repeats `sql` until it succeeds, and has no rows if `expects_no_rows`.
  Rows RequireSuccess(const std::string& sql, bool expects_no_rows = false);
  Tables DumpTables();
  void RequireTables(const Tables& expected, std::string_view description);
  void ReplaceMachines(const std::vector<Machine*>& machines);
  void ScheduleCrash();
  void RestoreShards();
  void RestoreCluster(const std::string& target_time);
  // Without `requested_time_us`, it draws a time.
  void RestoreToTime(std::optional<int64_t> requested_time_us, bool has_clock_jumps, bool has_gaps);

  const WorkloadContext context_;
  Random& random_;
  Scheduler& scheduler_;
  Session operator_session_;
  const std::string start_statement_;
  std::vector<Write> writes_;
  std::vector<int64_t> requested_times_us_;
  uint64_t initial_gap_count_ = 0;
  bool has_had_faults_ = false;  // Before the restores, which replace every machine.
};

}  // namespace kintsugi::simulator
