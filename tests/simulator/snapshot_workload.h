#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Operations that check that a statement reads one snapshot of the cluster. The writers keep
// invariants that span shards and kinds of tables, and the readers check them without row locks.
class SnapshotWorkload final : public WorkloadModule {
 public:
  explicit SnapshotWorkload(const WorkloadContext& context)
      : cluster_(context.cluster), verdict_(context.verdict), random_(*context.random) {}

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

  // Returns a query that has a row only if the balances do not sum to `expected_total`.
  static std::string MakeTotalCheck(int64_t expected_total);

  // Starts additional clients, which write and check one of the invariants without think time.
  void StartBurst();
  void StopBurst() { is_burst_stopping_ = true; }
  bool is_burst_running() const { return !burst_clients_.empty(); }

 private:
  using Operation = Task<> (SnapshotWorkload::*)(Session&);

  Task<> RunBurstClient(std::vector<Operation> operations, const Machine* coordinator);

  // Increments the next of the counters, in key order and cyclically, on `counter_session_`.
  Task<> IncrementNextCounter(Session&);
  // Inserts a reference row and shard rows that reference it, and deletes all by a cascade.
  Task<> RunCascade(Session& session);
  Task<> Transfer(Session& session);
  Task<> CheckTotal(Session& session);
  Task<> CheckOwnWrites(Session& session);
  Task<> CheckSelfJoin(Session& session);
  Task<> CheckReadsOfWrite(Session& session);
  Task<> CheckWriteOrder(Session& session);
  Task<> CheckCascades(Session& session);
  Task<> CheckRepeatableRead(Session& session);
  // Reports `violation` if `sql` succeeds and returns a row.
  Task<> RequireNoRows(Session& session, std::string sql, std::string_view violation);

  Cluster* cluster_;
  Verdict* verdict_;
  Random& random_;
  Session counter_session_{cluster_, verdict_, "counter"};
  bool is_incrementing_ = false;
  int64_t acknowledged_increment_count_ = 0;
  // Whether the incrementing session's connection has seen every acknowledged increment.
  bool has_seen_increments_ = false;
  int64_t last_tariff_id_ = 0;
  bool is_burst_stopping_ = false;
  TaskScope burst_clients_;
};

}  // namespace kintsugi::simulator
