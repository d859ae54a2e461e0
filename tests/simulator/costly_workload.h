#pragma once

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Statements with more work than one callback of an event loop may do, in each place where a node
// evaluates expressions. They are charged for large values, and so take little real time.
class CostlyWorkload final : public WorkloadModule {
 public:
  explicit CostlyWorkload(const WorkloadContext& context) : context_(context) {}

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;
  // Blocking.
  void ReadOwnLongWrites(Session& session) const;

 private:
  Task<> RunCostlyStatement(Session& session);
  void CheckResult(const QueryResult& result, std::string_view sql) const;

  WorkloadContext context_;
};

}  // namespace kintsugi::simulator
