#pragma once

#include <string>
#include <vector>

#include "simulator/workload_module.h"

namespace kintsugi::simulator {

// Transactions that race for unique values and referenced rows, within one distribution key and in
// plain tables. Most write both, so that one shard prepares. A missed lock conflict leaves an
// orphan, or fails the replay of a commit.
class ConstraintRaceWorkload final : public WorkloadModule {
 public:
  explicit ConstraintRaceWorkload(const WorkloadContext& context) : context_(context) {}

  std::vector<std::string> ListSetupStatements() const override;
  std::vector<WorkloadOperation> ListOperations() override;
  bool AuditData(Session& session) override;

 private:
  std::string DrawWrite(std::string_view prefix) const;
  Task<> WriteRows(Session& session);
  Task<> SearchOrphans(Session& session);
  void CheckOrphans(const QueryResult& result) const;

  const WorkloadContext context_;
};

}  // namespace kintsugi::simulator
