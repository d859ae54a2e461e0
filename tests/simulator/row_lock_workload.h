#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Transactions that lock a guard row with FOR UPDATE, read a list elsewhere, and write it back with
// one more item. Only the guard's lock keeps them from overwriting each other. The lists are in a
// distributed table of another co-location group, a plain table and a reference table.
class RowLockWorkload final : public WorkloadModule {
 public:
  explicit RowLockWorkload(const WorkloadContext& context) : context_(context) {}

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

  // Starts one client for each coordinator. All append to one list, without think time.
  void StartBurst();
  void StopBurst() { is_burst_stopping_ = true; }
  bool is_burst_running() const { return !burst_clients_.empty(); }

 private:
  Task<> RunBurstClient(const Machine* coordinator, int64_t key);
  Task<> AppendToAnyList(Session& session);
  Task<> AppendUnderLock(Session& session, int64_t key);

  const WorkloadContext context_;
  bool is_burst_stopping_ = false;
  TaskScope burst_clients_;
};

}  // namespace kintsugi::simulator
